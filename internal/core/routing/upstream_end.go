package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// An end is final for a name and an ID, at relays and at clients. It can reach a publication whose publisher has not left:
// another origin has minted the same ID, or a second process of the origin has ended its live set. Such an end is
// therefore passed up the route, and an origin that still has the publication gives it a new ID.
//
// A live successor passes no gate, although the publisher may have left since it was last heard. The new ID therefore needs later evidence.

// UpstreamEnd is the end of a publication for a peer that claims it.
type UpstreamEnd struct {
	Name         string
	OriginID, ID uint64
}

func (p *Peer) queueUpstreamEnd(end UpstreamEnd) {
	if len(p.upstreamEnds) < p.table.config.MaxBroadcasts {
		p.upstreamEnds = append(p.upstreamEnds, end)
		p.config.WakeAnnounce(ClassStarts)
	}
}

// encodeUpstreamEnds omits an end if the peer holds a claim of that name and ID, whose own end has the same effect.
func (p *Peer) encodeUpstreamEnds(encoder Encoder) {
	for ; len(p.upstreamEnds) > 0 && !encoder.IsFull(); p.upstreamEnds = p.upstreamEnds[1:] {
		end, holdsClaim := p.upstreamEnds[0], false
		for sibling := range p.table.FindName([]byte(end.Name)).IterateSiblings() {
			if sibling.ID == end.ID && !holdsClaim {
				_, holdsClaim = p.FindExportedChain(sibling)
			}
		}
		if !holdsClaim {
			encoder.AppendUpstreamEnd(end)
		}
	}
	if len(p.upstreamEnds) == 0 {
		p.upstreamEnds = nil
	}
}

// endOutsideLiveSet ends a remote publication, and tells the peer that claims it unless that is sender, which may be nil.
func (p *Publication) endOutsideLiveSet(sender *Peer) {
	o := p.origin
	if index := slices.IndexFunc(o.routes, func(r *Route) bool { return r.peer != nil && r.hasMember(p) }); index >= 0 && o.routes[index].peer != sender {
		o.routes[index].peer.queueUpstreamEnd(UpstreamEnd{p.Name, o.id, p.ID})
	}
	o.endPublication(p, false)
}

// endTwins is part of each end, so that no twin starts with the ID that has just ended.
func (p *Publication) endTwins() {
	for twin := range p.IterateTwins() {
		if !twin.IsEnded() && !twin.origin.isLocal() {
			twin.endOutsideLiveSet(nil)
		}
	}
}

// isAwaitingEvidence reports whether a new ID of p would start on evidence from before endedAt. One of a silent publisher does not start. It accepts nil.
func (p *Publisher) isAwaitingEvidence(endedAt timing.Time) bool {
	return p != nil && p.state != lease.Silent && p.heardAt < endedAt
}

// replaceEndedIncarnation precedes any output. If another process of this relay has ended its live set, all local publications move to a new one.
func (t *Table) replaceEndedIncarnation() {
	if !t.Leases.IsLocalSetEnded() || t.isDraining || t.hasStoppedRenewals || t.clock.Now < t.nextIncarnationAt || !t.Leases.ReplaceLocalSet(t.random.Uint64()) {
		return
	}
	t.nextIncarnationAt = t.clock.Now + timing.IncarnationInterval
	for _, publisher := range t.publishers {
		// A relay that gets the final version from this one gets the new IDs with it, and applies no gate. A publisher that
		// has lost this relay's address to the other process has been without input for that process's timing.RestartGrace.
		if t.clock.Now-max(publisher.heardAt, publisher.inputAt) >= timing.RestartGrace+t.pingDelay {
			publisher.state = lease.Silent
		}
		for _, publication := range slices.Clone(publisher.publications) {
			// The new ID cannot wait for the publisher's next answer: a relay that has forgotten the old one would start that meanwhile.
			t.replaceIfLocal(publication, t.clock.Now)
		}
	}
}
