// Package congestion is the congestion controller of peer links. It is built for
// links that are nearly idle until a burst must cross them at once, and that lose
// packets at random. docs/transport.md explains its rules.
package congestion

import (
	"math"
	"sync/atomic"
	"time"

	quiccongestion "github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

const (
	// packetBytes is a nominal packet size, the unit of additive increase.
	packetBytes = 1400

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
	maxWindow     = quiccongestion.MaxCongestionWindowPackets * packetBytes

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

	// queueTolerance is the delay above the base round trip that is not yet a queue.
	queueTolerance = 20 * time.Millisecond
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
	startTime monotime.Time
	// The round ends once a packet after lastPacket is acknowledged.
	lastPacket      quiccongestion.PacketNumber
	minRoundTrip    time.Duration
	peakInFlight    float64
	hasLoss         bool
	isWindowLimited bool
	isPacerLimited  bool
}

// Controller implements quic-go's congestion control interface for one
// connection. The connection's goroutine makes every call, except those that are
// marked as safe for concurrent use. Sizes are in bytes.
type Controller struct {
	roundTrips quiccongestion.RTTStatsProvider
	pacer      pacer
	sampler    sampler
	probe      bottleneckProbe
	redundancy *Redundancy
	media      mediaWindow

	window float64
	// bandwidth is the path's estimated rate, at most optimisticBandwidth.
	bandwidth        float64
	bottleneckExpiry monotime.Time // Zero unless heavy loss confirmed bandwidth.
	// bottleneckMemory is zero unless heavy loss showed a bottleneck, and no fast flight has followed.
	bottleneckMemory time.Duration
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
	recoveryPacket quiccongestion.PacketNumber
	// delayBeforeDecrease is the round trip that caused the last decrease, until
	// the decrease's effect on it has been seen. Otherwise it is zero.
	delayBeforeDecrease time.Duration

	largestSent       quiccongestion.PacketNumber
	acknowledgedBytes float64
	lostBytes         float64
	lossFraction      float64
	// The path counts as lossy until getUnduplicatedBytes reaches lossyUntilBytes.
	lossyUntilBytes float64

	lastAcknowledgement atomic.Int64 // A monotime.Time.
	lostPacketCount     atomic.Uint64
}

var _ quiccongestion.CongestionControlEx = (*Controller)(nil)

// NewController returns a controller for a connection that has just completed its handshake.
func NewController() *Controller {
	now := monotime.Now()
	controller := &Controller{
		redundancy:        newRedundancy(),
		media:             mediaWindow{limit: math.Inf(1)},
		window:            initialWindow,
		bandwidth:         optimisticBandwidth,
		uncongestedRounds: slowStartRounds,
		current:           round{startTime: now, minRoundTrip: math.MaxInt64},
	}
	controller.lastAcknowledgement.Store(int64(now))
	return controller
}

// GetLastAcknowledgement returns when the peer last acknowledged a packet, or
// when the controller was created. It is safe for concurrent use.
func (c *Controller) GetLastAcknowledgement() time.Time {
	return monotime.Time(c.lastAcknowledgement.Load()).ToTime()
}

// GetLostPacketCount returns the number of packets declared lost, which quic-go
// counts only for its own controller. It is safe for concurrent use.
func (c *Controller) GetLostPacketCount() uint64 { return c.lostPacketCount.Load() }

// GetRedundancy returns the connection's duplication state. It is safe for concurrent use.
func (c *Controller) GetRedundancy() *Redundancy { return c.redundancy }

// HandleUrgentWrite precedes a write of payloadBytes of announcements or control frames. It is safe for concurrent use.
func (c *Controller) HandleUrgentWrite(payloadBytes int) {
	byteCount := payloadBytes + payloadBytes/16 // With packet headers.
	c.media.urgentBytes.Add(int64(byteCount))
	c.redundancy.RequestDuplication(byteCount)
}

// HandleMediaWrite precedes a write of payloadBytes to any other stream. It is safe for concurrent use.
func (c *Controller) HandleMediaWrite(payloadBytes int) { c.media.mediaBytes.Add(int64(payloadBytes)) }

// SetRTTStatsProvider receives the connection's round-trip statistics.
func (c *Controller) SetRTTStatsProvider(provider quiccongestion.RTTStatsProvider) {
	c.roundTrips = provider
	c.baseRoundTrip = provider.MinRTT()
}

// CanSend reports whether the window has room.
func (c *Controller) CanSend(bytesInFlight quiccongestion.ByteCount) bool {
	return float64(bytesInFlight) < c.window && c.media.canSend(float64(bytesInFlight))
}

// HasPacingBudget reports whether the pacer allows a packet at now.
func (c *Controller) HasPacingBudget(now monotime.Time) bool { return c.pacer.hasTokens(now) }

// TimeUntilSend returns when the pacer allows the next packet.
func (c *Controller) TimeUntilSend(quiccongestion.ByteCount) monotime.Time { return c.pacer.resumeTime }

// OnPacketSent records a packet. bytesInFlight includes it.
func (c *Controller) OnPacketSent(now monotime.Time, bytesInFlight quiccongestion.ByteCount,
	number quiccongestion.PacketNumber, size quiccongestion.ByteCount, isAckEliciting bool,
) {
	if !isAckEliciting {
		return
	}
	c.largestSent = number
	c.current.peakInFlight = max(c.current.peakInFlight, float64(bytesInFlight))
	c.current.isWindowLimited = c.current.isWindowLimited || float64(bytesInFlight) >= c.window
	c.media.handlePacketSent(int64(size))
	bytesPerSecond := max(c.bandwidth, pacingGain*c.window/c.roundTrips.SmoothedRTT().Seconds())
	if c.probe.isArmed {
		bytesPerSecond = max(bytesPerSecond, optimisticBandwidth)
	}
	c.pacer.consumeTokens(now, float64(size), bytesPerSecond)
	if c.probe.isArmed && bytesInFlight >= probeBytes {
		c.probe = bottleneckProbe{lastPacket: number, lostBytesBefore: c.lostBytes}
		c.pacer.resumeTime = now.Add(time.Duration(probeBytes / c.bandwidth * float64(time.Second))) // The bottleneck's queue drains.
	}
	c.current.isPacerLimited = c.current.isPacerLimited || !c.pacer.hasTokens(now)
}

// OnCongestionEvent records a lost packet or, with a size of 0, an ECN mark.
func (c *Controller) OnCongestionEvent(number quiccongestion.PacketNumber, size, _ quiccongestion.ByteCount) {
	if size > 0 {
		c.lostPacketCount.Add(1)
		c.lostBytes += float64(size)
		c.lossyUntilBytes = c.getUnduplicatedBytes() + losslessBytes
		c.redundancy.addCredit(int(size)) // Retransmissions are sent first.
		c.media.urgentBytes.Add(int64(size))
	}
	if number <= c.recoveryPacket {
		return
	}
	if size == 0 {
		c.decreaseWindow()
		return
	}
	c.current.hasLoss = true
	c.lossFraction += (1 - c.lossFraction) * float64(size) / lossAverageBytes
}

// OnPacketAcked records an acknowledged packet.
func (c *Controller) OnPacketAcked(_ quiccongestion.PacketNumber, size, _ quiccongestion.ByteCount, _ monotime.Time) {
	c.acknowledgedBytes += float64(size)
	c.lossFraction -= c.lossFraction * float64(size) / lossAverageBytes
	c.adjustWindow(float64(size))
}

// OnCongestionEventEx follows the per-packet calls of one acknowledgement or loss timeout.
func (c *Controller) OnCongestionEventEx(_ quiccongestion.ByteCount, now monotime.Time,
	acknowledged []quiccongestion.AckedPacketInfo, _ []quiccongestion.LostPacketInfo,
) {
	if len(acknowledged) > 0 {
		c.lastAcknowledgement.Store(int64(now))
		roundTrip := c.roundTrips.LatestRTT()
		// MinRTT is a placeholder of 100 ms if the handshake yielded no sample.
		c.baseRoundTrip = max(min(c.baseRoundTrip, roundTrip), c.roundTrips.MinRTT())
		c.peakRoundTrip = max(c.peakRoundTrip, roundTrip)
		c.current.minRoundTrip = min(c.current.minRoundTrip, roundTrip)
		if c.sampler.addCheckpoint(checkpoint{now, roundTrip, c.acknowledgedBytes, c.lostBytes}) {
			c.updateBandwidth()
		}
		c.probe.maxQueueDelay = max(c.probe.maxQueueDelay, roundTrip-c.baseRoundTrip)
		largest := acknowledged[len(acknowledged)-1].PacketNumber
		// The peer acknowledges packets in pairs, so the last one may wait 25 ms for its acknowledgement.
		if c.probe.lastPacket != 0 && largest >= c.probe.lastPacket-1 {
			c.finishProbe(now)
		}
		if largest > c.current.lastPacket && now.Sub(c.current.startTime) >= minRoundDuration {
			c.finishRound(now)
		}
	}
	if c.lossFraction > heavyLossFraction {
		c.handleHeavyLoss()
	}
	if c.hasUnexplainedLoss && c.bandwidth < optimisticBandwidth {
		c.confirmBottleneck(now)
	}
	c.redundancy.maxCreditBytes.Store(c.getDuplicationLimit())
}

// getDuplicationLimit returns the size of the largest write that may be sent twice.
func (c *Controller) getDuplicationLimit() int64 {
	switch {
	case c.lostBytes == 0 || c.getUnduplicatedBytes() >= c.lossyUntilBytes || c.baseRoundTrip < minDuplicateRoundTrip:
		return 0
	case c.hasSpareCapacity():
		return duplicateBudgetBytes
	case !c.isWindowLimited() && max(c.current.peakInFlight, c.previous.peakInFlight) < smallFlightBytes:
		return smallFlightBytes
	}
	return 0
}

// getUnduplicatedBytes returns the acknowledged bytes whose loss would have been visible.
func (c *Controller) getUnduplicatedBytes() float64 {
	return c.acknowledgedBytes - float64(c.redundancy.GetDuplicatedBytes())
}

// InSlowStart reports whether a full window doubles per round trip.
func (c *Controller) InSlowStart() bool { return c.uncongestedRounds == slowStartRounds }

// InRecovery reports whether the last decrease is less than a round old.
func (c *Controller) InRecovery() bool { return c.current.lastPacket < c.recoveryPacket }

// GetCongestionWindow returns the window.
func (c *Controller) GetCongestionWindow() quiccongestion.ByteCount {
	return quiccongestion.ByteCount(c.window)
}

// MaybeExitSlowStart does nothing: OnCongestionEventEx reads the round trip.
func (c *Controller) MaybeExitSlowStart() {}

// OnRetransmissionTimeout does nothing: quic-go never calls it.
func (c *Controller) OnRetransmissionTimeout(bool) {}

// SetMaxDatagramSize does nothing: the controller counts bytes.
func (c *Controller) SetMaxDatagramSize(quiccongestion.ByteCount) {}
