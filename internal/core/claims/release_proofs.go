package claims

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// This file is the table's adapter for relays of 7e914c8. They have no proxy sets, and lease a route through an external relay
// by proofs. A proof says that the publisher of each claim on a chain, held now or later, was heard at a time or later. It applies
// once the receiver has read the announce stream up to a barrier. The adapter converts proxy sets to proofs and back, for
// the origins whose distance says that they are behind an external relay.

// maxProbedRoutes bounds the routes of an origin while empty ones are kept for probes.
const maxProbedRoutes = 32

// releaseState is the adapter's state for one peer.
type releaseState struct {
	provenRoutes []*provenRoute
	areProofsDue bool // They do not wait for the heartbeat.
	repeatedSets []repeatedSet
}

// repeatedSet is probed again for as long as it is expedited.
type repeatedSet struct {
	set                   *lease.Set
	requestedAt, probedAt timing.Time
}

// provenRoute is the proxy members for the claims of one route.
type provenRoute struct {
	route             *route
	heardAt, probedAt timing.Time
	members           map[uint32]*provenMember // By Publication.Index.
	hasChanged        bool                     // The entries of the route have, since the last updateMembers.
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
}

func (p *Peer) isRelease() bool { return !p.leases.SupportsProxySets && !p.config.IsExternal }

// isLeasedByProofs reports whether the path through a peer can work although no stamps arrive.
func (o *origin) isLeasedByProofs(p *Peer) bool { return o.isProxiedThrough(p) && p.isRelease() }

// getUpstreamKey returns the name of the route in what its peer sends.
func (r *route) getUpstreamKey() chain.Key { return r.chain[:len(r.chain)-1].ComputeKey() }

// followProofs asks for the proofs of the routes that depend on them.
func (o *origin) followProofs() {
	for _, r := range o.routes {
		if r.entryCount > 0 && o.isLeasedByProofs(r.peer) {
			r.peer.getProvenRoute(r)
		}
	}
}

func (p *Peer) getProvenRoute(r *route) *provenRoute {
	if r.proven == nil {
		r.proven = &provenRoute{route: r, heardAt: timing.Never, probedAt: timing.Never, members: map[uint32]*provenMember{}}
		p.release.provenRoutes = append(p.release.provenRoutes, r.proven)
	}
	return r.proven
}

// HandleProof applies a proof whose barrier has been passed, and reports whether its chain needs proofs. UpdateProvenRoutes must follow.
func (p *Peer) HandleProof(proof control.Proof) (isNeeded bool) {
	r, now := p.table.routesByKey[proof.Key.Extend(p.config.ID)], p.table.clock.Now
	if r == nil || r.peer != p {
		return false
	}
	if !r.origin.isLeasedByProofs(p) {
		return r.stampByProof(min(proof.HeardAt, now))
	}
	if proven := p.getProvenRoute(r); proof.HeardAt > max(proven.heardAt, now-timing.Lease) {
		proven.heardAt = min(proof.HeardAt, now)
		proven.updateMembers()
	}
	return true
}

// stampByProof reports whether a set of the origin is expedited. The peer hurries only its proofs. Each repeats the time
// of a stamp and follows that stamp's version on the control stream, so it stands for the stamp if it covers all members.
func (r *route) stampByProof(heardAt timing.Time) (isExpedited bool) {
	o := r.origin
	for _, set := range o.sets {
		if set.IsProxy || !set.IsExpedited() {
			continue
		}
		isExpedited = true
		if heardAt-set.GetHeardAt(len(r.chain)) < timing.Resolution {
			continue // A copy of the last stamp would delay the next one by timing.UrgentInterval at each hop.
		}
		coveredCount := 0
		for _, e := range r.iterateEntries() {
			if o.cohorts[e.Cohort].hasSet(set) {
				coveredCount++
			}
		}
		if coveredCount > 0 && coveredCount == set.CountStamped() {
			set.AddStamp(heardAt, len(r.chain))
		}
	}
	return isExpedited
}

// UpdateProvenRoutes must follow each batch of the peer's claims and proofs.
func (p *Peer) UpdateProvenRoutes() {
	p.release.provenRoutes = slices.DeleteFunc(p.release.provenRoutes, func(proven *provenRoute) bool {
		r := proven.route
		if r.peer != p || r.entryCount == 0 || !r.origin.isLeasedByProofs(p) {
			proven.removeMembers(nil)
			r.proven = nil
		} else if proven.hasChanged && p.table.clock.Now-proven.heardAt < timing.Lease {
			proven.updateMembers()
		}
		return r.proven == nil
	})
	p.table.Leases.StampProxySets()
}

