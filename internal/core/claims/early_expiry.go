package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A lease leaves 450 ms to deliver its ends. A relay that lacks the CPU time for that must choose between
// a stale name and a shorter lease. It shortens only the leases of silent publishers and of unreachable origins.

// FindExpiries reports whether an announced publication expires by deadline without further evidence,
// and counts those of unreachable origins. It visits only the origins whose last known expiry is that near.
func (t *Table) FindExpiries(deadline timing.Time) (hasExpiry bool, unreachableCount int) {
	for index, expiresAt := range t.minExpiries {
		o := t.originsByIndex[index]
		if expiresAt > deadline || o == nil {
			continue
		}
		if t.minExpiries[index] = max(expiresAt, o.getHeardAt(o.announced, chain.MaxHops)+timing.Lease); t.minExpiries[index] > deadline {
			continue
		}
		if hasExpiry = true; !o.tree.IsReachable() {
			unreachableCount += o.announced.CountMembers()
		}
	}
	return hasExpiry, unreachableCount
}

// SetExpiryLead sets by how much those leases are shorter, at most timing.MaxExpiryLead. It precedes Tick.
func (t *Table) SetExpiryLead(lead timing.Time) {
	if increase := lead - t.clock.ExpiryLead; increase > 0 {
		t.forEachOrigin(func(o *origin) {
			o.leaseReviewAt -= increase
			o.ScheduleReview(o.leaseReviewAt)
		})
	}
	t.clock.ExpiryLead = lead
}

// getLeaseEnd returns the end of a lease from heardAt at a relay that has not been paused.
func (o *origin) getLeaseEnd(heardAt timing.Time) timing.Time {
	fullEnd, lead := heardAt+timing.Lease, o.table.clock.ExpiryLead
	if lead == 0 {
		return fullEnd
	}
	renewedAt := timing.Never
	for _, l := range o.listings {
		if l.set.GetHeardAt(chain.MaxHops) > heardAt+timing.SlowPublisherLag { // The origin no longer hears the publisher.
			return fullEnd - lead
		}
		renewedAt = max(renewedAt, l.set.GetRenewedAt())
	}
	if o.tree.IsReachable() { // The origin is reachable, and may only be as late as this relay.
		return fullEnd
	}
	return min(fullEnd, max(fullEnd-lead, renewedAt+timing.OriginTimeout))
}
