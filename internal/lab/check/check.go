// Package check judges a history against the mesh's promises. It works from the
// trace and from what the observers saw, and knows nothing of how relays route.
// docs/lab-formats.md states each rule.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The limits that the promises and the formats state. A value equal to a limit is within it.
const (
	StartLimit     = 3 * time.Second
	StaleLimit     = 5 * time.Second
	DrainLimit     = 5 * time.Second
	LatenessLimit  = time.Second
	MaxHops        = 16
	MaxWorkingLoss = 0.1
)

// The checker's own bounds, where the promises state none.
const (
	// restartWindow is how long before an end the route change behind a restart may lie.
	restartWindow = StaleLimit + StartLimit
	// resumeAllowance is the time in which a resumed relay delivers the ends that fell due during its pause.
	resumeAllowance = time.Second
	// deliveryAllowance is the time between a relay's decision to end a name and the observer's record of that end.
	deliveryAllowance = 10 * time.Millisecond
	// reconnectLimit is the time in which an observer reconnects to a started or resumed relay.
	reconnectLimit = 5 * time.Second
	// silenceDetectionTime is the time in which an origin learns that a publisher has gone silent.
	silenceDetectionTime = 1500 * time.Millisecond
	// lostHostUncertainty is how long a lost host may have outlived the last line of its history.
	lostHostUncertainty = time.Second

	maxExamplesPerKind = 10
	pairsPerWorker     = 100_000
	// infinity exceeds every time of a run, and a few limits can be added to it without overflow.
	infinity = time.Duration(math.MaxInt64 / 2)
)

// Kind classifies a violation.
type Kind string

// Violation kinds.
const (
	// InvalidRun: an event was late or not issued, or the history is inconsistent.
	InvalidRun Kind = "invalid_run"
	// Stale: shown more than StaleLimit after the publisher left or became unreachable.
	Stale Kind = "stale"
	// Reappearance: announced again, with no live publisher, after an end that followed the departure.
	Reappearance Kind = "reappearance"
	// NameReappearance: a Reappearance in which the start can be that of another departed publication than the one that ended.
	NameReappearance Kind = "name_reappearance"
	// StalePublication: one of a name's publications was shown more than StaleLimit after its own publisher left.
	StalePublication Kind = "stale_publication"
	// WrongChain: announced with a chain that is no loop-free path of at most MaxHops links from a publisher's relay.
	WrongChain Kind = "wrong_chain"
	// WrongFrames: a subscriber received frames that no publisher of its broadcast wrote.
	WrongFrames Kind = "wrong_frames"
	// WrongResult: Subscribe reported a complete delivery despite a lost frame, or returned nil although no publisher of the lab completes a track.
	WrongResult Kind = "wrong_result"
	// StoppedFrames: a subscriber stalled, as defined at Totals.StalledSubscriptions, and received no frame afterwards.
	StoppedFrames Kind = "stopped_frames"
	// Missing: not shown for more than StartLimit while a publisher was live and reachable.
	Missing Kind = "missing"
	// FalseEnd: ended although a publisher was live and reachable, with no takeover and no outage that could force the end.
	FalseEnd Kind = "false_end"
	// Unreachable: announced although no path of at most MaxHops links led to a publisher.
	Unreachable Kind = "unreachable"
	// NeverPublished: announced before any publisher had started the name.
	NeverPublished Kind = "never_published"
	// ExcessRestart: a restart with no real route change of its own.
	ExcessRestart Kind = "excess_restart"
	// DoubleActive: announced while already shown.
	DoubleActive Kind = "double_active"
	// UnmatchedEnd: ended while not shown.
	UnmatchedEnd Kind = "unmatched_end"
	// UnmetExpectation: a limit of trace.Expectations was exceeded.
	UnmetExpectation Kind = "unmet_expectation"
)

// Excuse names a reason for which the checker accepts what would otherwise be a violation.
type Excuse string

// Excuses. One of Options.IsExcused has the text of its violation's Kind.
const (
	// LateStartInRecovery and StoppedFramesInRecovery: the absence ended within max_recovery_ms.
	LateStartInRecovery     Excuse = "late_start_in_recovery"
	StoppedFramesInRecovery Excuse = "stopped_frames_in_recovery"
	// StartInFlight: see Totals.InFlightStarts.
	StartInFlight Excuse = "start_in_flight"
	// EndOfSlowMove: the end followed a move that exceeded moveLimit, or lacked a working path.
	EndOfSlowMove Excuse = "end_of_slow_move"
	// EndOfMoveWithOldBuild: the end followed a move while a relay ran the old build, which may be version 0.3.
	EndOfMoveWithOldBuild Excuse = "end_of_move_with_old_build"
)

