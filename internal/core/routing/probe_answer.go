package routing

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// AnswerProbe returns the heard time for a proof to a relay of 7e914c8, which selects no route whose probe is overdue.
// That time is never fresh, and precedes the evidence of each exported claim, so it starts no name and prolongs
// no lease. The barrier of the proof must be the whole announce stream.
func (p *Peer) AnswerProbe(key chain.Key) (heardAt timing.Time, hasAnswer bool) {
	t := p.table
	r := t.routesByKey[key]
	if r == nil || r.origin == nil || !r.isConnected() || t.isDraining || p.findExport(r) == nil {
		return timing.Never, false
	}
	o := r.origin
	o.expediteStamps(t.clock.Now - timing.RefreshAge)
	heardAt = t.clock.Now - timing.FreshAge
	uncovered := t.copySet(p.findExport(r).members)
	if uncovered.Intersects(o.ended) {
		p.queueOrigin(o, ClassEnds)
	}
	o.removeCovered(uncovered, heardAt, chain.MaxHops)
	for slot := range uncovered.IterateMembers() {
		heardAt = min(heardAt, o.getSlot(slot).GetHeardAt())
	}
	t.releaseSet(uncovered)
	heardAt = min(heardAt, o.getStampedAt(len(r.chain)))
	return heardAt, t.clock.Now-heardAt < timing.Lease
}
