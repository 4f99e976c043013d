// Package congestion is the congestion controller of peer links. It is built for
// links that are nearly idle until a burst must cross them at once, and that lose
// packets at random. docs/transport.md explains its rules.
package congestion

import (
	"math"
	"time"
)

const (
	// packetBytes is a nominal packet size, the unit of additive increase.
	packetBytes = 1200

	// initialWindow is the first flight on an unknown path. It holds a storm, and
	// a slow path that drops most of it adds under 20% to a 4 MB table.
	initialWindow = 550 << 10
	// maxRestartWindow bounds the first flight after an application-limited
	// period, during which the path may have changed. It holds 5,000 ends and
	// 5,000 starts in v1.
	maxRestartWindow = 1 << 20
	// maxJumpWindow bounds the window that one measured flight can justify.
	maxJumpWindow = 6 << 20
	minWindow     = 8 * packetBytes
	maxWindow     = 24 << 20

	// optimisticBandwidth, in bytes per second, is assumed until the path shows less.
	optimisticBandwidth = 50e6
	// A bandwidth that heavy loss confirmed is probed after minBottleneckMemory, and four
	// times as late whenever an optimistic flight meets the bottleneck again.
	minBottleneckMemory = time.Minute
	maxBottleneckMemory = time.Hour
	// busyPeerMemory replaces minBottleneckMemory if the loss followed a delay above
	// maxQueueDelay, which is how the socket buffer of a peer without CPU time overflows.
	busyPeerMemory = time.Second

	// Loss above heavyLossFraction, averaged over lossAverageBytes, is congestion
	// whatever the delay. Random loss of 10% stays five standard deviations below.
	heavyLossFraction = 0.2
	lossAverageBytes  = 128 * packetBytes
	// At a known bottleneck, loss above moderateLossFraction shrinks the window to
	// overflowGain times the bandwidth-delay product, which still fills a path with 10% random loss.
	moderateLossFraction = 0.05
	overflowGain         = 1.125
	// Random loss also satisfies that rule, and only a larger window shows whether the bottleneck still exists. The rule therefore
	// lasts minOverflowRoundCount window-limited rounds, or maxOverflowRoundCount if congestion then returns at the same bandwidth.
	minOverflowRoundCount = 8
	maxOverflowRoundCount = 64

	// queueTolerance is the delay above the base round trip that is not yet a queue.
	queueTolerance = 20 * time.Millisecond
	// Twice the variation of the round trip is added to it, up to maxJitterTolerance.
	maxJitterTolerance = 40 * time.Millisecond
	// A queue is congestion even without loss if it exceeds maxQueueDelay or lasts maxQueuedRounds.
	maxQueueDelay   = 250 * time.Millisecond
	maxQueuedRounds = 16
	// Slow start ignores a queue for toleratedQueuedRounds. That completes a table,
	// so that a busy peer's delay and one random loss do not throttle it.
	toleratedQueuedRounds = 4
	// minRoundDuration makes a round's least round trip outlast scheduling noise.
	minRoundDuration = 50 * time.Millisecond

	decreaseFactor = 0.7
	pacingGain     = 1.15
	// slowStartRounds is the number of rounds without a queue after which a
	// decreased window doubles per round again. Its growth doubles until then.
	slowStartRounds = 8
)

// round collects the signals of one round trip.
type round struct {
	startTime time.Duration
	// The round ends once a packet after lastPacket is acknowledged.
	lastPacket      int64
	minRoundTrip    time.Duration
	peakInFlight    float64
	hasLoss         bool
	isWindowLimited bool
	isPacerLimited  bool
	isMediaLimited  bool
}

