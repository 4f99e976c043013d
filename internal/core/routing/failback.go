package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A relay of 0556bc2 leaves a working route only for one with fewer hops. During an outage it can select a claim that has crossed
// a backup link, and then cannot supply that claim's sender over the preferred path. Only a withdrawal moves it back.

const (
	// failbackTimeout, plus the path's round trip, is how long that withdrawal lasts if no claim follows. maxFailbackTimeout
	// is below the 2.5 s after which the release ends a name without a route, and below the rest of a lease that it is about to probe.
	failbackTimeout    = 4 * timing.Tick
	maxFailbackTimeout = 7 * timing.Tick
	minFailbackBackoff = 15 * time.Second
)

type failbackState uint8

const (
	failbackNone failbackState = iota
	failbackPending
	failbackWithdrawn
	failbackRestored
)

type failback struct {
	failbackState   failbackState
	failbackDueAt   timing.Time // Of the next state.
	failbackBackoff time.Duration
}

func (o *origin) reviewFailback() {
	t, now := o.table, o.table.clock.Now
	r, previous, isUnstable := o.findPenalizedRoute(), o.failbackState, o.cost >= unstableCost
	switch {
	case r == nil || previous <= failbackPending && o.supplier.findExport(r) == nil || previous > failbackPending && isUnstable:
		o.resetFailback()
		return
	case previous == failbackNone:
		o.failbackState, o.failbackDueAt = failbackPending, now+timing.StableTree
	case now < o.failbackDueAt || isUnstable: // timing.StableTree and the timing.StableLink of a healed link run concurrently.
	case previous == failbackWithdrawn:
		o.failbackBackoff = max(4*o.failbackBackoff, minFailbackBackoff)
		o.failbackState, o.failbackDueAt = failbackRestored, now+o.failbackBackoff
		o.supplier.queueOrigin(o, ClassStarts)
	case t.moveBudget > 0 && !t.isShortOfCPU && now-r.getHeardAt() < timing.UrgentStampAge:
		t.moveBudget -= r.selected.CountMembers()
		o.failbackState, o.failbackDueAt = failbackWithdrawn, now+min(failbackTimeout+2*o.getDelay(), maxFailbackTimeout)
		o.supplier.queueOrigin(o, ClassBulk)
	}
	if o.failbackState == failbackWithdrawn {
		o.scheduleExactReview(o.failbackDueAt)
	} else {
		o.scheduleReview(o.failbackDueAt)
	}
}

func (o *origin) resetFailback() {
	if o.failbackState == failbackWithdrawn {
		o.queueExports(ClassStarts)
	}
	o.failback = failback{}
}

// findPenalizedRoute returns a selected route whose link is a backup or has a cost, although the supplier's path has no backup link. It may return nil.
func (o *origin) findPenalizedRoute() *Route {
	if !o.lacksLeases(o.supplier) || o.cost >= backupCost || o.needsShortest() || o.table.drainingCount > 0 {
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