// removeMembers removes the members whose publications do not have the route kept, which may be nil.
func (r *provenRoute) removeMembers(kept *route) {
	for _, index := range slices.Sorted(maps.Keys(r.members)) {
		m, p := r.members[index], r.route.origin.table.GetPublication(index)
		if p == nil || p.getRoute() != kept || p.ID != m.publicationID || p.GetName() != m.name {
			m.Remove()
			delete(r.members, index)
		}
	}
}

// updateMembers gives the proof to the entries of the route, and to no others.
func (r *provenRoute) updateMembers() {
	t, hops := r.route.origin.table, r.route.chain
	if r.hasChanged {
		r.hasChanged = false
		r.removeMembers(r.route)
	}
	source := lease.ProxySource{OriginID: hops[0], PeerID: hops[len(hops)-1], HopCount: len(hops), Path: uint64(r.route.key)}
	for _, e := range r.route.iterateEntries() {
		p := t.getByHandle(e.Handle)
		if r.members[p.Index] == nil {
			r.members[p.Index] = &provenMember{lease.ProxyMember{ID: p.computeProxyID()}, p.GetName(), p.ID}
		}
		t.Leases.RenewProxyMember(&r.members[p.Index].ProxyMember, source, r.heardAt)
	}
}

// AppendProbes appends the probes that are due. A probe also subscribes to the proofs of its chain, and makes the peer forward the next ones at once.
func (p *Peer) AppendProbes(probes []control.Probe) []control.Probe {
	now := p.table.clock.Now
	for _, r := range p.release.provenRoutes {
		if (now-r.heardAt > timing.UrgentStampAge || r.route.origin.countWaits() > 0) && now-r.probedAt >= timing.RetryInterval {
			r.probedAt, probes = now, append(probes, control.Probe{Key: r.route.getUpstreamKey(), RequiredAt: now})
		}
	}
	if p.leases.SupportsExpedite {
		return probes
	}
	for _, set := range p.takeProbedSets() { // The peer forwards the probes to a relay that expedites its stamps.
		for _, r := range set.Owner.(*origin).routes {
			if r.peer == p && r.isInUse() {
				probes = append(probes, control.Probe{Key: r.getUpstreamKey(), RequiredAt: now})
			}
		}
	}
	return probes
}

// takeProbedSets returns the expedited sets whose probes are due. An origin of 7e914c8 passes on a publisher's answer between its
// ticks only for a probe, and a lost proof blocks the next ones until later packets reveal the loss. A long path has no time
// for either wait, so a mesh that has one repeats its probes in each stamp round.
func (p *Peer) takeProbedSets() []*lease.Set {
	t, state, sets := p.table, &p.release, p.leases.TakeExpeditedSets()
	now := t.clock.Now
	state.repeatedSets = slices.DeleteFunc(state.repeatedSets, func(r repeatedSet) bool { return t.isLate || r.set.IsRemoved() || !r.set.IsExpedited() })
	if len(sets) > 0 && !t.isLate && t.HasLongPath() {
		for _, set := range sets {
			if !slices.ContainsFunc(state.repeatedSets, func(r repeatedSet) bool { return r.set == set }) {
				state.repeatedSets = append(state.repeatedSets, repeatedSet{set: set, requestedAt: now, probedAt: timing.Never})
			}
		}
	}
	for index := range state.repeatedSets {
		r := &state.repeatedSets[index]
		requestIndex := slices.Index(sets, r.set)
		isDue := requestIndex >= 0 || now-r.probedAt >= timing.Resolution
		if r.set.Owner.(*origin).hasSlowMember() {
			// A probe makes such an origin stamp, which can pass the last answer of a slow publisher. That becomes
			// live again only after a round trip without one, so a lasting request leaves such pauses.
			isDue = requestIndex >= 0 && (now-r.requestedAt < timing.FreshAge || now-r.probedAt >= timing.SlowPublisherAge)
		}
		if requestIndex >= 0 {
			sets = slices.Delete(sets, requestIndex, requestIndex+1)
		}
		if isDue {
			r.probedAt, sets = now, append(sets, r.set)
		}
	}
	return sets
}

