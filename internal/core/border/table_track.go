package border

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// TableTrack is a subscription to the evidence for everything that one responder announces.
type TableTrack struct {
	Request v1.Subscribe

	request
	link    *Link
	carrier *claim
	// The subscription arrives after subscribedAt, so times that count from there are never too late.
	subscribedAt timing.Time
	// responder and arrivalMicroseconds, its clock at that arrival, are set by the first live report.
	responder           *responder
	arrivalMicroseconds uint64
	reportedAt          timing.Time
	hasCarrierEnded     bool
	predecessor         *TableTrack // The track that it replaces, until its first frame has been applied.
	// externalRelays lead from the responder to this relay, by the last hint that the track has confirmed.
	externalRelays chain.Chain

	entries map[uint64]*trackEntry // By publication key.
	chains  map[chain.Key]*trackChain
}

// trackEntry is a publication that the track has reported as live.
type trackEntry struct {
	key   uint64
	chain *trackChain // Nil once its route is lost.
	// claim is the last one with the key. It identifies the publication if the report of its end follows the Ended.
	claim *claim
}

// trackChain is the publications that the responder has on one chain.
type trackChain struct {
	entries orderedSet[*trackEntry]
	// responderHops ends with the responder, and hops continues it as the last claim did.
	responderHops, hops chain.Chain
	version             uint64
	heardAt, reportedAt timing.Time
}

func newTableTrack(l *Link, carrier *claim) *TableTrack {
	return &TableTrack{
		link: l, carrier: carrier, subscribedAt: l.table.GetTime(), entries: map[uint64]*trackEntry{}, chains: map[chain.Key]*trackChain{},
	}
}

// HandleEnd records that the external relay has refused the subscription, or has ended its group.
func (t *TableTrack) HandleEnd() { t.closeStream() }

// HandleFrame applies the payload of the group's next frame.
func (t *TableTrack) HandleFrame(payload []byte) {
	reports, err := parseTableFrame(payload)
	if t.isClosed || err != nil || !t.checkResponder(reports) {
		t.closeStream()
		return
	}
	for _, r := range reports {
		t.moveKeys(r)
	}
	for _, r := range reports {
		if r.kind == reportLive && t.responder.track == t {
			t.applyEvidence(r.report)
		}
	}
	if replaced := t.predecessor; replaced != nil {
		if t.predecessor, replaced.deadline = nil, t.link.table.GetTime()+overdueDuration; !replaced.awaitsEnds(t.entries) {
			replaced.closeStream()
		}
	}
}

// awaitsEnds reports whether the track has a claim that successorEntries lack. The report of its end may be in flight, also after that of its loss.
func (t *TableTrack) awaitsEnds(successorEntries map[uint64]*trackEntry) bool {
	for key, e := range t.entries {
		if successor := successorEntries[key]; e.claim != nil && (successor == nil || successor.claim == nil) {
			return true
		}
	}
	return false
}

// checkResponder reports false if the external relay has continued the group with the answer to another subscription, whose earlier frames are missing.
func (t *TableTrack) checkResponder(reports []keyedReport) bool {
	for _, r := range reports {
		if r.kind != reportLive {
			continue
		}
		responderID, arrivalMicroseconds := r.chain[len(r.chain)-1], r.getClockMicroseconds()-uint64(r.elapsed.Microseconds())
		if t.responder == nil {
			t.arrivalMicroseconds = arrivalMicroseconds
			t.link.adoptTrack(t, responderID)
		}
		difference := time.Duration(arrivalMicroseconds-t.arrivalMicroseconds) * time.Microsecond
		if responderID != t.responder.id || difference.Abs() > PollInterval {
			return false
		}
	}
	return true
}

func (t *TableTrack) moveKeys(r keyedReport) {
	var target *trackChain
	if chainKey := r.chain.ComputeKey(); r.kind == reportLive {
		if t.chains[chainKey] == nil {
			t.chains[chainKey] = &trackChain{responderHops: r.chain, hops: r.chain, heardAt: timing.Never, reportedAt: timing.Never}
		}
		target = t.chains[chainKey]
	}
	for _, key := range r.keys {
		e := t.entries[key]
		if e == nil {
			e = &trackEntry{key: key}
		} else if e.chain != nil {
			e.chain.entries.removeMember(e)
		}
		c := t.findClaim(e)
		if delete(t.entries, key); r.kind != reportEnded && len(t.entries) < t.link.config.MaxAnnouncements {
			if t.entries[key], e.chain = e, target; target != nil {
				target.entries.addMember(e)
			}
		}
		if c != nil && r.kind != reportLive {
			t.handleRemoval(c, r.kind)
		}
	}
}

// findClaim may return a claim that has been removed, or nil.
func (t *TableTrack) findClaim(e *trackEntry) *claim {
	if e.claim == nil || e.claim.isRemoved() {
		if current := t.link.claimsByKey[e.key]; current != nil {
			e.claim = current
		}
	}
	return e.claim
}

func (t *TableTrack) handleRemoval(c *claim, kind reportKind) {
	l := t.link
	if kind == reportEnded {
		t.hasCarrierEnded = t.hasCarrierEnded || c.key == t.carrier.key
		if p := l.findRecord(c.broadcast.name, c.publication); p != nil {
			l.peer.HandleEnd(p)
		}
	} else if c.responder != nil && c.responder == t.responder {
		l.withdrawClaim(c)
		c.confirmedAt = timing.Never
		l.sendUrgentQuery(c.broadcast)
	}
}

func (t *TableTrack) applyEvidence(live report) {
	now, reported := t.link.table.GetTime(), t.chains[live.chain.ComputeKey()]
	sentAt := t.responder.dateReport(live, t.subscribedAt, now)
	if now-sentAt >= evidenceTimeout {
		return
	}
	if live.version < reported.version {
		reported.heardAt = timing.Never
	}
	// The same evidence keeps its date. An earlier one would keep a new member out of the proxy set until the next evidence.
	reported.version, reported.heardAt = live.version, max(reported.heardAt, min(sentAt-live.heardAge, t.link.getMaxHeardAt()))
	reported.reportedAt, t.reportedAt, t.deadline = now, now, now+timing.Lease
	for _, e := range reported.entries.members {
		t.renewEntry(e)
	}
	t.forwardShortestRequest(reported)
}

// renewEntry renews a claim that leads to the responder. It also renews one that its own responder does not confirm,
// since the external relay has probably changed its route. It accepts nil.
func (t *TableTrack) renewEntry(e *trackEntry) {
	if e == nil || e.chain == nil || t.link.isOverdue(e.chain.reportedAt) {
		return
	}
	c, reported := t.findClaim(e), e.chain
	switch {
	case c == nil || c.responder == nil:
		return
	case c.responder == t.responder:
		c.confirmedAt, t.externalRelays = reported.reportedAt, c.broadcast.hint.getExternalRelays()
	case t.externalRelays == nil || !t.link.isOverdue(c.confirmedAt):
		return
	}
	if !slices.Equal(reported.hops[len(reported.responderHops):], t.externalRelays) {
		reported.hops = slices.Concat(reported.responderHops, t.externalRelays)
	}
	t.link.renewClaim(c, reported.hops, t.responder.id, reported.heardAt)
}
