package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// A proof is the lease of a route through a peer without stamps, and the answer to a probe.
// Its invariant: each claim that is held on the chain, now or later, was live at its origin at
// provenAt or later, and its publisher was heard at heardAt or later.

// driftTolerance is how much earlier than requested the clocks along a chain may date a probe's answer.
const driftTolerance = 20 * time.Millisecond

// probeLifetime is the time after which a probe that has not been repeated is no longer awaited.
const probeLifetime = 2 * timing.ProbeInterval

// longChainLength is the number of relays whose waits for heartbeats leave a lease too little time to outlast a short outage.
const longChainLength = 9

// unstampedRefreshAge replaces timing.RefreshAge behind 0556bc2, where a lease can be that old without any
// fault. The rest of the lease covers a cut of 2.5 s, the tick at which the probe leaves, and the next frame.
const unstampedRefreshAge = timing.Lease - 2500*time.Millisecond - timing.Tick - timing.Resolution

// maxCandidates is the number of an origin's routes that are probed to replace the one in use. At a gateway, a late proof would otherwise cause a probe on each link.
const maxCandidates = 8

type proofState struct {
	provenAt, heardAt timing.Time   // As received.
	renewedAt         timing.Time   // When heardAt last advanced.
	renewalAge        time.Duration // The age of the lease just before that.
	// vouchableAt is the heard time that this relay can send, from proofs or stamps, and vouchedAt the latest that it has sent.
	vouchableAt, vouchedAt timing.Time

	probedAt  timing.Time
	probedFor timing.Time // The time that the last probe required.
	// probingSince is the time of the last probe that was sent while all earlier ones were answered.
	probingSince     timing.Time
	unfollowedAt     timing.Time
	refreshCheckedAt timing.Time // See Publication.RequestEvidence.
	isProbeDue       bool
	isFollowing      bool // The peer pushes the chain's proofs.
	isWorking        bool // hasFreshEvidence, as of the last selection.
}

func newProofState(vouchedAt timing.Time) proofState {
	const never = timing.Never
	return proofState{provenAt: never, heardAt: never, renewedAt: never, vouchableAt: never, vouchedAt: vouchedAt, probedAt: never, probedFor: never, unfollowedAt: never, refreshCheckedAt: never}
}

// HandleProof applies a proof. The caller must first have applied every update that precedes its barrier.
func (p *Peer) HandleProof(proof control.Proof) {
	if r := p.findRoute(proof.Key); r != nil {
		r.isFollowing = r.isFollowing || r.table.clock.Now-r.unfollowedAt > probeLifetime
		r.improveProof(proof.ProvenAt, proof.HeardAt)
	}
}

func (r *Route) improveProof(provenAt, heardAt timing.Time) {
	now := r.table.clock.Now
	if now-heardAt >= timing.Lease {
		return // A relay of the chain is draining, or cannot hear its peer. That answers no probe.
	}
	if heardAt > r.heardAt {
		r.renewedAt, r.renewalAge = now, now-r.heardAt
	}
	r.provenAt, r.heardAt = max(r.provenAt, min(provenAt, now)), max(r.heardAt, min(heardAt, now))
	switch {
	case r.origin == nil:
	case r.provesCheaperPath():
		r.origin.requestTreeReview()
		r.origin.handleNewEvidence()
	case r.isRedundant() && !r.wasProbedRecently():
		r.setFollowing(false)
	case r.isRoutineRenewal():
		r.origin.queueProofs()
	default:
		r.origin.handleNewEvidence()
	}
}

// provesCheaperPath reports whether an external relay, whose proofs take the place of distances, may have to become the parent.
func (r *Route) provesCheaperPath() bool {
	o, p := r.origin, r.peer
	return p != nil && p.config.IsExternal && p != o.parent && o.getPathThrough(p).compareCost(o.path) < 0
}

// isRoutineRenewal reports whether a new proof only extends the lease of a working route, which the scheduled reviews will see.
// A review for each proof of each origin would take a quarter of a relay's CPU time in a mixed mesh.
func (r *Route) isRoutineRenewal() bool {
	o := r.origin
	return r.isWorking && !r.isDoubted && !r.selected.IsEmpty() && !r.wasProbedRecently() &&
		!o.isLeasedPath && !o.isSelectionDue && !o.isTreeDue && !o.hasUnappliedEnds && !o.needsBackups && o.waiting.IsEmpty()
}

func (r *Route) wasProbedRecently() bool { return r.table.clock.Now-r.probedAt <= probeLifetime }

func (r *Route) isProbePending() bool {
	return r.wasProbedRecently() && r.provenAt < r.probedFor-driftTolerance
}

