package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Two origins that have minted the same ID for a name both replace it. If they did so at once, relays would announce the nearer
// replacement and then the newer one. The origin with the lower relay ID therefore waits for the other's, and becomes its standby.

// maxClaimLag is how long the claim of a replacement may follow the end of its predecessor, which a live set delivers first.
const maxClaimLag = 2 * timing.Resolution

type idCollisions struct {
	// replacementDeadlines has the local publications that wait, and collidedPublications their order.
	replacementDeadlines map[*Publication]replacementCondition
	collidedPublications []*Publication
}

// replacementCondition is what a local publication waits for before it gets a new ID. timing.Never disables either field.
type replacementCondition struct {
	twinDeadline timing.Time // Until then it waits for the replacement at the other origin.
	minHeardAt   timing.Time // The arrival of an upstream end.
}

// scheduleReplacement keeps the condition of a publication that already waits, and ignores one that has ended.
func (t *Table) scheduleReplacement(local *Publication, condition replacementCondition) {
	if t.isReplacementDeferred(local) || t.owners[local].publisher == nil {
		return
	}
	if t.replacementDeadlines == nil {
		t.replacementDeadlines = map[*Publication]replacementCondition{}
	}
	t.replacementDeadlines[local], t.collidedPublications = condition, append(t.collidedPublications, local)
}

// deferReplacement reports whether local keeps its ID for now, although twinOrigin claims the same one.
func (t *Table) deferReplacement(local *Publication, twinOrigin *origin) bool {
	if twinOrigin.id > t.config.RelayID && len(twinOrigin.listings) > 0 {
		// The claims have crossed, so the replacement follows the twin by the one-way delay.
		t.scheduleReplacement(local, replacementCondition{twinDeadline: t.clock.Now + twinOrigin.tree.GetDelay() + timing.RetryInterval, minHeardAt: timing.Never})
	}
	return t.isReplacementDeferred(local)
}

func (t *Table) isReplacementDeferred(local *Publication) bool {
	_, isDeferred := t.replacementDeadlines[local]
	return isDeferred
}

// reviewIDCollisions runs at each tick. The deadline covers an origin that has failed, or that runs de8415a and keeps its ID.
func (t *Table) reviewIDCollisions() {
	t.collidedPublications = slices.DeleteFunc(t.collidedPublications, func(local *Publication) bool {
		condition, isDeferred := t.replacementDeadlines[local]
		switch {
		case !isDeferred:
			return true
		case t.Leases.IsLocalSetEnded(), // replaceEndedIncarnation would replace the new ID again.
			t.clock.Now < condition.twinDeadline && local.isAwaitingOtherOrigin(),
			t.owners[local].publisher.isAwaitingEvidence(condition.minHeardAt):
			return false
		}
		delete(t.replacementDeadlines, local)
		t.replaceIfLocal(local, timing.Never)
		return true
	})
}

// isAwaitingOtherOrigin is false once the replacement has arrived, or the twin has ended without one because its publisher has left.
func (p *Publication) isAwaitingOtherOrigin() bool {
	for sibling := range p.IterateSiblings() {
		isReplacement := sibling.ID > p.ID && !sibling.IsEnded()
		if isReplacement || sibling.ID == p.ID && sibling.IsEnded() && p.origin.table.clock.Now-sibling.GetEndedAt() >= maxClaimLag {
			return false
		}
	}
	return true
}
