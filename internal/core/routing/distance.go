package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// neighbor is the state of one origin on one link.
type neighbor struct {
	exports []*export

	// As the peer reports them.
	path
	shortestDepth uint8
	isChild       bool
	needsClaims   bool
	isDraining    bool // The origin is.
	// hasNames is set from the peer's request until the claims that existed then have been sent.
	hasNames bool

	isAsked       bool // This relay asks the peer for its claims.
	isBackup      bool // It does so because the route in use is overdue.
	isDistanceDue bool
	// isImprovementDeferred is set while the peer has not been told of a cheaper path that does not affect it.
	isImprovementDeferred bool
	isRepeatDue           bool  // The next distance asks for the claims again.
	isRequestDue          bool  // The next distance carries the request for fewest hops, if one holds.
	queuedClasses         uint8 // A bit for each Class in whose queue the origin is.
}

func (n *neighbor) isInUse() bool {
	return n.depth != 0 || n.isChild || n.needsClaims || n.isAsked || n.isDistanceDue || n.queuedClasses != 0 || len(n.exports) > 0
}

// isDirect reports whether the path is a single link.
func (p path) isDirect() bool { return p.depth == 2 }

// HandleDistance applies an entry of the peer's distance vector.
func (p *Peer) HandleDistance(distance control.Distance) {
	t := p.table
	o := t.origins[distance.OriginID]
	if o == nil && (distance.Depth != 0 || distance.NeedsShortest || distance.NeedsClaims) {
		o = t.getOrigin(distance.OriginID)
	}
	if o == nil {
		return
	}
	if o.isLocal() && distance.IsDraining && !o.isDraining {
		t.Leases.HandlePredecessorDrain()
	}
	if distance.NeedsShortest {
		o.applyShortestRequest(t.clock.Now - distance.RequestAge)
	}
	if distance.OriginID == p.config.ID && p.isDraining != distance.IsDraining {
		p.isDraining = distance.IsDraining
		t.forEachOrigin((*origin).requestTreeReview)
	}
	n, wasRequested := &o.neighbors[p.column], o.isRequestedBy(p)
	reported := path{distance.Cost, distance.Depth}
	hasNewPath := reported != n.path
	if distance.ShortestDepth != n.shortestDepth || distance.IsChild != n.isChild || distance.IsDraining != n.isDraining {
		o.queueTreeReview()
	}
	wasFed := n.isChild || n.needsClaims
	if n.needsClaims && !distance.NeedsClaims && distance.Depth != 0 { // A peer without a path has not moved.
		t.recordHandover()
	}
	p.leases.AddNeighbors(compareFlags(n.isDirect(), reported.isDirect()))
	n.path, n.shortestDepth, n.isDraining = reported, distance.ShortestDepth, distance.IsDraining
	n.isChild, n.needsClaims = distance.IsChild, distance.NeedsClaims
	if hasNewPath && o.mayChangeParent(p) {
		o.queueTreeReview()
	}
	if n.isImprovementDeferred && o.isAffectedBy(p) {
		p.queueDistance(o, true)
	}
	if distance.NeedsRepeat {
		for _, e := range n.exports {
			e.repeated.Assign(e.members)
		}
		p.queueOrigin(o, ClassBulk)
	}
	if isRequested := o.isRequestedBy(p); isRequested && !wasRequested {
		n.hasNames = distance.HasNames
		p.queueOrigin(o, ClassStarts)
	} else if wasRequested && !isRequested {
		p.queueOrigin(o, ClassBulk)
	}
	if wasFed != (n.isChild || n.needsClaims) {
		for _, l := range o.listings {
			l.updateChild(p)
		}
	}
}

func (l *listing) updateChild(p *Peer) {
	if p != nil {
		n := &l.origin.neighbors[p.column]
		l.set.SetChild(p.leases, n.isChild || n.needsClaims)
	}
}

func (o *origin) queueDistances(isUrgent bool) {
	for _, p := range o.table.peers {
		if p != nil {
			p.queueDistance(o, isUrgent)
		}
	}
}

func (p *Peer) queueDistance(o *origin, isUrgent bool) {
	if n := &o.neighbors[p.column]; !n.isDistanceDue {
		n.isDistanceDue, n.isImprovementDeferred, p.dueDistances = true, false, append(p.dueDistances, o)
	}
	if isUrgent && !p.hasUrgentDistances {
		p.hasUrgentDistances = true
		p.config.WakeControl()
	}
}

// HasUrgentDistances reports whether TakeDistances should be called before the next heartbeat.
func (p *Peer) HasUrgentDistances() bool { return p.hasUrgentDistances }

// TakeDistances appends the entries that have changed.
func (p *Peer) TakeDistances(distances []control.Distance) []control.Distance {
	t := p.table
	for _, o := range p.dueDistances {
		n := &o.neighbors[p.column]
		distance := control.Distance{OriginID: o.id, IsChild: o.parent == p, IsDraining: o.isDraining, NeedsClaims: n.isAsked}
		if p.isDrainReportDue && o.id == p.config.ID {
			distance.IsDraining, p.isDrainReportDue = true, false
		}
		if o.isExportable() {
			distance.Cost, distance.Depth = o.getReportedCost(), o.depth
		}
		distance.HasNames, distance.NeedsRepeat = n.isAsked && o.countPublications() > 0, n.isRepeatDue
		if distance.ShortestDepth = o.shortestDepth; o.shortestDepth != 0 && (o.supplier == p || !o.isExportable()) {
			distance.ShortestDepth = maxDepth
		}
		if n.isRequestDue && o.needsShortest() {
			distance.NeedsShortest, distance.RequestAge = true, t.clock.Now-o.shortestRequestedAt
		}
		n.isDistanceDue, n.isRequestDue, n.isRepeatDue = false, false, false
		distances = append(distances, distance)
	}
	p.dueDistances, p.hasUrgentDistances = nil, false
	return distances
}

// reviewRequests asks the supplier for its claims, and any other peer for as long as its route is in use.
func (o *origin) reviewRequests() {
	o.reviewBackups()
	o.reviewDroppedClaims()
	for _, r := range o.routes {
		r.reviewUse()
	}
	if !o.isRequestReviewDue {
		return
	}
	o.isRequestReviewDue = false
	for column, p := range o.table.peers {
		if p == nil || p.isSuspended {
			continue
		}
		isInUse := func(r *Route) bool { return r.peer == p && r.wasInUse }
		n := &o.neighbors[column]
		isAsked := p == o.supplier || o.hasDefaultSupplier(p) || o.asksAllPeers || n.isBackup ||
			n.isAsked && slices.ContainsFunc(o.routes, isInUse)
		if isAsked != n.isAsked {
			n.isAsked = isAsked
			p.queueDistance(o, isAsked || p.isDraining)
		}
	}
}

// reviewDroppedClaims asks for the claims again once the table has room.
func (o *origin) reviewDroppedClaims() {
	t := o.table
	if !o.hasDroppedClaims {
		return
	}
	if o.scheduleReview(t.clock.Now + timing.RetryInterval); t.IsFull() || t.moveBudget <= 0 {
		return
	}
	o.hasDroppedClaims, t.moveBudget = false, t.moveBudget-min(o.countPublications(), moveBudgetPerTick/16)
	for column, p := range t.peers {
		if n := &o.neighbors[column]; n.isAsked {
			n.isRepeatDue = true
			p.queueDistance(o, true)
		}
	}
}
