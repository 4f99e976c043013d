package qmux

import (
	"math"
	"time"
)

// What a client has credit for waits in its TCP buffer, and the groups that it may open wait for that credit. The end of a
// broadcast can pass neither. Unused credit is therefore limited to what has arrived in about creditDuration, plus a minimum.
const (
	creditDuration = 750 * time.Millisecond
	minCreditBytes = 8 << 10
	// initialCreditBytes is the minimum while pongs show no queue.
	initialCreditBytes = 64 << 10
	// minOutageDuration is the silence after which late pongs show an outage, not a queue.
	minOutageDuration = 2 * time.Second
	minCreditStreams  = 8
)

// decayingCount sums arrivals, whose weight falls by the factor e in each period.
type decayingCount struct {
	count      float64
	updateTime time.Time
}

func (c *decayingCount) addArrivals(count uint64, period time.Duration) {
	now := time.Now()
	c.count, c.updateTime = c.count*math.Exp(-now.Sub(c.updateTime).Seconds()/period.Seconds())+float64(count), now
}

func (s *Session) getCreditPeriodLocked() time.Duration { return creditDuration + s.minRoundTrip }

// canDrainCreditLocked reports whether all that the client has credit for can arrive within duration, at its recent rate.
func (s *Session) canDrainCreditLocked(duration time.Duration) bool {
	period := s.getCreditPeriodLocked()
	s.recentBytes.addArrivals(0, period)
	return float64(s.receiveCredit.limit-s.receivedBytes) <= s.recentBytes.count*duration.Seconds()/period.Seconds()
}

// releaseBytesLocked records that byteCount bytes were consumed, and sends new credit if that is due.
func (s *Session) releaseBytesLocked(byteCount uint64) {
	baseBytes := uint64(initialCreditBytes)
	if time.Since(s.noQueueTime) > maxPongDelay {
		baseBytes = minCreditBytes
	}
	if s.receiveCredit.releaseUnitsUpTo(byteCount, s.receivedBytes, baseBytes+uint64(s.recentBytes.count)) {
		s.queueFrameLocked(frame{frameType: typeMaxData, value: s.receiveCredit.limit})
	}
}

// releaseStreamsLocked is releaseBytesLocked for the remote side's streams. Requests are not limited by their rate.
func (s *Session) releaseStreamsLocked(space *streamSpace, streamCount uint64) {
	maxUnusedCount := s.config.MaxIncomingStreams
	if space == &s.uni {
		maxUnusedCount = minCreditStreams + uint64(space.recentStreams.count)
	}
	if space.incomingCredit.releaseUnitsUpTo(streamCount, space.incomingCount, maxUnusedCount) {
		s.queueFrameLocked(frame{frameType: space.maxStreamsType, value: space.incomingCredit.limit})
	}
}