// isProbeOverdue allows the round trip to the origin. While probes overlap, it runs from the one after the last that was answered.
func (r *Route) isProbeOverdue() bool {
	clock := r.table.clock
	timeout := timing.ProbeInterval + 2*r.origin.getDelay()
	answeredProbeAt := r.provenAt + min(r.probedAt-r.probedFor, timing.ProbeInterval)
	return r.isProbePending() && !r.isDelayedByOverload() && clock.GetWaitDuration(max(r.probingSince, answeredProbeAt+timing.Tick)) >= timeout
}

// getHeardAt returns the latest evidence for all selected members.
func (r *Route) getHeardAt() timing.Time {
	return max(r.heardAt, r.origin.getHeardAt(r.selected, chain.MaxHops, false))
}

// getStampedAt returns the latest stamp for all members that a live set covers, or timing.Never if there are none. A claim
// that has overtaken its live set, or whose publisher is silent, says nothing against the route of the others.
func (r *Route) getStampedAt() timing.Time {
	stamped := r.table.copySet(nil)
	defer func() { r.table.releaseSet(stamped) }()
	for _, covered := range r.origin.iterateEvidence(len(r.chain), false) {
		stamped.AddAll(covered)
	}
	if stamped.RetainAll(r.members); stamped.IsEmpty() && !r.members.IsEmpty() {
		return timing.Never
	}
	return r.origin.getHeardAt(stamped, len(r.chain), false)
}

// hasFreshEvidence also requires evidence from after the last loss, unless the route is in use.
func (r *Route) hasFreshEvidence() bool {
	stampedAt := r.getStampedAt()
	return r.isConnected() && !r.isProbeOverdue() && !r.hasEvidenceStopped() &&
		(r.table.isFresh(max(r.heardAt, stampedAt)) || r.isDelayedByOverload() || r.hasSteadyForeignLease()) &&
		(!r.selected.IsEmpty() || max(r.provenAt, stampedAt) >= r.origin.lostAt-driftTolerance)
}

// requestProof probes the chain, unless a recent probe already asks for as much.
func (r *Route) requestProof(requiredAt timing.Time) {
	p, now := r.peer, r.table.clock.Now
	if r.provenAt >= requiredAt || p == nil || p.isSuspended || p.config.IsExternal {
		return
	}
	// A probe subscribes to the chain, so pushed proofs answer the ones that overload suppresses.
	if (requiredAt <= r.probedFor || r.table.isShortOfCPU) && now-r.probedAt < timing.ProbeInterval {
		return
	}
	if !r.isProbePending() {
		r.probingSince = now
	}
	r.probedAt, r.probedFor, r.isFollowing = now, max(r.probedFor, requiredAt), true
	if !r.isProbeDue {
		r.isProbeDue, p.dueProbes = true, append(p.dueProbes, r)
		r.table.statistics.ProbeCount++
		p.config.WakeControl()
	}
}

// refreshProof probes at most once per timing.ProbeInterval.
func (r *Route) refreshProof(requiredAt timing.Time) {
	if r.table.clock.Now-r.probedAt >= timing.ProbeInterval {
		r.requestProof(requiredAt)
	}
}

// RequestEvidence probes the publication's route if the evidence that arrives unasked would not pass gate in time.
func (p *Publication) RequestEvidence(gate timing.Time) {
	r := p.getRoute()
	if r == nil {
		return
	}
	if t := r.table; !t.isFresh(gate) { // The request then depends only on the route, and visits all of its members.
		if r.refreshCheckedAt == t.clock.Now {
			return
		}
		r.refreshCheckedAt = t.clock.Now
	}
	r.requestEvidence(gate)
}

func (r *Route) requestEvidence(gate timing.Time) {
	if clock := r.table.clock; r.table.isFresh(gate) {
		r.requestProof(max(gate, clock.TickedAt))
	} else if r.needsRefresh() {
		r.refreshProof(clock.TickedAt)
	}
}

// isStamped reports whether stamps follow the route all the way, so that proofs would add nothing.
func (r *Route) isStamped() bool {
	return r.origin.isLeasedPath && (r.peer == nil || r.peer.leases != nil) && r.origin.getHeardAt(r.selected, chain.MaxHops, false) != timing.Never
}

// needsRefresh reports whether old evidence is worth a probe. On a short path with stamps it means
// overload, to which probes would add. The first proof of a route follows its first claim unasked.
func (r *Route) needsRefresh() bool {
	return r.selectedAt < r.table.clock.TickedAt && (!r.isStamped() || r.origin.getDelay() >= timing.LongPathDelay)
}

