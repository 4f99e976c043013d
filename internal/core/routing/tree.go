package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// Relays exchange distance vectors of link delays, which give each origin a tree of fastest paths.
// A relay asks only its parent for the origin's claims. The chains of the claims keep routes free
// of loops, so a wrong tree only delays a start.

const (
	// hopCost is added to the delay of each link, in milliseconds, for the time in a relay.
	hopCost = 5
	// unstableCost is added for timing.StableLink after a suspension. It exceeds the delay of any path.
	unstableCost = 2_500
	// backupCost exceeds the cost of any path without a backup link.
	backupCost = 8 * unstableCost
	maxCost    = 1<<16 - 2
	// maxDepth ends a count to infinity.
	maxDepth = chain.MaxHops + 4
)

// path is a way from the origin to a relay. A depth of 0 means that there is none.
type path struct {
	cost  uint16
	depth uint8 // The number of relays, both ends included.
}

func (p path) compareCost(other path) int {
	return cmp.Or(compareFlags(p.depth != 0, other.depth != 0), cmp.Compare(p.cost, other.cost), cmp.Compare(p.depth, other.depth))
}

type tree struct {
	path         // The fastest one.
	parent *Peer // Its next hop.
	// supplier is asked for claims. It is the parent, or the next hop of a path of shortestDepth relays.
	supplier      *Peer
	shortestDepth uint8

	// heldPath is the path before it worsened, until holdUntil.
	heldPath  path
	holdUntil timing.Time

	shortestRequestedAt timing.Time
	changedAt           timing.Time // The last change of depth.
	improvementDueAt    timing.Time

	isDraining       bool // The origin is, as the parent reports.
	hasEverWorsened  bool
	isTreeDue        bool
	isAwaitingStamp  bool // A better parent waits for one.
	isAwaitingClaims bool // A live set may have members that no peer has claimed.
}

func newTree() tree {
	return tree{holdUntil: timing.Never, shortestRequestedAt: timing.Never, improvementDueAt: timing.Infinity}
}

func (o *origin) requestTreeReview() {
	o.isTreeDue = true
	o.requestReview()
}

func (o *origin) queueTreeReview() {
	o.isTreeDue = true
	o.queueReview()
}

// getDelay estimates the one-way delay from the origin. That of a path of fewest hops is unknown.
func (o *origin) getDelay() time.Duration {
	delay := min(time.Duration(o.cost%unstableCost)*time.Millisecond, time.Second)
	if o.shortestDepth != 0 {
		return max(delay, timing.LongPathDelay)
	}
	return delay
}

// getPathThrough returns the path through a peer. An external relay reports none, and a relay
// without leases none for an origin behind one. Their proven claims then stand for a report.
func (o *origin) getPathThrough(p *Peer) path {
	n := &o.neighbors[p.column]
	if p.isSuspended || n.isChild {
		return path{}
	}
	reported := n.path
	if reported.depth == 0 || reported.depth >= maxDepth {
		return path{}
	}
	return path{uint16(min(int(reported.cost)+p.cost, maxCost)), reported.depth + 1}
}

func (o *origin) reviewTree() {
	if !o.isTreeDue && o.shortestDepth == 0 || o.isLocal() {
		return
	}
	o.isTreeDue = false
	previous := o.tree
	o.selectParent()
	o.selectSupplier()
	if o.parent != nil {
		o.setDraining(o.neighbors[o.parent.column].isDraining)
	}
	if o.path == previous.path && o.parent == previous.parent && o.supplier == previous.supplier && o.shortestDepth == previous.shortestDepth {
		return
	}
	// Round trips that were first measured under load keep falling for a while.
	isRefinement := o.parent == previous.parent && o.depth == previous.depth && o.cost < previous.cost && o.shortestDepth == previous.shortestDepth
	// A slow count to infinity would outbid an unstable link for longer than a start may take.
	isNeeded := o.countPublications() > 0 || o.cost > previous.cost && o.countStamped() > 0
	if isUrgent := !isRefinement && (isNeeded || previous.depth == 0 || o.depth == 0); o.hasOnlyImproved(&previous) {
		o.queueImprovement(previous.parent, isUrgent)
	} else {
		o.queueDistances(isUrgent)
	}
	o.isSelectionDue, o.isRequestReviewDue = true, true
	o.updateSets()
	if o.depth != previous.depth {
		o.changedAt = o.table.clock.Now
	}
}

