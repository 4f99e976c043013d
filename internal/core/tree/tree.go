// Package tree gives each origin a tree of fastest paths, from distance vectors of link delays. It has no I/O and no goroutines.
//
// A relay asks only its parent for the origin's claims. The chains of the claims keep routes free of loops, so a
// wrong tree only delays a start. The package knows no names: the caller passes what it needs of them as Facts.
package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Forest is what the trees of one relay share. The caller serializes all calls.
type Forest struct {
	clock     *timing.Clock
	relayID   uint64
	isTransit bool
	trees     map[uint64]*Tree // By origin ID.
	links     []*Link          // By column; nil for a free column.

	distantTree  *Tree // See updateDistantTree.
	isLastResort bool  // See StartDrain.
	isDetached   bool  // See Detach.
}

// NewForest returns a forest without trees. Without isTransit the relay reports a path only from itself.
func NewForest(clock *timing.Clock, relayID uint64, isTransit bool) *Forest {
	return &Forest{clock: clock, relayID: relayID, isTransit: isTransit, trees: map[uint64]*Tree{}}
}

// Owner is the caller's state of an origin.
type Owner interface {
	// ScheduleReview asks for Tree.Review and Tree.ReviewHopLimit at the first tick from at on. Each review repeats what it still needs.
	ScheduleReview(at timing.Time)
	// ScheduleExactReview does not wait for a tick.
	ScheduleExactReview(at timing.Time)
}

// Facts are the inputs of a review that concern the origin's names.
type Facts struct {
	HasNames   bool // The relay knows publications of the origin.
	HasMembers bool // A live set of the origin has members to which stamps apply.
	HasRoutes  bool // A new parent would move claims.
	MayMove    bool // The relay has the budget to move working routes.
	// HaveStampsStopped is set if no path can work, since each would deliver stamps. To try them
	// would count to infinity for every origin behind a partition, and repeat its names at each step.
	HaveStampsStopped bool
	StampedAt         timing.Time // The origin's latest stamp.
}

// Outcome is the result of a review.
type Outcome struct {
	HasChanged  bool // The path, the parent or the supplier has.
	HasWorsened bool // The path through the previous parent has.
	HasMoved    bool // The review has relied on Facts.MayMove.
}

// Tree is this relay's position in the tree of one origin.
type Tree struct {
	forest    *Forest
	owner     Owner
	originID  uint64
	neighbors []neighbor // By the link's column.
	position

	// heldPath is the path before it worsened, until holdUntil.
	heldPath  path
	holdUntil timing.Time

	shortestRequestedAt timing.Time
	changedAt           timing.Time // The last change of depth.
	hasWorsened         bool
	lostAt              timing.Time // When the parent last lost its path.
	improvementDueAt    timing.Time

	isDraining      bool // The origin is, as the parent reports.
	isReviewDue     bool
	isAwaitingStamp bool
}

type position struct {
	path         // The fastest one.
	parent *Link // Its next hop.
	// supplier is asked for claims. It is the parent, or the next hop of a path of shortestDepth relays.
	supplier      *Link
	shortestDepth uint8
}

// AddTree returns the tree of an origin that has none.
func (f *Forest) AddTree(originID uint64, owner Owner) *Tree {
	t := &Tree{
		forest: f, owner: owner, originID: originID, neighbors: make([]neighbor, len(f.links)),
		holdUntil: timing.Never, shortestRequestedAt: timing.Never, improvementDueAt: timing.Infinity,
	}
	if t.isLocal() {
		t.depth = 1
	}
	f.trees[originID] = t
	return t
}

// Remove reverses AddTree. The tree must be neither reachable nor in use.
func (t *Tree) Remove() {
	t.setDraining(false)
	delete(t.forest.trees, t.originID)
}

func (t *Tree) isLocal() bool { return t.originID == t.forest.relayID }

// IsReachable reports whether the relay has a path from the origin. Beyond maxDepth, that is only the one of fewest hops.
func (t *Tree) IsReachable() bool { return t.depth != 0 || t.HasShortestPath() }

// IsInUse reports whether a peer has reported, or has yet to be told, something of the origin.
func (t *Tree) IsInUse() bool {
	return t.NeedsShortest() || slices.ContainsFunc(t.neighbors, func(n neighbor) bool { return n.depth != 0 || n.isChild || n.isDistanceDue })
}

// GetParent returns the next hop of the fastest path, or nil.
func (t *Tree) GetParent() *Link { return t.parent }

// GetSupplier returns the link that is to be asked for claims, or nil.
func (t *Tree) GetSupplier() *Link { return t.supplier }

// CountHops returns the length of the supplier's path, or chain.MaxHops without one.
func (t *Tree) CountHops() int {
	return int(cmp.Or(t.shortestDepth, t.depth, chain.MaxHops+1)) - 1
}

// CanExtendPath reports whether a peer would be within the hop limit on this relay's fastest path.
func (t *Tree) CanExtendPath() bool { return t.depth != 0 && t.depth <= chain.MaxHops }

// GetDelay estimates the one-way delay from the origin. That of a path of fewest hops is unknown.
func (t *Tree) GetDelay() time.Duration {
	delay := min(time.Duration(t.cost%penaltyUnit)*time.Millisecond, time.Second)
	if t.shortestDepth != 0 {
		return max(delay, timing.LongPathDelay)
	}
	return delay
}

// IsAwaitingStamp reports whether a better parent was refused for lack of a stamp. RequestReview must follow the next stamp.
func (t *Tree) IsAwaitingStamp() bool { return t.isAwaitingStamp }

// RequestReview makes NeedsReview true. It must follow each change of an input.
func (t *Tree) RequestReview() { t.isReviewDue = true }

// NeedsReview reports whether Review will read its Facts.
func (t *Tree) NeedsReview() bool { return (t.isReviewDue || t.shortestDepth != 0) && !t.isLocal() }

// Review selects the parent and the supplier, and queues the distances that are due.
func (t *Tree) Review(facts Facts) Outcome {
	defer t.reviewDeferredImprovement()
	if !t.NeedsReview() {
		return Outcome{}
	}
	t.isReviewDue = false
	previous := t.position
	outcome := t.selectParent(facts)
	t.selectSupplier()
	if t.parent != nil {
		t.setDraining(t.neighbors[t.parent.column].isDraining)
	}
	if outcome.HasChanged = t.position != previous; outcome.HasChanged {
		t.reportPosition(previous, facts)
	}
	return outcome
}

func (t *Tree) reportPosition(previous position, facts Facts) {
	// Round trips that were first measured under load keep falling for a while.
	isRefinement := t.parent == previous.parent && t.depth == previous.depth && t.cost < previous.cost && t.shortestDepth == previous.shortestDepth
	// A slow count to infinity would outbid an unstable link for longer than a start may take.
	isNeeded := facts.HasNames || t.cost > previous.cost && facts.HasMembers
	if isUrgent := !isRefinement && (isNeeded || previous.depth == 0 || t.depth == 0); t.hasOnlyImproved(previous) {
		t.queueImprovement(previous.parent, isUrgent)
	} else {
		t.QueueDistances(isUrgent)
	}
	t.hasWorsened = t.hasWorsened || previous.depth != 0 && (t.depth == 0 || t.cost > previous.cost)
	if t.depth != previous.depth {
		t.updateDistantTree()
		t.changedAt = t.forest.clock.Now
	}
}
