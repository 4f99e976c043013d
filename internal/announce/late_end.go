package announce

import (
	"maps"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// A broadcast starts again only if its publisher was heard after the end was queued. A slow
// reader gets that end much later, perhaps after the publisher has left, and the start would
// be a reappearance. Its starts therefore wait for evidence from after the output.
type lateEndGate struct {
	faultEnds  []uint64               // The IDs of the publications whose end without a departure is queued.
	faultEndAt timing.Time            // When the first of them was queued.
	gateAt     timing.Time            // The last late output of such ends, or 0.
	lateEnds   map[uint64]timing.Time // The time of that output, by publication ID.
	heldStarts []uint32
}

func (w *Watcher) recordFaultEnd(id uint64) {
	if len(w.faultEnds) == 0 {
		w.faultEndAt = w.announcer.clock.Now
	}
	w.faultEnds = append(w.faultEnds, id)
}

func (w *Watcher) handleEndsOutput() {
	now := w.announcer.clock.Now
	if len(w.faultEnds) > 0 && now-w.faultEndAt > timing.Tick {
		if w.gateAt = now; w.lateEnds == nil {
			w.lateEnds = map[uint64]timing.Time{}
		}
		maps.DeleteFunc(w.lateEnds, func(_ uint64, outputAt timing.Time) bool { return now-outputAt > timing.Lease })
		for _, id := range w.faultEnds {
			w.lateEnds[id] = now
		}
	} else if now-w.gateAt > timing.Lease {
		w.lateEnds = nil
	}
	w.faultEnds = nil
}

// hasPassedGate reports whether a start is no reappearance, either of the name or of the
// publication. For the name any publisher suffices: a silent one may stay announced for its
// whole lease, and a live standby must not be missing for that long.
func (w *Watcher) hasPassedGate(p *routing.Publication) bool {
	if w.gateAt == 0 {
		return true
	}
	if outputAt, wasEndedLate := w.lateEnds[p.ID]; wasEndedLate && !confirmPublisher(p, outputAt) {
		return false
	}
	for sibling := range p.IterateSiblings() {
		if confirmPublisher(sibling, w.gateAt) {
			return true
		}
	}
	return false
}

// confirmPublisher reports whether the publisher was heard at gate or later, and asks for evidence if not.
func confirmPublisher(p *routing.Publication, gate timing.Time) bool {
	isConfirmed := p.GetHeardAt() >= gate
	if !isConfirmed {
		p.RequestEvidence(gate)
	}
	return isConfirmed
}
