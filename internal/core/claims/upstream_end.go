package claims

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

func (p *Peer) encodeUpstreamEnds(encoder Encoder) {
	for ; len(p.upstreamEnds) > 0 && !encoder.IsFull(); p.upstreamEnds = p.upstreamEnds[1:] {
		encoder.AppendUpstreamEnd(p.upstreamEnds[0])
	}
	if len(p.upstreamEnds) == 0 {
		p.upstreamEnds = nil
	}
}

// endOutsideLiveSet ends a remote publication, and tells the peer that claims it unless that is sender, which may be nil.
func (p *Publication) endOutsideLiveSet(sender *Peer) {
	o := p.origin
	if peer := p.getRoute().peer; peer != nil && peer != sender {
		peer.queueUpstreamEnd(UpstreamEnd{p.GetName(), o.id, p.ID})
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
