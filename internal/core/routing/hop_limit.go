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
)

// needsShortest reports whether the origin's routes must have the fewest hops.
func (o *origin) needsShortest() bool {
	return o.table.clock.Now-o.shortestRequestedAt < timing.ShortestDuration
}

// reviewHopLimit requests routes of fewest hops if a relay behind this one would be beyond the limit. A
// chain shows that at once. The tree shows it only when it is stable, since a count to infinity passes every depth.
func (o *origin) reviewHopLimit() {
	now, requestAt := o.table.clock.Now, o.table.clock.GetWaitStart(o.changedAt)+timing.StableTree
	switch {
	case slices.ContainsFunc(o.listings, (*listing).isAtHopLimit): // Stamps take long detours around 0556bc2.
		requestAt = now
	case o.isRouteAtHopLimit():
		requestAt = o.changedAt + timing.Hold
	case o.depth <= chain.MaxHops || len(o.table.origins) <= chain.MaxHops: // Each relay of a real path is an origin.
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

func (o *origin) isRouteAtHopLimit() bool {
	return slices.ContainsFunc(o.routes, func(r *Route) bool { return len(r.chain) == chain.MaxHops && !r.selected.IsEmpty() })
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
