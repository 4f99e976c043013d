package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// The first claim to arrive has taken the fastest path, which is also the best one for
// frames, so it is kept although others may have fewer hops. That could put a relay
// beyond MaxHops that is within them. A relay whose route reaches the limit therefore
// floods a request, and for a while all relays select that origin's shortest routes.

const (
	// shortestRequestInterval is the period at which a request is repeated.
	shortestRequestInterval = 5 * time.Second
	// minShortestRequestGap tells a repetition from a copy, which is dated later by the delay of its path.
	minShortestRequestGap = 3 * time.Second
	// maxDeferredHops is the length from which a route is shortened even under overload, since the relays behind it may be beyond MaxHops.
	maxDeferredHops = MaxHops - 4
	// shortestDuration is how long a request holds.
	shortestDuration = 3 * shortestRequestInterval
)

// needsShortest reports whether the routes from a tree's origin must have the fewest hops. It accepts nil.
func (t *Table) needsShortest(originTree *tree) bool {
	return originTree == nil || t.now-originTree.shortestRequestedAt < shortestDuration
}

// isLong reports whether a shorter claim displaces a route on this chain. A negative result
// is remembered, so that a claim passed over between two ticks is considered again.
func (t *Table) isLong(c *chain) bool {
	originTree := t.getTree(c)
	canWait := t.IsShortOfCPU() && len(c.hops) < maxDeferredHops || originTree != nil && originTree.worsenedAt != Never
	isLong := t.needsShortest(originTree) || len(c.hops) >= int(originTree.depth) && !canWait
	c.wasLong = c.wasLong && isLong
	return isLong
}

// isAtHopLimit reports whether a route has MaxHops, and is not about to give way to one as short as the fastest path.
func (t *Table) isAtHopLimit(c *chain) bool {
	if len(c.hops) != MaxHops {
		return false
	}
	originTree := t.getTree(c)
	if originTree == nil {
		return true
	}
	// The fastest path is no substitute for a peer whose probes on it are overdue.
	isFastestPathUnusable := originTree.depth == 0 || originTree.depth > MaxHops ||
		slices.ContainsFunc(originTree.reports, func(r report) bool { return r.needsBackups })
	return isFastestPathUnusable && t.hasKeptDepth(originTree)
}

// hasKeptDepth tells a deep tree from a count to infinity, which passes every depth but stays at none.
func (t *Table) hasKeptDepth(originTree *tree) bool {
	return t.now-originTree.changedAt >= 2*TickInterval
}

// reviewLength runs at each tick, and marks a selected chain that has become long.
func (t *Table) reviewLength(c *chain) {
	wasLong := c.wasLong
	if c.wasLong = c.selectedCount > 0 && t.isLong(c); c.selectedCount == 0 {
		return
	}
	if c.wasLong && !wasLong {
		c.needsSelection, t.isReviewDue = true, true
	}
	// Relays beyond the greatest depth have no tree, and could make no request of their own.
	originTree := t.getTree(c)
	if t.isAtHopLimit(c) || originTree != nil && originTree.depth == maxTreeDepth && t.hasKeptDepth(originTree) {
		t.requestShortest(t.insertTree(c.hops[0]))
	}
}

func (t *Table) requestShortest(originTree *tree) {
	if originTree != nil && t.now-originTree.shortestRequestedAt >= shortestRequestInterval {
		t.applyShortestRequest(originTree, t.now)
	}
}

// applyShortestRequest records a new request and passes it on. It keeps its time at every relay, so it cannot renew itself.
func (t *Table) applyShortestRequest(originTree *tree, requestedAt Time) {
	if requestedAt-originTree.shortestRequestedAt < minShortestRequestGap || mutation.IsActive(mutation.ShortestRequest) {
		return
	}
	wasNeeded := t.needsShortest(originTree)
	originTree.shortestRequestedAt = requestedAt
	for _, p := range t.peers {
		if p != nil {
			originTree.getReport(p).isShortestDue = true
		}
	}
	t.queueDistances(originTree, true)
	if !wasNeeded {
		t.requestFullReview(originTree)
	}
}
