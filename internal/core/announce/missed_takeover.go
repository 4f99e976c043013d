package announce

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// isDisplacedElsewhere reports whether current must yield to a standby before its lease expires.
//
// A newer publication that came and left without a takeover here has ended current at other relays. They, and a subscriber
// that moves here from one of them, start it again only on later evidence. If that does not come, they need the standby.
// Only the loss of its route tells that: late evidence alone also fits a distant publisher.
func isDisplacedElsewhere(current *claims.Publication) bool {
	endedAt := findMissedTakeover(current)
	if endedAt == timing.Never {
		return false
	}
	for standby := range current.IterateSiblings() {
		if standby.IsEnded() || standby.ID >= current.ID || !standby.IsRouted() {
			continue
		}
		if !current.IsReachable() && standby.GetHeardAt() >= endedAt {
			return true
		}
		standby.AwaitTick()
	}
	return false
}

// findMissedTakeover returns the latest end of such a newer publication after the last evidence of current, or timing.Never.
func findMissedTakeover(current *claims.Publication) timing.Time {
	missed := make([]*claims.Publication, 0, 8)
	for p := range current.IterateSiblings() {
		// One that has lingered here for two leases had vanished long before its end.
		if p.IsEnded() && p.ID > current.ID && !p.WasAnnounced() && p.GetEndedAt()-p.GetArrivalTime() < 2*timing.Lease && p.GetEndedAt() > current.GetHeardAt() {
			missed = append(missed, p)
		}
	}
	slices.SortFunc(missed, func(a, b *claims.Publication) int { return cmp.Compare(b.GetEndedAt(), a.GetEndedAt()) })
	for _, p := range missed { // isDemoted visits all siblings.
		if !isDemoted(p) {
			return p.GetEndedAt()
		}
	}
	return timing.Never
}
