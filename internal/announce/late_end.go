package announce

import (
	"hash/maphash"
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
// be a reappearance. The starts of that name therefore wait for evidence from after the delivery.
type lateEndGate struct {
	faultEnds  []faultEnd  // The queued ends without a departure.
	faultEndAt timing.Time // When the first of them was queued.
	// lateEnds has those whose output was late, by the hash of the name. lastDeliveredAt is their latest deliveredAt.
	lateEnds        map[uint64]lateEnd
	lastDeliveredAt timing.Time
	heldStarts      []uint32
}

type faultEnd struct{ nameHash, id uint64 }

type lateEnd struct {
	id          uint64
	deliveredAt timing.Time // The subscriber has read the end by then.
}

var nameSeed = maphash.MakeSeed()

func (w *Watcher) recordFaultEnd(p *routing.Publication) {
	if len(w.faultEnds) == 0 {
		w.faultEndAt = w.announcer.clock.Now
	}
	w.faultEnds = append(w.faultEnds, faultEnd{maphash.String(nameSeed, p.Name), p.ID})
}

func (w *Watcher) handleEndsOutput() {
	now := w.announcer.clock.Now
	if now-w.lastDeliveredAt > timing.Lease {
		w.lateEnds = nil
	}
	if len(w.faultEnds) > maxPromptEndCount || len(w.faultEnds) > 0 && now-w.faultEndAt > timing.Tick {
		if w.lastDeliveredAt = max(w.lastDeliveredAt, now); len(w.faultEnds) > maxPromptEndCount {
			w.lastDeliveredAt = now + endDeliveryTime
		}
		if w.lateEnds == nil {
			w.lateEnds = make(map[uint64]lateEnd, len(w.faultEnds))
		}
		maps.DeleteFunc(w.lateEnds, func(_ uint64, end lateEnd) bool { return now-end.deliveredAt > timing.Lease })
		for _, end := range w.faultEnds {
			w.lateEnds[end.nameHash] = lateEnd{end.id, w.lastDeliveredAt}
		}
	}
	w.faultEnds = nil
}

// hasPassedGate reports whether a start is no reappearance, either of the name or of the
// publication. For the name any publisher suffices: a silent one may stay announced for its
// whole lease, and a live standby must not be missing for that long.
func (w *Watcher) hasPassedGate(p *routing.Publication) bool {
	if w.lateEnds == nil {
		return true
	}
	end, wasEndedLate := w.lateEnds[maphash.String(nameSeed, p.Name)]
	if !wasEndedLate {
		return true
	}
	for sibling := range p.IterateSiblings() {
		if (sibling == p || p.ID != end.id) && w.confirmPublisher(sibling, end.deliveredAt) {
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
