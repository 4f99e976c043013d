//go:build linux

package runner

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// splitPreload returns the events before time 0 and the others.
func splitPreload(events []*trace.Event) (preload, timed []*trace.Event) {
	count := countLeading(events, func(event *trace.Event) bool { return event.Time < 0 })
	return events[:count], events[count:]
}

func countLeading(events []*trace.Event, isMatch func(*trace.Event) bool) int {
	count := 0
	for count < len(events) && isMatch(events[count]) {
		count++
	}
	return count
}

// issueOnSchedule issues each event at its time, whatever the mesh is doing.
func (r *run) issueOnSchedule(ctx context.Context, events []*trace.Event) error {
	for len(events) > 0 {
		instant := events[0].Time
		count := countLeading(events, func(event *trace.Event) bool { return event.Time == instant })
		if !sleepUntil(ctx, r.timeZero+instant) {
			return context.Cause(ctx)
		}
		if err := r.issueEvents(events[:count]); err != nil {
			return err
		}
		events = events[count:]
	}
	return nil
}

// issueEvents issues events in order, except that each relay gets its part of a
// sequence of relay events as one batch, which it applies concurrently with the others.
func (r *run) issueEvents(events []*trace.Event) error {
	for len(events) > 0 {
		count := 1
		switch eventType := events[0].Type; {
		case eventType.HasRelay():
			count = countLeading(events, func(event *trace.Event) bool { return event.Type.HasRelay() })
			batches := map[int][]*trace.Event{}
			for _, event := range events[:count] {
				batches[event.Relay] = append(batches[event.Relay], event)
			}
			for index, batch := range batches {
				r.relays[index].batches <- batch
			}
		case eventType.HasLink():
			count = countLeading(events, func(event *trace.Event) bool { return event.Type.HasLink() })
			if err := r.network.applyEvents(events[:count]); err != nil {
				return err
			}
			r.recorder.global.addApplied(events[:count]...)
		case eventType == trace.Mark:
			r.recorder.global.addApplied(events[0])
			r.progress.setPhase(events[0].Label)
		default:
			r.recorder.global.addApplied(events[0])
		}
		events = events[count:]
	}
	return nil
}
