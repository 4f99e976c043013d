package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// isDisplacedElsewhere reports whether current must yield to a standby before its lease expires.
//
// A newer publication that came and left without a takeover here has ended current at other relays. They, and a subscriber
// that moves here from one of them, start it again only on later evidence. If that does not come, they need the standby.
// Only the loss of its route tells that: late evidence alone also fits a distant publisher.
func isDisplacedElsewhere(current *claims.Publication) bool {
	endedAt := timing.Never
	for p := range current.IterateSiblings() {
		// One that has lingered here for two leases had vanished long before its end.
		if p.IsEnded() && p.ID > current.ID && !p.WasAnnounced() && !isDemoted(p) && p.GetEndedAt()-p.GetArrivalTime() < 2*timing.Lease {
			endedAt = max(endedAt, p.GetEndedAt())
		}
	}
	if endedAt == timing.Never || current.GetHeardAt() >= endedAt {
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
