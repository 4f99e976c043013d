package tree

import (
	"cmp"

	"github.com/relaymesh/relaymesh/internal/wire/control"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// maxDepth ends a count to infinity.
const maxDepth = chain.MaxHops + 4

// path is a way from the origin to a relay. A depth of 0 means that there is none.
type path struct {
	cost  uint32
	depth uint8 // The number of relays, both ends included.
}

func (p path) compareCost(other path) int {
	if p.depth == 0 || other.depth == 0 {
		return cmp.Compare(other.depth, p.depth)
	}
	return cmp.Or(cmp.Compare(p.cost, other.cost), cmp.Compare(p.depth, other.depth))
}

func (t *Tree) getPathThrough(l *Link) path {
	n := &t.neighbors[l.column]
	if l.isSuspended || n.isChild || n.depth == 0 || n.depth >= maxDepth {
		return path{}
	}
	return path{uint32(min(int(n.cost)+l.cost, control.MaxCost)), n.depth + 1}
}

// IsCheaper reports whether the path through a is better than that through b.
func (t *Tree) IsCheaper(a, b *Link) bool {
	return t.getPathThrough(a).compareCost(t.getPathThrough(b)) < 0
}

// MayChangeParent reports whether the link's latest path, cost or suspension needs a review.
func (t *Tree) MayChangeParent(l *Link) bool {
	return l == t.parent || t.shortestDepth != 0 || t.getPathThrough(l).compareCost(t.path) < 0
}

func (t *Tree) selectParent(facts Facts) (outcome Outcome) {
	now := t.forest.clock.Now
	var current path
	if t.parent != nil {
		current = t.getPathThrough(t.parent)
	}
	outcome.HasWorsened = current.compareCost(t.path) > 0
	if outcome.HasWorsened && now >= t.holdUntil && !mutation.IsActive(mutation.Hold) {
		t.heldPath, t.holdUntil = t.path, now+timing.Hold
	}
	best, bestPath := t.findFastestLink(current)
	if t.parent != nil && current.depth == 0 {
		t.lostAt = now
	}
	t.isAwaitingStamp = best != t.parent && (facts.HaveStampsStopped || current.depth == 0 && t.mayHaveExited(best, facts))
	switch {
	case t.isAwaitingStamp:
		best, bestPath = t.parent, current
	case best == t.parent || current.depth == 0 || !facts.HasRoutes:
	case !isWorthMoving(current, bestPath):
		best, bestPath = t.parent, current
	case outcome.HasWorsened: // The chain is changing anyway.
	case facts.MayMove:
		outcome.HasMoved = true
	default:
		best, bestPath, t.isReviewDue = t.parent, current, true
		t.owner.ScheduleReview(now)
	}
	if bestPath.depth == 0 || t.forest.isDetached {
		best, bestPath = nil, path{}
	}
	t.parent, t.path = best, bestPath
	if now < t.holdUntil {
		t.isReviewDue = true
		t.owner.ScheduleExactReview(t.holdUntil)
	}
	return outcome
}

// findFastestLink returns the possible parent with the fastest path. A tie keeps the parent, whose path is current.
func (t *Tree) findFastestLink(current path) (best *Link, bestPath path) {
	best, bestPath = t.parent, current
	isHeld := t.forest.clock.Now < t.holdUntil
	for _, l := range t.forest.links {
		if l == nil {
			continue
		}
		// A descendant reports more than the held path, in both cost and depth.
		if reported := t.neighbors[l.column].path; isHeld && reported.cost >= t.heldPath.cost && reported.depth > t.heldPath.depth {
			continue
		}
		if through := t.getPathThrough(l); through.compareCost(bestPath) < 0 {
			best, bestPath = l, through
		}
	}
	return best, bestPath
}

func isWorthMoving(current, better path) bool {
	hysteresis := 1 + current.cost%backupCost/32 // Multiples of backupCost are penalties, which have no measurement error.
	return current.cost-better.cost > hysteresis || better.depth < current.depth
}

// WouldBeCheaper reports whether the path through a link would be cheaper than the fastest one, if its peer reported cost.
func (t *Tree) WouldBeCheaper(l *Link, cost int) bool { return cost+l.cost < int(t.cost) }
