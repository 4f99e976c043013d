package routing

// changeBatch collects the changed names that have several publications. The Listener
// visits all of a name's publications at each call, so a call for each would take quadratic time.
type changeBatch struct {
	isBatchingChanges bool
	changedNames      []string
	changedNameSet    map[string]struct{}
}

// reportChange calls Listener.HandleChange, at once or at the end of the batch.
func (t *Table) reportChange(p *Publication) {
	if !t.isBatchingChanges || !p.HasSiblings() {
		updateExemption(p)
		t.listener.HandleChange(p)
		return
	}
	if t.changedNameSet == nil {
		t.changedNameSet = map[string]struct{}{}
	}
	if _, isQueued := t.changedNameSet[p.Name]; !isQueued {
		t.changedNameSet[p.Name], t.changedNames = struct{}{}, append(t.changedNames, p.Name)
	}
}

func (t *Table) reportBatchedChanges() {
	names := t.changedNames
	t.changeBatch = changeBatch{}
	for _, name := range names {
		if p := t.FindName([]byte(name)); p != nil {
			t.reportChange(p)
		}
	}
}

// maxSiblingVisits take about as long as the other announce input of a round.
const maxSiblingVisits = 1 << 15

// HasSpentClaimBudget reports whether further claims should wait for the next round. A claim visits each
// publication of its name, so the bytes of the input do not bound its cost.
func (t *Table) HasSpentClaimBudget() bool { return t.siblingVisitCount >= maxSiblingVisits }
