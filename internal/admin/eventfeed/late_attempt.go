package eventfeed

import (
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
)

// lateAttemptTimeout is how long a request stays open after its timeout. The libraries of Standard Webhooks refuse an older one.
const lateAttemptTimeout = 5 * time.Minute

// lateAttempt is a request that has timed out. If the backend applies it after later ones, it undoes their events.
type lateAttempt struct {
	result <-chan error
	// names are those that the request can change. It is nil for all names, which the begin or the end of a snapshot can drop.
	names map[string]bool
	// laterEvents has the latest event of each of those names that has been sent since.
	laterEvents map[string]events.Event
}

func newLateAttempt(sent []events.Event, result <-chan error) *lateAttempt {
	attempt := &lateAttempt{result: result, names: map[string]bool{}, laterEvents: map[string]events.Event{}}
	for _, event := range sent {
		if event.Type == events.TypeSnapshotBegin || event.Type == events.TypeSnapshotEnd {
			attempt.names = nil
			break
		}
		attempt.names[event.Name] = true
	}
	return attempt
}

func (a *lateAttempt) recordLaterEvents(sent []events.Event) {
	for _, event := range sent {
		if event.Name != "" && (a.names == nil || a.names[event.Name]) {
			a.laterEvents[event.Name] = event
		}
	}
}

// takeRepairs returns the events that restore the backend's directory, once the backend has accepted the request.
func (a *lateAttempt) takeRepairs() (repairs []events.Event, hasEnded bool) {
	select {
	case err := <-a.result:
		if err != nil {
			return nil, true
		}
	default:
		return nil, false
	}
	for _, name := range slices.Sorted(maps.Keys(a.laterEvents)) {
		repair := a.laterEvents[name]
		repair.Cause = CauseResync
		repairs = append(repairs, repair)
	}
	return repairs, true
}
