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
	backupBudget   int
	mayAskAllPeers bool
	isShortOfCPU   bool
}

const (
	moveBudgetPerTick   = 4096
	backupBudgetPerTick = 256
	maxBackupBudget     = 16384
)

func (t *Table) refillBudget(isOverloaded bool) {
	t.Leases.SetOverloaded(t.isShortOfCPU)
	if t.clock.Now == t.clock.StartedAt {
		t.backupBudget = maxBackupBudget
	}
	t.backupBudget = min(t.backupBudget+backupBudgetPerTick, maxBackupBudget)
	t.moveBudget, t.singleBackupBudget, t.mayAskAllPeers = moveBudgetPerTick, moveBudgetPerTick, !isOverloaded
	if isOverloaded { // The busy peer may be the one that delays a start, so others can still be asked.
		t.moveBudget, t.singleBackupBudget = 0, backupBudgetPerTick
	}
	if t.isShortOfCPU {
		t.singleBackupBudget = backupBudgetPerTick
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
	return r.selectedAt > earliest ||
		slices.ContainsFunc(r.origin.listings, func(l *listing) bool { return l.set.GetRenewedAt() > earliest })
}
