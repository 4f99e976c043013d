package routing

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A lease leaves 450 ms to deliver its ends. A relay that lacks the CPU time for that must choose between
// a stale name and a shorter lease. It shortens only the leases of silent publishers and of unreachable origins.

// CountExpiringBy returns the number of announced publications whose origins lose all leases by deadline without further evidence.
func (t *Table) CountExpiringBy(deadline timing.Time) (publicationCount int) {
	for _, o := range t.origins {
		if o.leaseReviewAt > deadline || o.announced.IsEmpty() {
			continue
		}
		newestAt := timing.Never
		for heardAt := range o.iterateEvidence(chain.MaxHops) {
			newestAt = max(newestAt, heardAt)
		}
		if newestAt+timing.Lease <= deadline {
			publicationCount += o.announced.CountMembers()
		}
	}
	return publicationCount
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
