package routing

import "time"

// This file serves links to external relays, which carry neither proofs nor probes.

// FindShown returns the record of the publication that is shown for name, or 0.
func (t *Table) FindShown(name []byte) Index { return t.findShown(t.FindName(name)) }

// IsEnded reports whether the record is a tombstone.
func (t *Table) IsEnded(index Index) bool { return t.getRecord(index).flags&flagEnded != 0 }

// RefreshRouteProof returns the proof of a routed record's chain, and probes the
// chain if that is older than maxAge.
func (t *Table) RefreshRouteProof(index Index, maxAge time.Duration) Proof {
	c := t.chains[t.getRecord(index).chain]
	if t.now-c.provenAt > maxAge && t.now-c.probedAt >= probeInterval {
		t.requestProof(c, t.now-maxAge/2)
	}
	return Proof{Key: c.key, ProvenAt: c.provenAt, HeardAt: c.heardAt}
}

// IsRouted reports whether the record has a selected route.
func (t *Table) IsRouted(index Index) bool { return t.getRecord(index).chain != 0 }

// IsClaimUseful reports whether a proven claim of the peer with hopCount relays
// would be, or remain, the record's route.
func (p *Peer) IsClaimUseful(index Index, hopCount int) bool {
	r := p.table.getRecord(index)
	if r.flags&(flagEnded|flagLocal) != 0 {
		return false
	}
	selected := p.table.chains[r.chain]
	return selected == nil || selected.peer == p || selected.isStale || len(selected.hops) > hopCount
}

// GetProofKey returns the Proof.Key that Peer.HandleProof expects for the path, unless it was refused.
func (path Path) GetProofKey() (key uint64, isAccepted bool) {
	if path.refusal != RefusalNone {
		return 0, false
	}
	return path.chain.upstreamKey, true
}
