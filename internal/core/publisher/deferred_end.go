package publisher

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// An end travels in the live set, and can outrun the claim of its successor. Subscribers would then see
// a standby or a gap in between. Such a publication is only silent until that claim has arrived everywhere.
// move.go has the same for a successor at any origin that continues it.

// deferredEnd is a publication that its client has ended and the table has not.
type deferredEnd struct {
	id     uint64
	leftAt timing.Time
}

type deferredEnds struct {
	deferredIDs   map[uint64]struct{}
	deferredOrder []deferredEnd // Oldest first. It includes those that have ended sooner.
}

func (s *Session) endID(id uint64, applied tableState) {
	r := s.registry
	r.formerOwners[id] = s.config.Owner
	startedAt := r.publications[id].startedAt
	delete(r.publications, id)
	switch r.replaceMoveMark(applied.moveMark, 0); {
	case r.deferMovedEnd(id, startedAt):
		r.table.SetState(id, lease.Silent, false)
	case r.needsDeferral(id):
		r.table.SetState(id, lease.Silent, false)
		r.deferredIDs[id], r.deferredOrder = struct{}{}, append(r.deferredOrder, deferredEnd{id, r.clock.Now})
	default:
		r.table.EndPublication(id)
		r.endDeferredSiblings(id)
	}
	if applied.isUnconfirmed {
		r.table.SetUnconfirmed(id, false)
	}
}

// needsDeferral reports whether a publication has a successor at this relay that has just started, and either that continues it or it has a standby.
func (r *Registry) needsDeferral(id uint64) bool {
	var hasSuccessor, hasStandby, isContinued bool
	siblings := r.listSiblings(id)
	run := siblings[slices.IndexFunc(siblings, func(ended Record) bool { return ended.ID == id && ended.IsLocal })].Run
	for _, sibling := range siblings {
		switch local := r.publications[sibling.ID]; {
		case sibling.ID == id || !sibling.HasRoute:
		case local != nil && (sibling.ID > id || sibling.Run.Continues(run)) && r.clock.Now-local.startedAt < timing.FreshAge:
			hasSuccessor = true
			isContinued = isContinued || sibling.Run.Continues(run)
		default:
			hasStandby = true
		}
	}
	return hasSuccessor && (hasStandby || isContinued) && !mutation.IsActive(mutation.TakeoverDelay)
}

// endDeferredSiblings ends those that have waited only for the publication with endedID.
func (r *Registry) endDeferredSiblings(endedID uint64) {
	if len(r.deferredIDs) == 0 {
		return
	}
	for _, sibling := range slices.Clone(r.listSiblings(endedID)) {
		if _, isDeferred := r.deferredIDs[sibling.ID]; isDeferred && !r.needsDeferral(sibling.ID) {
			r.endIfDeferred(sibling.ID)
		}
	}
}

func (r *Registry) endIfDeferred(id uint64) {
	if _, isDeferred := r.deferredIDs[id]; isDeferred {
		delete(r.deferredIDs, id)
		r.table.EndPublication(id)
	}
}

// applyDeferredEnds runs at each tick.
func (r *Registry) applyDeferredEnds() {
	for ; len(r.deferredOrder) > 0 && r.clock.Now-r.deferredOrder[0].leftAt >= timing.StandbyTimeout; r.deferredOrder = r.deferredOrder[1:] {
		r.endIfDeferred(r.deferredOrder[0].id)
	}
}
