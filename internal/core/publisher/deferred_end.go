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

// routedSiblings summarizes the publications of a name that have a route. A recent one has just started at this relay.
type routedSiblings struct {
	minRecentID, maxRecentID uint64
	hasOthers                bool
	continuingPublishers     map[Run]bool // Those of the recent ones that are no restart.
}

func (r *Registry) summarizeSiblings(siblings []Record, excludedID uint64) routedSiblings {
	summary := routedSiblings{minRecentID: maxPublicationID}
	for _, sibling := range siblings {
		switch local := r.publications[sibling.ID]; {
		case sibling.ID == excludedID || !sibling.HasRoute:
		case local == nil || r.clock.Now-local.startedAt >= timing.FreshAge:
			summary.hasOthers = true
		default:
			if summary.continuingPublishers == nil {
				summary.continuingPublishers = map[Run]bool{}
			}
			if sibling.Run.Continues(sibling.Run) {
				summary.continuingPublishers[sibling.Run.GetPublisher()] = true
			}
			summary.minRecentID, summary.maxRecentID = min(summary.minRecentID, sibling.ID), max(summary.maxRecentID, sibling.ID)
		}
	}
	return summary
}

// defersEnd reports whether a publication has a recent successor, and either that continues it or it has a standby.
func (s routedSiblings) defersEnd(ended Record) bool {
	hasSuccessor, hasStandby := s.maxRecentID > ended.ID, s.hasOthers || s.minRecentID < ended.ID
	return (s.continuingPublishers[ended.Run.GetPublisher()] || hasSuccessor && hasStandby) && !mutation.IsActive(mutation.TakeoverDelay)
}

func (r *Registry) needsDeferral(id uint64) bool {
	siblings := r.listSiblings(id)
	ended := siblings[slices.IndexFunc(siblings, func(ended Record) bool { return ended.ID == id && ended.IsLocal })]
	return r.summarizeSiblings(siblings, id).defersEnd(ended)
}

// endDeferredSiblings ends those that have waited only for the publication with endedID.
func (r *Registry) endDeferredSiblings(endedID uint64) {
	if len(r.deferredIDs) == 0 {
		return
	}
	siblings := r.listSiblings(endedID)
	summary := r.summarizeSiblings(siblings, endedID)
	var dueIDs []uint64
	for _, sibling := range siblings {
		if sibling.IsLocal && !summary.defersEnd(sibling) && r.takeDeferredID(sibling.ID) {
			dueIDs = append(dueIDs, sibling.ID)
		}
	}
	r.table.EndPublications(dueIDs)
}

// takeDeferredID reports whether deferredIDs had id.
func (r *Registry) takeDeferredID(id uint64) bool {
	_, isDeferred := r.deferredIDs[id]
	delete(r.deferredIDs, id)
	return isDeferred
}

// applyDeferredEnds runs at each tick.
func (r *Registry) applyDeferredEnds() {
	var dueIDs []uint64
	for ; len(r.deferredOrder) > 0 && r.clock.Now-r.deferredOrder[0].leftAt >= timing.StandbyTimeout; r.deferredOrder = r.deferredOrder[1:] {
		if id := r.deferredOrder[0].id; r.takeDeferredID(id) {
			dueIDs = append(dueIDs, id)
		}
	}
	r.table.EndPublications(dueIDs)
}
