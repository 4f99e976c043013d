package routing

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// MayCrossExternalRelay reports whether the publication's next hop is an external relay.
func (p *Publication) MayCrossExternalRelay() bool {
	r := p.getRoute()
	return r != nil && r.peer != nil && r.peer.config.IsExternal
}

// HasLongPath reports whether the path from some origin takes at least timing.LongPathDelay. It visits each origin.
func (t *Table) HasLongPath() bool {
	for _, o := range t.origins {
		if o.parent != nil && o.tree.GetDelay() >= timing.LongPathDelay {
			return true
		}
	}
	return false
}

// IsClaimUseful reports whether a verified claim of the peer with hopCount relays would be, or remain, the route.
func (p *Peer) IsClaimUseful(claimed *Publication, hopCount int) bool {
	if claimed.IsEnded() || claimed.origin.isLocal() {
		return false
	}
	r := claimed.getRoute()
	return r == nil || r.peer == p || !r.isWorking || len(r.chain) > hopCount
}

// RefreshProof returns the evidence of a routed publication for an external relay, and expedites stamps if that is older than maxAge.
func (p *Publication) RefreshProof(maxAge time.Duration) control.Proof {
	now, heardAt := p.origin.table.clock.Now, p.GetHeardAt()
	if now-heardAt > maxAge {
		p.RequestEvidence(now - maxAge)
	}
	return control.Proof{Key: p.getRoute().key, ProvenAt: heardAt, HeardAt: heardAt}
}
