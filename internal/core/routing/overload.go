package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// On a saturated host all evidence is late, whatever its route. Probes, requests to other peers and reroutes
// then only add load, which makes more evidence late. journal/bug-mixed-storm.md has the measurements.

// budget limits optional work, counted in claims, so that lateness and overload add none.
type budget struct {
	// moveBudget is for moving working routes to a better parent, and singleBackupBudget for asking one further
	// peer for claims. Both last for one tick, and admit an origin of any size while they are positive.
	moveBudget, singleBackupBudget int
	// backupBudget is for asking all peers for claims, and offerBudget for offers. Both accumulate.
	backupBudget, offerBudget int
	mayAskAllPeers            bool
	isShortOfCPU              bool
}

const (
	moveBudgetPerTick   = 4096
	backupBudgetPerTick = 256
	maxBackupBudget     = 16384
	// maxOfferBudget is small because a peer that has just restarted lacks everything, and must not get it from all of its neighbors.
	maxOfferBudget = 1024
	// shortageOfferBudget is what the previous release sends per tick during a storm.
	shortageOfferBudget = 32
)

func (t *Table) refillBudget(isOverloaded bool) {
	t.Leases.SetOverloaded(t.isShortOfCPU)
	if t.clock.Now == t.clock.StartedAt {
		t.backupBudget, t.offerBudget = maxBackupBudget, maxOfferBudget
	}
	t.backupBudget, t.offerBudget = min(t.backupBudget+backupBudgetPerTick, maxBackupBudget), min(t.offerBudget+backupBudgetPerTick, maxOfferBudget)
	t.moveBudget, t.singleBackupBudget, t.mayAskAllPeers = moveBudgetPerTick, moveBudgetPerTick, !isOverloaded
	if isOverloaded { // The busy peer may be the one that delays a start, so others can still be asked.
		t.moveBudget, t.singleBackupBudget, t.offerBudget = 0, backupBudgetPerTick, 0
	}
	if t.isShortOfCPU {
		t.singleBackupBudget, t.offerBudget = backupBudgetPerTick, min(t.offerBudget, shortageOfferBudget)
	}
	if t.isShortOfCPU && t.DependsOnProofs() { // Each replaced claim also delays proofs.
		t.moveBudget, t.mayAskAllPeers = min(t.moveBudget, backupBudgetPerTick), false
	}
}

// SetBusy records whether the peer is overloaded.
func (p *Peer) SetBusy(isBusy bool) { p.isBusy = isBusy }

// SetShortOfCPU records whether the operating system has been scheduling this relay late. It precedes Tick.
func (t *Table) SetShortOfCPU(isShortOfCPU bool) { t.isShortOfCPU = isShortOfCPU }

// isDelayedByOverload reports whether the age of a selected route's evidence says nothing against the route: new evidence keeps
// arriving, and this relay is short of CPU time. A pushed proof may wait for a heartbeat at each hop.
func (r *Route) isDelayedByOverload() bool {
	t := r.table
	if !t.isShortOfCPU || r.selected.IsEmpty() {
		return false
	}
	earliest := t.clock.Now - timing.BackupStampInterval - timing.Time(len(r.chain))*timing.Tick
	return max(r.renewedAt, r.selectedAt) > earliest ||
		r.isStamped() && slices.ContainsFunc(r.origin.listings, func(l *listing) bool { return l.set.GetRenewedAt() > earliest })
}
