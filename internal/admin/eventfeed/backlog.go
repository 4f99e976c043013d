package eventfeed

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/relaymesh/relaymesh/internal/events"
)

// maxBacklogLength bounds the changes that wait for the output, beside the first snapshot.
const maxBacklogLength = 200_000

// backlog holds the events that wait for a slow output, so that the streams are always read at once. It is safe for concurrent use.
type backlog struct {
	maxLength int
	added     chan struct{}

	mutex  sync.Mutex
	events []events.Event
	// changeCount is the number of events that are no part of the snapshot.
	changeCount int
	// differences replaces the events that follow a full backlog, until that has been output. lastNotice is the latest of them without a name.
	differences map[string]*difference
	lastNotice  *events.Event
	// isDisconnected is the state after the last notice in events.
	isDisconnected bool
}

// difference stands for consecutive events of one name.
type difference struct {
	// end is the first end, if the name was live before these events. start is the last start or move, if it is live after them.
	end, start events.Event
	wasLive    bool
}

func newBacklog(maxLength int) *backlog {
	return &backlog{maxLength: maxLength, added: make(chan struct{}, 1)}
}

func isChange(event events.Event) bool {
	return event.Name != "" && event.Cause != events.CauseSnapshot
}

func (b *backlog) addEvent(event events.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.differences == nil && (b.changeCount < b.maxLength || !isChange(event)):
		b.appendEventLocked(event)
	case event.Name == "":
		b.lastNotice = &event
	default:
		b.addDifferenceLocked(event)
	}
	sendSignal(b.added)
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (b *backlog) appendEventLocked(event events.Event) {
	if b.events = append(b.events, event); isChange(event) {
		b.changeCount++
	} else if event.Type == TypeDisconnected || event.Type == TypeConnected {
		b.isDisconnected = event.Type == TypeDisconnected
	}
}

func (b *backlog) addDifferenceLocked(event events.Event) {
	if b.differences == nil {
		b.differences = map[string]*difference{}
	}
	changed := b.differences[event.Name]
	if changed == nil {
		changed = &difference{wasLive: event.Type != events.TypeStart}
		b.differences[event.Name] = changed
	}
	event.Cause = CauseResync
	switch {
	case event.Type == events.TypeEnd && !changed.wasLive:
		delete(b.differences, event.Name)
	case event.Type == events.TypeEnd:
		if changed.start = (events.Event{}); changed.end.Type == "" {
			changed.end = event
		}
	default:
		if changed.start = event; !changed.wasLive || changed.end.Type != "" {
			changed.start.Type = events.TypeStart
		}
	}
}

func (b *backlog) takeEvent() (event events.Event, hasEvent bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.events) == 0 && b.differences != nil {
		for _, name := range slices.Sorted(maps.Keys(b.differences)) {
			for _, event := range [...]events.Event{b.differences[name].end, b.differences[name].start} {
				if event.Type != "" {
					b.appendEventLocked(event)
				}
			}
		}
		if b.lastNotice != nil && (b.lastNotice.Type == TypeDisconnected) != b.isDisconnected {
			b.appendEventLocked(*b.lastNotice)
		}
		b.differences, b.lastNotice = nil, nil
	}
	if len(b.events) == 0 {
		b.events = nil
		return event, false
	}
	if event, b.events = b.events[0], b.events[1:]; isChange(event) {
		b.changeCount--
	}
	return event, true
}

// outputEvents returns when ctx ends.
func (b *backlog) outputEvents(ctx context.Context, output func(events.Event)) {
	for ctx.Err() == nil {
		if event, hasEvent := b.takeEvent(); hasEvent {
			output(event)
			continue
		}
		select {
		case <-b.added:
		case <-ctx.Done():
		}
	}
}
