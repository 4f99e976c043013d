package quota

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Reason is the label of a refusal in metrics and log records.
type Reason string

// Reasons that are not a limit on a Resource. Such a limit's reason is the name of its setting.
const (
	ReasonUnauthorized Reason = "unauthorized"
	ReasonProtocol     Reason = "unsupported-protocol"
	ReasonInvalid      Reason = "invalid-announcement"
	ReasonHandshakes   Reason = "handshake-limit"
	ReasonMemory       Reason = "max-memory-mib"
	ReasonCordoned     Reason = "cordoned"
	ReasonTableFull    Reason = "max-broadcasts"
	ReasonTableShare   Reason = "table-share"
)

// Each reason has its own log rate, so that a flood of one does not hide another.
const (
	logRecordsPerSecond = 1
	logBurst            = 10
)

// Refusal is an error that names the limit that a request exceeds.
type Refusal struct {
	Reason      Reason
	Description string
	// SharedResource is nil unless the credential's other sessions count towards the exceeded limit.
	SharedResource *Resource
}

func (r *Refusal) Error() string { return r.Description }

type refusalCounter struct {
	count      atomic.Uint64
	logLimiter *rate.Limiter
}

func (l *Ledger) addReasons(reasons ...Reason) {
	for _, reason := range reasons {
		l.refusalCounters[reason] = &refusalCounter{logLimiter: rate.NewLimiter(logRecordsPerSecond, logBurst)}
	}
}

// CountRefusal counts one refusal, and reports whether the log's rate limit allows a record of it.
func (l *Ledger) CountRefusal(reason Reason) (shouldLog bool) {
	counter := l.refusalCounters[reason]
	counter.count.Add(1)
	return counter.logLimiter.Allow()
}

// GetRefusalCounts returns the refusals since the start, with an entry for every reason.
func (l *Ledger) GetRefusalCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(l.refusalCounters))
	for reason, counter := range l.refusalCounters {
		counts[string(reason)] = counter.count.Load()
	}
	return counts
}
