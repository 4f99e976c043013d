package claims

import "github.com/relaymesh/relaymesh/internal/bitset"

// changeBatch collects the changed names that have several publications. The Listener
// visits all of a name's publications at each call, so a call for each would take quadratic time.
type changeBatch struct {
	isBatchingChanges bool
	// changed has the Index of each publication of those names, in order. isChanged omits the reported and the freed ones.
	changed   []uint32
	isChanged bitset.Set
}

// reportChange calls Listener.HandleChange, at once or at the end of the batch.
func (t *Table) reportChange(p *Publication) {
	switch {
	case !t.isBatchingChanges || !p.HasSiblings():
		updateExemption(p)
		t.listener.HandleChange(p)
	case !t.isChanged.Contains(p.Index):
		for sibling := range p.IterateSiblings() {
			t.isChanged.Add(sibling.Index)
			t.changed = append(t.changed, sibling.Index)
		}
	}
}

func (t *Table) reportBatchedChanges() {
	changed := t.changed
	t.isBatchingChanges, t.changed = false, nil
	for _, index := range changed {
		if t.isChanged.Contains(index) {
			p := t.GetPublication(index)
			for sibling := range p.IterateSiblings() {
				t.isChanged.Remove(sibling.Index)
			}
			t.reportChange(p)
		}
	}
}

// maxSiblingVisits take about as long as the other announce input of a round.
const maxSiblingVisits = 1 << 15

// HasSpentClaimBudget reports whether further claims should wait for the next round. A claim visits each
// publication of its name, so the bytes of the input do not bound its cost.
func (t *Table) HasSpentClaimBudget() bool { return t.siblingVisitCount >= maxSiblingVisits }
