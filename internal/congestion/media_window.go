package congestion

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// minMediaWindow is below minWindow, so that a delay which it does not remove becomes the base round trip.
	minMediaWindow = minWindow / 2
	// targetMediaDelay is the queue that a reduced media window aims at.
	targetMediaDelay  = 100 * time.Millisecond
	mediaWindowGrowth = 1.25
	// maxUrgentBytes is two of a relay's largest writes. A write that is repeated after a timeout counts again.
	maxUrgentBytes = 128 << 10
)

// mediaWindow is a second limit on the bytes in flight, which announcements and heartbeats may exceed.
// A peer without CPU time can take seconds to read media that never fills the congestion window, and
// heartbeats wait behind that in its socket buffer. This window keeps the queue at the sender, where they overtake it.
type mediaWindow struct {
	limit float64 // Infinite unless media has caused a queue.
	// urgentBytes is the announcements, control frames and retransmissions that have not been sent yet.
	urgentBytes atomic.Int64
	// The bytes that the current round has sent, and those that were written to all other streams in it.
	sentBytes  int64
	mediaBytes atomic.Int64
}

func (w *mediaWindow) canSend(bytesInFlight float64) bool {
	return bytesInFlight < w.limit || w.urgentBytes.Load() > 0
}

// handlePacketSent assumes that urgent data is sent first.
func (w *mediaWindow) handlePacketSent(byteCount int64) {
	unsentCount := w.urgentBytes.Load()
	w.urgentBytes.Add(-max(min(byteCount, unsentCount), unsentCount-maxUrgentBytes))
	w.sentBytes += byteCount
}

// finishRound adjusts the limit. A full congestion window has its own rules, and no limit applies above window.
func (w *mediaWindow) finishRound(finished round, baseRoundTrip time.Duration, window float64) {
	isMediaRound := 4*w.mediaBytes.Swap(0) > w.sentBytes && finished.peakInFlight >= minMediaWindow
	w.sentBytes = 0
	switch queueDelay := finished.minRoundTrip - baseRoundTrip; {
	case queueDelay > 2*targetMediaDelay && isMediaRound && !finished.isWindowLimited:
		targetFraction := float64(baseRoundTrip+targetMediaDelay) / float64(finished.minRoundTrip)
		w.limit = max(minMediaWindow, targetFraction*min(w.limit, finished.peakInFlight))
	case queueDelay < targetMediaDelay:
		if w.limit *= mediaWindowGrowth; w.limit > window {
			w.limit = math.Inf(1)
		}
	}
}