func (o *origin) selectParent() {
	t, now := o.table, o.table.clock.Now
	var current path
	if o.parent != nil {
		current = o.getPathThrough(o.parent)
	}
	hasWorsened := current.compareCost(o.path) > 0
	o.hasEverWorsened = o.hasEverWorsened || hasWorsened
	for _, r := range o.routes {
		if hasWorsened && r.peer != nil && (r.peer == o.parent || r.peer == o.supplier) && !r.selected.IsEmpty() {
			r.isDoubted, r.doubtedAt = true, r.getHeardAt()
		}
	}
	if hasWorsened && now >= o.holdUntil && !mutation.IsActive(mutation.Hold) {
		o.heldPath, o.holdUntil = o.path, now+timing.Hold
	}
	o.isAwaitingStamp = false
	best, bestPath := o.findFastestPeer(func(*Peer, path) bool { return true })
	if best != o.parent && current.depth != 0 && !o.routed.IsEmpty() && !o.reserveMove(current, bestPath, hasWorsened) {
		best, bestPath = o.parent, current
	}
	if bestPath.depth == 0 || t.isDraining {
		best, bestPath = nil, path{}
	}
	o.parent, o.path = best, bestPath
	if now < o.holdUntil {
		o.isTreeDue = true
		o.scheduleExactReview(o.holdUntil)
	} else if len(o.routes) > 0 && (best == nil || o.neighbors[best.column].depth == 0) { // The path depends on the routes.
		o.isTreeDue = true
		o.scheduleReview(now + timing.RetryInterval)
	}
}

// findFastestPeer returns the possible parent with the fastest path for which isEligible holds. A tie keeps the parent.
func (o *origin) findFastestPeer(isEligible func(p *Peer, through path) bool) (best *Peer, bestPath path) {
	now, hasStampsStopped := o.table.clock.Now, o.hasStampsStopped()
	if o.parent != nil {
		if through := o.getPathThrough(o.parent); isEligible(o.parent, through) {
			best, bestPath = o.parent, through
		}
	}
	for _, p := range o.table.peers {
		if p == nil || p == o.parent {
			continue
		}
		// A descendant reports more than the held path, in both cost and depth.
		if reported := o.neighbors[p.column].path; now < o.holdUntil && reported.cost >= o.heldPath.cost && reported.depth > o.heldPath.depth {
			continue
		}
		switch through := o.getPathThrough(p); {
		case through.compareCost(bestPath) >= 0 || !isEligible(p, through):
		case hasStampsStopped:
			o.isAwaitingStamp = true
		default:
			best, bestPath = p, through
		}
	}
	return best, bestPath
}

// hasStampsStopped reports whether no path with leases can work, since each would deliver stamps. To try
// them would count to infinity for every origin behind a partition, and repeat its names at each step.
func (o *origin) hasStampsStopped() bool {
	isRenewed := func(l *listing) bool { return o.table.clock.Now-l.set.GetRenewedAt() < timing.StampTimeout }
	return len(o.listings) > 0 && o.countPublications() > 0 && !slices.ContainsFunc(o.listings, isRenewed) && !mutation.IsActive(mutation.StampTimeout)
}

// reserveMove reports whether working routes may move to a better parent now.
func (o *origin) reserveMove(current, better path, hasWorsened bool) bool {
	t := o.table
	hysteresis := 1 + current.cost%backupCost/32 // Multiples of backupCost are penalties, which have no measurement error.
	switch {
	case current.cost-better.cost <= hysteresis && current.depth <= better.depth:
		return false
	case hasWorsened: // The chain is changing anyway.
		return true
	case t.moveBudget > 0:
		t.moveBudget -= o.routed.CountMembers()
		return true
	}
	o.isTreeDue = true
	o.scheduleReview(t.clock.Now)
	return false
}

func (o *origin) selectSupplier() {
	previous := o.supplier
	if o.supplier, o.shortestDepth = o.parent, 0; !o.needsShortest() || o.table.isDraining {
		return
	}
	o.scheduleReview(o.shortestRequestedAt + timing.ShortestDuration)
	o.shortestDepth = maxDepth
	for _, p := range o.table.peers {
		if p == nil || p.isSuspended {
			continue
		}
		n := &o.neighbors[p.column]
		depth := cmp.Or(n.shortestDepth, n.depth)
		isPreferred := p == o.parent || p == previous && o.supplier != o.parent
		if depth != 0 && depth <= chain.MaxHops && (depth+1 < o.shortestDepth || depth+1 == o.shortestDepth && isPreferred) {
			o.supplier, o.shortestDepth = p, depth+1
		}
	}
}

// updateSets tells the origin's live sets about its tree.
func (o *origin) updateSets() {
	var parent *lease.Peer
	if o.supplier != nil {
		parent = o.supplier.leases
	}
	hops := chain.MaxHops
	if depth := cmp.Or(o.shortestDepth, o.depth); depth != 0 {
		hops = int(depth) - 1
	}
	for _, l := range o.listings {
		l.set.SetRoute(parent, hops)
	}
}