// reviewProofs asks for the proofs that stamps do not replace, and queues those that peers follow.
func (o *origin) reviewProofs() {
	now := o.table.clock.Now
	if !o.isLeasedPath {
		o.table.unleasedPathAt = now
	}
	var best *Route // The most preferred route that is in use and works.
	isObserved, candidateCount := !o.waiting.IsEmpty(), 0
	for _, r := range o.routes {
		if r.members.IsEmpty() {
			r.setFollowing(false)
			continue
		}
		if !r.selected.IsEmpty() {
			if r.reviewSelected(); best == nil && r.isWorking {
				best = r
			}
		}
		// A route that would be selected if it had evidence needs a proof.
		isCandidate := r.isConnected() && !r.members.IsSubsetOf(r.selected) &&
			(best == nil || best == r || !r.members.IsSubsetOf(o.routed) || o.comparePreference(r, best) < 0 || r.replacesOtherPeer())
		if isCandidate {
			if candidateCount++; candidateCount <= r.getCandidateLimit() && (r.selected.IsEmpty() || now-o.progressAt >= timing.Tick) {
				r.refreshProof(max(o.lostAt, o.table.clock.TickedAt))
			}
			o.isSelectionDue, isObserved = true, true
			o.scheduleReview(now)
		} else if r.selected.IsEmpty() && !r.wasProbedRecently() {
			r.setFollowing(false)
		}
	}
	o.queueProofs()
	for _, l := range o.listings {
		l.set.IsObserved = isObserved || o.hasFollowers || o.isAwaitingStamp
	}
}

// replacesOtherPeer reports whether r is the supplier's, and is preferred for a member whose route uses another peer.
// A supplier of 0556bc2 selects per name, so the most preferred route in use need not have that member.
func (r *Route) replacesOtherPeer() bool {
	o := r.origin
	return r.peer == o.supplier && slices.ContainsFunc(o.routes, func(other *Route) bool {
		return other.peer != r.peer && other.selected.Intersects(r.members) && o.comparePreference(r, other) < 0
	})
}

// getCandidateLimit spares the peers while all proofs are late. A probe makes a relay of 0556bc2 review its whole table.
func (r *Route) getCandidateLimit() int {
	if r.table.hadLateProofs() && r.members.IsSubsetOf(r.origin.routed) {
		return 1
	}
	return maxCandidates
}

// reviewSelected keeps the lease of a route in use.
func (r *Route) reviewSelected() {
	o, now := r.origin, r.table.clock.Now
	if r == r.table.localRoute {
		r.isWorking = true
		return
	}
	if r.isDoubted && r.getHeardAt() > r.doubtedAt {
		r.isDoubted, r.isCutOff = false, false
		o.queueExports(ClassStarts)
	} else if r.isDoubted {
		o.scheduleReview(now)
	}
	if o.hasFollowers && len(o.listings) > 0 && r.hasSelectedSilentMember() {
		o.requestSelection()
	}
	r.setFollowing(!r.isStamped() || r.wasProbedRecently())
	if r.isFollowing || len(o.routes) > 1 || r.needsRefresh() {
		heardAt, maxAge := r.heardAt, timing.RefreshAge
		switch {
		case !o.lacksLeases(r.peer): // Otherwise stamps have taken another path, and do not help the relays of this one.
			heardAt = max(heardAt, o.getHeardAt(r.selected, len(r.chain), false))
		case len(r.chain) >= longChainLength || o.getDelay() >= timing.LongPathDelay:
			maxAge = timing.EarlyRefreshAge
		case !r.peer.config.IsExternal && !r.table.isShortOfCPU:
			maxAge = unstampedRefreshAge
		}
		refreshAt, isDeferred := heardAt+maxAge, r.table.isFresh(heardAt) && r.isDelayedByOverload()
		if o.scheduleReview(refreshAt); now >= refreshAt && !isDeferred && r.needsRefresh() {
			r.refreshProof(now - timing.ProbeInterval)
		}
	}
	if o.hasDetour && r.isWorking {
		o.scheduleReview(max(r.getStampedAt(), r.heardAt) + timing.FreshAge)
	}
	if isWorking := r.hasFreshEvidence(); isWorking != r.isWorking {
		if r.isWorking = isWorking; len(o.routes) > 1 {
			o.requestSelection()
		}
	}
}

// maxDueSubscriptions bounds the queue of a peer that does not read. A lost change costs only a probe or some unused proofs.
const maxDueSubscriptions = 1 << 14

