package mediasim

import (
	"slices"
	"testing"

	"github.com/relaymesh/relaymesh/internal/media"
)

// defect makes the system misbehave at its boundaries. A function that returns nil or false drops its argument.
type defect struct {
	editMessage func(w *world, message media.Message) media.Message
	editRecord  func(w *world, record *media.Record) bool
	editEvent   func(event *media.Event) bool
}

func editMessages[M media.Message](edit func(w *world, message M) media.Message) defect {
	return defect{editMessage: func(w *world, message media.Message) media.Message {
		if typed, isMatch := message.(M); isMatch {
			return edit(w, typed)
		}
		return message
	}}
}

func TestCheckerDetectsEachKindOfViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expected violationKind
		defect   defect
	}{
		"a group is stated to be empty": {violationSilentLoss, defect{editRecord: func(w *world, record *media.Record) bool {
			if start := record.Range.Start; record.Kind == media.RecordObject && w.drawChance(20) {
				*record = media.MakeEmptyRecord(start, start.GetNextGroup())
			}
			return true
		}}},
		"a head is stale": {violationSilentLoss, editMessages(func(_ *world, answer media.Answer) media.Message {
			answer.Log.Head, answer.Log.HasEnded = media.Position{}, false
			return answer
		})},
		"a head is too high": {violationFalseError, editMessages(func(_ *world, answer media.Answer) media.Message {
			answer.Log.Head.Index += 100
			return answer
		})},
		"a replay has no mark": {violationUnmarkedRepeat, defect{editEvent: func(event *media.Event) bool {
			event.IsRepeated = false
			return true
		}}},
		"a copy has no mark": {violationUnmarkedRepeat, defect{editEvent: func(event *media.Event) bool {
			event.MayBeRepeated = false
			return true
		}}},
		"a query goes to the newest publication": {violationWrongPublication, editMessages(func(w *world, query media.Query) media.Message {
			query.Publication = w.publications[len(w.publications)-1].Publication
			return query
		})},
		"a group starts at its second object": {violationWrongOrder, defect{editEvent: func(event *media.Event) bool {
			return event.Kind != media.EventObject || event.Range.Start.Index > 0
		}}},
		"a link drops records": {violationAvoidableError, defect{editRecord: func(w *world, _ *media.Record) bool { return !w.drawChance(20) }}},
		"the maximum latency shrinks": {violationEarlySkip, editMessages(func(_ *world, request media.Request) media.Message {
			request.Preferences.MaxLatency /= 100
			return request
		})},
		"a result is not reported": {violationHang, defect{editEvent: func(event *media.Event) bool { return event.Kind != media.EventResult }}},
		"a cancellation is lost":   {violationLeak, editMessages(func(*world, media.Cancel) media.Message { return nil })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scheduleCount = 2000
			for seed := range uint64(scheduleCount) {
				violations := setup{classes: classes, newRouting: newModelRouting, defect: test.defect}.runSeed(seed).violations
				if slices.ContainsFunc(violations, func(v violation) bool { return v.kind == test.expected }) {
					return
				}
			}
			t.Fatalf("none of %d schedules has the violation %q", scheduleCount, test.expected)
		})
	}
}
