package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
)

// findMaxArrivingID returns the highest ID that a live set has and whose claim is due in a table that is still arriving, or 0.
// Publications that have just started do not count, because more of them always follow.
func (t *Table) findMaxArrivingID() (maxID uint64) {
	for _, o := range t.origins {
		for _, l := range o.listings {
			if o.isLocal() || !o.isAwaitingClaims || !t.isFresh(min(o.progressAt, l.set.GetHeardAt(chain.MaxHops))) {
				continue
			}
			for member := range l.set.IterateNewestFirst() {
				if member.ID <= maxID {
					break
				}
				if member.Handle == 0 && member.State.IsStamped() && member.ID <= o.oldMembers.maxID {
					maxID = max(maxID, member.ID)
				}
			}
		}
	}
	return maxID
}