// Controller decides when one connection may send. Sizes are in bytes, and times are
// on any monotonic clock. It is not safe for concurrent use.
type Controller struct {
	roundTrips    *RoundTrips
	pacer         pacer
	sampler       sampler
	probe         bottleneckProbe
	duplicates    duplicateBudget
	media         mediaWindow
	delayIncrease delayIncrease

	window float64
	// bandwidth is the path's estimated rate, at most optimisticBandwidth.
	bandwidth        float64
	bottleneckExpiry time.Duration // Zero unless heavy loss confirmed bandwidth.
	// bottleneckMemory is zero unless heavy loss showed a bottleneck, and no fast flight has followed.
	bottleneckMemory time.Duration
	// confirmedBandwidth is the bandwidth at the last heavy loss.
	confirmedBandwidth float64
	// remainingOverflowRounds is the count of window-limited rounds for which moderate loss still shrinks the window.
	remainingOverflowRounds int
	// hasUnexplainedLoss is set from heavy loss until the rate is known. A slow path delivers too little of one flight to measure it.
	hasUnexplainedLoss bool
	// baseRoundTrip is the round trip without a queue of this connection's making.
	baseRoundTrip time.Duration
	// peakRoundTrip is the longest round trip since the connection was last application-limited.
	peakRoundTrip time.Duration

	current, previous round
	// uncongestedRounds counts rounds without a queue since the last decrease.
	uncongestedRounds int
	// queuedRounds counts rounds with a queue since the last decrease.
	queuedRounds int
	// Losses up to recoveryPacket belong to the last decrease.
	recoveryPacket int64
	// delayBeforeDecrease is the round trip that caused the last decrease, until
	// the decrease's effect on it has been seen. Otherwise it is zero.
	delayBeforeDecrease time.Duration

	// urgentBytesInFlight is the data other than media that was in flight after largestSent.
	urgentBytesInFlight float64

	largestSent       int64
	acknowledgedBytes float64
	lostBytes         float64
	lossFraction      float64

	packetLossRate       float64
	secondCopyResumeTime time.Duration
}

// NewController returns a controller for a connection that has just completed its handshake.
func NewController(now time.Duration, roundTrips *RoundTrips) *Controller {
	return &Controller{
		roundTrips:        roundTrips,
		media:             mediaWindow{limit: initialMediaWindow, baseRoundTrip: roundTrips.Min},
		window:            initialWindow,
		bandwidth:         optimisticBandwidth,
		baseRoundTrip:     roundTrips.Min,
		uncongestedRounds: slowStartRounds,
		current:           round{startTime: now, minRoundTrip: math.MaxInt64},
	}
}

// GetWindow returns the limit on the bytes in flight.
func (c *Controller) GetWindow() int { return int(c.window) }

// CanSendMedia reports whether media may use the free part of GetWindow.
func (c *Controller) CanSendMedia() bool { return c.media.canSend() }

// GetPacingTime returns the earliest time for the next packet.
func (c *Controller) GetPacingTime() time.Duration { return c.pacer.resumeTime }

// SentPacket describes a packet that counts against the window.
type SentPacket struct {
	Number  int64
	Size    int
	IsMedia bool
}

// HandlePacketSent records packet, which bytesInFlight includes.
func (c *Controller) HandlePacketSent(now time.Duration, packet SentPacket, bytesInFlight int) {
	c.largestSent = packet.Number
	c.current.peakInFlight = max(c.current.peakInFlight, float64(bytesInFlight))
	c.current.isWindowLimited = c.current.isWindowLimited || bytesInFlight >= c.GetWindow()
	if packet.IsMedia {
		c.media.handleSentBytes(float64(packet.Size))
		c.current.isMediaLimited = c.current.isMediaLimited || !c.media.canSend()
	}
	c.urgentBytesInFlight = float64(bytesInFlight) - c.media.bytesInFlight
	bytesPerSecond := max(c.bandwidth, pacingGain*c.window/c.roundTrips.Smoothed.Seconds())
	if c.probe.isArmed {
		bytesPerSecond = max(bytesPerSecond, optimisticBandwidth)
	}
	if packet.IsMedia && c.media.phase == phaseMeasuring { // One burst of the whole limit would start the next drain.
		bytesPerSecond = min(bytesPerSecond, c.media.limit/c.media.baseRoundTrip.Seconds())
	}
	c.pacer.consumeTokens(now, float64(packet.Size), bytesPerSecond)
	if c.probe.isArmed && bytesInFlight >= probeBytes {
		c.probe = bottleneckProbe{lastPacket: packet.Number, lostBytesBefore: c.lostBytes}
		c.pacer.resumeTime = now + time.Duration(probeBytes/c.bandwidth*float64(time.Second)) // The bottleneck's queue drains.
	}
	c.current.isPacerLimited = c.current.isPacerLimited || !c.pacer.hasTokens(now)
}

