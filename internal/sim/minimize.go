package sim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Minimize returns a schedule, no larger than schedule, for which isFailing still returns
// true. It removes events, relays and links, and then policy, loss, jitter and fractions of
// milliseconds, until no single step keeps the failure.
func Minimize(schedule Schedule, isFailing func(Schedule) bool) Schedule {
	isReduced := true
	tryEdit := func(edit func(candidate *trace.Trace)) {
		candidate := cloneTrace(schedule.Trace)
		edit(candidate)
		if reduced := (Schedule{Seed: schedule.Seed, Trace: normalizeTrace(candidate)}); isFailing(reduced) {
			schedule, isReduced = reduced, true
		}
	}
	for isReduced {
		isReduced = false
		// A storm is removed in runs, and is left as it is if it causes the failure.
		eventCount := len(schedule.Trace.Events)
		for runLength := max(1, eventCount/4); runLength > eventCount/64; runLength /= 2 {
			for end := len(schedule.Trace.Events) - 1; end > 0; end = min(end-runLength, len(schedule.Trace.Events)-1) {
				tryEdit(func(candidate *trace.Trace) {
					candidate.Events = slices.Delete(candidate.Events, max(0, end-runLength), end)
				})
			}
		}
		for index := len(schedule.Trace.Relays) - 1; index >= 0 && len(schedule.Trace.Relays) > 1; index-- {
			tryEdit(func(candidate *trace.Trace) { removeRelay(candidate, index) })
		}
		for index := len(schedule.Trace.Links) - 1; index >= 0; index-- {
			tryEdit(func(candidate *trace.Trace) { removeLink(candidate, index) })
		}
		for index, relay := range schedule.Trace.Relays {
			if relay.NoTransit {
				tryEdit(func(candidate *trace.Trace) { candidate.Relays[index].NoTransit = false })
			}
		}
		for index, link := range schedule.Trace.Links {
			if link.Cost > 0 || link.IsBackup {
				tryEdit(func(candidate *trace.Trace) { candidate.Links[index].Cost, candidate.Links[index].IsBackup = 0, false })
			}
		}
		for index, link := range schedule.Trace.Links {
			simple := link
			simple.Loss, simple.Jitter, simple.Delay = 0, 0, link.Delay.Round(time.Millisecond)
			if simple != link {
				tryEdit(func(candidate *trace.Trace) { candidate.Links[index] = simple })
			}
		}
	}
	return schedule
}

func removeRelay(schedule *trace.Trace, relay int) {
	for index := len(schedule.Links) - 1; index >= 0; index-- {
		if link := schedule.Links[index]; link.A == relay || link.B == relay {
			removeLink(schedule, index)
		}
	}
	schedule.Relays = slices.Delete(schedule.Relays, relay, relay+1)
	schedule.Events = slices.DeleteFunc(schedule.Events, func(event trace.Event) bool {
		return event.Type.HasRelay() && event.Relay == relay
	})
	renumberRelays := func(indexes ...*int) {
		for _, index := range indexes {
			if *index > relay {
				*index--
			}
		}
	}
	for index := range schedule.Links {
		renumberRelays(&schedule.Links[index].A, &schedule.Links[index].B)
	}
	for index := range schedule.Events {
		renumberRelays(&schedule.Events[index].Relay, &schedule.Events[index].A, &schedule.Events[index].B)
	}
}

func removeLink(schedule *trace.Trace, index int) {
	schedule.Events = slices.DeleteFunc(schedule.Events, func(event trace.Event) bool {
		parsed, isFault := parseFault(schedule, &event)
		return event.Type.HasLink() && event.Link == index || isFault && parsed.link == index
	})
	schedule.Links = slices.Delete(schedule.Links, index, index+1)
	for eventIndex := range schedule.Events {
		if schedule.Events[eventIndex].Link > index {
			schedule.Events[eventIndex].Link--
		}
	}
}
