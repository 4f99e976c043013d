package routing

import "github.com/relaymesh/relaymesh/internal/core/timing"

// In a storm, proofs wait at each hop for the ends before them. A relay whose proofs are late therefore
// defers its claims, on which it and its peers would spend the CPU time that those ends need.

// lateRouteDivisor is the inverse of the fraction of routes that must be late.
const lateRouteDivisor = 8

// proofLateness bounds the latest period of late proofs, which a timing.Lease without any ends.
type proofLateness struct{ lateProofsSince, lateProofsAt timing.Time }

// reviewProofLateness runs at each tick.
func (t *Table) reviewProofLateness() {
	if !t.isShortOfCPU || !t.DependsOnProofs() {
		return
	}
	now, routeCount, lateCount := t.clock.Now, 0, 0
	t.forEachOrigin(func(o *origin) {
		if o.isLeasedPath || len(o.routes) == 0 || now-o.routes[0].heardAt >= timing.Lease {
			return
		}
		r := o.routes[0]
		heartbeatWait := timing.Time(len(r.chain)) * timing.Tick / 2
		if routeCount++; now-r.heardAt > timing.EarlyRefreshAge+heartbeatWait && r.isDelayedByOverload() && r.peer != nil && !r.peer.config.IsExternal {
			lateCount++
		}
	})
	if lateCount*lateRouteDivisor <= routeCount {
		return
	}
	if now-t.lateProofsAt >= timing.Lease {
		t.lateProofsSince = now
	}
	t.lateProofsAt = now
}

// IsDeferringClaims reports whether proofs are late for lack of CPU time. If that outlasts a lease, claims are not its cause.
func (t *Table) IsDeferringClaims() bool {
	return t.lateProofsAt == t.clock.TickedAt && t.lateProofsAt-t.lateProofsSince < timing.Lease
}

// hadLateProofs reports whether proofs were late so recently that the mesh may still be working off its backlog.
func (t *Table) hadLateProofs() bool {
	return t.isShortOfCPU && t.clock.Now-t.lateProofsAt < timing.Retention
}
