package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A fastest path can exceed the hop limit where a slower one does not. A relay that finds the tree
// at the limit floods a request, and while that holds, claims follow a second tree of fewest hops.

const (
	// minShortestRequestGap tells a repeated request from a copy, which is dated later by the delay of its path.
	minShortestRequestGap = 3 * time.Second
	// maxTrialBackoff bounds the time for which a failed trial keeps the routes on the fewest hops.
	maxTrialBackoff = 10 * time.Minute
)

// A relay of 0556bc2 stops its requests once its route is short, because that release never moves back to the fastest path. The
// return to that path is therefore a trial. If a request follows it, this relay renews that request, with an exponential backoff.
// It cannot tell such a request from one that a new outage has caused, nor when that relay is upgraded.
type shortestTrial struct {
	// trialSupplier was the next hop of the fewest hops. It stays asked until trialEndsAt, so a failed trial is undone within a lease.
	trialSupplier *Peer
	trialEndsAt   timing.Time
	// trialBackoff is for how long the next failure is followed by renewals, which last until nextTrialAt.
	trialBackoff time.Duration
	nextTrialAt  timing.Time
}

func (o *origin) updateShortestTrial(previous *tree) {
	if o.parent != previous.parent || o.depth != previous.depth {
		o.trialBackoff, o.nextTrialAt = 0, timing.Never
	}
	if previous.shortestDepth != 0 && o.shortestDepth == 0 && previous.supplier != o.supplier {
		o.trialSupplier, o.trialEndsAt = previous.supplier, o.table.clock.Now+timing.ShortestRequestInterval
	}
}

func (o *origin) reviewShortestTrial() {
	switch now := o.table.clock.Now; {
	case o.trialSupplier == nil:
	case o.needsShortest() && o.table.DependsOnProofs():
		o.trialSupplier, o.nextTrialAt, o.isRequestReviewDue = nil, now+o.trialBackoff, true
		o.trialBackoff = min(max(2*o.trialBackoff, 2*timing.ShortestDuration), maxTrialBackoff)
	case o.needsShortest() || now >= o.trialEndsAt:
		o.trialSupplier, o.trialBackoff, o.isRequestReviewDue = nil, 0, true
	default:
		o.scheduleReview(o.trialEndsAt)
	}
}

// needsShortest reports whether the origin's routes must have the fewest hops.
func (o *origin) needsShortest() bool {
	return o.table.clock.Now-o.shortestRequestedAt < timing.ShortestDuration
}

// reviewHopLimit requests routes of fewest hops if a relay behind this one would be beyond the limit. A
// chain shows that at once. The tree shows it only when it is stable, since a count to infinity passes every depth.
func (o *origin) reviewHopLimit() {
	o.reviewShortestTrial()
	now, requestAt := o.table.clock.Now, o.table.clock.GetWaitStart(o.changedAt)+timing.StableTree
	switch {
	case o.isLeasedPath && slices.ContainsFunc(o.listings, (*listing).isAtHopLimit): // Stamps take long detours around 0556bc2.
		requestAt = now
	case now < o.nextTrialAt || o.isRouteAtHopLimit():
		requestAt = o.changedAt + timing.Hold
	case !o.isTreeAtHopLimit() || len(o.table.origins) <= chain.MaxHops: // Each relay of a real path is an origin.
		return
	case o.isHopLimitUrgent():
		requestAt = now
	}
	requestAt = max(requestAt, o.shortestRequestedAt+timing.ShortestRequestInterval)
	if now >= requestAt {
		o.applyShortestRequest(now)
		requestAt = now + timing.ShortestRequestInterval
	}
	o.scheduleExactReview(requestAt)
}

// isHopLimitUrgent reports whether the path is too slow for a start to cross it three times, as a claim, a
// request and another claim. A path that has never worsened is no step of a count to infinity. An origin without
// names can wait: while the links of a mesh come up, many such paths are too deep for a moment.
func (o *origin) isHopLimitUrgent() bool {
	return o.getDelay() >= timing.LongPathDelay && !o.hasEverWorsened && !o.table.isShortOfCPU && o.countPublications()+o.countStamped() > 0
}

// isAtHopLimit reports whether only paths of chain.MaxHops links deliver stamps. That shows before a failed link is detected.
func (l *listing) isAtHopLimit() bool {
	heardAt := l.set.GetHeardAt(chain.MaxHops)
	return l.set.CountStamped() > 0 && l.origin.table.isFresh(heardAt) && heardAt-l.set.GetHeardAt(chain.MaxHops-1) > timing.Tick+timing.Resolution
}

// isRouteAtHopLimit ignores a detour that a relay of 0556bc2 has taken under overload. That relay shortens
// the chain by itself, whereas a request would reroute the origin's names in the whole mesh, twice.
func (o *origin) isRouteAtHopLimit() bool {
	isDetour := o.table.isShortOfCPU && !o.isLeasedPath && o.depth != 0 && o.depth <= chain.MaxHops
	return !isDetour && slices.ContainsFunc(o.routes, func(r *Route) bool { return len(r.chain) == chain.MaxHops && !r.selected.IsEmpty() })
}

// isTreeAtHopLimit includes the children, because a relay of 0556bc2 would make its request only once a start has arrived.
func (o *origin) isTreeAtHopLimit() bool {
	return o.depth > chain.MaxHops || o.depth == chain.MaxHops && slices.ContainsFunc(o.table.peers, func(p *Peer) bool {
		return p != nil && p.isUnleased() && !p.isSuspended && o.neighbors[p.column].isChild
	})
}

// applyShortestRequest records a request and passes it on. It keeps its time at every relay, so it cannot renew itself.
func (o *origin) applyShortestRequest(requestedAt timing.Time) {
	if requestedAt-o.shortestRequestedAt < minShortestRequestGap || mutation.IsActive(mutation.ShortestRequest) {
		return
	}
	if !o.needsShortest() {
		defer o.queueExports(ClassStarts)
	}
	o.shortestRequestedAt, o.isSelectionDue = requestedAt, true
	for column := range o.neighbors {
		o.neighbors[column].isRequestDue = true
	}
	o.queueDistances(true)
	o.requestTreeReview()
}

// getReportedDepth gives a relay of 0556bc2 the depth of the path that its claims take, if the fastest one is too long.
// Beyond maxDepth it would have no parent, and so would never learn that a drain of the origin has ended.
func (o *origin) getReportedDepth(p *Peer) uint8 {
	if o.depth > chain.MaxHops && o.shortestDepth != 0 && p.isUnleased() && p != o.supplier {
		return min(o.depth, o.shortestDepth)
	}
	return o.depth
}
