package routing

import (
	"slices"
	"time"
)

// Chains and trees do not list their records. What changes for all records of one is
// marked on it, and a review applies all marks in one pass over the table.

const (
	// reviewIntervalPerRecord bounds the share of time that reviews take between ticks.
	reviewIntervalPerRecord = 3 * time.Microsecond
	// reviewBurst is the unused time that may accumulate for them.
	reviewBurst = 50 * time.Millisecond
)

type reviewState struct {
	isReviewDue  bool
	nextReviewAt Time
	markedTrees  []*tree
}

func (t *Table) markTree(marked *tree) {
	if t.isReviewDue = true; !marked.isMarked {
		marked.isMarked = true
		t.markedTrees = append(t.markedTrees, marked)
	}
}

// requestExportReview asks for the peer's view of an origin's records to be checked. It accepts nil.
func (p *Peer) requestExportReview(originTree *tree) {
	if originTree != nil {
		originTree.getReport(p).needsExports = true
		p.table.markTree(originTree)
	}
}

func (t *Table) requestFullReview(originTree *tree) {
	originTree.needsSelection = true
	for _, p := range t.peers {
		if p != nil {
			p.requestExportReview(originTree)
		}
	}
}

// Review applies what control frames have changed, unless it has just done so. The next tick then does.
func (t *Table) Review() {
	if t.isReviewDue && t.now >= t.nextReviewAt {
		t.reviewRecords()
	}
}

func (t *Table) reviewRecords() {
	t.nextReviewAt = max(t.nextReviewAt, t.now-reviewBurst) + Time(t.indexLimit)*reviewIntervalPerRecord
	// The pass reads one byte per record of this array, instead of a chain and a tree.
	const needsSelection, needsExports, needsDisplay = 1, 2, 4
	actions := make([]uint8, len(t.chains))
	if t.hasDrainingIDsChanged {
		for _, c := range t.chains {
			if c != nil {
				t.reviewDraining(c)
			}
		}
		t.updateExportsForDrain()
	}
	for id, c := range t.chains {
		if c == nil {
			continue
		}
		if originTree := t.getTree(c); originTree != nil && originTree.isMarked {
			actions[id] |= needsExports
			if slices.ContainsFunc(c.followers, func(f follower) bool { return f.outdatedCount > 0 && originTree.getReport(f.peer).needsExports }) {
				actions[0] = needsExports // The claims that the peer holds may be of records without a route.
			}
			c.needsSelection = c.needsSelection || originTree.needsSelection || c.isDraining
		}
		if c.needsSelection {
			actions[id] |= needsSelection
		}
		if !t.isLeased(c.heardAt) {
			actions[id] |= needsDisplay
		}
		c.needsSelection = false
	}
	for _, marked := range t.markedTrees {
		marked.beginReview()
	}
	t.isReviewDue, t.hasDrainingIDsChanged, t.markedTrees = false, false, t.markedTrees[:0]
	for index := Index(1); index < t.indexLimit; index++ {
		r := t.getRecord(index)
		action := actions[r.chain]
		if action&needsDisplay != 0 && r.flags&flagShown != 0 {
			t.updateDisplay(index)
		}
		if action&needsSelection != 0 {
			t.considerAllClaims(index)
		}
		if action&needsExports != 0 {
			t.reviewExports(index, r)
		}
	}
}

// beginReview consumes the marks, so that the review itself can set new ones.
func (t *tree) beginReview() {
	t.isMarked, t.needsSelection = false, false
	for column := range t.reports {
		r := &t.reports[column]
		r.isInReview, r.needsExports = r.needsExports, false
	}
}

// reviewExports sends at once the deferred or withheld updates on which a peer has come to depend.
func (t *Table) reviewExports(index Index, r *record) {
	originTree, row := t.getTree(t.chains[r.chain]), t.getRow(index)
	for column, p := range t.peers {
		switch c := &row[column]; {
		case p == nil, r.chain == 0 && c.getOutChain() == 0:
		case r.flags&flagEnded != 0:
			p.enqueueEnd(index, c, false)
		case originTree == nil || originTree.getReport(p).isInReview:
			p.updateExport(index, r, c, false)
		}
	}
}
