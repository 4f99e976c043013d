package tree

import "github.com/relaymesh/relaymesh/internal/wire/control"

// lastResortCost is added to the reported paths between StartDrain and Detach. A path over a backup link is cheaper.
const lastResortCost = 2 * backupCost

// StartDrain flags the relay's own tree, and makes the relay a path only for peers that have no other.
// The caller then calls QueueDistances for each tree.
func (f *Forest) StartDrain() {
	f.isLastResort = true
	f.trees[f.relayID].setDraining(true)
}

// Detach makes the relay leave each tree for good, at that tree's next review.
func (f *Forest) Detach() { f.isDetached = true }

// IsDraining reports whether the tree of a relay has the drain flag.
func (f *Forest) IsDraining(relayID uint64) bool {
	return f.trees[relayID] != nil && f.trees[relayID].isDraining
}

func (t *Tree) getReportedCost() uint32 {
	if t.depth != 0 && !t.isLocal() && t.forest.isLastResort {
		return uint32(min(int(t.cost)+lastResortCost, control.MaxCost))
	}
	return t.cost
}

// setDraining passes the drain flag down the tree.
func (t *Tree) setDraining(isDraining bool) {
	if t.isDraining != isDraining {
		t.isDraining = isDraining
		t.QueueDistances(true)
	}
}

// mayHaveExited reports whether the path through l may be left over from a draining origin whose publications have all ended.
// The usual cause of a lost path is then its exit, and each relay would try one stale path after another until the stamps have stopped.
func (t *Tree) mayHaveExited(l *Link, facts Facts) bool {
	return t.isDraining && t.neighbors[l.column].isDraining && facts.HasNames && !facts.HasMembers && facts.StampedAt < t.lostAt
}
