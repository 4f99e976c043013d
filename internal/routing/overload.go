package routing

import "time"

// A relay that is short of CPU time delays every proof that passes through it. Probes,
// suspensions and restarts would then add load, so it holds back all but what keeps leases.

const (
	// lateTickDelay is the lateness of a tick from which the relay counts as short of CPU time.
	lateTickDelay = TickInterval / 25

	// Proofs are late if those of one selected chain in lateChainDivisor still arrive, but are
	// older than lateProofAge plus their mean wait for the heartbeats along the chain.
	lateProofAge     = 1250 * time.Millisecond
	lateChainDivisor = 8
)

// IsShortOfCPU reports whether a recent tick was late, and not just the first one after a pause.
func (t *Table) IsShortOfCPU() bool {
	return t.now-t.lateTickAt < time.Second && t.lateTickAt-t.previousLateTickAt < 2*time.Second
}

// AreProofsLate reports whether overload threatened many leases at the last tick.
func (t *Table) AreProofsLate() bool { return t.areProofsLate }

// reviewProofLateness runs at each tick.
func (t *Table) reviewProofLateness() {
	if t.areProofsLate = false; !t.IsShortOfCPU() {
		return
	}
	var selectedCount, lateCount int
	for _, c := range t.chains {
		if c == nil || c.selectedCount == 0 {
			continue
		}
		// A chain that a reroute is leaving, or has just reached, says nothing about the load.
		isArriving := t.now-c.renewedAt < proofTimeout && t.isLeased(c.heardAt) && !c.isDraining
		if selectedCount++; isArriving && t.now-c.provenAt > lateProofAge+Time(len(c.hops))*TickInterval/2 {
			lateCount++
		}
	}
	t.areProofsLate = lateCount*lateChainDivisor > selectedCount
}
