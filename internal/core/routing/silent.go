package routing

import (
	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The origin withdraws the claim of a silent publisher, but its live set can say so long before that withdrawal arrives.
// One proof covers all claims on a chain, so that claim would meanwhile hold back the evidence of all others.

// findSilentMembers returns a temporary set of the members whose publisher is silent, and whose evidence the stamps have passed.
func (r *Route) findSilentMembers() bitset.Set {
	o, t := r.origin, r.table
	unstamped, silent, stampedAt := t.copySet(r.members), t.copySet(nil), timing.Never
	for _, l := range o.listings {
		unstamped.RemoveAll(l.live)
		unstamped.RemoveAll(l.slow)
		stampedAt = max(stampedAt, l.set.GetHeardAt(chain.MaxHops))
	}
	if minHeardAt := stampedAt - 2*timing.Tick; r.heardAt < minHeardAt {
		for slot := range unstamped.IterateMembers() {
			if p := o.getSlot(slot); p.heardAt < minHeardAt && p.IsSilent() {
				silent.Add(slot)
			}
		}
	}
	t.releaseSet(unstamped)
	return silent
}

// removeSilentMembers removes them from candidates, and records that the route's proofs need not cover them.
func (r *Route) removeSilentMembers(candidates bitset.Set) {
	silent := r.findSilentMembers()
	candidates.RemoveAll(silent)
	r.silent.Assign(silent)
	r.table.releaseSet(silent)
}

func (r *Route) hasSelectedSilentMember() bool {
	silent := r.findSilentMembers()
	defer r.table.releaseSet(silent)
	return silent.Intersects(r.selected)
}
