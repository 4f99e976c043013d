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
}

// DecideDuplication reports whether to send packet twice. One lost packet blocks the rest
// of its stream for a round trip, and at 1% loss nearly every burst loses one.
func (c *Controller) DecideDuplication(now time.Duration, packet UrgentPacket) bool {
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
