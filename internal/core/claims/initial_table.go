package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// TableTransfer follows the arrival of the publications that the peers' live sets had when it began. Later starts do not prolong it.
type TableTransfer struct {
	table                 *Table
	targets               []transferTarget // The incomplete ones, in the order of their next check.
	startedAt, progressAt timing.Time
}

type transferTarget struct {
	set     *lease.Set
	version uint64
	// awaitedIDs are the members of the first check that had the version, newest first, until they are announced. It is nil before.
	awaitedIDs []uint64
}

// maxIncompleteChecks per call keep its cost independent of the size of the table.
const maxIncompleteChecks = 16

// BeginTransfer must follow the peers' reports that they have bound all their live sets.
func (t *Table) BeginTransfer() *TableTransfer {
	transfer := &TableTransfer{table: t, startedAt: t.clock.Now, progressAt: t.clock.Now}
	for set, version := range t.Leases.IterateLatestVersions() {
		if set.Owner != nil { // The table has had room for its origin.
			transfer.targets = append(transfer.targets, transferTarget{set: set, version: version})
		}
	}
	return transfer
}

// CheckCompletion reports whether all those names are announced. It also gives up on names that never
// arrive, because one of them would otherwise keep each relay that starts out of service.
func (r *TableTransfer) CheckCompletion() bool {
	var incomplete []transferTarget
	for ; len(r.targets) > 0 && len(incomplete) < maxIncompleteChecks; r.targets = r.targets[1:] {
		if !r.checkTarget(&r.targets[0]) {
			incomplete = append(incomplete, r.targets[0])
		}
	}
	r.targets = append(r.targets, incomplete...)
	return len(r.targets) == 0 || r.table.IsFull() || r.table.clock.GetWaitDuration(r.progressAt) >= timing.CloseTimeout
}

// checkTarget stops at the oldest missing name, so all checks together visit each member once.
func (r *TableTransfer) checkTarget(target *transferTarget) (isComplete bool) {
	set := target.set
	switch {
	case set.IsRemoved() || r.isUnreachable(set):
		return true
	case set.GetVersion() < target.version: // No peer sends the set of a process that has exited once its lease is over.
		return r.table.clock.GetWaitDuration(max(set.GetRenewedAt(), r.startedAt)) >= timing.Lease
	case r.hasStopped(set), set.Owner.(*origin).announcesAllMembers(set):
		return true
	case target.awaitedIDs == nil:
		target.awaitedIDs = make([]uint64, 0, set.CountStamped())
		for member := range set.IterateNewestFirst() {
			target.awaitedIDs = append(target.awaitedIDs, member.ID)
		}
	}
	for index, id := range slices.Backward(target.awaitedIDs) {
		if member := set.FindMember(id); member != nil && member.State.IsStamped() && !r.table.isNameAnnounced(set, *member) {
			return false
		}
		target.awaitedIDs, r.progressAt = target.awaitedIDs[:index], r.table.clock.Now
	}
	return true
}

// announcesAllMembers compares counts, which spares the visit of each member unless the set has a standby.
func (o *origin) announcesAllMembers(set *lease.Set) bool {
	announcedCount := 0
	for index := range o.cohorts {
		if c := &o.cohorts[index]; c.hasSet(set) {
			announcedCount += int(c.announcedCount)
		}
	}
	return announcedCount == set.CountStamped()
}

// isUnreachable reports whether no peer offers a path from the origin of set. One without transit binds it all the same.
func (r *TableTransfer) isUnreachable(set *lease.Set) bool {
	return !set.Owner.(*origin).tree.IsReachable() && r.table.clock.GetWaitDuration(r.startedAt) >= timing.ClaimTimeout
}

// hasStopped reports whether the stamp of set is too old for a start, and no later one arrives.
func (r *TableTransfer) hasStopped(set *lease.Set) bool {
	return !r.table.isFresh(set.GetHeardAt(chain.MaxHops)) &&
		r.table.clock.GetWaitDuration(max(set.GetRenewedAt(), r.startedAt)) >= timing.ClaimTimeout
}

func (t *Table) isNameAnnounced(set *lease.Set, member lease.Member) bool {
	var p *Publication
	if set.IsProxy {
		p = set.Owner.(*origin).byProxyID[member.ID]
	} else if member.Handle != 0 {
		p = t.getByHandle(member.Handle)
	}
	for sibling := range p.IterateSiblings() {
		if sibling.IsAnnounced() || t.Blocked.MatchesName(sibling.GetName()) {
			return true
		}
	}
	return false
}

// CountOrigins returns the number of relays and foreign origins that the table knows, this relay included.
func (t *Table) CountOrigins() int { return len(t.origins) }
