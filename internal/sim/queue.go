package sim

import "time"

// handler is the target of a scheduled event.
type handler interface {
	handleEvent(event event)
}

type eventKind uint8

const (
	eventPacket eventKind = iota
	eventAcknowledgement
	eventAcknowledgementTimeout
	eventProbeTimeout
	eventClose
	eventHello
	eventHelloReply
	eventDial
	eventCommit
	eventHoldTimeout
	eventRedial
	eventRun
	eventUnstall
	eventDrain
	eventExit
	eventObserverConnect
	eventObserverRead
	eventPingAnswer
	eventRequestAnswer
	eventPublish
	eventUnpublish
	eventTimeout
)

// event is one scheduled callback. The meaning of value and sentAt depends on kind.
type event struct {
	kind      eventKind
	isRoutine bool // It wakes no process.
	target    handler
	process   *process // Events wait while this process is paused, and are dropped once it has exited.
	value     int
	sentAt    time.Duration
}

// eventQueue is a binary heap that is FIFO for equal times. Its keys are apart from
// the events, so that sifting moves no pointers.
type eventQueue struct {
	keys      []eventKey
	events    []event
	freeSlots []int32
	pushCount uint32
}

type eventKey struct {
	time     time.Duration
	sequence uint32
	slot     int32
}

func (k eventKey) isBefore(other eventKey) bool {
	return k.time < other.time || k.time == other.time && k.sequence < other.sequence
}

func (q *eventQueue) pushEvent(at time.Duration, scheduled event) {
	q.pushCount++
	key := eventKey{time: at, sequence: q.pushCount, slot: int32(len(q.events))}
	if last := len(q.freeSlots) - 1; last >= 0 {
		key.slot, q.freeSlots = q.freeSlots[last], q.freeSlots[:last]
		q.events[key.slot] = scheduled
	} else {
		q.events = append(q.events, scheduled)
	}
	index := len(q.keys)
	q.keys = append(q.keys, key)
	for index > 0 && key.isBefore(q.keys[(index-1)/2]) {
		q.keys[index] = q.keys[(index-1)/2]
		index = (index - 1) / 2
	}
	q.keys[index] = key
}

func (q *eventQueue) hasEventBefore(limit time.Duration) bool {
	return len(q.keys) > 0 && q.keys[0].time < limit
}

func (q *eventQueue) popEvent() (time.Duration, event) {
	first, count := q.keys[0], len(q.keys)-1
	moved, index := q.keys[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.keys[child+1].isBefore(q.keys[child]) {
			child++
		}
		if !q.keys[child].isBefore(moved) {
			break
		}
		q.keys[index], index = q.keys[child], child
	}
	q.keys[index] = moved
	q.keys = q.keys[:count]
	q.freeSlots = append(q.freeSlots, first.slot)
	return first.time, q.events[first.slot]
}
