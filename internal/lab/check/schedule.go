package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// loseHost is a synthetic event: from its time, a relay of a lost host may or may not be running.
const loseHost trace.EventType = "lose_host"

// issuedEvent is an event with the time at which it really happened.
type issuedEvent struct {
	*trace.Event
	time time.Duration
	// earliest bounds the time of the event's first effect, since a runner may read its clock after acting.
	earliest time.Duration
}

// orderEvents returns the events that affect routes, in the order in which they
// were issued, and the time at which the run ended. It records an invalid run in result.
func orderEvents(workload *trace.Trace, recorded *history.History, clockError time.Duration, result *Result) ([]issuedEvent, time.Duration) {
	appliedTimes := slices.Repeat([]time.Duration{infinity}, len(workload.Events))
	relocatedEvents := map[int]*trace.Event{}
	for _, applied := range recorded.Applied {
		if index, exists := workload.FindEvent(applied.Line); exists {
			appliedTimes[index] = min(appliedTimes[index], applied.Time)
			if applied.Relay != nil {
				relocatedEvents[index] = new(workload.Events[index])
				relocatedEvents[index].Relay = *applied.Relay
			}
		} else {
			result.recordViolation(Violation{Kind: InvalidRun, Time: applied.Time}, "trace line %d was applied, but holds no event", applied.Line)
		}
	}
	var issued []issuedEvent
	lossTimes := slices.Repeat([]time.Duration{infinity}, len(workload.Relays))
	exitTimes := make([]time.Duration, len(workload.Relays))
	for _, host := range recorded.LostHosts {
		exitTime := findExitTime(host, recorded.Events)
		for _, relay := range host.Relays {
			lossTimes[relay], exitTimes[relay] = host.LastTime, exitTime
			earliest := host.LastTime - clockError
			issued = append(issued,
				issuedEvent{&trace.Event{Type: loseHost, Relay: relay}, host.LastTime, earliest},
				issuedEvent{&trace.Event{Type: trace.Kill, Relay: relay}, exitTime, earliest})
		}
	}

	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Type != trace.End {
			issued = append(issued, issuedEvent{event, event.Time, event.Time - clockError})
		}
	}
	endTime := recorded.GetEndTime(workload)
	isFinishedEarly := endTime < workload.GetDuration()
	exitDeadlines := make([]time.Duration, len(workload.Relays))
	for index := range workload.Events {
		event, appliedTime := cmp.Or(relocatedEvents[index], &workload.Events[index]), appliedTimes[index]
		lossTime := infinity
		if event.Type.HasRelay() {
			lossTime = lossTimes[event.Relay]
		} else if event.Type.HasLink() {
			lossTime = min(lossTimes[event.A], lossTimes[event.B])
		}
		dueTime := event.Time
		if event.Type == trace.Start {
			dueTime = max(dueTime, exitDeadlines[event.Relay])
		}
		switch {
		case isFinishedEarly && (event.Type == trace.End || appliedTime == infinity && event.Time+LatenessLimit >= endTime):
			continue
		case appliedTime != infinity:
			checkLateness(event, appliedTime, dueTime, result)
		case event.Type == trace.Publish && event.Time+LatenessLimit >= lossTime && event.Time <= exitTimes[event.Relay]:
			appliedTime = max(event.Time, lossTime) // possibly issued, with its record lost
		case event.Type == trace.Subscribe || dueTime+LatenessLimit >= lossTime:
			continue
		default:
			result.recordViolation(Violation{Kind: InvalidRun, Time: event.Time}, "the %s event of trace line %d was never applied", event.Type, event.Line)
			continue
		}
		if event.Type == trace.Stop {
			exitDeadlines[event.Relay] = appliedTime + DrainLimit
		}
		earliest := min(appliedTime, event.Time)
		if event.Time < 0 {
			earliest = appliedTime - LatenessLimit
		}
		if event.Type != trace.Subscribe && event.Type != trace.Mark && event.Type != trace.End {
			issued = append(issued, issuedEvent{event, appliedTime, earliest - clockError})
		}
	}
	slices.SortStableFunc(issued, func(a, b issuedEvent) int { return cmp.Compare(a.time, b.time) })
	if horizon := appliedTimes[len(appliedTimes)-1]; horizon != infinity {
		return issued, horizon
	}
	return issued, min(workload.GetDuration(), slices.Max(lossTimes))
}

// findExitTime returns when the other hosts last heard host. If they did not record that, it returns the latest time that is assumed.
func findExitTime(host history.LostHost, unscheduled []trace.Event) time.Duration {
	exitTime := -infinity
	for _, event := range unscheduled {
		if event.Type == trace.Cut && slices.Contains(host.Relays, event.A) {
			exitTime = max(exitTime, event.Time, host.LastTime)
		}
	}
	if exitTime == -infinity {
		return host.LastTime + lostHostUncertainty
	}
	return exitTime
}

// checkLateness judges an event that had to be issued between its own time and dueTime.
func checkLateness(event *trace.Event, appliedTime, dueTime time.Duration, result *Result) {
	if event.Time < 0 {
		return
	}
	result.MaxLateness = max(result.MaxLateness, appliedTime-dueTime)
	if appliedTime > dueTime+LatenessLimit || appliedTime < event.Time-LatenessLimit {
		result.recordViolation(Violation{Kind: InvalidRun, Time: appliedTime},
			"the %s event of trace line %d was due at %v, and the limit is %v", event.Type, event.Line, dueTime, LatenessLimit)
	}
}
