package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// moveMarks has the live sets of each publisher.MoveMark. It is nil if there is none.
type moveMarks map[publisher.MoveMark][]markedSet

type markedSet struct {
	*lease.Set
	markedAt timing.Time
}

func (t *Table) setMoveMark(set *lease.Set, mark publisher.MoveMark, isPresent bool) {
	sets := slices.DeleteFunc(t.moveMarks[mark], func(other markedSet) bool { return other.Set == set })
	if isPresent {
		sets = append(sets, markedSet{set, t.clock.Now})
	} else {
		t.Publishers.HandleRemovedMoveMark(mark)
	}
	if len(sets) == 0 {
		if delete(t.moveMarks, mark); len(t.moveMarks) == 0 {
			t.moveMarks = nil
		}
		return
	}
	if t.moveMarks == nil {
		t.moveMarks = moveMarks{}
	}
	t.moveMarks[mark] = sets
}

// markEarlierMoves follows the first claim of p, which has siblings. Its publisher may have reached this relay before that claim.
func (p *Publication) markEarlierMoves() {
	if p.GetRun() == 0 || p.IsLocal() {
		return
	}
	for local := range p.IterateSiblings() {
		if local.IsLocal() && local.ID > p.ID && local.GetRun().Continues(p.GetRun()) {
			p.origin.table.Publishers.HandleLatePredecessor(local.ID, p.GetName())
		}
	}
}

// renewFromMove gives an announced publication the evidence of the origin to which its publisher has moved, until the claim of that move arrives.
// A mark does not say whether that publisher is slow.
func (p *Publication) renewFromMove() {
	t := p.origin.table
	if t.moveMarks == nil {
		return
	}
	for _, set := range t.moveMarks[publisher.ComputeMoveMark(p.GetName(), p.GetRun())] {
		if heardAt := set.GetHeardAt(chain.MaxHops) - timing.SlowPublisherLag; heardAt > p.GetHeardAt() && p.findSuccessor(set) == nil {
			p.editDetail().heardAt = heardAt
		}
	}
}

// findSuccessor returns the newest other publication of the name that set stamps, or nil. Its claim may have lost its run on the way.
func (p *Publication) findSuccessor(set markedSet) (successor *Publication) {
	for other := range p.IterateSiblings() {
		isCandidate := other != p && !other.IsEnded() && other.getCohort().hasSet(set.Set) && (other.GetRun() == 0 || other.GetRun().GetPublisher() == p.GetRun().GetPublisher())
		if isCandidate && (successor == nil || other.ID > successor.ID) {
			successor = other
		}
	}
	return successor
}

func (o localTable) SetMoveMark(mark publisher.MoveMark, isPresent bool) {
	o.setMark(uint64(mark), isPresent)
}

func (o localTable) FindMoveMark(id uint64, startedAt timing.Time) publisher.MoveMark {
	if o.table.moveMarks == nil {
		return 0
	}
	p := o.byID[id]
	mark := publisher.ComputeMoveMark(p.GetName(), p.GetRun())
	// Relays of earlier versions change to a successor with a lower ID only at an end.
	hasLowerID := func(set markedSet) bool {
		successor := p.findSuccessor(set)
		return successor != nil && successor.ID < id
	}
	if !o.HasMoveMark(mark, startedAt) || slices.ContainsFunc(o.table.moveMarks[mark], hasLowerID) {
		return 0
	}
	return mark
}

func (o localTable) HasMoveMark(mark publisher.MoveMark, startedAt timing.Time) bool {
	return slices.ContainsFunc(o.table.moveMarks[mark], func(set markedSet) bool { return set.markedAt > startedAt && set.IsLeased() })
}
