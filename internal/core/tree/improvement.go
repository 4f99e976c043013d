package tree

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// While the links of a dense mesh come up, each path improves many times, and few of a relay's peers gain from
// that. The others get only the final distance. Until then they overestimate a path that they do not use.

// improvementDelay is how long a path must have stopped improving before all peers are told.
const improvementDelay = 8 * timing.Tick

// hasOnlyImproved reports whether the path is cheaper than the previous one, and alike in all that peers must learn at once.
func (t *Tree) hasOnlyImproved(previous position) bool {
	return previous.depth != 0 && t.depth != 0 && t.cost < previous.cost &&
		t.shortestDepth == 0 && previous.shortestDepth == 0
}

// isAffectedBy reports whether the peer uses this relay's path, or may prefer it to its own.
func (t *Tree) isAffectedBy(l *Link) bool {
	n := &t.neighbors[l.column]
	return l == t.parent || n.isChild || n.needsClaims || n.depth == 0 || int(t.cost)+l.cost <= int(n.cost)+hopCost
}

func (t *Tree) queueImprovement(previousParent *Link, isUrgent bool) {
	for column, l := range t.forest.links {
		if l != nil && (l == previousParent || t.isAffectedBy(l)) {
			t.QueueDistance(l, isUrgent)
		} else if l != nil {
			t.neighbors[column].isImprovementDeferred = true
		}
	}
	t.improvementDueAt = t.forest.clock.Now + improvementDelay
}

func (t *Tree) reviewDeferredImprovement() {
	if t.forest.clock.Now >= t.improvementDueAt {
		t.improvementDueAt = timing.Infinity
		for column, l := range t.forest.links {
			if t.neighbors[column].isImprovementDeferred {
				t.QueueDistance(l, false)
			}
		}
	}
	t.owner.ScheduleReview(t.improvementDueAt)
}
