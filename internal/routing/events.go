package routing

// EventKind is the type of an Event.
type EventKind uint8

// Kinds of Event.
const (
	EventAdoption EventKind = iota // A route was selected.
	EventLoss                      // The route was lost.
	EventEnd                       // The publisher left.
	EventHide                      // Subscribers saw an end although the publisher had not left.
)

func (k EventKind) String() string {
	return [...]string{"route adopted", "route lost", "publisher left", "ended without a departure"}[k]
}

// Event is a change of one publication, kept for diagnosis.
type Event struct {
	At        Time
	NextHopID uint64 // After the event; 0 if there is none.
	Kind      EventKind

	index       Index
	publication uint64
}

const eventLogCapacity = 1024

// eventLog is a ring of the most recent events.
type eventLog struct {
	events []Event
	oldest int
}

func (t *Table) logEvent(index Index, kind EventKind) {
	r := t.getRecord(index)
	event := Event{At: t.now, Kind: kind, index: index, publication: r.publication}
	if c := t.chains[r.chain]; c != nil && c.peer != nil {
		event.NextHopID = c.peer.config.ID
	}
	if log := &t.events; len(log.events) < eventLogCapacity {
		log.events = append(log.events, event)
	} else {
		log.events[log.oldest] = event
		log.oldest = (log.oldest + 1) % eventLogCapacity
	}
}

func (l *eventLog) findEvents(index Index, publication uint64) []Event {
	var events []Event
	for i := range l.events {
		if event := l.events[(l.oldest+i)%len(l.events)]; event.index == index && event.publication == publication {
			events = append(events, event)
		}
	}
	return events
}
