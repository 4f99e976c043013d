package peerquic

import (
	"sync"
	"time"
)

const (
	// The interval between round-trip probes is the session's age divided by
	// probeIntervalDivisor, up to maxProbeInterval.
	probeIntervalDivisor = 4
	maxProbeInterval     = time.Minute
)

// probeSchedule selects the heartbeats that are sent as two packets. QUIC acknowledges a
// second packet at once, but a lone one after 25 ms, which its minimum round trip includes.
// An idle link would otherwise keep the sample of its handshake, however slow that was.
type probeSchedule struct {
	startTime time.Time

	mutex   sync.Mutex
	nextAge time.Duration // Guarded by mutex.
}

// takeProbe reports whether a probe is due, and schedules the next one if so.
func (s *probeSchedule) takeProbe() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	age := time.Since(s.startTime)
	if age < s.nextAge {
		return false
	}
	s.nextAge = age + min(age/probeIntervalDivisor, maxProbeInterval)
	return true
}
