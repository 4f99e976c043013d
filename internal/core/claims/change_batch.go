package claims

import "slices"

// changeBatch collects the changed names that have several publications. The Listener
// visits all of a name's publications at each call, so a call for each would take quadratic time.
type changeBatch struct {
	isBatchingChanges bool
	// changed has the Index of each changed publication of those names, in order. It has flagChanged until its name is reported.
	changed []uint32
	// routedIndexes have gained a route while they were not announced, and reroutedIndexes need Listener.HandleRouteChange.
	routedIndexes, reroutedIndexes []uint32
}

// reportChange calls Listener.HandleChange, at once or at the end of the batch.
func (t *Table) reportChange(p *Publication) {
	switch {
	case !p.HasSiblings(): // It has no exemption.
		t.listener.HandleChange(p)
	case !t.isBatchingChanges:
		updateExemption(p)
		t.listener.HandleChange(p)
	default:
		t.addChanged(p)
	}
}

func (t *Table) addChanged(p *Publication) {
	if !p.hasFlag(flagChanged) {
		p.setFlag(flagChanged, true)
		t.changed = append(t.changed, p.Index)
	}
}

func (t *Table) reportBatchedChanges() {
	for t.isBatchingChanges = false; len(t.changed) > 0; { // The Listener can free a changed publication.
		changed := t.changed
		t.changed = nil
		for indexes := range slices.Chunk(changed, maxPrefetchedNames) {
			t.prefetchSiblings(indexes)
			for _, index := range indexes {
				t.reportChangedName(t.GetPublication(index))
			}
		}
	}
}

// reportChangedName accepts nil.
func (t *Table) reportChangedName(p *Publication) {
	if p != nil && p.hasFlag(flagChanged) {
		for sibling := range p.IterateSiblings() {
			sibling.setFlag(flagChanged, false)
		}
		t.reportChange(p)
	}
}

// reportRouteChanges also ends the batch. The Listener can change further routes.
func (t *Table) reportRouteChanges() {
	for isDue := true; isDue; isDue = len(t.routedIndexes) > 0 {
		t.isBatchingChanges = true
		for index := 0; index < len(t.routedIndexes); index++ { //nolint:intrange // The slice can grow.
			if p := t.GetPublication(t.routedIndexes[index]); p != nil && !p.hasFlag(flagAnnounced|flagEnded) {
				t.reportChange(p)
			}
		}
		t.routedIndexes = truncateQueue(t.routedIndexes)
		for index := 0; index < len(t.reroutedIndexes); index++ { //nolint:intrange // The slice can grow.
			if p := t.GetPublication(t.reroutedIndexes[index]); p != nil {
				t.listener.HandleRouteChange(p)
			}
		}
		t.reroutedIndexes = truncateQueue(t.reroutedIndexes)
		t.reportBatchedChanges()
	}
}

// maxSiblingVisits take about as long as the other announce input of a round.
const maxSiblingVisits = 1 << 15

// HasSpentClaimBudget reports whether further claims should wait for the next round. A claim visits each
// publication of its name, so the bytes of the input do not bound its cost.
func (t *Table) HasSpentClaimBudget() bool { return t.siblingVisitCount >= maxSiblingVisits }
