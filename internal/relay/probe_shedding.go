package relay

import "github.com/relaymesh/relaymesh/internal/timing"

// A relay that cannot probe all of its publishers within timing.Lease loses their leases anyway. Further probes
// only cause retransmissions and confirmations, which delay its ends. It therefore stops them, and resumes gradually.

const (
	// minOverrunCount ticks of one round leave probes unsent at a relay that lacks CPU time, but not at one that was paused.
	minOverrunCount = 3
	// minSheddingClientCount is the number of publishers below which other work must be the cause.
	minSheddingClientCount = maxSkippedTicks * minProbesPerTick
	// maxResumingTickInterval is the time between two ticks above which the probes stop again.
	maxResumingTickInterval = 3 * timing.Tick / 2
)

// probeShedder is guarded by Relay.mutex.
type probeShedder struct {
	roundStartedAt timing.Time
	overrunCount   int
	isShedding     bool
	probeLimit     int // Per tick, while isShedding.
}

func (s *probeShedder) startRound(now timing.Time) { s.roundStartedAt, s.overrunCount = now, 0 }

// updateProbeLimit returns the most probes for a tick. hasOverrun is set if the previous tick has left probes unsent.
func (s *probeShedder) updateProbeLimit(now, tickInterval timing.Time, hasOverrun bool, clientCount int) int {
	if hasOverrun {
		s.overrunCount++
	}
	switch {
	case !s.isShedding:
		hasLostLeases := hasOverrun && s.overrunCount >= minOverrunCount && now-s.roundStartedAt >= timing.Lease
		s.isShedding, s.probeLimit = hasLostLeases && clientCount >= minSheddingClientCount, 0
	case tickInterval > maxResumingTickInterval:
		s.probeLimit = 0
	case s.probeLimit < clientCount/(maxSkippedTicks+1):
		s.probeLimit += 1 + s.probeLimit/2
	default:
		s.isShedding = false
		s.startRound(now)
	}
	if s.isShedding {
		return s.probeLimit
	}
	return clientCount
}
