package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// reviewBackups asks other peers for their claims while the route delivers no claim or no proof that is
// due. A link with heavy loss can delay both for seconds, and a silent one is noticed too late for a start.
func (o *origin) reviewBackups() {
	t, now := o.table, o.table.clock.Now
	o.reviewFailback()
	isUnclaimed, isFresh := o.findUnclaimedMembers()
	if isUnclaimed && !o.hasDroppedClaims {
		o.awaitClaims()
	}
	o.isAwaitingClaims = isUnclaimed
	isHintOverdue := o.isHintOverdue()
	hasEvidenceStopped := o.needsDetour()
	isStartOverdue := isHintOverdue || isFresh && !o.hasDroppedClaims && t.clock.GetWaitDuration(o.progressAt) >= timing.ClaimTimeout
	for _, r := range o.routes {
		// The first release takes a penalty for a delay, and so would wait for the answer to its probe for longer than a lease.
		if o.cost >= unstableCost && !r.isCutOff && r.hasEvidenceStopped() {
			r.markCutOff()
		}
		if !r.selected.IsEmpty() && r.isProbePending() {
			hasEvidenceStopped = hasEvidenceStopped || r.isProbeOverdue()
			o.scheduleReview(now)
		}
	}
	if !isStartOverdue && !hasEvidenceStopped || t.isDraining || mutation.IsActive(mutation.BackupRequest) {
		// A request that is cancelled and soon repeated withdraws the first claim that it has brought.
		isUnrouted := o.hasDetour && o.routed.IsEmpty() && !o.announced.IsEmpty()
		if o.needsBackups && (!isFresh && o.hintedID == 0 && !isUnrouted || t.isDraining) {
			o.clearBackups()
		}
		return
	}
	o.requestBackups(hasEvidenceStopped)
}

// needsDetour reports whether the route has no fresh evidence, or is missing although the tree has a path. That matters only beside
// a path without leases, whose evidence must be requested. Stamps arrive by every other path without a request.
func (o *origin) needsDetour() bool {
	if !o.hasDetour {
		return false
	}
	now := o.table.clock.Now
	isLate := slices.ContainsFunc(o.routes, func(r *Route) bool { return !r.isWorking && !r.selected.IsEmpty() })
	// The first proof of a route follows its first claim.
	isNew := !slices.ContainsFunc(o.routes, func(r *Route) bool { return r.heardAt != timing.Never || now-r.selectedAt >= timing.Hold })
	isMissing := o.depth != 0 && o.routed.IsEmpty() && now-o.unroutedAt < timing.Retention && !o.allocated.IsSubsetOf(o.ended)
	if isLate || isMissing {
		o.scheduleReview(now)
	}
	return isLate && !isNew || isMissing && now-o.unroutedAt >= timing.ProbeInterval
}

// hasEvidenceStopped reports whether the lease of a selected route is old and no longer renewed. To detect
// a failed link takes over 3 s after a late heartbeat, which would leave a detour too little of the lease.
func (r *Route) hasEvidenceStopped() bool {
	const timeout = 4 * timing.Tick
	if !r.origin.hasDetour || r.selected.IsEmpty() || r.table.isShortOfCPU || r.peer == nil || r.peer.config.IsExternal {
		return false
	}
	renewedAt := max(r.renewedAt, r.selectedAt)
	for _, l := range r.origin.listings {
		renewedAt = max(renewedAt, l.set.GetRenewedAt())
	}
	refreshAt := r.getHeardAt() + timing.RefreshAge
	r.origin.scheduleReview(max(refreshAt, renewedAt+timeout))
	return r.table.clock.Now >= refreshAt && r.table.clock.GetWaitDuration(renewedAt) >= timeout
}

// requestBackups asks all peers if the budget covers their claims. Otherwise it asks one more peer
// per timing.ProbeInterval in which no claim arrives, which costs no more than a reroute, whatever the origin's size.
// A relay that is short of CPU time does that only to save a lease.
func (o *origin) requestBackups(hasEvidenceStopped bool) {
	t, now := o.table, o.table.clock.Now
	if o.asksAllPeers {
		return
	}
	nameCount := max(o.countPublications(), o.countStamped(), o.hintedCount)
	if cost := nameCount * len(t.peers); t.mayAskAllPeers && cost <= t.backupBudget {
		t.backupBudget -= cost
		o.needsBackups, o.asksAllPeers, o.isRequestReviewDue = true, true, true
		return
	}
	if t.singleBackupBudget <= 0 || t.isShortOfCPU && !hasEvidenceStopped || o.needsBackups && now-max(o.backupAskedAt, o.progressAt) < timing.ProbeInterval {
		return
	}
	if p := o.findBackupPeer(); p != nil {
		t.singleBackupBudget -= nameCount
		o.needsBackups, o.neighbors[p.column].isBackup, o.backupAskedAt, o.isRequestReviewDue = true, true, now, true
	}
}

// findBackupPeer returns the peer with the cheapest path among those that are neither asked nor busy, or nil.
func (o *origin) findBackupPeer() (best *Peer) {
	for column, p := range o.table.peers {
		if p == nil || p.isSuspended || p.isBusy || p.config.IsExternal || o.neighbors[column].isAsked {
			continue
		}
		if best == nil || o.getPathThrough(p).compareCost(o.getPathThrough(best)) < 0 {
			best = p
		}
	}
	return best
}

func (o *origin) clearBackups() {
	o.needsBackups, o.asksAllPeers, o.isRequestReviewDue = false, false, true
	for column := range o.neighbors {
		o.neighbors[column].isBackup = false
	}
}

func (o *origin) countStamped() (count int) {
	for _, l := range o.listings {
		count += l.set.CountStamped()
	}
	return count
}

func (o *origin) awaitClaims() {
	if !o.isAwaitingClaims {
		o.isAwaitingClaims, o.progressAt = true, o.table.clock.Now
	}
	if dueAt := o.progressAt + timing.ClaimTimeout; dueAt > o.table.clock.Now {
		o.scheduleExactReview(dueAt)
	} else {
		o.scheduleReview(dueAt)
	}
}

// findUnclaimedMembers reports whether a live set has a member that needs a claim to start, and whether such a set is fresh.
func (o *origin) findUnclaimedMembers() (exists, isFresh bool) {
	for _, l := range o.listings {
		if l.hasUnclaimedMembers() {
			exists, isFresh = true, isFresh || o.table.isFresh(l.set.GetHeardAt(chain.MaxHops))
		}
	}
	return exists, isFresh
}

func (l *listing) hasUnclaimedMembers() bool {
	o := l.origin
	// A supplier that asks this relay has an overdue start, which may be one that is announced here without a route.
	isAskedBySupplier := o.supplier != nil && o.neighbors[o.supplier.column].needsClaims
	unclaimed := o.table.copySet(l.live)
	unclaimed.AddAll(l.slow)
	hasUnknownName := l.set.CountStamped() > unclaimed.CountMembers()
	unclaimed.RemoveAll(o.routed)
	defer o.table.releaseSet(unclaimed)
	return hasUnknownName || !unclaimed.IsSubsetOf(o.announced) || isAskedBySupplier && !unclaimed.IsEmpty()
}
