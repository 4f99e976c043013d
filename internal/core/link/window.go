package link

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The window limits the announce bytes that the peer has not applied. Whatever queues at a busy peer delays the
// starts and ends behind it. At the sender the same backlog is only state, which later changes overwrite.

const (
	// The window of bulk work is at most baseWindowBytes plus a round trip at maxWindowBytesPerSecond.
	baseWindowBytes         = 128 << 10
	maxWindowBytesPerSecond = 8 << 20
	minWindowBytesPerSecond = 256 << 10
	// windowGain is the ratio of the window to the recently confirmed bytes, and so its growth per round trip.
	windowGain = 2
)

// windowQuarters is the largest window of each class, in quarters of that of bulk work.
var windowQuarters = [claims.ClassCount]int{claims.ClassEnds: 16, claims.ClassStarts: 8, claims.ClassLateStarts: 5, claims.ClassBulk: 4}

// window measures the rate at which the peer applies announcements.
type window struct {
	// recentBytes is the sum of the confirmed bytes, which decays within a round trip plus half a tick.
	recentBytes float64
	confirmedAt timing.Time
}

func (l *Link) getRecentBytes() float64 {
	decayPeriod := l.config.Transport.GetMinRoundTrip() + timing.Tick/2
	return l.recentBytes * max(0, 1-float64(l.clock.Now-l.confirmedAt)/float64(decayPeriod))
}

func (l *Link) handleConfirmation(consumedOffset uint64) {
	if confirmedOffset := min(consumedOffset, l.producedOffset); confirmedOffset > l.confirmedOffset {
		l.recentBytes = l.getRecentBytes() + float64(confirmedOffset-l.confirmedOffset)
		l.confirmedOffset, l.confirmedAt = confirmedOffset, l.clock.Now
		l.HandleWritable()
	}
}

// getWindowCredit gives each more urgent class a larger window, so that it passes a backlog. Claims that can wait
// follow the peer's rate if it is overloaded. For a storm of starts that would cost a wake-up at both sides per 64 KiB.
func (l *Link) getWindowCredit(class claims.Class) int {
	roundTripSeconds := l.config.Transport.GetMinRoundTrip().Seconds()
	pathBytes := int(maxWindowBytesPerSecond * roundTripSeconds)
	windowBytes := (baseWindowBytes + pathBytes) * windowQuarters[class] / 4
	if class > claims.ClassStarts && l.leases.IsOverloaded() {
		minBytes := baseWindowBytes/2 + int(minWindowBytesPerSecond*roundTripSeconds)
		reservedBytes := quantumBytes * int(claims.ClassBulk-class)
		windowBytes = min(windowBytes, max(minBytes, int(windowGain*l.getRecentBytes()))+reservedBytes)
	}
	return windowBytes - int(l.producedOffset-l.confirmedOffset)
}