// HandlePacketLost records a lost packet. FinishLossDetection must follow.
func (c *Controller) HandlePacketLost(packet SentPacket) {
	size := float64(packet.Size)
	c.lostBytes += size
	c.packetLossRate += (1 - c.packetLossRate) / lossRatePacketCount
	if packet.IsMedia {
		c.media.bytesInFlight -= size
	}
	if packet.Number > c.recoveryPacket {
		c.current.hasLoss = true
		c.lossFraction += (1 - c.lossFraction) * size / lossAverageBytes
	}
}

// HandlePacketAcknowledged records an acknowledged packet. FinishAcknowledgement must follow.
func (c *Controller) HandlePacketAcknowledged(now time.Duration, packet SentPacket) {
	size := float64(packet.Size)
	c.acknowledgedBytes += size
	c.packetLossRate -= c.packetLossRate / lossRatePacketCount
	c.lossFraction -= c.lossFraction * size / lossAverageBytes
	c.adjustWindow(size)
	if packet.IsMedia {
		c.media.handleAcknowledgedBytes(now, size, c.roundTrips.Latest)
	}
}

// FinishAcknowledgement follows the acknowledged and lost packets of one ACK frame. FinishLossDetection must follow.
func (c *Controller) FinishAcknowledgement(now time.Duration, largestAcknowledged int64) {
	roundTrip := c.roundTrips.Latest
	c.updateMinRoundTrip(now)
	if c.media.finishAcknowledgement(now, c.roundTrips, largestAcknowledged) && c.urgentBytesInFlight < initialMediaWindow {
		c.baseRoundTrip = c.media.baseRoundTrip
	}
	// Min rises on a longer path, and is a placeholder if the handshake yielded no sample.
	c.baseRoundTrip = max(min(c.baseRoundTrip, roundTrip), c.roundTrips.Min)
	c.peakRoundTrip = max(c.peakRoundTrip, roundTrip)
	if c.packetLossRate >= minSecondCopyLossRate && c.hasQueue(roundTrip) {
		c.secondCopyResumeTime = now + secondCopyPause
	}
	c.current.minRoundTrip = min(c.current.minRoundTrip, roundTrip)
	if c.sampler.addCheckpoint(checkpoint{now, roundTrip, c.acknowledgedBytes, c.lostBytes}) {
		c.updateBandwidth()
	}
	c.probe.maxQueueDelay = max(c.probe.maxQueueDelay, roundTrip-c.baseRoundTrip)
	// The peer acknowledges packets in pairs, so the last one may wait 25 ms for its acknowledgement.
	if c.probe.lastPacket != 0 && largestAcknowledged >= c.probe.lastPacket-1 {
		c.finishProbe(now)
	}
	if largestAcknowledged > c.current.lastPacket && now-c.current.startTime >= minRoundDuration {
		c.finishRound(now)
	}
}

// FinishLossDetection reacts to the losses of one ACK frame or timeout.
func (c *Controller) FinishLossDetection(now time.Duration) {
	c.media.finishDrainIfEmpty(now, c.largestSent)
	if c.lossFraction > heavyLossFraction {
		c.handleHeavyLoss()
	}
	if c.hasUnexplainedLoss && c.bandwidth < optimisticBandwidth {
		c.confirmBottleneck(now)
	}
}

// HandlePersistentCongestion limits both windows to those of a new connection, since the path may have changed during the
// outage. The two packets of RFC 9002, section 7.6.2, would make announcements late. See journal/access-and-health.md.
func (c *Controller) HandlePersistentCongestion() {
	c.window, c.media.limit = min(c.window, initialWindow), min(c.media.limit, initialMediaWindow)
}

// HandleNewPath forgets all that was measured on the previous path. roundTrip is the first sample of the new one.
func (c *Controller) HandleNewPath(now, roundTrip time.Duration) {
	*c.roundTrips = NewRoundTrips()
	c.roundTrips.AddSample(roundTrip, 0)
	next := NewController(now, c.roundTrips)
	next.media.bytesInFlight, next.largestSent, next.recoveryPacket = c.media.bytesInFlight, c.largestSent, c.largestSent
	*c = *next
}

// isInSlowStart reports whether a full window doubles per round trip.
func (c *Controller) isInSlowStart() bool { return c.uncongestedRounds == slowStartRounds }
