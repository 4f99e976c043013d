package claims

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// This file is the table's adapter for relays of 7e914c8. They have no proxy sets, and lease a route through an external relay
// by proofs. A proof says that the publisher of each claim on a chain, held now or later, was heard at a time or later. It applies
// once the receiver has read the announce stream up to a barrier. The adapter converts proxy sets to proofs and back, for
// the origins whose distance says that they are behind an external relay.

// releaseRefreshAge is the age of a proof from which the peer is probed, which makes it forward the next ones at once.
const releaseRefreshAge = timing.UrgentStampAge

// releaseState is the adapter's state for one peer.
type releaseState struct {
	provenRoutes []*provenRoute
	areProofsDue bool // They do not wait for the heartbeat.
}

// provenRoute is the proxy members for the claims of one route.
type provenRoute struct {
	route             *Route
	heardAt, probedAt timing.Time
	slots             bitset.Set
	members           map[uint32]*provenMember // By slot.
}

type provenMember struct {
	lease.ProxyMember
	name          string
	publicationID uint64
}

// vouchedOrigin is an origin whose proofs are sent, or have been within a lease.
type vouchedOrigin struct {
	// vouchedAt has the latest heard time that was sent, by the key of the route.
	vouchedAt map[chain.Key]timing.Time
	// withheldAt is when a claim last had to wait for evidence.
	withheldAt timing.Time
}

func (p *Peer) isRelease() bool { return !p.leases.SupportsProxySets && !p.config.IsExternal }

// isLeasedByProofs reports whether the path through a peer can work although no stamps arrive.
func (o *origin) isLeasedByProofs(p *Peer) bool { return o.isProxiedThrough(p) && p.isRelease() }

// followProofs asks for the proofs of the routes that depend on them.
func (o *origin) followProofs() {
	for _, r := range o.routes {
		if !r.members.IsEmpty() && o.isLeasedByProofs(r.peer) {
			r.peer.getProvenRoute(r)
		}
	}
}

func (p *Peer) getProvenRoute(r *Route) *provenRoute {
	if r.proven == nil {
		r.proven = &provenRoute{route: r, heardAt: timing.Never, probedAt: timing.Never, members: map[uint32]*provenMember{}}
		p.release.provenRoutes = append(p.release.provenRoutes, r.proven)
	}
	return r.proven
}

// HandleProof applies a proof whose barrier has been passed, and reports whether its chain needs proofs. UpdateProvenRoutes must follow.
func (p *Peer) HandleProof(proof control.Proof) (isNeeded bool) {
	r, now := p.table.routesByKey[proof.Key.Extend(p.config.ID)], p.table.clock.Now
	if r == nil || r.peer != p || r.origin == nil {
		return false
	}
	if !r.origin.isLeasedByProofs(p) {
		return r.stampByProof(min(proof.HeardAt, now))
	}
	if proven := p.getProvenRoute(r); proof.HeardAt > max(proven.heardAt, now-timing.Lease) {
		proven.heardAt = min(proof.HeardAt, now)
		proven.updateMembers(r.members, true)
	}
	return true
}

// stampByProof reports whether a set of the origin is expedited. The peer hurries only its proofs. Each repeats the time
// of a stamp and follows that stamp's version on the control stream, so it stands for the stamp if it covers all members.
func (r *Route) stampByProof(heardAt timing.Time) (isExpedited bool) {
	for _, l := range r.origin.listings {
		if l.set.IsProxy || !l.set.IsExpedited() {
			continue
		}
		isExpedited = true
		if heardAt-l.set.GetHeardAt(len(r.chain)) < timing.Resolution {
			continue // A copy of the last stamp would delay the next one by timing.UrgentInterval at each hop.
		}
		knownCount := l.live.CountMembers() + l.slow.CountMembers()
		if knownCount > 0 && knownCount == l.set.CountStamped() && l.live.IsSubsetOf(r.members) && l.slow.IsSubsetOf(r.members) {
			l.set.AddStamp(heardAt, len(r.chain))
		}
	}
	return isExpedited
}

