package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Schedule determines a run completely.
type Schedule struct {
	// Seed determines what the trace leaves open: packet loss, jitter, byte splits, clocks and who dials.
	Seed uint64
	// Trace is resolved and has no preload. Some of its marks have a meaning; see faultType, and the constants whose names end with Label.
	Trace *trace.Trace
}

const seedLabelFormat = "seed %d"

// String returns the schedule as a trace, with the seed in its first mark.
func (s Schedule) String() string {
	labelled := cloneTrace(s.Trace)
	labelled.Events = slices.Insert(labelled.Events, 0, trace.Event{Type: trace.Mark, Label: fmt.Sprintf(seedLabelFormat, s.Seed)})
	var text strings.Builder
	_ = trace.Write(&text, labelled) // A strings.Builder cannot fail.
	return text.String()
}

// ReadSchedule is the inverse of Schedule.String. A trace without a seed has seed 0.
func ReadSchedule(reader io.Reader) (Schedule, error) {
	parsed, err := trace.Read(reader)
	if err != nil {
		return Schedule{}, err
	}
	if first := parsed.Events[0]; first.Time < 0 {
		return Schedule{}, fmt.Errorf("line %d has the negative time %v; a schedule has no preload", first.Line, first.Time)
	}
	var schedule Schedule
	if _, err := fmt.Sscanf(parsed.Events[0].Label, seedLabelFormat, &schedule.Seed); err == nil {
		parsed.Events = parsed.Events[1:]
	}
	schedule.Trace = normalizeTrace(parsed)
	return schedule, nil
}

// hasMark reports whether the label of some mark begins with prefix.
func hasMark(schedule *trace.Trace, prefix string) bool {
	return slices.ContainsFunc(schedule.Events, func(event trace.Event) bool { return strings.HasPrefix(event.Label, prefix) })
}

func cloneTrace(original *trace.Trace) *trace.Trace {
	return &trace.Trace{
		Relays: slices.Clone(original.Relays), Links: slices.Clone(original.Links), Events: slices.Clone(original.Events),
		Expectations: original.Expectations,
	}
}

// normalizeTrace removes the starts of relays that are not down, and resolves the trace.
func normalizeTrace(schedule *trace.Trace) *trace.Trace {
	isDown := make([]bool, len(schedule.Relays))
	schedule.Events = slices.DeleteFunc(schedule.Events, func(event trace.Event) bool {
		isInvalid := event.Type == trace.Start && !isDown[event.Relay]
		if event.Type == trace.Start || event.Type == trace.Kill || event.Type == trace.Stop {
			isDown[event.Relay] = event.Type != trace.Start
		}
		return isInvalid
	})
	for index := range schedule.Events {
		schedule.Events[index].Line = 0
	}
	if err := schedule.Resolve(); err != nil {
		panic(fmt.Sprintf("invalid schedule: %v", err))
	}
	return schedule
}
