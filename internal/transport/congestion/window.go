package congestion

import (
	"math"
	"time"
)

// hasQueue allows for jitter. A small window yields too few samples per round for their minimum to exclude it,
// and random loss would then keep the window small.
func (c *Controller) hasQueue(roundTrip time.Duration) bool {
	return roundTrip > c.baseRoundTrip+queueTolerance+min(maxJitterTolerance, 2*c.roundTrips.Variation)
}

func (c *Controller) isWindowLimited() bool {
	return c.current.isWindowLimited || c.previous.isWindowLimited
}

// computeWindow returns the window that fills a path of bytesPerSecond without a queue.
func (c *Controller) computeWindow(bytesPerSecond float64) float64 {
	return max(minWindow, bytesPerSecond*(c.baseRoundTrip+queueTolerance).Seconds())
}

// adjustWindow grows a full window: by one packet per round trip, like Reno,
// while there is a queue, and ever faster while there is none.
func (c *Controller) adjustWindow(acknowledgedBytes float64) {
	if !c.isWindowLimited() {
		return
	}
	gain := packetBytes / c.window
	switch {
	case c.isOverflowingQueue():
		gain, c.uncongestedRounds = -c.lossFraction, 0
	case !c.hasQueue(c.roundTrips.Latest) || c.isDelayNoise():
		gain = max(gain, math.Ldexp(1, c.uncongestedRounds-slowStartRounds))
	}
	c.window = min(c.window+gain*acknowledgedBytes, maxWindow)
}

// isDelayNoise reports that slow start may ignore the latest delay. A busy peer
// acknowledges late, and in so few packets that they do not show the path's rate.
func (c *Controller) isDelayNoise() bool {
	return c.hasSpareCapacity() && c.bandwidth == optimisticBandwidth && c.queuedRounds < toleratedQueuedRounds &&
		c.window < maxJumpWindow/2 && c.roundTrips.Latest < 2*c.baseRoundTrip
}

func (c *Controller) hasSpareCapacity() bool {
	return c.sampler.isFull() && c.bottleneckMemory == 0 && c.bandwidth >= spareBandwidth && c.isInSlowStart()
}

// isOverflowingQueue reports moderate loss at a window beyond what a known
// bottleneck delivers. A short queue overflows before its delay shows.
func (c *Controller) isOverflowingQueue() bool {
	return c.bottleneckMemory > 0 && c.remainingOverflowRounds > 0 && c.lossFraction > moderateLossFraction &&
		c.window > max(minWindow, overflowGain*c.bandwidth*c.baseRoundTrip.Seconds())
}

func (c *Controller) updateBandwidth() {
	sustainedRate := min(c.sampler.getSustainedRate(), optimisticBandwidth)
	if rate, isLimited := c.sampler.getBottleneckRate(); isLimited && c.hasQueue(c.roundTrips.Latest) {
		c.bandwidth = min(c.bandwidth, rate)
	} else {
		c.bandwidth = max(c.bandwidth, sustainedRate)
		if sustainedRate >= spareBandwidth {
			c.bottleneckExpiry, c.bottleneckMemory = 0, 0
		}
	}
	if c.isInSlowStart() && c.isWindowLimited() {
		c.window = max(c.window, min(c.computeWindow(sustainedRate), maxJumpWindow))
	}
}

func (c *Controller) decreaseWindow(factor float64) {
	c.window = max(minWindow, factor*c.window)
	c.recoveryPacket = c.largestSent
	c.uncongestedRounds, c.queuedRounds = 0, 0
	c.lossFraction = 0
}

func (c *Controller) handleHeavyLoss() {
	c.decreaseWindow(decreaseFactor)
	// A pause or blackout causes heavy loss once, and only a bottleneck causes it again.
	if rate, isLimited := c.sampler.getBottleneckRate(); isLimited || rate > 0 && c.hasUnexplainedLoss {
		c.bandwidth = min(c.bandwidth, rate)
	}
	c.hasUnexplainedLoss = true
}

func (c *Controller) isAtConfirmedBandwidth() bool {
	return math.Abs(c.bandwidth-c.confirmedBandwidth) < c.bandwidth/8
}