func (o *origin) hasSlowMember() bool {
	return slices.ContainsFunc(o.cohorts, func(c cohort) bool {
		return c.memberCount > 0 && slices.ContainsFunc(c.listings, func(l listing) bool { return l.isSlow })
	})
}

// RepeatsProbes reports whether AppendProbes should be called in the next stamp round.
func (p *Peer) RepeatsProbes() bool { return len(p.release.repeatedSets) > 0 }

func (o *origin) startVouching() {
	if o.vouched == nil {
		o.vouched = &vouchedOrigin{vouchedAt: map[chain.Key]timing.Time{}}
		o.table.vouchedOrigins = append(o.table.vouchedOrigins, o)
	}
}

// expireVouchedOrigins runs at each tick.
func (t *Table) expireVouchedOrigins() {
	t.vouchedOrigins = slices.DeleteFunc(t.vouchedOrigins, func(o *origin) bool {
		maps.DeleteFunc(o.vouched.vouchedAt, func(_ chain.Key, heardAt timing.Time) bool { return t.clock.Now-heardAt > timing.Lease })
		isWithholding := slices.ContainsFunc(o.cursors, func(c *cursor) bool { return len(c.withheld) > 0 })
		if t.origins[o.id] != o || !o.isProxied && len(o.vouched.vouchedAt) == 0 && !isWithholding {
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
		c := o.neighbors[p.column].cursor
		if c == nil {
			continue
		}
		c.retryWithheldClaims()
		for _, r := range o.routes {
			if !o.isProxied || !c.mayHoldRoute(r) || c.sendEndsFirst() {
				continue
			}
			if heardAt := c.getVouchableTime(r); t.clock.Now-heardAt < timing.Lease {
				o.vouched.recordProof(r.key, heardAt)
				proofs = append(proofs, control.Proof{Key: r.key, ProvenAt: t.clock.Now, HeardAt: heardAt})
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

// mayHoldRoute reports whether the peer can have a claim on the chain of a route that works.
func (c *cursor) mayHoldRoute(r *route) bool {
	return r.isConnected() && (c.key == r.key || c.isMixed && c.holdsClaims() && r.chain.CanExport(c.peer.config.ID))
}

// mayBeProbed keeps an empty route while a peer's claims are being moved away from it.
func (r *route) mayBeProbed() bool {
	o := r.origin
	isMoving := func(c *cursor) bool {
		return (c.backlog != nil || o.isChanged || !o.deferredEnds.IsEmpty()) && c.peer.isRelease() && c.mayHoldRoute(r)
	}
	if len(o.routes) > maxProbedRoutes || !slices.ContainsFunc(o.cursors, isMoving) {
		return false
	}
	o.ScheduleReview(o.table.clock.Now)
	return true
}

// sendEndsFirst reports whether the peer may hold the claim of a publication that has ended, and then queues that end.
func (c *cursor) sendEndsFirst() bool {
	c.origin.releaseEnds(ClassEnds)
	return c.hasEnds()
}

// getVouchableTime returns the oldest evidence of the claims that the peer may hold on r. It includes the
// claims that are about to be sent, which would otherwise never catch up with the proofs.
func (c *cursor) getVouchableTime(r *route) timing.Time {
	o, now := c.origin, c.origin.table.clock.Now
	vouchableAt := now
	for index := range o.cohorts {
		heardAt := o.cohorts[index].getHeardAt(chain.MaxHops - 1)
		for position := 0; position < len(o.log.Entries) && heardAt < vouchableAt && o.cohorts[index].memberCount > 0; position++ {
			e := &o.log.Entries[position]
			if int(e.Cohort) == index && e.Route != 0 && (e.Route == r.slot && now-heardAt <= proxyFreshAge || c.mayHoldEntry(uint32(position), r)) {
				vouchableAt = heardAt
			}
		}
	}
	return vouchableAt
}

// mayHoldEntry reports whether the peer can have the claim of an entry on the chain of r.
func (c *cursor) mayHoldEntry(position uint32, r *route) bool {
	e := &c.origin.log.Entries[position]
	if _, isWithheld := c.withheld[e.Handle]; isWithheld || position >= c.next {
		return false
	}
	if current := c.origin.getRoute(e.Route); current == r || current.isOffered(e) && c.getAction(current) == actionKeep {
		return true
	}
	if c.backlog != nil {
		for _, spans := range c.backlog.listSpans() {
			if spans.HasPosition(position) {
				return true
			}
		}
	}
	return false
}

// getVouchedAt returns the evidence that a further claim on r needs, since the peer may apply an earlier proof to it.
func (c *cursor) getVouchedAt(r *route) timing.Time {
	if vouched := c.origin.vouched; vouched != nil && c.peer.isRelease() {
		if vouchedAt, exists := vouched.vouchedAt[r.key]; exists {
			return vouchedAt
		}
	}
	return timing.Never
}

// mayVouchForAll reports whether all claims may move to r. The first proof is then due.
func (c *cursor) mayVouchForAll(r *route) bool {
	c.requestFirstProof(r)
	vouchedAt := c.getVouchedAt(r)
	return vouchedAt == timing.Never ||
		!slices.ContainsFunc(c.origin.cohorts, func(members cohort) bool {
			return members.memberCount > 0 && members.getHeardAt(chain.MaxHops) < vouchedAt
		})
}

func (c *cursor) requestFirstProof(r *route) {
	if p := c.peer; c.origin.isProxied && c.key != r.key && p.isRelease() {
		p.release.areProofsDue = true
		p.config.WakeControl()
	}
}

// withholdClaim reports whether a proof that has been sent does not hold for e, and then withdraws any previous claim.
func (x *exporter) withholdClaim(e *names.Entry) bool {
	o := x.origin
	if o.vouched == nil {
		return false
	}
	if o.cohorts[e.Cohort].getHeardAt(chain.MaxHops) >= x.getVouchedAt(x.route) {
		delete(x.withheld, e.Handle)
		x.requestFirstProof(x.route)
		return false
	}
	if _, isWithheld := x.withheld[e.Handle]; !isWithheld {
		addKey(&x.withheld, e.Handle)
		x.encodeWithdrawal(o.table.getByHandle(e.Handle))
	}
	return true
}

func (c *cursor) retryWithheldClaims() {
	for handle := range c.withheld {
		if p := c.origin.table.GetPublication(handle - 1); p != nil && p.origin == c.origin && p.IsRouted() {
			c.repeatClaims(p.position, p.position+1)
		} else {
			delete(c.withheld, handle)
		}
	}
}

// findProbedRoute returns nil unless the peer may hold claims on the chain.
func (p *Peer) findProbedRoute(key chain.Key) (*route, *cursor) {
	if r := p.table.routesByKey[key]; r != nil && !p.table.isDraining {
		if c := r.origin.neighbors[p.column].cursor; c != nil && c.mayHoldRoute(r) {
			return r, c
		}
	}
	return nil, nil
}

// HandleProbe reports whether the peer holds claims on the chain. It then expedites their stamps, and queues the ends that must precede a proof.
func (p *Peer) HandleProbe(key chain.Key) bool {
	r, c := p.findProbedRoute(key)
	if r != nil {
		p.release.areProofsDue = true
		r.origin.expediteStamps(p.table.clock.Now - timing.RefreshAge)
		c.sendEndsFirst()
	}
	return r != nil
}

// AnswerProbe returns the heard time for a proof, whose barrier must be the whole announce stream. A relay of 7e914c8
// selects no route whose probe is overdue, and passes only the evidence of proofs through an external relay.
func (p *Peer) AnswerProbe(key chain.Key) (heardAt timing.Time, hasAnswer bool) {
	r, c := p.findProbedRoute(key)
	if r == nil || c.sendEndsFirst() {
		return timing.Never, false
	}
	o := r.origin
	heardAt = min(c.getVouchableTime(r), o.getStampedAt(len(r.chain)))
	if p.table.clock.Now-heardAt >= timing.Lease {
		return timing.Never, false
	}
	o.startVouching()
	o.vouched.recordProof(key, heardAt)
	return heardAt, true
}

// GetRouteStamp returns the latest stamp of the origin of a chain, or timing.Never.
func (t *Table) GetRouteStamp(key chain.Key) timing.Time {
	if r := t.routesByKey[key]; r != nil {
		return r.origin.getStampedAt(len(r.chain))
	}
	return timing.Never
}
