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
	return lease.GetProxyID(ComputePublicationKey(p.GetName(), p.ID))
}

func (o *origin) hasProxySet() bool { return o.byProxyID != nil }

// updateProxyIndex follows each change of the origin's sets.
func (o *origin) updateProxyIndex() {
	if !slices.ContainsFunc(o.sets, func(set *lease.Set) bool { return set.IsProxy }) {
		o.byProxyID = nil
	} else if o.byProxyID == nil {
		o.byProxyID = map[uint64]*Publication{}
		for _, e := range o.log.Entries {
			if p := o.table.getByHandle(e.Handle); p != nil {
				o.byProxyID[p.computeProxyID()] = p
			}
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
	for _, set := range o.sets {
		if member := set.FindMember(id); member != nil && set.IsProxy {
			p.setState(set, member.State)
		}
	}
}

func (o *origin) removeFromProxySets(p *Publication) {
	if o.hasProxySet() {
		delete(o.byProxyID, p.computeProxyID())
	}
}

func (o *origin) handleProxyMemberChange(set *lease.Set, member *lease.Member) {
	switch p := o.byProxyID[member.ID]; {
	case p != nil:
		p.setState(set, member.State)
		if o.requestReview(); p.cancelWait() || p.HasSiblings() { // See IsReplacedAtBorders.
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

// GetEvidenceGate returns the time from which evidence shows that the publisher was alive at the gate.
func (p *Publication) GetEvidenceGate() timing.Time {
	if p.GetGate() != timing.Never && p.origin.hasProxySet() && !p.HasUniqueID() {
		return p.GetGate() + foreignGateMargin
	}
	return p.GetGate()
}

// IsReplacedAtBorders reports whether no border verifies the publication any more, but one verifies another publisher of its name
// at the same origin. An external relay states no departure, and offers one publisher at a time, so that is its successor.
func (p *Publication) IsReplacedAtBorders() bool {
	successor := p.findSuccessorAtBorders()
	return successor != nil && successor.GetHeardAt() >= p.GetHeardAt()
}

// AwaitReplacementAtBorders asks for Listener.HandleChange once a stamp makes IsReplacedAtBorders true.
// The first evidence of a successor, which is a query's, is older than the last one of a probed predecessor.
func (p *Publication) AwaitReplacementAtBorders() {
	if successor := p.findSuccessorAtBorders(); successor != nil {
		successor.AwaitEvidence(p.GetHeardAt())
	}
}

// findSuccessorAtBorders returns the candidate of IsReplacedAtBorders that has the newest evidence, or nil.
func (p *Publication) findSuccessorAtBorders() (found *Publication) {
	if !p.origin.hasProxySet() || p.HasUniqueID() || p.isListed() {
		return nil
	}
	for successor := range p.IterateSiblings() {
		isStandby := successor.origin == p.origin && successor.ID < p.ID // A higher ID takes over by itself.
		if isStandby && successor.IsRouted() && successor.isListed() && (found == nil || successor.GetHeardAt() > found.GetHeardAt()) {
			found = successor
		}
	}
	return found
}

func (p *Publication) isListed() bool {
	return !p.IsEnded() && slices.ContainsFunc(p.getCohort().listings, func(l listing) bool { return !l.isSlow })
}
