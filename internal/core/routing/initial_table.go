package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// TableTransfer follows the arrival of the publications that the peers' live sets had when it began. Later starts do not prolong it.
type TableTransfer struct {
	table                 *Table
	targets               map[*lease.Set]*transferTarget
	startedAt, progressAt timing.Time
	missingCount          int
}

type transferTarget struct {
	version uint64
	// missingIDs are the members that were missing when the version had arrived, sorted. It is nil until then.
	missingIDs []uint64
}

// BeginTransfer must follow the peers' reports that they have bound all their live sets.
func (t *Table) BeginTransfer() *TableTransfer {
	transfer := &TableTransfer{table: t, targets: map[*lease.Set]*transferTarget{}, startedAt: t.clock.Now}
	for set, version := range t.Leases.ListLatestVersions() {
		if set.Owner != nil { // The table has had room for its origin.
			transfer.targets[set] = &transferTarget{version: version}
		}
	}
	return transfer
}

// CheckCompletion reports whether all those names are announced. It also gives up on names that never
// arrive, because one of them would otherwise keep each relay that starts out of service.
func (r *TableTransfer) CheckCompletion() bool {
	t, missingCount := r.table, 0
	for set, target := range r.targets {
		count := r.countMissingNames(set, target)
		if missingCount += count; count == 0 {
			delete(r.targets, set)
		}
	}
	if missingCount != r.missingCount {
		r.missingCount, r.progressAt = missingCount, t.clock.Now
	}
	return missingCount == 0 || t.IsFull() || t.clock.GetWaitDuration(r.progressAt) >= timing.CloseTimeout
}

// countMissingNames counts a missing version as one name.
func (r *TableTransfer) countMissingNames(set *lease.Set, target *transferTarget) int {
	switch {
	case set.IsRemoved() || r.isUnreachable(set):
		return 0
	case set.GetVersion() < target.version:
		return 1
	case r.hasStopped(set):
		return 0
	}
	isFirstCount, count := target.missingIDs == nil, 0
	for member := range set.IterateNewestFirst() {
		if !member.State.IsStamped() || r.table.isNameAnnounced(set, member) {
			continue
		}
		if isFirstCount {
			target.missingIDs = append(target.missingIDs, member.ID)
		} else if _, isAwaited := slices.BinarySearch(target.missingIDs, member.ID); !isAwaited {
			continue
		}
		count++
	}
	if isFirstCount {
		slices.Sort(target.missingIDs)
	}
	return count
}

// isUnreachable reports whether no peer offers a path from the origin of set. One without transit binds it all the same.
func (r *TableTransfer) isUnreachable(set *lease.Set) bool {
	return !set.Owner.(*listing).origin.tree.IsReachable() && r.table.clock.GetWaitDuration(r.startedAt) >= timing.ClaimTimeout
}

// hasStopped reports whether the stamp of set is too old for a start, and no later one arrives.
func (r *TableTransfer) hasStopped(set *lease.Set) bool {
	return !r.table.isFresh(set.GetHeardAt(chain.MaxHops)) &&
		r.table.clock.GetWaitDuration(max(set.GetRenewedAt(), r.startedAt)) >= timing.ClaimTimeout
}

func (t *Table) isNameAnnounced(set *lease.Set, member lease.Member) bool {
	var p *Publication
	if set.IsProxy {
		p = set.Owner.(*listing).origin.byProxyID[member.ID]
	} else if member.Handle != 0 {
		p = t.getByHandle(member.Handle)
	}
	if p == nil {
		return false
	}
	if !p.HasSiblings() {
		return p.IsAnnounced()
	}
	for sibling := range t.FindName([]byte(p.Name)).IterateSiblings() {
		if sibling.IsAnnounced() {
			return true
		}
	}
	return false
}

// CountOrigins returns the number of relays and foreign origins that the table knows, this relay included.
func (t *Table) CountOrigins() int { return len(t.origins) }
