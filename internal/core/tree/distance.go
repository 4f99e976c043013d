package tree

import "github.com/relaymesh/relaymesh/internal/wire/control"

// neighbor is the state of one tree on one link.
type neighbor struct {
	// As the peer reports them.
	path
	shortestDepth uint8
	isChild       bool
	needsClaims   bool
	isDraining    bool // The origin is.

	isDistanceDue bool
	// isImprovementDeferred is set while the peer has not been told of a cheaper path that does not affect it.
	isImprovementDeferred bool
	isRequestDue          bool // The next distance carries the request for fewest hops, if one holds.
}

// HandleDistance applies an entry of the peer's distance vector, and reports whether that needs a review.
// The caller passes a request for fewest hops to HandleShortestRequest first.
func (t *Tree) HandleDistance(l *Link, distance control.Distance) (needsReview bool) {
	n := &t.neighbors[l.column]
	reported := path{distance.Cost, distance.Depth}
	if l.config.HasNarrowCosts && reported.cost >= control.MaxNarrowCost { // The path may run through this relay, at any cost.
		reported.cost = control.MaxCost
	}
	hasNewPath := reported != n.path
	needsReview = distance.ShortestDepth != n.shortestDepth || distance.IsChild != n.isChild || distance.IsDraining != n.isDraining
	n.path, n.shortestDepth, n.isDraining = reported, distance.ShortestDepth, distance.IsDraining
	n.isChild, n.needsClaims = distance.IsChild, distance.NeedsClaims
	if n.isImprovementDeferred && t.isAffectedBy(l) {
		t.QueueDistance(l, true)
	}
	return needsReview || hasNewPath && t.MayChangeParent(l)
}

// IsChild reports whether the peer's fastest path runs through this relay.
func (t *Tree) IsChild(l *Link) bool { return t.neighbors[l.column].isChild }

// IsAdjacentToOrigin reports whether the peer's fastest path is a single link.
func (t *Tree) IsAdjacentToOrigin(l *Link) bool { return t.neighbors[l.column].depth == 2 }

// QueueDistances is QueueDistance for each link.
func (t *Tree) QueueDistances(isUrgent bool) {
	for _, l := range t.forest.links {
		if l != nil {
			t.QueueDistance(l, isUrgent)
		}
	}
}

// QueueDistance adds the tree to the link's next TakeDistances.
func (t *Tree) QueueDistance(l *Link, isUrgent bool) {
	if n := &t.neighbors[l.column]; !n.isDistanceDue {
		n.isDistanceDue, n.isImprovementDeferred, l.dueTrees = true, false, append(l.dueTrees, t)
	}
	if isUrgent && !l.hasUrgentDistances {
		l.hasUrgentDistances = true
		l.config.Wake()
	}
}

// HasUrgentDistances reports whether TakeDistances should be called before the next heartbeat.
func (l *Link) HasUrgentDistances() bool { return l.hasUrgentDistances }

// TakeDistances passes each queued entry to send, without the fields that concern claims.
func (l *Link) TakeDistances(send func(owner Owner, distance control.Distance)) {
	for _, t := range l.dueTrees {
		send(t.owner, t.takeDistance(l))
	}
	l.dueTrees, l.hasUrgentDistances = nil, false
}

func (t *Tree) takeDistance(l *Link) control.Distance {
	n, isPath := &t.neighbors[l.column], t.forest.isTransit || t.isLocal()
	distance := control.Distance{OriginID: t.originID, IsChild: t.parent == l, IsDraining: t.isDraining, ShortestDepth: t.shortestDepth}
	if l.isDrainReportDue && t.originID == l.config.PeerID {
		distance.IsDraining, l.isDrainReportDue = true, false
	}
	if isPath {
		distance.Cost, distance.Depth = t.getReportedCost(), t.depth
	}
	if l.config.HasNarrowCosts {
		distance.Cost = min(distance.Cost, control.MaxNarrowCost)
	}
	if t.shortestDepth != 0 && (t.supplier == l || !isPath) {
		distance.ShortestDepth = maxDepth
	}
	if n.isRequestDue && t.NeedsShortest() {
		distance.NeedsShortest, distance.RequestAge = true, t.forest.clock.Now-t.shortestRequestedAt
	}
	n.isDistanceDue, n.isRequestDue = false, false
	return distance
}