// UpdateProvenRoutes must follow each batch of the peer's claims and proofs.
func (p *Peer) UpdateProvenRoutes() {
	p.release.provenRoutes = slices.DeleteFunc(p.release.provenRoutes, func(proven *provenRoute) bool {
		r := proven.route
		if r.peer != p || r.members.IsEmpty() || !r.origin.isLeasedByProofs(p) {
			proven.updateMembers(nil, false)
			r.proven = nil
		} else if p.table.clock.Now-proven.heardAt < timing.Lease {
			proven.updateMembers(r.members, false)
		}
		return r.proven == nil
	})
	p.table.Leases.StampProxySets()
}

// updateMembers makes claimed the members. It gives the proof to the new ones, or to all if isRenewal.
func (r *provenRoute) updateMembers(claimed bitset.Set, isRenewal bool) {
	t, hops := r.route.table, r.route.chain
	changed := t.copySet(r.slots)
	if changed.ToggleAll(claimed); isRenewal {
		changed.AddAll(claimed)
	}
	r.slots.Assign(claimed)
	for slot := range changed.IterateMembers() {
		var p *Publication
		if claimed.Contains(slot) {
			p = r.route.origin.getSlot(slot)
		}
		if m := r.members[slot]; m != nil && (p == nil || p.ID != m.publicationID || p.name != m.name) {
			m.Remove()
			delete(r.members, slot)
		}
		if p == nil {
			continue
		}
		if r.members[slot] == nil {
			r.members[slot] = &provenMember{lease.ProxyMember{ID: p.computeProxyID()}, p.name, p.ID}
		}
		source := lease.ProxySource{OriginID: hops[0], PeerID: hops[len(hops)-1], HopCount: len(hops), Path: uint64(r.route.key)}
		t.Leases.RenewProxyMember(&r.members[slot].ProxyMember, source, r.heardAt)
	}
	t.releaseSet(changed)
}

// AppendProbes appends the probes that are due. A probe also subscribes to the proofs of its chain.
func (p *Peer) AppendProbes(probes []control.Probe) []control.Probe {
	now := p.table.clock.Now
	for _, r := range p.release.provenRoutes {
		if (now-r.heardAt > releaseRefreshAge || !r.route.origin.waiting.IsEmpty()) && now-r.probedAt >= timing.RetryInterval {
			r.probedAt, probes = now, append(probes, control.Probe{Key: r.route.upstreamKey, RequiredAt: now})
		}
	}
	if !p.leases.SupportsExpedite {
		for _, set := range p.leases.TakeExpeditedSets() {
			probes = p.appendExpediteProbes(probes, set.Owner.(*listing).origin)
		}
	}
	return probes
}

// appendExpediteProbes expresses an expedite request. The peer forwards the probes to a relay that expedites its stamps.
func (p *Peer) appendExpediteProbes(probes []control.Probe, o *origin) []control.Probe {
	for _, r := range o.routes {
		if r.peer == p && !r.selected.IsEmpty() {
			probes = append(probes, control.Probe{Key: r.upstreamKey, RequiredAt: p.table.clock.Now})
		}
	}
	return probes
}

func (o *origin) startVouching() {
	if o.vouched == nil {
		o.vouched = &vouchedOrigin{vouchedAt: map[chain.Key]timing.Time{}, withheldAt: timing.Never}
		o.table.vouchedOrigins = append(o.table.vouchedOrigins, o)
	}
}

// expireVouchedOrigins runs at each tick.
func (t *Table) expireVouchedOrigins() {
	t.vouchedOrigins = slices.DeleteFunc(t.vouchedOrigins, func(o *origin) bool {
		maps.DeleteFunc(o.vouched.vouchedAt, func(_ chain.Key, heardAt timing.Time) bool { return t.clock.Now-heardAt > timing.Lease })
		if t.origins[o.id] != o || !o.isProxied && len(o.vouched.vouchedAt) == 0 && !t.isFresh(o.vouched.withheldAt) {
			o.vouched = nil
		}
		return o.vouched == nil
	})
}