// confirmBottleneck remembers the bandwidth that explains heavy loss.
func (c *Controller) confirmBottleneck(now time.Duration) {
	if c.bottleneckExpiry == 0 {
		minMemory := minBottleneckMemory
		if c.peakRoundTrip > c.baseRoundTrip+maxQueueDelay {
			minMemory = busyPeerMemory
		}
		c.bottleneckMemory = min(max(4*c.bottleneckMemory, minMemory), maxBottleneckMemory)
	}
	c.bottleneckExpiry, c.probe, c.hasUnexplainedLoss = now+c.bottleneckMemory, bottleneckProbe{}, false
	c.window = min(c.window, c.computeWindow(c.bandwidth))
	if c.remainingOverflowRounds == 0 && c.isAtConfirmedBandwidth() {
		c.remainingOverflowRounds = maxOverflowRoundCount
	}
	c.remainingOverflowRounds, c.confirmedBandwidth = max(c.remainingOverflowRounds, minOverflowRoundCount), c.bandwidth
}

// finishRound judges a round by its least round trip, which a standing queue
// raises and noise does not.
func (c *Controller) finishRound(now time.Duration) {
	finished := c.current
	if finished.isWindowLimited {
		c.remainingOverflowRounds = max(c.remainingOverflowRounds-1, 0)
	}
	isAfterRecovery := c.previous.lastPacket >= c.recoveryPacket
	switch {
	case !c.isWindowLimited() && !finished.isPacerLimited && !c.previous.isPacerLimited:
		c.restartWindow(now)
		if max(finished.peakInFlight, c.previous.peakInFlight) < minWindow {
			c.baseRoundTrip = min(finished.minRoundTrip, c.roundTrips.Smoothed)
		}
	case !c.hasQueue(finished.minRoundTrip):
		c.uncongestedRounds = min(c.uncongestedRounds+1, slowStartRounds)
		c.delayBeforeDecrease = 0
	case !isAfterRecovery:
	case c.isInSlowStart() && c.queuedRounds < toleratedQueuedRounds:
		if c.queuedRounds++; c.queuedRounds == toleratedQueuedRounds/2 {
			c.media.startDrain(now) // The delay may be a longer path.
		}
	case c.delayBeforeDecrease > 0:
		// A delay that a decrease did not reduce is a longer path or another flow's queue.
		if finished.minRoundTrip > c.delayBeforeDecrease*19/20 {
			c.baseRoundTrip = finished.minRoundTrip
		}
		c.delayBeforeDecrease = 0
	case finished.hasLoss || finished.minRoundTrip > c.baseRoundTrip+maxQueueDelay || c.queuedRounds >= maxQueuedRounds:
		factor := decreaseFactor
		if !finished.hasLoss { // To remove much more than the queue would leave a long path idle.
			factor = max(factor, float64(c.baseRoundTrip*19/20)/float64(finished.minRoundTrip))
		} else if c.isAtConfirmedBandwidth() {
			c.remainingOverflowRounds = maxOverflowRoundCount
		}
		c.decreaseWindow(factor)
		c.delayBeforeDecrease = finished.minRoundTrip
	default:
		c.queuedRounds++
	}
	c.previous = finished
	c.current = round{startTime: now, lastPacket: c.largestSent, minRoundTrip: math.MaxInt64}
}

// restartWindow prepares an application-limited connection for its next burst.
// Only a bottleneck that heavy loss confirmed is remembered: a queue alone may
// have been a busy peer, and meeting it again wastes nothing.
func (c *Controller) restartWindow(now time.Duration) {
	c.delayBeforeDecrease, c.peakRoundTrip, c.queuedRounds, c.hasUnexplainedLoss = 0, 0, 0, false
	isExpired := now > c.bottleneckExpiry
	if c.bottleneckExpiry == 0 || isExpired && c.bottleneckMemory < minBottleneckMemory {
		c.bottleneckExpiry, c.bandwidth = 0, optimisticBandwidth
	} else if isExpired && c.probe.lastPacket == 0 {
		c.probe.isArmed, c.window = true, max(c.window, probeBytes)
	}
	if c.bandwidth == optimisticBandwidth {
		c.uncongestedRounds = slowStartRounds
		c.window = max(c.window, initialWindow)
	}
	c.window = min(max(c.window, min(c.computeWindow(c.bandwidth), initialWindow)), maxRestartWindow)
}

// finishProbe renews or forgets the bottleneck.
func (c *Controller) finishProbe(now time.Duration) {
	if c.probe.hasMetBottleneck(c.lostBytes, c.bandwidth) {
		c.bottleneckExpiry, c.uncongestedRounds = now+c.bottleneckMemory, 0
	} else {
		c.bottleneckExpiry = 0
		c.restartWindow(now)
		c.pacer = pacer{}
	}
	c.probe = bottleneckProbe{}
}
