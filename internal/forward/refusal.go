package forward

import "github.com/relaymesh/relaymesh/internal/transport"

// refusalReason is why a subscription is refused or shed.
type refusalReason int

const (
	refusalSessionLimit refusalReason = iota
	refusalDuplicateLimit
	refusalUpstreamLimit
	refusalMemory
	refusalCPU
	refusalShed
	refusalReasonCount
)

var refusals = [refusalReasonCount]struct {
	label string
	code  transport.ErrorCode
}{
	refusalSessionLimit:   {"session_limit", transport.CodeLimitExceeded},
	refusalDuplicateLimit: {"duplicate_limit", transport.CodeLimitExceeded},
	refusalUpstreamLimit:  {"upstream_limit", transport.CodeLimitExceeded},
	refusalMemory:         {"memory", transport.CodeOverloaded},
	refusalCPU:            {"cpu", transport.CodeOverloaded},
	refusalShed:           {"cpu_shed", transport.CodeOverloaded},
}

// recordRefusal returns the code for the subscriber.
func (f *Forwarder) recordRefusal(reason refusalReason, name string) transport.ErrorCode {
	f.refusalCounts[reason].Add(1)
	if f.OnRefusal != nil {
		f.OnRefusal(refusals[reason].label, name)
	}
	return refusals[reason].code
}

// Statistics describe a Forwarder since its creation.
type Statistics struct {
	// ClientBytes counts the bytes of frames that were written to sessions other than relays.
	ClientBytes uint64
	// MemoryBytes is what counts towards MaxMemoryBytes now.
	MemoryBytes, MaxMemoryBytes int64
	// Refusals counts refused and shed subscriptions, and has every reason.
	Refusals map[string]uint64
}

// GetStatistics takes no lock.
func (f *Forwarder) GetStatistics() Statistics {
	statistics := Statistics{
		ClientBytes:    f.clientBytes.Load(),
		MemoryBytes:    f.overheadBytes.Load() + f.getEndedTrackBytes() + f.cachedBytes.Load()*residentPercent/100,
		MaxMemoryBytes: f.MaxMemoryBytes,
		Refusals:       map[string]uint64{},
	}
	for reason, refusal := range refusals {
		statistics.Refusals[refusal.label] = f.refusalCounts[reason].Load()
	}
	return statistics
}
