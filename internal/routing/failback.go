package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// A relay of 0556bc2 leaves a working route only for one with fewer hops. During an outage it can select a claim that has crossed
// a backup link, and then cannot supply that claim's sender over the preferred path. Only a withdrawal moves it back.

// failbackTimeout is how long that withdrawal lasts if no claim follows. The release ends a name after 2.5 s without a route.
const failbackTimeout = 4 * timing.Tick

type failbackState uint8

const (
	failbackNone failbackState = iota
	failbackPending
	failbackWithdrawn
	failbackRestored // It is not repeated until the tree changes.
)

type failback struct {
	failbackState failbackState
	failbackDueAt timing.Time // Of the next state.
}

func (o *origin) reviewFailback() {
	t, now := o.table, o.table.clock.Now
	r, previous := o.findPenalizedRoute(), o.failbackState
	switch {
	case r == nil || previous <= failbackPending && o.supplier.findExport(r) == nil:
		o.resetFailback()
		return
	case previous == failbackNone:
		o.failbackState, o.failbackDueAt = failbackPending, now+timing.StableLink
	case previous == failbackRestored:
		return
	case now < o.failbackDueAt:
	case previous == failbackWithdrawn:
		o.failbackState = failbackRestored
		o.supplier.queueOrigin(o, ClassStarts)
	case t.moveBudget > 0 && !t.isShortOfCPU && now-r.getHeardAt() < timing.UrgentStampAge:
		t.moveBudget -= r.selected.CountMembers()
		o.failbackState, o.failbackDueAt = failbackWithdrawn, now+failbackTimeout
		o.supplier.queueOrigin(o, ClassBulk)
	}
	o.scheduleReview(o.failbackDueAt)
}

func (o *origin) resetFailback() {
	if o.failbackState == failbackWithdrawn {
		o.queueExports(ClassStarts)
	}
	o.failbackState = failbackNone
}

// findPenalizedRoute returns a selected route whose link is a backup or has a cost, although the supplier has a stable path. It may return nil.
func (o *origin) findPenalizedRoute() *Route {
	if !o.lacksLeases(o.supplier) || o.cost >= unstableCost || o.needsShortest() || o.table.drainingCount > 0 {
		return nil
	}
	index := slices.IndexFunc(o.routes, func(r *Route) bool {
		return r.peer != nil && r.peer != o.supplier && (r.peer.config.IsBackup || r.peer.config.Cost > 0) && !r.selected.IsEmpty()
	})
	if index < 0 {
		return nil
	}
	return o.routes[index]
}

// getFailbackState returns failbackNone for every peer but the supplier.
func (o *origin) getFailbackState(p *Peer) failbackState {
	if p != o.supplier {
		return failbackNone
	}
	return o.failbackState
}
