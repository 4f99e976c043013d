package node

import (
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/routing"
)

const (
	// maxEndLateness is how long an end may wait for its reader before the table's gate is too early.
	maxEndLateness = routing.TickInterval
	// lateEndRetention exceeds the lease, so every shown publisher was heard after an older end.
	lateEndRetention = 5 * time.Second
)

// The table starts a broadcast again only if its publisher was heard after the end was
// queued. A slow reader gets that end much later, perhaps after the publisher has left,
// and the start would be a reappearance. Its starts wait for a proof from after the output.
type lateEndGate struct {
	faultEnds  []uint64                // The IDs of the publications whose end without a departure is queued.
	faultEndAt routing.Time            // When the first of them was queued.
	gateAt     routing.Time            // The last late output of such ends, or 0.
	lateEnds   map[uint64]routing.Time // The time of that output, by publication ID.
	heldStarts []routing.Index
}

func (w *Watcher) recordFaultEnd(index routing.Index) {
	table := w.display.table
	if len(w.faultEnds) == 0 {
		w.faultEndAt = table.GetTime()
	}
	w.faultEnds = append(w.faultEnds, table.GetPublication(index))
}

func (w *Watcher) handleEndsOutput() {
	now := w.display.table.GetTime()
	if len(w.faultEnds) > 0 && now-w.faultEndAt > maxEndLateness {
		if w.gateAt = now; w.lateEnds == nil {
			w.lateEnds = map[uint64]routing.Time{}
		}
		maps.DeleteFunc(w.lateEnds, func(_ uint64, outputAt routing.Time) bool { return now-outputAt > lateEndRetention })
		for _, publication := range w.faultEnds {
			w.lateEnds[publication] = now
		}
	} else if now-w.gateAt > lateEndRetention {
		w.lateEnds = nil
	}
	w.faultEnds = nil
}

// hasPassedGate reports whether a start is no reappearance, either of the name or of the
// publication. For the name any publisher suffices: the table may go on showing a silent one
// for its whole lease, and a live standby must not be missing for that long.
func (w *Watcher) hasPassedGate(index routing.Index) bool {
	table := w.display.table
	if w.gateAt == 0 {
		return true
	}
	outputAt, wasEndedLate := w.lateEnds[table.GetPublication(index)]
	return table.ConfirmName(index, w.gateAt) && (!wasEndedLate || table.ConfirmPublisher(index, outputAt))
}

// holdStart reports whether a start must wait, and then keeps it for the next tick.
func (w *Watcher) holdStart(index routing.Index) bool {
	if w.hasPassedGate(index) {
		return false
	}
	if d := w.display; w.queued.addIndex(index) {
		if len(w.heldStarts) == 0 {
			d.holdingWatchers = append(d.holdingWatchers, w)
		}
		w.heldStarts = append(w.heldStarts, index)
	}
	return true
}

func (d *display) retryHeldStarts() {
	for _, w := range d.holdingWatchers {
		if len(w.heldStarts) > 0 {
			w.starts, w.heldStarts = append(w.starts, w.heldStarts...), nil
			w.wakeReader()
		}
	}
	d.holdingWatchers = nil
}
