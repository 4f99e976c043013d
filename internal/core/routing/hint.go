package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// No live set crosses a relay without leases, so nothing tells the relays behind one of a start that their parent does not
// deliver. That parent's distance can even be stale for good. A distance therefore names the sender's latest such start.

// hintDuration is how long a hint is pursued. Its publication may have ended, or be beyond the hop limit.
const hintDuration = timing.Lease

type hints struct {
	sentHintID    uint64
	expiredHintID uint64 // It is not pursued again.
	// The oldest hint whose publication has no route here.
	hintedID    uint64
	hintedCount int
	hintedAt    timing.Time
}

// queueHint is called with the publications that have gained a route.
func (o *origin) queueHint(gained bitset.Set) {
	if o.isLeasedPath {
		return
	}
	previousID := o.sentHintID
	for slot := range gained.IterateMembers() {
		if p := o.getSlot(slot); !p.HasUniqueID() {
			o.sentHintID = p.ID
		}
	}
	for column, p := range o.table.peers {
		if o.sentHintID != previousID && p != nil && p.leases != nil && !o.neighbors[column].needsClaims {
			p.queueDistance(o, false)
		}
	}
}

// addHint passes a pending hint to the supplier, so that all relays of a broken branch ask their peers at the same time.
func (o *origin) addHint(p *Peer, distance *control.Distance) {
	switch hinted := o.byID[o.sentHintID]; {
	case !o.isExportable() || o.table.isDraining:
	case p == o.supplier && o.isHintPending():
		distance.HintedID, distance.HintedCount = o.hintedID, uint64(o.hintedCount)
	case hinted != nil && hinted.IsRouted():
		distance.HintedID, distance.HintedCount = hinted.ID, uint64(o.countPublications())
	}
}

func (o *origin) handleHint(distance control.Distance) {
	if distance.HintedID == 0 || distance.HintedID == o.expiredHintID || o.isLocal() || o.isHintPending() {
		return
	}
	if o.hintedID, o.hintedCount, o.hintedAt = distance.HintedID, int(distance.HintedCount), o.table.clock.Now; o.isHintPending() {
		if o.scheduleReview(o.hintedAt + timing.ClaimTimeout); o.supplier != nil && o.supplier.leases != nil {
			o.supplier.queueDistance(o, true)
		}
	}
}

func (o *origin) isHintPending() bool {
	if o.hintedID == 0 {
		return false
	}
	p := o.byID[o.hintedID]
	if o.table.clock.Now-o.hintedAt >= hintDuration {
		o.expiredHintID = o.hintedID
	}
	if p != nil && (p.IsRouted() || p.IsEnded()) || o.hintedID == o.expiredHintID ||
		slices.ContainsFunc(o.listings, func(l *listing) bool { return l.set.FindMember(o.hintedID) != nil }) {
		o.hintedID, o.hintedCount = 0, 0
	}
	return o.hintedID != 0
}

// isHintOverdue reports whether a hinted publication has no route, and no claim has arrived for timing.ClaimTimeout.
func (o *origin) isHintOverdue() bool {
	if !o.isHintPending() {
		return false
	}
	clock := o.table.clock
	o.scheduleReview(clock.Now)
	return !o.hasDroppedClaims && clock.GetWaitDuration(max(o.hintedAt, o.progressAt)) >= timing.ClaimTimeout
}