// Violation is one broken rule. Relay and Name are empty where they do not apply.
type Violation struct {
	Kind   Kind          `json:"kind"`
	Time   time.Duration `json:"time_ns"`
	Relay  string        `json:"relay,omitempty"`
	Name   string        `json:"name,omitempty"`
	Detail string        `json:"detail"`
	// EndTime is the end of the absence that a Missing reports.
	EndTime time.Duration `json:"-"`
}

// String returns one line, with the trace's text quoted.
func (v Violation) String() string {
	text := fmt.Sprintf("%s at %.3f s", v.Kind, v.Time.Seconds())
	if v.Relay != "" {
		text += fmt.Sprintf(", relay %q", v.Relay)
	}
	if v.Name != "" {
		text += fmt.Sprintf(", name %q", v.Name)
	}
	return text + ": " + v.Detail
}

// Result is the verdict on a history.
type Result struct {
	// ViolationCounts counts all violations; Violations lists the earliest few of each kind, by time.
	ViolationCounts map[Kind]int `json:"violation_counts,omitempty"`
	Violations      []Violation  `json:"violations,omitempty"`
	// ExcusedCounts does not affect the verdict.
	ExcusedCounts map[Excuse]int `json:"excused_counts,omitempty"`
	Totals
	// MaxLateness is the longest time by which an event missed its schedule.
	MaxLateness time.Duration `json:"max_lateness_ns"`
	// LastFaultTime is the time of the last storm or change of a link or relay, and LastLateTime
	// the last time at which a start was overdue. Each is 0 if there was none.
	LastFaultTime time.Duration `json:"last_fault_ns"`
	LastLateTime  time.Duration `json:"last_late_ns"`
}

// GetRecoveryTime returns how long after the last fault or storm a start was still overdue.
func (r *Result) GetRecoveryTime() time.Duration { return max(r.LastLateTime-r.LastFaultTime, 0) }

// Totals counts over all observers. "Undisturbed" means that the name had one
// publisher, which stayed live and reachable, and that the observer's relay stayed up.
type Totals struct {
	Restarts            int `json:"restarts"`
	UndisturbedRestarts int `json:"undisturbed_restarts"`
	FalseEnds           int `json:"false_ends"`
	// LateStarts counts the absences longer than StartLimit, including those that max_recovery_ms allows.
	LateStarts int `json:"late_starts"`
	// InFlightStarts counts announcements that fit the wording of a reappearance, but
	// whose publisher left while the preceding end was on its way to the observer.
	InFlightStarts              int `json:"in_flight_starts"`
	UndisturbedLostFrames       int `json:"undisturbed_lost_frames"`
	UndisturbedDuplicatedFrames int `json:"undisturbed_duplicated_frames"`
	// StalledSubscriptions counts the subscribe events with a subscriber that had no frame for more than
	// StartLimit and a frame interval, with a live and reachable publisher and no real route change.
	StalledSubscriptions int `json:"stalled_subscriptions"`
}

// HasPassed reports whether the run was valid and broke no rule.
func (r *Result) HasPassed() bool { return len(r.ViolationCounts) == 0 }

// ListViolationCounts returns one text per kind, such as "3 stale", in order of kind.
func (r *Result) ListViolationCounts() []string { return listCounts(r.ViolationCounts) }

// ListExcusedCounts is ListViolationCounts for ExcusedCounts.
func (r *Result) ListExcusedCounts() []string { return listCounts(r.ExcusedCounts) }

func listCounts[Key ~string](counts map[Key]int) (texts []string) {
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%d %s", counts[key], key))
	}
	return texts
}

// Err returns nil if the run passed, and otherwise an error that describes the first violation.
func (r *Result) Err() error {
	if r.HasPassed() {
		return nil
	}
	return fmt.Errorf("the run failed its check with violations %v; the first is %s", r.ViolationCounts, r.Violations[0])
}

// Options are the optional inputs of JudgeHistory.
type Options struct {
	// Frames is judged against the trace's frame expectations.
	Frames []history.FrameSummary
	// FrameInterval is the time between a publisher's frames. If it is 0, no stalls are counted.
	FrameInterval time.Duration
	// ClockError bounds the offset between hosts. It lets an effect precede its cause, and extends no limit.
	ClockError time.Duration
	// HandleSamples receives each relay's samples once. Calls are concurrent, and must not retain samples.
	HandleSamples func(relay int, samples []Sample)
	// IsExcused removes a violation of a relay from the verdict. Its Detail is empty. Calls are concurrent.
	IsExcused func(violation Violation) bool
}

