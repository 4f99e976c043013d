package congestion

import (
	"math"
	"time"
)

const (
	// minMediaWindow is below minWindow, so that a delay which it does not remove becomes the base round trip.
	minMediaWindow = minWindow / 2
	// targetMediaDelay is the queue that a reduced media window aims at.
	targetMediaDelay  = 100 * time.Millisecond
	mediaWindowGrowth = 1.25
)

// mediaWindow is a second limit on the bytes in flight, which announcements and heartbeats may exceed.
// A peer without CPU time can take seconds to read media that never fills the congestion window, and
// heartbeats wait behind that in its socket buffer. This window keeps the queue at the sender, where they overtake it.
type mediaWindow struct {
	limit float64 // Infinite unless media has caused a queue.
	// The bytes that the current round has sent, and the media among them.
	sentBytes, mediaBytes int
}

// finishRound adjusts the limit. A full congestion window has its own rules, and no limit applies above window.
func (w *mediaWindow) finishRound(finished round, baseRoundTrip time.Duration, window float64) {
	isMediaRound := 4*w.mediaBytes > w.sentBytes && finished.peakInFlight >= minMediaWindow
	w.sentBytes, w.mediaBytes = 0, 0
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
