package routing

import (
	"maps"
	"slices"
	"time"
)

// A start or an end is news only on the first link that delivers it. Relays therefore
// exchange distance vectors of link delays, which give each origin a tree of fastest
// paths. News goes down that tree at once, and over other links with a heartbeat.
// A relay that gets an end from outside the tree passes it to all peers at once.
// A wrong tree only delays news.

const (
	// hopCost is added to the delay of each link, in milliseconds, for the time in a relay.
	hopCost = 5
	// maxTreeDepth ends the count to infinity after a relay has gone.
	maxTreeDepth = MaxHops + 4
	maxTrees     = 1 << 14

	settleDelay = 50 * time.Millisecond
	// holdDuration is how long after a path has worsened a relay takes no parent whose own path may run through it.
	holdDuration = 150 * time.Millisecond
	infiniteCost = 1<<16 - 1

	// A change is sent at once if its origin has had a route within recordRetention. That of a new tree is sent with this many others.
	urgentDistanceCount = 16
	// maxUrgentDistanceFrames bounds the frames that a link spends on such changes between two ticks.
	maxUrgentDistanceFrames = 64
)

// Distance is one entry of a distance vector.
type Distance struct {
	OriginID uint64
	Cost     uint16 // In milliseconds.
	// Depth counts the relays of the path, the sender included. Zero means unreachable.
	Depth uint8
	// IsChild is set if the sender's fastest path runs through the receiver.
	IsChild bool
	// NeedsShortest is set if a route from the origin had MaxHops at some relay, RequestAge ago.
	NeedsShortest bool
	RequestAge    time.Duration
	IsDraining    bool // The origin is.
	// NeedsBackups is set while a probe of one of the sender's routes from the origin is overdue.
	NeedsBackups bool
}

type report struct {
	cost          uint16
	depth         uint8
	isInHold      bool // The peer lost its path during a drain. Its routes still work, and it will name a parent.
	isChild       bool
	isDraining    bool
	needsBackups  bool
	isDue         bool // The tree is in the peer's dueTrees.
	isShortestDue bool // That entry carries the request for shortest routes, if one holds.
	// The next review, or the latest one, checks what the peer has been told.
	needsExports, isInReview bool
}

type tree struct {
	originID uint64
	cost     uint16
	depth    uint8
	// feasibleCost is the least cost since the last hold. A peer that reports less is no descendant.
	feasibleCost uint16
	parent       *Peer
	reports      []report // By column.

	isDraining     bool // As reported by the parent.
	needsBackups   bool
	isMarked       bool // The tree is in Table.markedTrees.
	needsSelection bool

	worsenedAt          Time // The start of the hold, or Never.
	changedAt           Time
	usedAt              Time // The last tick at which a route from the origin was selected.
	overdueAt           Time // The last tick at which a probe of such a route was overdue.
	shortestRequestedAt Time
}

func (t *tree) getReport(p *Peer) *report {
	for len(t.reports) <= p.column {
		t.reports = append(t.reports, report{})
	}
	return &t.reports[p.column]
}

// hasChild reports whether p may depend on this relay for news. t may be nil.
func (t *tree) hasChild(p *Peer) bool {
	if t == nil {
		return true
	}
	r := t.getReport(p)
	return r.isChild || r.needsBackups || r.depth == 0 && !p.isDraining && !r.isInHold
}

// isSettled reports whether a tree's parent is unlikely to be a step of a convergence.
func (t *Table) isSettled(originTree *tree) bool {
	return t.lastTickAt-originTree.changedAt >= settleDelay
}

// getTree returns the tree of a chain's origin, or nil.
func (t *Table) getTree(c *chain) *tree {
	switch {
	case c == nil || len(c.hops) == 0 && c != t.localChain:
		return nil
	case c == t.localChain:
		c.tree = t.trees[t.config.RelayID]
	case c.tree == nil || c.tree.depth == 0:
		c.tree = t.trees[c.hops[0]]
	}
	return c.tree
}

// insertTree returns an origin's tree, or nil if there are too many. A request for shortest
// routes needs one before any distance has arrived, since claims travel faster.
func (t *Table) insertTree(originID uint64) *tree {
	if t.trees[originID] == nil && len(t.trees) < maxTrees {
		t.trees[originID] = &tree{originID: originID, feasibleCost: infiniteCost, worsenedAt: Never, shortestRequestedAt: Never, usedAt: Never}
	}
	return t.trees[originID]
}

// SetRoundTrip sets the link's round-trip time. Small changes are ignored.
func (p *Peer) SetRoundTrip(roundTrip time.Duration) {
	cost := hopCost + int(roundTrip.Milliseconds()/2)
	if difference := cost - p.cost; max(difference, -difference) > 1+p.cost/16 {
		p.cost, p.table.areTreesOutdated = cost, true
	}
}

// HandleDistance applies an entry of the peer's distance vector.
func (p *Peer) HandleDistance(distance Distance) {
	t := p.table
	updated := t.trees[distance.OriginID]
	if updated == nil && (distance.Depth != 0 || distance.NeedsShortest) {
		updated = t.insertTree(distance.OriginID)
	}
	if updated == nil {
		return
	}
	if distance.NeedsShortest {
		t.applyShortestRequest(updated, t.now-distance.RequestAge)
	}
	if distance.OriginID == p.config.ID {
		p.isDraining = distance.IsDraining
	}
	r, wasChild := updated.getReport(p), updated.hasChild(p)
	r.cost, r.depth, r.isChild, r.isDraining = distance.Cost, distance.Depth, distance.IsChild, distance.IsDraining
	r.isInHold = r.depth == 0 && len(t.drainingIDs) > 0
	r.needsBackups = distance.NeedsBackups && !t.IsShortOfCPU()
	if !wasChild && updated.hasChild(p) {
		p.requestExportReview(updated)
	}
	t.selectParent(updated)
}