// JudgeHistory judges recorded, a run of the resolved trace workload. It modifies
// neither, and starts goroutines only for a large run.
func JudgeHistory(workload *trace.Trace, recorded *history.History, options Options) *Result {
	result := &Result{}
	timeline := buildTimeline(workload, recorded, options.ClockError, result)
	result.LastFaultTime = timeline.lastFaultTime
	framesByRelay := groupFrames(workload, options.Frames, result)

	var mutex sync.Mutex // guards result
	var nextRelay atomic.Int64
	runWorker := func() {
		checker := newRelayChecker(timeline, options)
		for relay := int(nextRelay.Add(1) - 1); relay < len(workload.Relays); relay = int(nextRelay.Add(1) - 1) {
			checker.checkRelay(relay, recorded.Observations[relay])
			checker.checkFrames(framesByRelay[relay], options.FrameInterval)
			if options.HandleSamples != nil {
				options.HandleSamples(relay, checker.samples)
			}
			mutex.Lock()
			result.mergeResult(&checker.result)
			mutex.Unlock()
		}
	}
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)-1, len(workload.Relays)*(len(workload.Names)+len(timeline.epochs))/pairsPerWorker) {
		group.Go(runWorker)
	}
	runWorker()
	group.Wait()

	checkExpectation := func(key string, limit *int, actual int) {
		if limit != nil && actual > *limit {
			result.recordViolation(Violation{Kind: UnmetExpectation, Time: timeline.horizon}, "%s is %d, but the run had %d", key, *limit, actual)
		}
	}
	checkExpectation("max_restarts", workload.Expectations.MaxRestarts, result.UndisturbedRestarts)
	checkExpectation("max_lost_frames", workload.Expectations.MaxLostFrames, result.UndisturbedLostFrames)
	checkExpectation("max_duplicated_frames", workload.Expectations.MaxDuplicatedFrames, result.UndisturbedDuplicatedFrames)
	return result
}

// recordViolation counts violation, and formats its Detail only if it is kept as an example.
func (r *Result) recordViolation(violation Violation, format string, arguments ...any) {
	r.countViolations(violation.Kind, 1)
	if example := r.insertExample(violation); example != nil {
		example.Detail = fmt.Sprintf(format, arguments...)
	}
}

func (r *Result) countViolations(kind Kind, count int) {
	if r.ViolationCounts == nil {
		r.ViolationCounts = map[Kind]int{}
	}
	r.ViolationCounts[kind] += count
}

func (r *Result) countExcused(excuse Excuse, count int) {
	if r.ExcusedCounts == nil {
		r.ExcusedCounts = map[Excuse]int{}
	}
	r.ExcusedCounts[excuse] += count
}

// insertExample keeps Violations sorted and bounded per kind. It returns nil if violation is not kept.
func (r *Result) insertExample(violation Violation) *Violation {
	position, _ := slices.BinarySearchFunc(r.Violations, violation, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Kind, b.Kind), -1)
	})
	exampleCount, last := 0, 0
	for index := range r.Violations {
		if r.Violations[index].Kind == violation.Kind {
			exampleCount, last = exampleCount+1, index
		}
	}
	if exampleCount == maxExamplesPerKind {
		if last < position {
			return nil
		}
		r.Violations = slices.Delete(r.Violations, last, last+1)
	}
	r.Violations = slices.Insert(r.Violations, position, violation)
	return &r.Violations[position]
}

func (r *Result) mergeResult(other *Result) {
	for kind, count := range other.ViolationCounts {
		r.countViolations(kind, count)
	}
	for excuse, count := range other.ExcusedCounts {
		r.countExcused(excuse, count)
	}
	for _, violation := range other.Violations {
		r.insertExample(violation)
	}
	r.LastLateTime = max(r.LastLateTime, other.LastLateTime)
	r.FalseEnds += other.FalseEnds
	r.LateStarts += other.LateStarts
	r.Restarts += other.Restarts
	r.UndisturbedRestarts += other.UndisturbedRestarts
	r.StalledSubscriptions += other.StalledSubscriptions
	r.InFlightStarts += other.InFlightStarts
	r.UndisturbedLostFrames += other.UndisturbedLostFrames
	r.UndisturbedDuplicatedFrames += other.UndisturbedDuplicatedFrames
}
