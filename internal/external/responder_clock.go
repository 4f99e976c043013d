package external

import (
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A subscription dates its frames too early by the time that its SUBSCRIBE took. The frames also
// reveal the responder's clock, so all subscriptions to one responder share the least such error.

const (
	// A new clock is sampled with further subscriptions, at intervals that double within these bounds. Renewals sample it later.
	minSampleInterval = 500 * time.Millisecond
	maxSampleInterval = 2 * time.Minute
	// clockDriftDivisor allows two clocks to differ in rate by 500 ppm.
	clockDriftDivisor = 2000
	// clockEpochShift gives ranges of 13 days, which separate the random offsets of a responder's links and processes.
	clockEpochShift = 40
)

type responderClockKey struct{ responderID, epoch uint64 }

// responderClock converts a responder's times to this relay's, never to a later one than the true time.
type responderClock struct {
	// The responder's clock read referenceMicroseconds at referenceTime or later.
	referenceMicroseconds uint64
	referenceTime         timing.Time

	usedAt, sampleAt timing.Time
	sampleInterval   time.Duration
}

// getClockMicroseconds returns the responder's time of a live frame, plus a constant. See frame.version.
func (f frame) getClockMicroseconds() uint64 {
	return (f.version + uint64((f.provenAge + f.heardAge).Microseconds())) / 2
}

// dateFrameLocked returns a time at or after which a live frame was sent, given that its subscription was sent at subscribedAt.
// isSampleDue asks the caller for another subscription, which may take less time.
func (l *Link) dateFrameLocked(f frame, subscribedAt timing.Time) (sentAt timing.Time, isSampleDue bool) {
	now, microseconds := l.Table.GetTime(), f.getClockMicroseconds()
	key := responderClockKey{f.chain[len(f.chain)-1], microseconds >> clockEpochShift}
	c := l.responderClocks[key]
	if c == nil {
		c = &responderClock{referenceMicroseconds: microseconds, referenceTime: timing.Never, sampleAt: now + minSampleInterval, sampleInterval: minSampleInterval}
		l.responderClocks[key] = c
	}
	duration := time.Duration(microseconds-c.referenceMicroseconds) * time.Microsecond
	sentAt = c.referenceTime + duration - duration.Abs()/clockDriftDivisor
	// A time in the future means that this relay's clock has stood still.
	if sampledAt := min(subscribedAt+f.elapsed, now); sampledAt > sentAt || sentAt > now {
		sentAt, c.referenceTime, c.referenceMicroseconds = sampledAt, sampledAt, microseconds
	}
	if c.usedAt = now; now < c.sampleAt || c.sampleInterval > maxSampleInterval {
		return sentAt, false
	}
	c.sampleInterval *= 2
	c.sampleAt = now + c.sampleInterval
	return sentAt, true
}

func (l *Link) expireResponderClocksLocked() {
	maps.DeleteFunc(l.responderClocks, func(_ responderClockKey, c *responderClock) bool {
		return l.Table.GetTime()-c.usedAt > timing.Retention
	})
}
