package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The phases of the epilogue.
const (
	// recoveryDuration follows the end of all faults. A publisher that went silent
	// just before may have to end first, and its standby then has to start.
	recoveryDuration = check.StaleLimit + check.StartLimit
	// withdrawalDuration follows the departure of all publishers.
	withdrawalDuration = check.StaleLimit + 500*time.Millisecond
	// expiryDuration follows, after which all state has expired.
	expiryDuration = 2*timing.Retention + 5*time.Second
)

// convergedLabel marks the end of recoveryDuration.
const convergedLabel = "converged"

// appendEpilogue returns a longer copy of schedule, in which all faults end and all publishers leave.
func appendEpilogue(schedule *trace.Trace) *trace.Trace {
	extended := cloneTrace(schedule)
	extended.Events = extended.Events[:len(extended.Events)-1]
	at := schedule.GetDuration()
	convergedAt := at + recoveryDuration
	if limit := schedule.Expectations.MaxRecoveryMS; limit != nil {
		convergedAt += time.Duration(*limit) * time.Millisecond
	}
	departures := []trace.Event{{Type: trace.Mark, Time: convergedAt, Label: convergedLabel}}
	for _, event := range extended.Events {
		undo := trace.Event{Time: at, Relay: event.Relay, Name: event.Name, A: event.A, B: event.B}
		switch parsed, isFault := parseFault(schedule, &event); {
		case event.Type == trace.Publish:
			undo.Type, undo.Time = trace.Unpublish, convergedAt
			departures = append(departures, undo)
			continue
		case event.Type == trace.Kill, event.Type == trace.Stop:
			undo.Type = trace.Start
		case event.Type == trace.Pause:
			undo.Type = trace.Resume
		case event.Type == trace.Cut:
			undo.Type = trace.Heal
		case isFault:
			undo = newFaultEvent(schedule, at, unstall, parsed.from, parsed.to)
		default:
			continue
		}
		extended.Events = append(extended.Events, undo)
	}
	for _, link := range schedule.Links {
		extended.Events = append(extended.Events, newLossEvent(at, link.A, link.B, 0))
	}
	endTime := convergedAt + withdrawalDuration
	extended.Events = append(append(extended.Events, departures...), trace.Event{Type: trace.End, Time: endTime})
	return normalizeTrace(extended)
}
