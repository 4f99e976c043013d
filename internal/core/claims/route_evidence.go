package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func (r *Route) getHeardAt() timing.Time { return r.origin.getStampedAt(chain.MaxHops) }

// getStampedAt returns the origin's latest stamp that has crossed at most maxHops links.
func (o *origin) getStampedAt(maxHops int) timing.Time {
	stampedAt := timing.Never
	for _, l := range o.listings {
		stampedAt = max(stampedAt, l.set.GetHeardAt(maxHops))
	}
	return stampedAt
}

// hasFreshEvidence also requires evidence from after the last loss, unless the route is in use.
func (r *Route) hasFreshEvidence() bool {
	stampedAt := r.origin.getStampedAt(len(r.chain))
	return r == r.table.localRoute || r.isConnected() && r.origin.isFresh(stampedAt) &&
		(!r.selected.IsEmpty() || stampedAt >= r.origin.lostAt)
}

// RequestEvidence expedites the stamps of the publication's origin.
func (p *Publication) RequestEvidence(gate timing.Time) { p.origin.expediteStamps(gate) }

func (o *origin) expediteStamps(gate timing.Time) {
	for _, l := range o.listings {
		l.set.ExpediteUntil(gate + timing.FreshAge)
	}
}

// reviewRouteEvidence repeats the selection while a stamp can change its result.
func (o *origin) reviewRouteEvidence() {
	now, isObserved := o.table.clock.Now, o.isAwaitingEvidence() || o.tree.IsAwaitingStamp()
	for _, r := range o.routes {
		if r.isDoubted && !r.selected.IsEmpty() {
			if o.ScheduleReview(now); r.getHeardAt() > r.doubtedAt {
				r.isDoubted = false
				o.queueExports(ClassStarts)
			}
		}
		if r.isConnected() && !r.members.IsSubsetOf(r.selected) {
			o.isSelectionDue, isObserved = true, true
			o.ScheduleReview(now)
		}
	}
	for _, l := range o.listings {
		l.set.IsObserved = isObserved
	}
}

// HandleExpediteRequest sends the peer's deferred ends. It may wait for a claim that arrived after the live set had ended its publication.
func (t leaseListener) HandleExpediteRequest(set *lease.Set, sender *lease.Peer) {
	l, isKnown := set.Owner.(*listing)
	if !isKnown || l.origin.endsDueAt == timing.Infinity {
		return
	}
	for _, p := range t.peers {
		if p != nil && p.leases == sender {
			p.queueOrigin(l.origin, ClassEnds)
		}
	}
}
