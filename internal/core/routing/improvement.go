package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// While the links of a dense mesh come up, each path improves many times, and few of a relay's peers gain from
// that. The others get only the final distance. Until then they overestimate a path that they do not use.

// improvementDelay is how long a path must have stopped improving before all peers are told.
const improvementDelay = 8 * timing.Tick

// hasOnlyImproved reports whether the path is cheaper than the previous one, and alike in all that peers must learn at once.
func (o *origin) hasOnlyImproved(previous *tree) bool {
	return previous.depth != 0 && o.depth != 0 && o.cost < previous.cost &&
		o.shortestDepth == 0 && previous.shortestDepth == 0
}

// isAffectedBy reports whether the peer uses this relay's path, or may prefer it to its own.
func (o *origin) isAffectedBy(p *Peer) bool {
	n := &o.neighbors[p.column]
	return p == o.parent || n.isChild || n.needsClaims || n.depth == 0 || int(o.cost)+p.cost <= int(n.cost)+hopCost
}

func (o *origin) queueImprovement(previousParent *Peer, isUrgent bool) {
	for column, p := range o.table.peers {
		if p != nil && (p == previousParent || o.isAffectedBy(p)) {
			p.queueDistance(o, isUrgent)
		} else if p != nil {
			o.neighbors[column].isImprovementDeferred = true
		}
	}
	o.improvementDueAt = o.table.clock.Now + improvementDelay
}

func (o *origin) reviewDeferredImprovement() {
	if o.table.clock.Now >= o.improvementDueAt {
		o.improvementDueAt = timing.Infinity
		for column, p := range o.table.peers {
			if o.neighbors[column].isImprovementDeferred {
				p.queueDistance(o, false)
			}
		}
	}
	o.scheduleReview(o.improvementDueAt)
}

// mayChangeParent reports whether the peer's latest path needs a review of the tree.
func (o *origin) mayChangeParent(p *Peer) bool {
	return p == o.parent || o.shortestDepth != 0 || o.getPathThrough(p).compareCost(o.path) < 0
}

// dependsOn reports whether the suspension or resumption of a link can change anything for the origin.
func (o *origin) dependsOn(p *Peer) bool {
	n := &o.neighbors[p.column]
	return o.mayChangeParent(p) || o.depth == 0 || o.needsBackups || n.isAsked || n.needsClaims || len(n.exports) > 0 ||
		slices.ContainsFunc(o.routes, func(r *Route) bool { return r.peer == p })
}
