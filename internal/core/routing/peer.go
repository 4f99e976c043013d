package routing

import (
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// PeerConfig describes a link to the table.
type PeerConfig struct {
	ID uint64
	// Owner is returned by Publication.GetOwner.
	Owner any
	// Cost is added to the link's delay. A link that IsBackup is used only where no other path exists.
	Cost     time.Duration
	IsBackup bool
	// IsExternal is set for a link that only supplies claims and proofs.
	IsExternal bool
	// WakeControl is called when a distance, probe or proof must not wait for the next
	// heartbeat, and WakeAnnounce when an origin is queued in a Class.
	WakeControl  func()
	WakeAnnounce func(class Class)
}

// Peer is the table's side of one link.
type Peer struct {
	table     *Table
	config    PeerConfig
	column    int
	leases    *lease.Peer // Nil unless the peer has negotiated them.
	cost      int         // In milliseconds.
	roundTrip time.Duration

	isSuspended bool
	isUnstable  bool
	isBusy      bool
	changedAt   timing.Time // The last suspension, resumption or late heartbeat.
	isDraining  bool
	// isDrainReportDue is set until a peer that has restarted is told of its predecessor's drain, whose flag its own distance clears.
	isDrainReportDue bool
	// isSettled is set once a peer without leases has had the time to report its distances.
	isSettled bool

	lastRoute    *Route // Of the last claim.
	lastRefusal  RefusedClaim
	droppedCount int // Claims that the table had no room for, and that the peer cannot be asked to repeat.

	queues             [classRepairs + 1][]*origin
	isRepairTurn       bool
	upstreamEnds       []UpstreamEnd
	hasUrgentDistances bool
	hasWithheldProofs  bool
	barrierOrigins     []*origin // They wait for SetBarrier.
	barrierOffset      uint64
	dueDistances       []*origin
	dueProofs          []*export
	dueProbes          []*Route
	dueSubscriptions   []control.ProofSubscription
}

// AddPeer adds a link. leases is nil unless the peer has negotiated them.
func (t *Table) AddPeer(config PeerConfig, leases *lease.Peer, roundTrip time.Duration) *Peer {
	p := &Peer{table: t, config: config, column: slices.Index(t.peers, nil), leases: leases, roundTrip: roundTrip}
	if p.column < 0 {
		p.column, t.peers = len(t.peers), append(t.peers, nil)
		t.forEachOrigin(func(o *origin) { o.neighbors = append(o.neighbors, neighbor{}) })
	}
	t.peers[p.column], p.cost = p, p.computeCost(roundTrip)
	if p.isUnleased() {
		t.unleasedPeerCount++
	}
	t.forEachOrigin(func(o *origin) {
		o.neighbors[p.column].isRequestDue = true
		p.isDrainReportDue = p.isDrainReportDue || o.id == config.ID && o.isDraining
		p.queueDistance(o, true)
		if o.isRequestedBy(p) {
			p.queueOrigin(o, ClassStarts)
		}
		if o.isRequestReviewDue = true; o.needsBackups {
			o.requestReview()
		}
	})
	t.offerDefaultSupplier(p)
	return p
}

// Remove withdraws the peer's claims. The peer must not be used afterwards.
func (p *Peer) Remove() {
	t := p.table
	p.SetSuspended(true)
	t.expireDefaultSupplier()
	t.forEachOrigin(func(o *origin) {
		for _, r := range o.routes {
			if r.peer == p {
				r.removeMembers(r.members)
				r.disconnectPeer()
			}
		}
	})
	t.Review()
	if t.peers[p.column] = nil; p.isUnleased() {
		t.unleasedPeerCount--
	}
	t.forEachOrigin(func(o *origin) {
		for _, e := range o.neighbors[p.column].exports {
			e.route.exportCount--
		}
		o.neighbors[p.column] = neighbor{}
		o.scheduleReview(t.clock.Now)
	})
	for _, r := range t.unclaimedRoutes {
		if r.peer == p {
			r.disconnectPeer()
		}
	}
	t.recordHandover()
}

// disconnectPeer forgets the proofs, which say nothing about the claims of another session.
func (r *Route) disconnectPeer() { r.peer, r.proofState = nil, newProofState(r.vouchedAt) }

// SetSuspended makes the peer's claims unusable without forgetting them, or usable again.
func (p *Peer) SetSuspended(isSuspended bool) {
	if p.isSuspended != isSuspended {
		if !p.isUnstable {
			p.cost += unstableCost
		}
		p.isSuspended, p.isUnstable, p.changedAt = isSuspended, true, p.table.clock.Now
		if p.leases != nil {
			p.leases.IsSuspended = isSuspended
		}
		p.table.forEachOrigin(func(o *origin) {
			if o.dependsOn(p) {
				o.isSelectionDue, o.isRequestReviewDue = true, true
				if isSuspended || !o.isLeasedPath {
					o.requestTreeReview()
				} else { // Like a new distance, a link that resumes renews no lease by its routes.
					o.queueTreeReview()
				}
			}
		})
	}
}

// RecordLateHeartbeat restarts the timing.StableLink of a link that has been suspended. Heavy loss need not suspend it again in that time.
func (p *Peer) RecordLateHeartbeat() { p.changedAt = p.table.clock.Now }

// Settle is called once the peer has had the time to report its distances.
func (p *Peer) Settle() {
	if p.isSettled = true; p.leases == nil {
		p.queueRequested()
		p.table.forEachOrigin(func(o *origin) {
			o.addOfferCandidates(o.routed)
			o.scheduleReview(p.table.clock.Now)
		})
	}
}

func (p *Peer) queueRequested() {
	p.table.forEachOrigin(func(o *origin) {
		if o.isRequestedBy(p) {
			p.queueOrigin(o, ClassStarts)
		}
	})
}

func (p *Peer) computeCost(roundTrip time.Duration) int {
	cost := hopCost + int((roundTrip/2 + p.config.Cost).Milliseconds())
	if p.config.IsBackup {
		cost += backupCost
	}
	if p.isUnstable {
		cost += unstableCost
	}
	return cost
}

// SetPolicy replaces PeerConfig.Cost and PeerConfig.IsBackup. It takes effect at the next SetRoundTrip.
func (p *Peer) SetPolicy(cost time.Duration, isBackup bool) {
	p.config.Cost, p.config.IsBackup = cost, isBackup
}

// SetRoundTrip sets the link's round-trip time. Small changes are ignored.
func (p *Peer) SetRoundTrip(roundTrip time.Duration) {
	p.isUnstable = p.isUnstable && (p.isSuspended || p.table.clock.Now-p.changedAt < timing.StableLink)
	p.roundTrip = roundTrip
	cost := p.computeCost(roundTrip)
	if difference := cost - p.cost; max(difference, -difference) > 1+int(roundTrip.Milliseconds())/64 {
		p.cost = cost
		p.table.forEachOrigin(func(o *origin) {
			if o.mayChangeParent(p) {
				o.requestTreeReview()
			}
		})
	}
}

// Refusal is the reason why a claim was not accepted.
type Refusal uint8

// Reasons for a refusal.
const (
	RefusalNone Refusal = iota
	RefusalLoop
	RefusalTooLong
	RefusalSender
	RefusalEnded
	RefusalTableFull
	RefusalInvalidName
	RefusalCount
)

func (r Refusal) String() string {
	return [RefusalCount]string{"none", "loop", "too_long", "wrong_sender", "ended", "table_full", "invalid_name"}[r]
}

// RefusedClaim is kept for diagnosis.
type RefusedClaim struct {
	Name    string
	ID      uint64
	Refusal Refusal
}

// getRoute checks a received chain and returns its route.
func (p *Peer) getRoute(received chain.Chain) (*Route, Refusal) {
	if p.lastRoute != nil && slices.Equal(p.lastRoute.chain, received) {
		return p.lastRoute, RefusalNone
	}
	t := p.table
	switch err := received.Check(p.config.ID, t.config.RelayID); {
	case errors.Is(err, chain.ErrTooLong):
		return nil, RefusalTooLong
	case errors.Is(err, chain.ErrSender):
		return nil, RefusalSender
	case err != nil:
		return nil, RefusalLoop
	}
	r, o := p.findRoute(received[:len(received)-1].ComputeKey()), t.getOrigin(received[0])
	if r == nil || o == nil || r.origin != nil && !slices.Equal(r.chain, received) {
		return nil, RefusalTableFull
	}
	if r.origin == nil {
		for _, other := range o.routes {
			if len(other.chain) > 0 && other.chain[len(other.chain)-1] == p.config.ID {
				other.sharesPeer, r.sharesPeer = true, true
			}
		}
		r.origin, r.chain, o.routes = o, slices.Clone(received), append(o.routes, r)
		if o.isTreeDue = true; p == o.supplier || o.supplier == nil || o.shortestDepth != 0 {
			o.requestReview()
		} else {
			o.scheduleReview(t.clock.Now)
		}
	}
	p.lastRoute = r
	return r, RefusalNone
}

// HandleClaim installs or replaces the peer's claim, and returns its publication or nil. A refused claim withdraws the previous one.
func (p *Peer) HandleClaim(received chain.Chain, id uint64, name []byte) *Publication {
	t := p.table
	r, refusal := p.getRoute(received)
	hash := t.hashName(name)
	first := t.findHashedName(name, hash)
	var claimed *Publication
	var hasEndedTwin bool
	for sibling := range first.IterateSiblings() {
		switch t.siblingVisitCount++; {
		case sibling.ID != id:
		case r != nil && sibling.origin == r.origin:
			claimed = sibling
		default: // Two origins have minted the same ID.
			p.HandleWithdrawal(sibling)
			hasEndedTwin = hasEndedTwin || sibling.IsEnded()
			if r != nil && t.owners[sibling].publisher != nil && !t.deferReplacement(sibling, r.origin) {
				t.replaceIfLocal(sibling, timing.Never)
				return p.HandleClaim(received, id, name)
			}
		}
	}
	switch {
	case r == nil:
	case first == nil && v1.CheckName(name) != nil:
		refusal = RefusalInvalidName
	case hasEndedTwin:
		p.queueUpstreamEnd(UpstreamEnd{first.Name, r.origin.id, id})
		refusal = RefusalEnded
	case claimed == nil:
		if claimed = r.origin.insertPublication(name, hash, id, first); claimed == nil {
			refusal = RefusalTableFull
		}
	case claimed.IsEnded():
		claimed.reportEndToOrigin(r)
		t.statistics.Refusals[RefusalEnded]++
		return nil
	}
	if refusal != RefusalNone {
		if t.statistics.Refusals[refusal]++; refusal == RefusalTableFull && r != nil && p.leases != nil {
			r.origin.recordDroppedClaim(name)
		} else if refusal == RefusalTableFull {
			p.droppedCount++
		}
		p.lastRefusal = RefusedClaim{string(name), id, refusal}
		return nil
	}
	r.addMember(claimed)
	return claimed
}

// HandleRepeatedClaim is HandleClaim for a publication whose name is known.
func (p *Peer) HandleRepeatedClaim(received chain.Chain, claimed *Publication) {
	if r, refusal := p.getRoute(received); r == nil {
		p.table.statistics.Refusals[refusal]++
		p.HandleWithdrawal(claimed)
	} else if !claimed.IsEnded() {
		r.addMember(claimed)
	}
}

func (r *Route) addMember(claimed *Publication) {
	o := r.origin
	if r.sharesPeer {
		for _, other := range o.routes {
			if other.peer == r.peer && other != r {
				other.removeMember(claimed)
			}
		}
	}
	r.members.Add(claimed.slot)
	if o.progressAt = r.table.clock.Now; !r.isRedundant() {
		o.requestSelection()
	}
}

// HandleMove replaces the chain of all claims on the chain that the peer calls from. An empty chain withdraws them.
func (p *Peer) HandleMove(from chain.Key, to chain.Chain) {
	source := p.table.routesByKey[from.Extend(p.config.ID)]
	if source == nil || source.peer != p || source.origin == nil {
		return
	}
	if len(to) > 0 {
		target, refusal := p.getRoute(to)
		if target == source {
			return
		}
		if target == nil {
			p.table.statistics.Refusals[refusal]++
		} else if target.origin == source.origin {
			target.members.AddAll(source.members)
		}
	}
	source.removeMembers(source.members)
}

// HandleWithdrawal removes the peer's claim, if there is one.
func (p *Peer) HandleWithdrawal(withdrawn *Publication) {
	for _, r := range withdrawn.origin.routes {
		if r.peer == p {
			if p.isUnleased() && r.hasMember(withdrawn) {
				p.requestRepair(withdrawn.origin)
			}
			r.removeMember(withdrawn)
		}
	}
}

// HandleEnd ends a publication for good, whichever peer its route uses.
func (p *Peer) HandleEnd(ended *Publication) {
	switch {
	case mutation.IsActive(mutation.End):
		p.HandleWithdrawal(ended)
	case ended.origin.isLocal() && p.table.Leases.IsLocalSetEnded():
		p.table.replaceEndedIncarnation()
	case ended.origin.isLocal():
		p.table.scheduleReplacement(ended, replacementCondition{twinDeadline: timing.Never, minHeardAt: p.table.clock.Now})
	default:
		ended.endOutsideLiveSet(p)
	}
}

// NeedsResynchronization reports whether the peer has sent claims that were dropped, and for which there is room
// now. Only a new session repeats them, so little room counts only once the session has reached a greater age.
func (p *Peer) NeedsResynchronization(age time.Duration) bool {
	freeCount := p.table.CountFreeCapacity()
	return p.droppedCount > 0 && freeCount > 0 &&
		(age >= timing.Retention || age >= timing.StreamTimeout && freeCount >= min(p.droppedCount, p.table.config.MaxBroadcasts/16))
}

// IsClaimUseful reports whether a proven claim of the peer with hopCount relays would be, or remain, the route.
func (p *Peer) IsClaimUseful(claimed *Publication, hopCount int) bool {
	if claimed.IsEnded() || claimed.origin.isLocal() {
		return false
	}
	r, o, cost := claimed.getRoute(), claimed.origin, hopCount*unreportedHopCost+p.cost
	// The origin has the supplier's cost before its routes have moved there.
	return r == nil || r.peer == p || !r.isWorking || len(r.chain) > hopCount || cost < int(o.cost) || cost == int(o.cost) && p == o.supplier
}

// RefreshProof returns the proof that this relay can give for a routed publication's
// chain, and probes the chain if that is older than maxAge.
func (p *Publication) RefreshProof(maxAge time.Duration) control.Proof {
	r := p.getRoute()
	now := r.table.clock.Now
	if now-r.provenAt > maxAge {
		r.refreshProof(now - maxAge/2)
	}
	return control.Proof{Key: r.key, ProvenAt: r.provenAt, HeardAt: r.heardAt}
}
