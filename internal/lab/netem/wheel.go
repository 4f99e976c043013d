//go:build linux

package netem

import (
	"math"
	"time"
)

const (
	slotCount = 256
	noDueTick = math.MaxInt64
)

// clockOrigin is shared by all shards, so that they tick together and a relay
// receives the packets of all its links in one wake-up.
var clockOrigin = time.Now()

func getMonotonicTime() time.Duration { return time.Since(clockOrigin) }

func getTick(at time.Duration) int64 { return int64(at / TimerGrid) }

// wheel is a timing wheel of ports, by the due time of their first packet. A port that
// is due beyond the last slot waits there, and is inserted again.
type wheel struct {
	slots     [slotCount]*port
	firstTick int64
	portCount int
}

// insertPort adds entry, which must not be in the wheel, unless its queue is empty.
func (w *wheel) insertPort(entry *port) {
	if entry.queue.head == nil {
		return
	}
	slot := &w.slots[min(max(getTick(entry.queue.head.dueTime), w.firstTick), w.firstTick+slotCount-1)%slotCount]
	entry.nextInSlot, *slot = *slot, entry
	w.portCount++
}

// visitDuePorts calls flushPort for at least every port that has a packet due at now.
func (w *wheel) visitDuePorts(now time.Duration, flushPort func(*port)) {
	firstTick, lastTick := w.firstTick, getTick(now)
	w.firstTick = lastTick // Its slot may hold packets that are due later in this tick.
	for tick := max(firstTick, lastTick-slotCount+1); tick <= lastTick; tick++ {
		entry := w.slots[tick%slotCount]
		w.slots[tick%slotCount] = nil
		for entry != nil {
			next := entry.nextInSlot
			w.portCount--
			flushPort(entry)
			w.insertPort(entry)
			entry = next
		}
	}
}

// findDueTick returns the tick of the first occupied slot, or noDueTick.
func (w *wheel) findDueTick() int64 {
	for tick := w.firstTick; w.portCount > 0; tick++ {
		if w.slots[tick%slotCount] != nil {
			return tick
		}
	}
	return noDueTick
}
