// Package eventfeed follows the event streams of a fleet's relays as one stream, and delivers that to a webhook.
package eventfeed

import (
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
)

const (
	// CauseResync is that of a difference between the earlier events and a later snapshot. Its real cause and time are unknown.
	CauseResync = "resync"

	// Within these times, every relay has an end or a start that one relay has had: promises 1 and 2.
	endPropagation   = 5 * time.Second
	startPropagation = 3 * time.Second
)

// entry is the last event of a name that was output.
type entry struct {
	events.Event
	outputAt time.Time
	// generation is the number of snapshots when the stream last agreed with the event.
	generation int
}

func (e entry) isLive() bool { return e.Type == events.TypeStart || e.Type == events.TypeMove }

// directory outputs the first snapshot as it is, and of each later one only the differences. It has no I/O.
//
// The relay of a later snapshot may be behind the earlier one. An event that would undo a recent one therefore waits until
// that relay must have caught up, so that a change of relays causes no reappearance and no false end.
type directory struct {
	output     func(events.Event)
	entries    map[string]entry
	generation int
	// snapshot is the one that is arriving.
	snapshot []events.Event
	// deferred has the stream's latest event of each name that waits.
	deferred map[string]events.Event
	// endedNames is in the order of the ends. Their entries are kept for endPropagation.
	endedNames []endedName
}

type endedName struct {
	name    string
	endedAt time.Time
}

func newDirectory(output func(events.Event)) *directory {
	return &directory{output: output, entries: map[string]entry{}, deferred: map[string]events.Event{}}
}

// handleEvent ignores the types that it does not know.
func (d *directory) handleEvent(event events.Event, now time.Time) {
	switch event.Type {
	case events.TypeSnapshotBegin:
		d.snapshot = []events.Event{event}
	case events.TypeSnapshotEnd:
		d.applySnapshot(event, now)
	case events.TypeHeartbeat:
		if event.Position != "" { // Otherwise a snapshot is due, and the deferred events are those of a lost stream.
			d.applyTimeouts(now)
		}
	case events.TypeStart, events.TypeEnd, events.TypeMove:
		if event.Cause == events.CauseSnapshot {
			d.snapshot = append(d.snapshot, event)
		} else {
			d.applyChange(event, now)
		}
	}
}

func (d *directory) applySnapshot(end events.Event, now time.Time) {
	snapshot := d.snapshot
	d.snapshot, d.generation = nil, d.generation+1
	if d.generation == 1 {
		for _, event := range append(snapshot, end) {
			d.outputEvent(event, now)
		}
		return
	}
	clear(d.deferred)
	isListed := make(map[string]bool, len(snapshot))
	for _, event := range snapshot {
		isListed[event.Name] = true
	}
	for name, known := range d.entries {
		if known.isLive() && !isListed[name] {
			d.applyChange(createResyncEnd(known.Event, end.Time), now)
		}
	}
	for _, event := range snapshot {
		if event.Cause = CauseResync; event.Type == events.TypeStart {
			event.Time = end.Time
			d.applyChange(event, now)
		}
	}
}

func createResyncEnd(ended events.Event, at time.Time) events.Event {
	ended.Type, ended.Cause, ended.Time = events.TypeEnd, CauseResync, at
	return ended
}

// applyChange outputs what it takes to get from the name's entry to the state after event.
func (d *directory) applyChange(event events.Event, now time.Time) {
	known, isKnown := d.entries[event.Name]
	if isKnown && known.generation != d.generation && mayBeOutdated(event, known, now) {
		d.deferred[event.Name] = event
		return
	}
	delete(d.deferred, event.Name)
	switch {
	case event.Type == events.TypeEnd:
		if known.isLive() {
			event.Origin, event.OriginID, event.PublicationID, event.Run = known.Origin, known.OriginID, known.PublicationID, known.Run
			d.outputEvent(event, now)
		}
		return
	case !known.isLive():
		if event.Type == events.TypeMove {
			event.Type, event.Cause = events.TypeStart, CauseResync
		}
	case event.PublicationID == known.PublicationID && event.OriginID == known.OriginID:
		known.generation = d.generation
		d.entries[event.Name] = known
		return
	case event.Type == events.TypeMove && known.generation == d.generation, event.PublicationID == known.PublicationID, event.Run.Continues(known.Run):
		event.Type = events.TypeMove
	default:
		d.outputEvent(createResyncEnd(known.Event, event.Time), now)
		event.Type = events.TypeStart
	}
	d.outputEvent(event, now)
}

// mayBeOutdated reports whether a relay that lacks the event of known could have sent event.
func mayBeOutdated(event events.Event, known entry, now time.Time) bool {
	age := now.Sub(known.outputAt)
	if known.isLive() {
		return age < startPropagation && (event.PublicationID < known.PublicationID || event.Type == events.TypeEnd && event.Cause == CauseResync)
	}
	return age < endPropagation && event.Type != events.TypeEnd && event.PublicationID <= known.PublicationID &&
		(event.Cause != events.CauseFailover || event.PublicationID == known.PublicationID)
}

func (d *directory) outputEvent(event events.Event, now time.Time) {
	event.Position = "" // It means nothing beside the events of another relay.
	if event.Type == events.TypeEnd {
		d.endedNames = append(d.endedNames, endedName{event.Name, now})
	}
	if event.Type != events.TypeSnapshotBegin && event.Type != events.TypeSnapshotEnd {
		d.entries[event.Name] = entry{event, now, d.generation}
	}
	d.output(event)
}

func (d *directory) applyTimeouts(now time.Time) {
	for _, name := range slices.Sorted(maps.Keys(d.deferred)) {
		d.applyChange(d.deferred[name], now)
	}
	for ; len(d.endedNames) > 0 && now.Sub(d.endedNames[0].endedAt) >= endPropagation; d.endedNames = d.endedNames[1:] {
		if known := d.entries[d.endedNames[0].name]; !known.isLive() && now.Sub(known.outputAt) >= endPropagation {
			delete(d.entries, d.endedNames[0].name)
		}
	}
}
