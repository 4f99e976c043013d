package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// Two origins that have minted the same ID for a name both replace it. If they did so at once, relays would announce the nearer
// replacement and then the newer one. The origin with the lower relay ID therefore waits for the other's, and becomes its standby.

// maxClaimLag is how long the claim of a replacement may follow the end of its predecessor, which a live set delivers first.
const maxClaimLag = 2 * timing.Resolution

type idCollisions struct {
	// replacementDeadlines has the local publications that wait, and collidedPublications their order.
	replacementDeadlines map[*Publication]timing.Time
	collidedPublications []*Publication
}

// deferReplacement reports whether local keeps its ID for now, although twinOrigin claims the same one.
func (t *Table) deferReplacement(local *Publication, twinOrigin *origin) bool {
	if !t.isReplacementDeferred(local) && twinOrigin.id > t.config.RelayID && len(twinOrigin.listings) > 0 {
		if t.replacementDeadlines == nil {
			t.replacementDeadlines = map[*Publication]timing.Time{}
		}
		// The claims have crossed, so the replacement follows the twin by the one-way delay.
		t.replacementDeadlines[local] = t.clock.Now + twinOrigin.getDelay() + timing.ProbeInterval
		t.collidedPublications = append(t.collidedPublications, local)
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
		deadline, isDeferred := t.replacementDeadlines[local]
		if isDeferred && t.clock.Now < deadline && local.isAwaitingOtherOrigin() {
			return false
		}
		if delete(t.replacementDeadlines, local); isDeferred {
			t.replaceIfLocal(local)
		}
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
