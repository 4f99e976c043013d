package sim

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// flapInterval is the period at which a link with heavy loss counts as failing and returning.
const flapInterval = 5 * time.Second

// condition is a case, stated in docs/guarantees.md, in which the simulation accepts a run that the lab's checker fails.
// Each follows from what a relay can know.
type condition struct {
	name  string
	kinds []check.Kind
	// Either addEvents expresses the case in the checker's terms, or isExcused recognizes its violations.
	addEvents func(s *simulation, timeline *trace.Trace)
	isExcused func(s *simulation, violation check.Violation) bool
}

// listConditions returns them in the order in which they are tried.
func listConditions() []condition {
	return []condition{
		{name: "one-way-cut", kinds: []check.Kind{check.Stale}, addEvents: (*simulation).addOneWayCutEvidence},
		{name: "flapping", kinds: []check.Kind{check.ExcessRestart}, addEvents: (*simulation).addFlaps},
		{name: "release-takeover", kinds: []check.Kind{check.NameReappearance}, isExcused: (*simulation).isTakeoverAtRelease},
	}
}

// judgeHistory runs the checker, and runs it again under the conditions for each kind that it has found.
func (s *simulation) judgeHistory() {
	var mutex sync.Mutex
	verdict := s.judgeTimeline(s.timeline, s.History.Observations, check.Options{
		HandleSamples: func(_ int, samples []check.Sample) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, sample := range samples {
				switch sample.Kind {
				case check.CleanEndSample:
					s.CleanEnds.addLatencies(Latencies{1, sample.Latency})
				case check.FaultEndSample:
					s.FaultEnds.addLatencies(Latencies{1, sample.Latency})
				}
			}
		},
	})
	s.Restarts, s.UndisturbedRestarts = verdict.Restarts, verdict.UndisturbedRestarts
	for _, kind := range slices.Sorted(maps.Keys(verdict.ViolationCounts)) {
		s.Violations = append(s.Violations, s.applyConditions(kind, verdict)...)
	}
	slices.SortStableFunc(s.Violations, func(a, b check.Violation) int { return cmp.Compare(a.Time, b.Time) })
}

// applyConditions returns the violations of kind that no condition explains, and records the conditions that explain any.
func (s *simulation) applyConditions(kind check.Kind, verdict *check.Result) []check.Violation {
	extended := cloneTrace(s.timeline)
	observations := append(slices.Clone(s.History.Observations), nil) // For a relay that a condition may add.
	var excuses []condition
	for _, tried := range listConditions() {
		previousCount := verdict.ViolationCounts[kind]
		if previousCount == 0 || !slices.Contains(tried.kinds, kind) {
			continue
		}
		if tried.addEvents != nil {
			tried.addEvents(s, extended)
		} else {
			excuses = append(excuses, tried)
		}
		verdict = s.judgeTimeline(extended, observations, check.Options{IsExcused: func(violation check.Violation) bool {
			return violation.Kind != kind ||
				slices.ContainsFunc(excuses, func(excuse condition) bool { return excuse.isExcused(s, violation) })
		}})
		if verdict.ViolationCounts[kind] < previousCount {
			s.Conditions = append(s.Conditions, tried.name)
		}
	}
	return slices.DeleteFunc(slices.Clone(verdict.Violations), func(violation check.Violation) bool { return violation.Kind != kind })
}

func (s *simulation) judgeTimeline(timeline *trace.Trace, observations [][]history.Observation, options check.Options) *check.Result {
	options.IsExcused = limitToExternalPromises(s.schedule, options.IsExcused)
	endTime := timeline.Events[slices.IndexFunc(timeline.Events, func(event trace.Event) bool { return event.Type == trace.End })].Time
	timeline.Events = slices.DeleteFunc(timeline.Events, func(event trace.Event) bool { return event.Time >= endTime })
	slices.SortStableFunc(timeline.Events, func(a, b trace.Event) int { return cmp.Compare(a.Time, b.Time) })
	timeline.Events = append(timeline.Events, trace.Event{Type: trace.End, Time: endTime})
	normalizeTrace(timeline)
	return check.JudgeHistory(timeline, &history.History{Applied: history.ApplyOnSchedule(timeline), Observations: observations}, options)
}

