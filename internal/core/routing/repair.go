package routing

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// Without stamps, a peer that has lost a route keeps its names only if other claims arrive within their lease.
// Such repairs get every other turn of ClassStarts, so that neither waits for a storm of the other.

// classRepairs has a queue of its own, which ClassStarts serves.
const classRepairs = ClassCount

// requestRepair prioritizes the claims of o that the peer lacks, for as long as they can save a lease.
func (p *Peer) requestRepair(o *origin) {
	o.neighbors[p.column].repairUntil = p.table.clock.Now + timing.Lease
	p.queueRepair(o)
}

func (p *Peer) queueRepair(o *origin) {
	if p.table.clock.Now < o.neighbors[p.column].repairUntil && o.isRequestedBy(p) {
		p.queueOrigin(o, classRepairs)
	}
}

// reportsLostRoute reports whether distance, which has not been applied yet, shows that the peer may have lost a route without stamps.
func (p *Peer) reportsLostRoute(o *origin, distance control.Distance) bool {
	n := &o.neighbors[p.column]
	if p.leases == nil {
		return !n.isChild && path{distance.Cost, distance.Depth}.compareCost(n.path) > 0
	}
	return distance.NeedsClaims && !n.needsClaims && distance.HasNames && (distance.LacksLeases || !o.isLeasedPath)
}

// HasRepairs reports whether leases of the peer wait for output of ClassStarts.
func (p *Peer) HasRepairs() bool { return len(p.queues[classRepairs]) > 0 }

// MayBurstRepairs reports whether repairs may exceed the peer's recent rate. A peer of 0556bc2 ends a name whose
// new claim takes 2.5 s. Under overload routes are lost all the time, and such bursts would sustain it.
func (p *Peer) MayBurstRepairs() bool {
	return p.HasRepairs() && p.isUnleased() && !p.isBusy && !p.table.hadLateProofs()
}

// selectQueue returns the class whose queue gets this turn of class.
func (p *Peer) selectQueue(class Class) Class {
	if class != ClassStarts {
		return class
	}
	if p.isRepairTurn = p.HasRepairs() && (!p.isRepairTurn || len(p.queues[ClassStarts]) == 0); p.isRepairTurn {
		return classRepairs
	}
	return class
}
