package node

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// Ends reach subscribers through the goroutines of their transports, which the order of a round does not
// cover. A relay that is scheduled late therefore leaves them its CPU time, from shortly before leases expire.

const (
	// expiryLeadTime lets the starts that the transports have taken leave before the ends of an origin.
	expiryLeadTime = time.Second
	// maxYieldDuration bounds the delay of a quantum of bulk work, because a slow subscriber can always have queued ends.
	maxYieldDuration = time.Second
)

// endPriority is the state of yieldToEnds.
type endPriority struct {
	isExpiryNear bool        // As of the last tick.
	lateUntil    timing.Time // The pause itself ends the lateness, so that counts for maxYieldDuration.
	bulkWorkAt   timing.Time // When bulk work last had its turn.
}

// yieldToEnds extends the pause of bulk work.
func (n *Node) yieldToEnds() {
	now, e := n.clock.Now, &n.endPriority
	if n.pacer.lateness > targetLateness {
		e.lateUntil = now + maxYieldDuration
	}
	if now == n.clock.TickedAt {
		e.isExpiryNear = now < e.lateUntil && n.Table.HasOriginExpiringBy(now+expiryLeadTime)
	}
	hasUrgentEnds := now < e.lateUntil && (e.isExpiryNear || n.Announcer.HasEndBacklog())
	if hasUrgentEnds {
		n.Table.DeferSweeps(now + maxYieldDuration)
	}
	switch {
	case now < n.pacer.pausedUntil:
	case hasUrgentEnds && now-e.bulkWorkAt < maxYieldDuration:
		n.pacer.pausedUntil = now + timing.Resolution
	default:
		e.bulkWorkAt = now
	}
}
