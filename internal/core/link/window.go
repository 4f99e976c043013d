package link

import (
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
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
	// deferredWindowBytes replaces the window of bulk work while the relay defers claims. It still carries ordinary churn.
	deferredWindowBytes = 1 << 10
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
	// limitedUntil is one timing.Lease after the last sign of the peer's overload.
	limitedUntil timing.Time
	// timedOffset had been produced at the tick timedAt. The next offset is timed once the peer has confirmed it.
	timedOffset uint64
	timedAt     timing.Time
}

func (l *Link) getRecentBytes() float64 {
	decayPeriod := l.config.Transport.GetMinRoundTrip() + timing.Tick/2
	return l.recentBytes * max(0, 1-float64(l.clock.Now-l.confirmedAt)/float64(decayPeriod))
}

func (l *Link) handleConfirmation(consumedOffset uint64, isPeerOverloaded bool) {
	if isPeerOverloaded {
		l.limitedUntil = l.clock.Now + timing.Lease
	}
	if confirmedOffset := min(consumedOffset, l.producedOffset); confirmedOffset > l.confirmedOffset {
		l.recentBytes = l.getRecentBytes() + float64(confirmedOffset-l.confirmedOffset)
		l.confirmedOffset, l.confirmedAt = confirmedOffset, l.clock.Now
		l.HandleWritable()
	}
}

// reviewWindow runs at each tick. A peer of 0556bc2 reports no overload, so its late heartbeats and confirmations stand for that.
func (l *Link) reviewWindow() {
	if l.confirmedOffset >= l.timedOffset {
		l.timedOffset, l.timedAt = l.producedOffset, l.clock.Now
	}
	if l.isConfirmationOverdue() {
		l.limitedUntil = l.clock.Now + timing.Lease
	} else if l.leases == nil {
		l.limitedUntil = max(l.limitedUntil, l.extendedUntil)
	}
	if l.table.DependsOnProofs() { // This tick may end a deferral.
		l.HandleWritable()
	}
}

// isConfirmationOverdue reports whether a peer of 0556bc2 has sent heartbeats without applying
// the timed output, for longer than its retransmission after two losses would take.
func (l *Link) isConfirmationOverdue() bool {
	return l.leases == nil && l.confirmedOffset < l.timedOffset && l.heartbeatAt-l.timedAt > 2*timing.Tick+3*l.config.Transport.GetMinRoundTrip()
}

// isDeferred reports whether class waits for this relay's late proofs.
func (l *Link) isDeferred(class routing.Class) bool {
	return l.table.IsDeferringClaims() && class != routing.ClassEnds && !l.HasWithheldProofs() && (class != routing.ClassStarts || !l.HasRepairs())
}

// getWindowCredit gives each more urgent class a larger window, so that it passes a backlog. Claims follow the peer's
// rate if it is overloaded. Where leases depend on proofs they always do, since one burst can outlast a lease.
func (l *Link) getWindowCredit(class routing.Class) int {
	roundTripSeconds := l.config.Transport.GetMinRoundTrip().Seconds()
	pathBytes := int(maxWindowBytesPerSecond * roundTripSeconds)
	windowBytes, isLimited := (baseWindowBytes+pathBytes)*windowQuarters[class]/4, l.clock.Now < l.limitedUntil
	switch {
	case class == routing.ClassEnds || class == routing.ClassStarts && l.peer.MayBurstRepairs():
	case l.isDeferred(class):
		windowBytes = deferredWindowBytes * windowQuarters[class] / 4
	case isLimited || l.table.DependsOnProofs():
		if isLimited || l.leases != nil { // Otherwise a long link starts with a full path, as it does in 0556bc2.
			pathBytes = int(minWindowBytesPerSecond * roundTripSeconds)
		}
		minBytes := max(minWindowBytes, l.getConfirmationBytes()) + pathBytes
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
