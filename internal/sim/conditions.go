package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// detectionTime is the longest time in which a relay notices a silent failure of a link.
	detectionTime = 2750 * time.Millisecond
	// flapInterval is the period at which a link with heavy loss counts as failing and returning.
	flapInterval = 5 * time.Second
)

// conditions are the three cases, stated in docs/guarantees.md, in which the lab's checker demands
// more than a relay can know. Each adds events to a timeline that express its case in the checker's
// terms. The result is used for violations of one kind only.
var conditions = []struct {
	kind      check.Kind
	addEvents func(timeline *trace.Trace)
}{
	{check.Stale, addOneWayCutEvidence},
	{check.Missing, addFailureDetections},
	{check.ExcessRestart, addFlaps},
}

// judgeHistory runs the checker, and runs it again under the condition for each kind that it has found.
func (s *simulation) judgeHistory() {
	var mutex sync.Mutex
	var falseEnds []check.Violation // Those of current relays. The verdict has only a few examples.
	verdict := judgeTimeline(s.timeline, s.History.Observations, check.Options{HandleSamples: func(relay int, samples []check.Sample) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, sample := range samples {
			switch sample.Kind {
			case check.CleanEndSample:
				s.CleanEnds.addLatencies(Latencies{1, sample.Latency})
			case check.FaultEndSample:
				s.FaultEnds.addLatencies(Latencies{1, sample.Latency})
			case check.FalseEndSample:
				if s.relays[relay].wasRelease(sample.Time) {
					s.ReleaseFalseEnds++
				} else {
					falseEnds = append(falseEnds, check.Violation{Kind: check.FalseEnd, Time: sample.Time, Relay: s.relays[relay].name})
				}
			}
		}
	}})
	s.Restarts, s.UndisturbedRestarts = verdict.Restarts, verdict.UndisturbedRestarts
	violations := s.removeReleaseFalseEnds(verdict.Violations, falseEnds)
	for _, condition := range conditions {
		if verdict.ViolationCounts[condition.kind] == 0 {
			continue
		}
		s.ConditionalKinds = append(s.ConditionalKinds, condition.kind)
		violations = slices.DeleteFunc(violations, func(violation check.Violation) bool { return violation.Kind == condition.kind })
		extended := cloneTrace(s.timeline)
		condition.addEvents(extended)
		observations := append(slices.Clone(s.History.Observations), nil) // For a relay that the condition may add.
		for _, violation := range judgeTimeline(extended, observations, check.Options{}).Violations {
			if violation.Kind == condition.kind {
				violations = append(violations, violation)
			}
		}
	}
	s.Violations = append(s.Violations, violations...)
}

// removeReleaseFalseEnds accepts the false ends at relays of the release, which ends a broadcast after 2.5 s
// without a route. If that removes all examples, the earliest of currentFalseEnds replaces them.
func (s *simulation) removeReleaseFalseEnds(violations, currentFalseEnds []check.Violation) []check.Violation {
	violations = slices.DeleteFunc(violations, func(violation check.Violation) bool {
		return violation.Kind == check.FalseEnd && s.relays[s.schedule.FindRelay(violation.Relay)].wasRelease(violation.Time)
	})
	if len(currentFalseEnds) == 0 || slices.ContainsFunc(violations, func(violation check.Violation) bool { return violation.Kind == check.FalseEnd }) {
		return violations
	}
	return append(violations, slices.MinFunc(currentFalseEnds, func(a, b check.Violation) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Relay, b.Relay))
	}))
}

func judgeTimeline(timeline *trace.Trace, observations [][]history.Observation, options check.Options) *check.Result {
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
func addOneWayCutEvidence(timeline *trace.Trace) {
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

// addFailureDetections makes the 3 s begin again when a link or relay fails silently, and again
// when that is detected: until then a relay waits for the route that it has selected. An
// instant in which no link works interrupts the checker's count. It applies only where the release
// runs: live sets and stamps do not cross it, and so cannot show that a claim is overdue.
func addFailureDetections(timeline *trace.Trace) {
	if !timeline.HasOldBuild() {
		return
	}
	var instants []time.Duration
	for _, event := range timeline.Events {
		if event.Type == trace.Kill || event.Type == trace.Pause || event.Type == trace.Cut || isDegradation(event) {
			instants = append(instants, event.Time, event.Time+detectionTime)
		}
	}
	original := timeline.Events
	for _, at := range instants {
		for link := range timeline.Links {
			appendInterruption(timeline, original, at, link)
		}
	}
}

// addFlaps counts a link with heavy loss as failing and returning once in each flapInterval,
// and when a further fault hits it, since the checker sees one change only.
func addFlaps(timeline *trace.Trace) {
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
