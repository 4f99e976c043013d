package link

import (
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// The window limits the announce bytes that the peer has not applied. Whatever queues at a busy peer delays the
// starts, ends and proofs behind it. At the sender the same backlog is only state, which later changes overwrite.

const (
	// The window of bulk work is at most baseWindowBytes plus a round trip at maxWindowBytesPerSecond.
	baseWindowBytes         = 128 << 10
	maxWindowBytesPerSecond = 8 << 20
	// It is at least minWindowBytes, or the bytes that elicit a confirmation, plus a round trip at minWindowBytesPerSecond.
	minWindowBytes          = 32 << 10
	minWindowBytesPerSecond = 256 << 10
	// windowGain is the ratio of the window to the recently confirmed bytes, and so its growth per round trip.
	windowGain = 2
)

// windowQuarters is the largest window of each class, in quarters of that of bulk work.
var windowQuarters = [routing.ClassCount]int{routing.ClassEnds: 16, routing.ClassStarts: 8, routing.ClassLateStarts: 5, routing.ClassBulk: 4}

// window measures the rate at which the peer applies announcements.
type window struct {
	// recentBytes is the sum of the confirmed bytes, which decays within a round trip plus half a tick.
	recentBytes float64
	confirmedAt timing.Time
	// limitedUntil is one timing.Lease after the peer's last report of overload.
	limitedUntil timing.Time
}

func (l *Link) getRecentBytes() float64 {
	decayPeriod := l.config.Transport.GetMinRoundTrip() + timing.Tick/2
	return l.recentBytes * max(0, 1-float64(l.clock.Now-l.confirmedAt)/float64(decayPeriod))
}

func (l *Link) handleConfirmation(consumedOffset uint64, isPeerOverloaded bool) {
	if isPeerOverloaded || l.leases == nil && l.scheduler.IsOverloaded() { // 0556bc2 reports no overload, but shares this relay's load.
		l.limitedUntil = l.clock.Now + timing.Lease
	}
	if confirmedOffset := min(consumedOffset, l.producedOffset); confirmedOffset > l.confirmedOffset {
		l.recentBytes = l.getRecentBytes() + float64(confirmedOffset-l.confirmedOffset)
		l.confirmedOffset, l.confirmedAt = confirmedOffset, l.clock.Now
		l.HandleWritable()
	}
}

// getWindowCredit gives each more urgent class a larger window, so that it passes a backlog. Claims follow the peer's
// rate if it is overloaded. Where leases depend on proofs they always do, since one burst can outlast a lease.
// That excludes a peer of 0556bc2, which ends a name whose new claim takes 2.5 s.
func (l *Link) getWindowCredit(class routing.Class) int {
	roundTripSeconds := l.config.Transport.GetMinRoundTrip().Seconds()
	windowBytes := (baseWindowBytes + int(maxWindowBytesPerSecond*roundTripSeconds)) * windowQuarters[class] / 4
	if class != routing.ClassEnds && (l.clock.Now < l.limitedUntil || l.leases != nil && l.table.DependsOnProofs()) {
		minBytes := max(minWindowBytes, l.getConfirmationBytes()) + int(minWindowBytesPerSecond*roundTripSeconds)
		reservedBytes := quantumBytes * int(routing.ClassBulk-class)
		windowBytes = min(windowBytes, max(minBytes, int(windowGain*l.getRecentBytes()))+reservedBytes)
	}
	return windowBytes - int(l.producedOffset-l.confirmedOffset)
}

// getConfirmationBytes returns the announce input after which either side reports it without waiting for a heartbeat.
func (l *Link) getConfirmationBytes() int {
	if l.leases == nil {
		return minWindowBytes / 2
	}
	return baseWindowBytes / 2
}
