package tree

import (
	"cmp"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A fastest path can exceed the hop limit where a slower one does not. A relay that finds the tree
// at the limit floods a request, and while that holds, claims follow a second tree of fewest hops.

// minShortestRequestGap tells a repeated request from a copy, which is dated later by the delay of its path.
const minShortestRequestGap = 3 * time.Second

// HopLimitFacts are the inputs of ReviewHopLimit that concern the origin's names.
type HopLimitFacts struct {
	AreStampsAtLimit bool // Only paths of chain.MaxHops links deliver stamps. That shows before a failed link is detected.
	HasNames         bool
	IsRouteAtLimit   bool // A selected chain has chain.MaxHops relays.
}

// NeedsShortest reports whether the origin's routes must have the fewest hops.
func (t *Tree) NeedsShortest() bool {
	return t.forest.clock.Now-t.shortestRequestedAt < timing.ShortestDuration
}

// HasShortestPath reports whether the supplier is the next hop of a path of fewest hops.
func (t *Tree) HasShortestPath() bool { return t.shortestDepth != 0 && t.shortestDepth != maxDepth }

// ReviewHopLimit reports whether a request for fewest hops is due, because a relay behind this one would be beyond the limit.
// A chain shows that at once. The tree shows it only when it is stable, since a count to infinity passes every depth.
func (t *Tree) ReviewHopLimit(facts HopLimitFacts) (isRequestDue bool) {
	now, requestAt := t.forest.clock.Now, t.forest.clock.GetWaitStart(t.changedAt)+timing.StableTree
	switch {
	case facts.AreStampsAtLimit, t.isLocal() && t.forest.distantTree != nil && facts.HasNames:
		requestAt = now
	case facts.IsRouteAtLimit:
		requestAt = t.changedAt + timing.Hold
	case t.depth <= chain.MaxHops || len(t.forest.trees) <= chain.MaxHops: // Each relay of a real path is an origin.
		return false
	}
	requestAt = max(requestAt, t.shortestRequestedAt+timing.ShortestRequestInterval)
	if isRequestDue = now >= requestAt; isRequestDue {
		requestAt = now + timing.ShortestRequestInterval
	}
	t.owner.ScheduleExactReview(requestAt)
	return isRequestDue
}

// updateDistantTree follows each change of depth. A path that has never worsened is no step of a count to infinity. Links cost about
// the same in both directions, so that origin is as deep in the local tree. Its own request would take one more crossing of the path.
func (t *Tree) updateDistantTree() {
	if f := t.forest; !t.hasWorsened && t.depth > chain.MaxHops && t.GetDelay() >= timing.LongPathDelay {
		f.distantTree = t
		f.trees[f.relayID].owner.ScheduleExactReview(f.clock.Now)
	} else if f.distantTree == t {
		f.distantTree = nil
	}
}

// HandleShortestRequest reports whether a request is new, and then passes it on. A new one needs a
// review. It keeps its time at every relay, so it cannot renew itself.
func (t *Tree) HandleShortestRequest(requestedAt timing.Time) (isNew bool) {
	if requestedAt-t.shortestRequestedAt < minShortestRequestGap || mutation.IsActive(mutation.ShortestRequest) {
		return false
	}
	// A renewal has a whole interval to cross the mesh, so it travels with the heartbeats.
	isUrgent := t.forest.clock.Now-t.shortestRequestedAt >= timing.ShortestDuration-timing.ShortestRequestInterval
	t.shortestRequestedAt = requestedAt
	for column := range t.neighbors {
		t.neighbors[column].isRequestDue = true
	}
	t.QueueDistances(isUrgent)
	return true
}

func (t *Tree) selectSupplier() {
	previous := t.supplier
	if t.supplier, t.shortestDepth = t.parent, 0; !t.NeedsShortest() || t.forest.isDetached {
		return
	}
	t.owner.ScheduleReview(t.shortestRequestedAt + timing.ShortestDuration)
	t.shortestDepth = maxDepth
	for _, l := range t.forest.links {
		if l == nil || l.isSuspended {
			continue
		}
		n := &t.neighbors[l.column]
		depth := cmp.Or(n.shortestDepth, n.depth)
		isPreferred := l == t.parent || l == previous && t.supplier != t.parent
		if depth != 0 && depth <= chain.MaxHops && (depth+1 < t.shortestDepth || depth+1 == t.shortestDepth && isPreferred) {
			t.supplier, t.shortestDepth = l, depth+1
		}
	}
}
