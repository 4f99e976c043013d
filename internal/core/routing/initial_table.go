package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// IsReceivingTable reports whether publications from before this relay's links still wait for their claims or their first evidence.
// Single starts do not count, and neither do the publications of this relay's earlier processes, whose claims it would refuse.
func (t *Table) IsReceivingTable() bool {
	for _, o := range t.origins {
		if o.isLocal() || o.awaitsOnlyStoppedSets() {
			continue
		}
		if o.isReviewQueued || o.announced.IsEmpty() && (o.isAwaitingClaims || !o.waiting.IsEmpty()) && t.isFresh(o.progressAt) {
			return true
		}
	}
	return t.findMaxArrivingID() != 0
}

// awaitsOnlyStoppedSets reports whether the origin lacks nothing but the claims of processes that
// have exited or are unreachable. Its review is then queued at every tick until their sets are removed.
func (o *origin) awaitsOnlyStoppedSets() bool {
	return o.isAwaitingClaims && !o.tree.NeedsReview() && o.waiting.IsEmpty() &&
		!slices.ContainsFunc(o.listings, func(l *listing) bool { return !l.hasStopped() && l.hasUnclaimedMembers() })
}

// hasStopped reports whether the set's stamp is too old for a start, and neither stamps nor claims arrive. A slow link only delays them.
func (l *listing) hasStopped() bool {
	t, heardAt := l.origin.table, l.set.GetHeardAt(chain.MaxHops)
	return heardAt != timing.Never && !t.isFresh(heardAt) &&
		t.clock.GetWaitDuration(max(l.set.GetRenewedAt(), l.origin.progressAt)) >= timing.ClaimTimeout
}
