package announce

import (
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
)

const (
	// endDeliveryTime is what a lease leaves of the promised 5 s for a subscriber to read an end.
	endDeliveryTime = 400 * time.Millisecond
	// maxPromptEndCount is the number of ends that a subscriber reads without a notable delay.
	maxPromptEndCount = 1024
)

// A broadcast starts again only if its publisher was heard after the end was queued. A slow
// reader gets that end much later, perhaps after the publisher has left, and the start would
// be a reappearance. Its starts therefore wait for evidence from after the delivery.
type lateEndGate struct {
	faultEnds  []uint64               // The IDs of the publications whose end without a departure is queued.
	faultEndAt timing.Time            // When the first of them was queued.
	gateAt     timing.Time            // By when the last late output of such ends has been delivered, or 0.
	lateEnds   map[uint64]timing.Time // That time, by publication ID.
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
	if len(w.faultEnds) > maxPromptEndCount || len(w.faultEnds) > 0 && now-w.faultEndAt > timing.Tick {
		if w.gateAt = max(w.gateAt, now); len(w.faultEnds) > maxPromptEndCount {
			w.gateAt = now + endDeliveryTime
		}
		if w.lateEnds == nil {
			w.lateEnds = map[uint64]timing.Time{}
		}
		maps.DeleteFunc(w.lateEnds, func(_ uint64, deliveredAt timing.Time) bool { return now-deliveredAt > timing.Lease })
		for _, id := range w.faultEnds {
			w.lateEnds[id] = w.gateAt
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
	if deliveredAt, wasEndedLate := w.lateEnds[p.ID]; wasEndedLate && !w.confirmPublisher(p, deliveredAt) {
		return false
	}
	for sibling := range p.IterateSiblings() {
		if w.confirmPublisher(sibling, w.gateAt) {
			return true
		}
	}
	return false
}

// confirmPublisher reports whether the publisher was heard at gate or later, and asks for evidence if not.
func (w *Watcher) confirmPublisher(p *routing.Publication, gate timing.Time) bool {
	isConfirmed := p.GetHeardAt() >= gate
	if !isConfirmed && gate <= w.announcer.clock.Now {
		p.RequestEvidence(gate)
	}
	return isConfirmed
}
