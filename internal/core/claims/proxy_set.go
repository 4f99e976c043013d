package claims

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// proxyFreshAge replaces timing.FreshAge for an origin with a proxy set. The evidence for a foreign publisher is
// over a second old at the border, so it would never be fresh at the end of a long path.
const proxyFreshAge = timing.Lease - 3*timing.Tick

// foreignGateMargin is how much later than its last packet a foreign publisher can count as heard. Its relay offers it until an idle timeout.
const foreignGateMargin = 400 * time.Millisecond

// proxyState is the part of an origin that concerns routes through external relays.
type proxyState struct {
	// byProxyID has all publications while the origin has a proxy set, and is nil otherwise.
	byProxyID map[uint64]*Publication
	vouched   *vouchedOrigin
	isProxied bool // A path in use crosses an external relay.
}

// ComputePublicationKey returns the key under which table tracks and proxy sets list a publication. It is part of the wire protocol.
func ComputePublicationKey(name string, id uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(name), id))
	return binary.BigEndian.Uint64(sum[:])
}

func (p *Publication) computeProxyID() uint64 {
	return lease.GetProxyID(ComputePublicationKey(p.name, p.ID))
}

func (o *origin) hasProxySet() bool { return o.byProxyID != nil }

// updateProxyIndex follows each change of the origin's listings.
func (o *origin) updateProxyIndex() {
	if !slices.ContainsFunc(o.listings, func(l *listing) bool { return l.set.IsProxy }) {
		o.byProxyID = nil
	} else if o.byProxyID == nil {
		o.byProxyID = map[uint64]*Publication{}
		for slot := range o.allocated.IterateMembers() {
			o.byProxyID[o.getSlot(slot).computeProxyID()] = o.getSlot(slot)
		}
	}
}

// addToProxySets applies the proxy sets that have overtaken the first claim of p.
func (o *origin) addToProxySets(p *Publication) {
	if !o.hasProxySet() {
		return
	}
	id := p.computeProxyID()
	o.byProxyID[id] = p
	for _, l := range o.listings {
		if member := l.set.FindMember(id); member != nil && l.set.IsProxy {
			l.setState(p, member.State)
		}
	}
}

func (o *origin) removeFromProxySets(p *Publication) {
	if o.hasProxySet() {
		delete(o.byProxyID, p.computeProxyID())
	}
}

func (l *listing) handleProxyMemberChange(member *lease.Member) {
	o := l.origin
	switch p := o.byProxyID[member.ID]; {
	case p != nil:
		l.setState(p, member.State)
		if o.requestSelection(); o.cancelWait(p.slot) || p.HasSiblings() { // See IsReplacedAtBorders.
			o.table.reportChange(p)
		}
	case member.State.IsStamped():
		o.awaitClaims()
	}
}

// isFresh reports whether a publication of the origin may start on evidence from heardAt.
func (o *origin) isFresh(heardAt timing.Time) bool {
	return o.table.isFresh(heardAt) || o.hasProxySet() && o.table.clock.Now-heardAt < proxyFreshAge
}

// IsFresh reports whether the publication may start on evidence from heardAt.
func (p *Publication) IsFresh(heardAt timing.Time) bool { return p.origin.isFresh(heardAt) }

// GetEvidenceGate returns the time from which evidence shows that the publisher was alive at Gate.
func (p *Publication) GetEvidenceGate() timing.Time {
	if p.gate != timing.Never && p.origin.hasProxySet() && !p.HasUniqueID() {
		return p.gate + foreignGateMargin
	}
	return p.gate
}

// IsReplacedAtBorders reports whether no border verifies the publication any more, but one verifies another publisher of its name
// at the same origin. An external relay states no departure, and offers one publisher at a time, so that is its successor.
func (p *Publication) IsReplacedAtBorders() bool {
	if !p.origin.hasProxySet() || p.HasUniqueID() || p.isListed() {
		return false
	}
	for successor := range p.IterateSiblings() {
		isStandby := successor.origin == p.origin && successor.ID < p.ID // A higher ID takes over by itself.
		if isStandby && successor.IsRouted() && successor.isListed() && successor.GetHeardAt() >= p.GetHeardAt() {
			return true
		}
	}
	return false
}

func (p *Publication) isListed() bool {
	return slices.ContainsFunc(p.origin.listings, func(l *listing) bool { return l.live.Contains(p.slot) })
}