// TakeDistances appends the entries that have changed for the peer. Unless one is urgent, they wait for a heartbeat.
func (p *Peer) TakeDistances(distances []Distance, isHeartbeat bool) []Distance {
	if p.isDistanceUrgent {
		p.distanceFrameCount++
	} else if !isHeartbeat {
		return distances
	}
	p.isDistanceUrgent = false
	for _, due := range p.dueTrees {
		r := due.getReport(p)
		if current := p.table.trees[due.originID]; current == nil || current == due {
			distance := Distance{
				OriginID: due.originID, Cost: due.cost, Depth: due.depth,
				IsChild: due.parent == p, IsDraining: due.isDraining, NeedsBackups: due.needsBackups,
			}
			if r.isShortestDue && p.table.needsShortest(due) {
				distance.NeedsShortest, distance.RequestAge = true, p.table.now-due.shortestRequestedAt
			}
			distances = append(distances, distance)
		}
		r.isDue, r.isShortestDue = false, false
	}
	p.dueTrees = nil
	return distances
}

func (t *Table) queueDistances(due *tree, isUrgent bool) {
	for _, p := range t.peers {
		if p == nil {
			continue
		}
		p.queueDistance(due)
		if (isUrgent || due.usedAt == Never && len(p.dueTrees) >= urgentDistanceCount) && p.distanceFrameCount < maxUrgentDistanceFrames {
			p.isDistanceUrgent = true
			p.Wake()
		}
	}
}

func (p *Peer) queueDistance(due *tree) {
	if r := due.getReport(p); !r.isDue && !p.config.IsInputOnly && len(p.dueTrees) < 2*maxTrees {
		r.isDue = true
		p.dueTrees = append(p.dueTrees, due)
	}
}

func (t *Table) selectParent(updated *tree) {
	if updated.originID == t.config.RelayID {
		return
	}
	if updated.worsenedAt != Never && t.now-updated.worsenedAt >= holdDuration {
		updated.feasibleCost, updated.worsenedAt = infiniteCost, Never
	}
	var parent *Peer
	var cost uint16
	var depth uint8
	isReported := false
	for column, r := range updated.reports {
		p := t.peers[column]
		if isReported = isReported || r.depth != 0; r.depth == 0 || r.depth >= maxTreeDepth || r.isChild || p.isSuspended {
			continue
		}
		if p != updated.parent && r.cost >= updated.feasibleCost && len(t.drainingIDs) > 0 {
			continue
		}
		total := uint16(min(int(r.cost)+p.cost, infiniteCost-1))
		if parent == nil || total < cost || total == cost && p == updated.parent {
			parent, cost, depth = p, total, r.depth+1
		}
	}
	if t.isDraining {
		parent, cost, depth = nil, 0, 0
	}
	t.updateHold(updated, parent != nil, cost)
	if parent != nil {
		t.setDraining(updated, updated.getReport(parent).isDraining)
	}
	isUsed := t.now-updated.usedAt < recordRetention && !updated.isDraining
	if parent != updated.parent && parent != nil && isUsed {
		parent.requestExportReview(updated)
	}
	if parent != updated.parent || cost != updated.cost || depth != updated.depth {
		// Round trips that were first measured under load keep falling for a while.
		isRefinement := parent == updated.parent && depth == updated.depth && cost < updated.cost
		updated.parent, updated.cost, updated.depth, updated.changedAt = parent, cost, depth, t.now
		t.queueDistances(updated, isUsed && !isRefinement)
	}
	if !isReported && !t.needsShortest(updated) {
		t.setDraining(updated, false)
		// A subtree has no path until it finds a new parent. Without its reports it would converge at one hop per heartbeat, and miss withheld claims.
		if isUsed {
			t.areTreesOutdated = true
		} else {
			delete(t.trees, updated.originID)
		}
	}
}

// updateHold keeps a tree from counting to infinity through its own descendants, as Babel's
// feasibility condition does. A wrong tree only delays news, so a timeout replaces the sequence numbers.
// It applies during drains only: after a failure no route works meanwhile, and the hold would delay starts.
func (t *Table) updateHold(updated *tree, isReachable bool, cost uint16) {
	if !isReachable {
		cost = infiniteCost
	}
	if cost <= updated.feasibleCost || len(t.drainingIDs) == 0 {
		updated.feasibleCost, updated.worsenedAt = cost, Never
		return
	}
	if t.areTreesOutdated = true; updated.worsenedAt == Never {
		updated.worsenedAt = t.now
	}
}

// listTrees returns the trees in a reproducible order.
func (t *Table) listTrees() []*tree {
	trees := make([]*tree, 0, len(t.trees))
	for _, originID := range slices.Sorted(maps.Keys(t.trees)) {
		trees = append(trees, t.trees[originID])
	}
	return trees
}

// reviewTrees selects all parents again after a link has changed.
func (t *Table) reviewTrees() {
	t.areTreesOutdated = false
	for _, reviewed := range t.listTrees() {
		t.selectParent(reviewed)
	}
}