// AppendProofs appends a proof for each chain from a proxied origin that the peer holds claims on. It does nothing unless
// sendsStamps or the peer waits for one. The barrier of the proofs must be the whole announce stream.
func (p *Peer) AppendProofs(proofs []control.Proof, sendsStamps bool) []control.Proof {
	t := p.table
	if !p.isRelease() || !sendsStamps && !p.release.areProofsDue || t.isDraining {
		return proofs
	}
	p.release.areProofsDue = false
	for _, o := range t.vouchedOrigins {
		if t.isFresh(o.vouched.withheldAt) {
			p.queueOrigin(o, ClassStarts)
		}
		for _, e := range o.neighbors[p.column].exports {
			if e.members.Intersects(o.ended) {
				p.queueOrigin(o, ClassEnds)
			} else if heardAt := e.getVouchableTime(); o.isProxied && t.clock.Now-heardAt < timing.Lease {
				o.vouched.recordProof(e.route.key, heardAt)
				proofs = append(proofs, control.Proof{Key: e.route.key, ProvenAt: t.clock.Now, HeardAt: heardAt})
			}
		}
	}
	return proofs
}

func (v *vouchedOrigin) recordProof(key chain.Key, heardAt timing.Time) {
	if previousAt, exists := v.vouchedAt[key]; !exists || heardAt > previousAt {
		v.vouchedAt[key] = heardAt
	}
}

// getVouchableTime includes the claims that are about to be sent, which would otherwise never catch up with the proofs.
func (e *export) getVouchableTime() timing.Time {
	o := e.route.origin
	t := o.table
	covered, stale := t.copySet(e.route.selected), t.copySet(e.route.selected)
	o.removeCovered(stale, t.clock.Now-proxyFreshAge)
	covered.RemoveAll(stale)
	covered.AddAll(e.members)
	heardAt := min(o.getHeardAt(covered, chain.MaxHops-1), t.clock.Now)
	t.releaseSet(covered)
	t.releaseSet(stale)
	return heardAt
}

// withholdUnvouchedClaims removes from desired the new claims on r for which a proof that has been sent does not hold.
func (p *Peer) withholdUnvouchedClaims(r *Route, desired bitset.Set) {
	t, vouched := p.table, r.origin.vouched
	if vouched == nil || !p.isRelease() {
		return
	}
	added := t.copySet(desired)
	defer t.releaseSet(added)
	if e := p.findExport(r); e != nil {
		added.RemoveAll(e.members)
	}
	if vouchedAt, exists := vouched.vouchedAt[r.key]; exists {
		r.origin.removeCovered(added, vouchedAt)
		if desired.RemoveAll(added); !added.IsEmpty() {
			vouched.withheldAt = t.clock.Now
		}
	}
}

// requestFirstProof follows the first claim on a route.
func (p *Peer) requestFirstProof(r *Route) {
	if r.origin.isProxied && p.isRelease() {
		p.release.areProofsDue = true
		p.config.WakeControl()
	}
}

func (p *Peer) findProbedExport(key chain.Key) *export {
	if r := p.table.routesByKey[key]; r != nil && r.origin != nil && r.isConnected() && !p.table.isDraining {
		return p.findExport(r)
	}
	return nil
}

// HandleProbe reports whether the peer holds claims on the chain. It then expedites their stamps, and queues the ends that must precede a proof.
func (p *Peer) HandleProbe(key chain.Key) bool {
	e := p.findProbedExport(key)
	if e == nil {
		return false
	}
	o := e.route.origin
	p.release.areProofsDue = true
	o.expediteStamps(p.table.clock.Now - timing.RefreshAge)
	if e.members.Intersects(o.ended) {
		p.queueOrigin(o, ClassEnds)
	}
	return true
}

// AnswerProbe returns the heard time for a proof, whose barrier must be the whole announce stream. A relay of 7e914c8
// selects no route whose probe is overdue, and passes only the evidence of proofs through an external relay.
func (p *Peer) AnswerProbe(key chain.Key) (heardAt timing.Time, hasAnswer bool) {
	e := p.findProbedExport(key)
	if e == nil || e.members.Intersects(e.route.origin.ended) {
		return timing.Never, false
	}
	o := e.route.origin
	heardAt = min(e.getVouchableTime(), o.getStampedAt(len(e.route.chain)))
	if p.table.clock.Now-heardAt >= timing.Lease {
		return timing.Never, false
	}
	o.startVouching()
	o.vouched.recordProof(key, heardAt)
	return heardAt, true
}

// GetRouteStamp returns the latest stamp of the origin of a chain, or timing.Never.
func (t *Table) GetRouteStamp(key chain.Key) timing.Time {
	if r := t.routesByKey[key]; r != nil && r.origin != nil {
		return r.origin.getStampedAt(len(r.chain))
	}
	return timing.Never
}
