package congestion

import "time"

// probeBytes is small enough that a storm's overhead stays below 1.2 if all of it is lost.
const probeBytes = 40 << 10

// bottleneckProbe tests whether a remembered bottleneck still exists: the first
// probeBytes of a burst are sent at the optimistic rate, and the rest at the remembered one.
type bottleneckProbe struct {
	// isArmed is set until a burst has probeBytes in flight.
	isArmed bool
	// lastPacket is the probe's last packet while it is unacknowledged, and otherwise 0.
	lastPacket      int64
	lostBytesBefore float64
	maxQueueDelay   time.Duration // Since lastPacket was sent.
}

// hasMetBottleneck reports whether the probe was dropped, or queued for at least
// half as long as a path of bytesPerSecond would queue it.
func (p *bottleneckProbe) hasMetBottleneck(lostBytes, bytesPerSecond float64) bool {
	return lostBytes-p.lostBytesBefore > heavyLossFraction*probeBytes || p.maxQueueDelay.Seconds() > probeBytes/bytesPerSecond/2
}
