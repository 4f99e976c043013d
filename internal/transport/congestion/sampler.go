package congestion

import "time"

const (
	// sampleBytes is the least acknowledged data between two checkpoints.
	sampleBytes = 16 << 10
	// sampleCount samples must agree before a rate counts as sustained. Together
	// they exceed what compressed acknowledgements of a slow path can imitate.
	sampleCount = 16
	// bottleneckSampleCount consecutive samples must be limited by the path before
	// it counts as a bottleneck. A paused peer or a blackout distorts only one.
	bottleneckSampleCount = 3
)

// checkpoint is the connection's progress at one acknowledgement.
type checkpoint struct {
	time              time.Duration
	roundTrip         time.Duration
	acknowledgedBytes float64
	lostBytes         float64
}

// measureSpans returns the seconds over which the data between two checkpoints
// was sent, and over which it was acknowledged. The send times follow from the
// round trips, so no per-packet state is needed.
func measureSpans(from, to checkpoint) (sendSeconds, acknowledgementSeconds float64) {
	acknowledgementSpan := to.time - from.time
	return (acknowledgementSpan - to.roundTrip + from.roundTrip).Seconds(), acknowledgementSpan.Seconds()
}

// measureRate returns the delivery rate between two checkpoints, in bytes per second.
func measureRate(from, to checkpoint) float64 {
	sendSeconds, acknowledgementSeconds := measureSpans(from, to)
	return (to.acknowledgedBytes - from.acknowledgedBytes) / max(sendSeconds, acknowledgementSeconds, time.Microsecond.Seconds())
}

// sampler measures delivery rates from the spacing of acknowledgements, so one
// flight is enough to measure a path.
type sampler struct {
	checkpoints [sampleCount + 1]checkpoint // Newest first.
	count       int
}

// addCheckpoint stores current, and reports true, if it completes a sample.
func (s *sampler) addCheckpoint(current checkpoint) bool {
	if s.count > 0 && current.acknowledgedBytes-s.checkpoints[0].acknowledgedBytes < sampleBytes {
		return false
	}
	copy(s.checkpoints[1:], s.checkpoints[:])
	s.checkpoints[0] = current
	s.count = min(s.count+1, len(s.checkpoints))
	return true
}

// isFull reports whether enough data has been acknowledged to show a bottleneck, if there is one.
func (s *sampler) isFull() bool { return s.count > sampleCount }

// getSustainedRate returns a lower bound of the path's bandwidth.
func (s *sampler) getSustainedRate() float64 {
	if !s.isFull() {
		return 0
	}
	return measureRate(s.checkpoints[sampleCount], s.checkpoints[0])
}

// getBottleneckRate returns the best of the latest samples, or 0 if there are too few, and whether
// the path limited each of them: by spreading it over twice its send time, or by dropping much of it.
func (s *sampler) getBottleneckRate() (bytesPerSecond float64, isLimited bool) {
	if s.count <= bottleneckSampleCount {
		return 0, false
	}
	isLimited = true
	for index := range bottleneckSampleCount {
		from, to := s.checkpoints[index+1], s.checkpoints[index]
		sendSeconds, acknowledgementSeconds := measureSpans(from, to)
		lostBytes := to.lostBytes - from.lostBytes
		isLossy := lostBytes > heavyLossFraction*(lostBytes+to.acknowledgedBytes-from.acknowledgedBytes)
		isLimited = isLimited && (isLossy || acknowledgementSeconds > 2*sendSeconds)
		bytesPerSecond = max(bytesPerSecond, measureRate(from, to))
	}
	return bytesPerSecond, isLimited
}