// addOneWayCutEvidence makes the 5 s of an unreachable publisher run from a later one-way cut.
// What passed the link just before the cut may be answered after it, once another fault has
// ended, and that cannot be told from a slow round trip. An added relay, linked to all others
// for an instant, makes every live publisher reachable at the time of each such cut.
func (*simulation) addOneWayCutEvidence(timeline *trace.Trace) {
	hub, original := len(timeline.Relays), timeline.Events
	timeline.Relays, timeline.Events = append(timeline.Relays, trace.Relay{Name: "hub", Version: 2}), nil
	for relay := range hub {
		timeline.Links = append(timeline.Links, trace.Link{A: hub, B: relay, LinkProperties: trace.LinkProperties{Loss: 1}})
	}
	isPaused := make([]bool, hub)
	appendToEachRelay := func(at time.Duration, loss float64, typeIfPaused trace.EventType) {
		for relay := range hub {
			if timeline.Events = append(timeline.Events, newLossEvent(at, hub, relay, loss)); isPaused[relay] {
				timeline.Events = append(timeline.Events, trace.Event{Type: typeIfPaused, Time: at, Relay: relay})
			}
		}
	}
	for _, event := range original {
		if event.Type == trace.Cut && event.OneWay {
			appendToEachRelay(event.Time, 0, trace.Resume)
			appendToEachRelay(event.Time, 1, trace.Pause)
		} else if event.Type.HasRelay() && !event.Type.HasName() {
			isPaused[event.Relay] = event.Type == trace.Pause
		}
		timeline.Events = append(timeline.Events, event)
	}
}

// isTakeoverAtRelease reports whether a relay of an earlier version has ended and started a name in one step. That is its own defect.
func (s *simulation) isTakeoverAtRelease(start check.Violation) bool {
	return slices.ContainsFunc(s.releaseTakeovers, func(takeover check.Violation) bool {
		return takeover.Relay == start.Relay && takeover.Name == start.Name && takeover.Time == start.Time
	})
}

// addFlaps counts a link with heavy loss as failing and returning once in each flapInterval,
// and when a further fault hits it, since the checker sees one change only.
func (*simulation) addFlaps(timeline *trace.Trace) {
	original := timeline.Events
	for index, event := range original {
		if !isDegradation(event) {
			continue
		}
		if findLoss(timeline, original[:index], event.Time, event.Link) > check.MaxWorkingLoss {
			appendInterruption(timeline, original, event.Time, event.Link)
		}
		if *event.Impairment.Loss == degradedLoss {
			continue // A stall does not end by itself.
		}
		next := index + 1 + slices.IndexFunc(original[index+1:], func(later trace.Event) bool {
			return later.Type == trace.End || later.Type == trace.Impair && later.Link == event.Link
		})
		for at := event.Time + flapInterval; at < original[next].Time; at += flapInterval {
			appendInterruption(timeline, original, at, event.Link)
		}
	}
}

func isDegradation(event trace.Event) bool {
	return event.Type == trace.Impair && *event.Impairment.Loss > check.MaxWorkingLoss
}

// appendInterruption makes a link lose every packet for an instant.
func appendInterruption(timeline *trace.Trace, original []trace.Event, at time.Duration, link int) {
	a, b := timeline.Links[link].A, timeline.Links[link].B
	timeline.Events = append(timeline.Events, newLossEvent(at, a, b, 1), newLossEvent(at, a, b, findLoss(timeline, original, at, link)))
}

// findLoss returns a link's loss after those of events that are due by a time.
func findLoss(timeline *trace.Trace, events []trace.Event, at time.Duration, link int) float64 {
	for _, event := range slices.Backward(events) {
		if event.Type == trace.Impair && event.Link == link && event.Time <= at {
			return *event.Impairment.Loss
		}
	}
	return timeline.Links[link].Loss
}