func (r *Route) setFollowing(isFollowing bool) {
	if p := r.peer; r.isFollowing != isFollowing && p != nil && !p.config.IsExternal && len(p.dueSubscriptions) < maxDueSubscriptions {
		r.isFollowing, r.unfollowedAt = isFollowing, r.table.clock.Now
		p.dueSubscriptions = append(p.dueSubscriptions, control.ProofSubscription{Key: r.upstreamKey, IsActive: isFollowing})
	}
}

// getProvenTime returns the proven time of the proofs that this relay sends.
func (r *Route) getProvenTime() timing.Time { return max(r.provenAt, r.vouchableAt) }

// updateVouchable uses only evidence that has taken no more links than the route, so that none passes the hop limit.
func (r *Route) updateVouchable() {
	covered := r.table.copySet(r.members)
	covered.RemoveAll(r.silent)
	if r.vouchableAt = r.heardAt; !covered.IsEmpty() {
		r.vouchableAt = max(r.heardAt, r.origin.getHeardAt(covered, len(r.chain), true))
	}
	r.table.releaseSet(covered)
}

func (o *origin) queueProofs() {
	if !o.hasFollowers {
		return
	}
	for _, r := range o.routes {
		if r.exportCount > 0 {
			r.updateVouchable()
		}
	}
	o.hasFollowers = false
	for column := range o.neighbors {
		for _, e := range o.neighbors[column].exports {
			if e.isFollowed {
				o.hasFollowers = true
				o.table.peers[column].queueProof(e)
			}
		}
	}
}

// queueProof makes the chain's proof part of the peer's next control frame, if it is newer than the last one.
func (p *Peer) queueProof(e *export) {
	proof, _ := p.getProof(e)
	if e.sentAt >= proof.ProvenAt {
		return
	}
	if !e.isProofDue {
		e.isProofDue, p.dueProofs = true, append(p.dueProofs, e)
	}
	if e.sentAt < e.requiredAt || timing.IsUrgent(p.table.clock.Now-proof.HeardAt, len(e.route.chain)) {
		p.config.WakeControl()
	}
}

// startFollowing makes the ends urgent that would hold back the proofs.
func (p *Peer) startFollowing(e *export) {
	o := e.route.origin
	e.isFollowed, o.hasFollowers = true, true
	o.requestReview()
	if e.members.Intersects(o.ended) {
		p.queueOrigin(o, ClassEnds)
	}
}

// HandleProbe answers a probe at once if the evidence is recent enough, and forwards it otherwise.
func (p *Peer) HandleProbe(probe control.Probe) {
	t := p.table
	r := t.routesByKey[probe.Key]
	if r == nil || r.origin == nil {
		return
	}
	e := p.findExport(r)
	if e == nil {
		return
	}
	requiredAt := min(probe.RequiredAt, t.clock.Now)
	// The peer has dated the last proof earlier than this relay does, so it is sent again.
	e.requiredAt, e.sentAt = max(e.requiredAt, requiredAt), min(e.sentAt, requiredAt-1)
	if !e.isFollowed {
		p.startFollowing(e)
	}
	r.updateVouchable()
	switch p.queueProof(e); {
	case r.getProvenTime() >= requiredAt:
	case r == t.localRoute:
		t.renewLocalLease()
	default:
		r.requestProof(requiredAt)
	}
}

// HandleSubscription starts or stops pushing a chain's proofs to the peer.
func (p *Peer) HandleSubscription(subscription control.ProofSubscription) {
	r := p.table.routesByKey[subscription.Key]
	if r == nil || r.origin == nil {
		return
	}
	if e := p.findExport(r); e != nil && subscription.IsActive {
		p.startFollowing(e)
	} else if e != nil {
		e.isFollowed = false
		p.queueOrigin(r.origin, ClassBulk)
		if p.leases == nil { // Any other peer also unsubscribes from a route that it keeps.
			p.table.recordHandover()
		}
	}
}

// DependsOnProofs reports whether some leases of this relay or of its peers have no stamps.
func (t *Table) DependsOnProofs() bool {
	return t.unleasedPeerCount > 0 || t.clock.Now-t.unleasedPathAt < timing.Lease
}

// TakeProbes appends the probes that are due.
func (p *Peer) TakeProbes(probes []control.Probe) []control.Probe {
	for _, r := range p.dueProbes {
		r.isProbeDue = false
		probes = append(probes, control.Probe{Key: r.upstreamKey, RequiredAt: r.probedFor})
	}
	p.dueProbes = nil
	return probes
}

// TakeSubscriptions returns the changes of proof subscriptions that are due.
func (p *Peer) TakeSubscriptions() (subscriptions []control.ProofSubscription) {
	subscriptions, p.dueSubscriptions = p.dueSubscriptions, nil
	return subscriptions
}
