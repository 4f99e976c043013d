package congestion

import (
	"math"
	"time"
)

const (
	// RoundTrips.Min rises once all samples of increaseDuration, and at least minIncreaseSampleCount, have exceeded it.
	increaseDuration       = 15 * time.Second
	minIncreaseSampleCount = 16
	// Samples from the first transitionDuration are skipped, since one of their directions may have used the previous path.
	transitionDuration = 500 * time.Millisecond
	// An increase below minIncrease, or below 1/minIncreaseDivisor of the round trip, is ignored.
	minIncrease        = 5 * time.Millisecond
	minIncreaseDivisor = 16
	// The increase must be spreadFactor times the mean excess of the samples over the new minimum. A longer path
	// delays all packets equally, and a queue or a busy host does not.
	spreadFactor = 4
)

// delayIncrease summarizes consecutive samples above RoundTrips.Min.
type delayIncrease struct {
	startTime                  time.Duration
	minRoundTrip, roundTripSum time.Duration
	sampleCount                int
}

// updateMinRoundTrip raises RoundTrips.Min, and so the link's routing cost, after the path has become longer.
func (c *Controller) updateMinRoundTrip(now time.Duration) {
	increase, roundTrips := &c.delayIncrease, c.roundTrips
	pathRoundTrip := roundTrips.Latest
	if c.isWindowLimited() || c.current.isMediaLimited || c.previous.isMediaLimited { // A full window can keep a constant queue.
		pathRoundTrip = min(pathRoundTrip, c.baseRoundTrip)
	}
	if pathRoundTrip < roundTrips.Min+max(minIncrease, roundTrips.Min/minIncreaseDivisor) {
		*increase = delayIncrease{}
		return
	}
	if increase.startTime == 0 {
		increase.startTime, increase.minRoundTrip = now, math.MaxInt64
	}
	if now-roundTrips.Latest < increase.startTime+transitionDuration {
		return
	}
	increase.minRoundTrip = min(increase.minRoundTrip, pathRoundTrip)
	increase.roundTripSum += roundTrips.Latest
	increase.sampleCount++
	if now-increase.startTime < increaseDuration || increase.sampleCount < minIncreaseSampleCount {
		return
	}
	spread := increase.roundTripSum/time.Duration(increase.sampleCount) - increase.minRoundTrip
	if increase.minRoundTrip-roundTrips.Min > spreadFactor*spread {
		roundTrips.Min = increase.minRoundTrip
	}
	*increase = delayIncrease{}
}
