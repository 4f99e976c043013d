package congestion

import "time"

const (
	// A connection duplicates at most duplicateBudgetBytes at once, and
	// duplicateBytesPerSecond in the long run.
	duplicateBudgetBytes    = 1 << 20
	duplicateBytesPerSecond = 128 << 10
	// smallFlightBytes may be duplicated even through a bottleneck, and
	// unmeasuredFlightBytes on a path that has not carried enough to show one.
	smallFlightBytes      = 16 << 10
	unmeasuredFlightBytes = 60 << 10
	// MinDuplicateRoundTrip is the round trip below which a retransmission is quick enough.
	MinDuplicateRoundTrip = 10 * time.Millisecond
	// From minSecondCopyLossRate, averaged over lossRatePacketCount packets, a storm often loses a packet together with its copy.
	minSecondCopyLossRate = 0.02
	lossRatePacketCount   = 256
	// secondCopyFlightBytes, with two copies, fit a queue of 100 ms if the path has just fallen to 10 Mbit/s.
	secondCopyFlightBytes = 40 << 10
	// secondCopyPause follows a queue, which second copies would fill again as soon as it has drained.
	secondCopyPause = time.Minute
	// spareBandwidth, in bytes per second, shows that an earlier bottleneck has gone.
	spareBandwidth = optimisticBandwidth / 2
)

// duplicateBudget is a token bucket.
type duplicateBudget struct {
	spentBytes float64 // At updateTime.
	updateTime time.Duration
}

// takeBytes reports whether the budget covers byteCount. It charges them in any case, so that a
// table exhausts the budget in its first flight. To duplicate only its middle would gain nothing.
func (b *duplicateBudget) takeBytes(now time.Duration, byteCount int) bool {
	spentBytes := max(0, b.spentBytes-duplicateBytesPerSecond*(now-b.updateTime).Seconds()) + float64(byteCount)
	b.spentBytes, b.updateTime = min(spentBytes, duplicateBudgetBytes), now
	return spentBytes <= duplicateBudgetBytes
}

// UrgentPacket describes a packet with announcements, control frames or messages.
type UrgentPacket struct {
	Size int
	// BacklogBytes is the data of ordered urgent streams that is in this packet or waits behind it.
	BacklogBytes  int
	BytesInFlight int
	// IsRoutine is set if the packet has only heartbeats and stamps for which nothing waits.
	IsRoutine bool
}

// DecideCopyCount returns how often to repeat packet at once. One lost packet blocks the rest
// of its stream for a round trip, and at 1% loss nearly every burst loses one.
func (c *Controller) DecideCopyCount(now time.Duration, packet UrgentPacket) int {
	switch {
	case !c.decideDuplication(now, packet):
		return 0
	case c.packetLossRate < minSecondCopyLossRate || packet.IsRoutine || !c.hasRoomForSecondCopy(now, packet):
		return 1
	}
	c.duplicates.takeBytes(now, packet.Size)
	return 2
}

// hasRoomForSecondCopy is false whenever the loss may be congestion. It leaves half of the budget to first copies.
func (c *Controller) hasRoomForSecondCopy(now time.Duration, packet UrgentPacket) bool {
	return c.roundTrips.Min >= MinDuplicateRoundTrip && packet.BytesInFlight+packet.BacklogBytes <= secondCopyFlightBytes &&
		c.duplicates.spentBytes < duplicateBudgetBytes/2 && c.bottleneckMemory == 0 && !c.isWindowLimited() && now >= c.secondCopyResumeTime
}

func (c *Controller) decideDuplication(now time.Duration, packet UrgentPacket) bool {
	flightBytes := packet.BytesInFlight + packet.BacklogBytes
	switch {
	case !c.duplicates.takeBytes(now, packet.Size):
		return false
	case c.baseRoundTrip < MinDuplicateRoundTrip:
		// A lone packet's copy costs less CPU time than the immediate acknowledgement that it replaces.
		return packet.BacklogBytes > 0 && packet.BacklogBytes < packetBytes && !c.isWindowLimited()
	case c.hasSpareCapacity():
		return flightBytes <= duplicateBudgetBytes
	case c.isWindowLimited():
		return false
	case c.bandwidth == optimisticBandwidth:
		return flightBytes <= unmeasuredFlightBytes
	}
	return flightBytes <= smallFlightBytes && max(c.current.peakInFlight, c.previous.peakInFlight) < smallFlightBytes
}
