package routing

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// Proof dates the claims on a chain, on this relay's clock. See chain for its meaning.
type Proof struct {
	Key      uint64
	ProvenAt Time
	HeardAt  Time
}

// Probe asks for a proof whose ProvenAt is at least RequiredAt.
type Probe struct {
	Key        uint64
	RequiredAt Time
}

// ProofSubscription starts or stops the pushing of a chain's proofs. A claim or a probe starts it too.
type ProofSubscription struct {
	Key      uint64
	IsActive bool
}

// follower is the state of one chain towards one peer that was sent claims on it.
type follower struct {
	peer       *Peer
	sentAt     Time // ProvenAt of the last proof sent.
	requiredAt Time // Proofs are sent at once until one reaches this time.
	// outdatedCount is the number of claims that the peer holds on the chain while
	// their replacement is deferred. No proof may be sent until it is zero.
	outdatedCount int32
	isSubscribed  bool
	isDue         bool // The chain is in peer.dueProofs.
}

func (c *chain) getFollower(p *Peer) *follower {
	for i := range c.followers {
		if c.followers[i].peer == p {
			return &c.followers[i]
		}
	}
	c.followers = append(c.followers, follower{peer: p, sentAt: Never, requiredAt: Never})
	return &c.followers[len(c.followers)-1]
}

// subscribeFollower starts the pushing of proofs, and makes the updates urgent that hold them back.
func (c *chain) subscribeFollower(f *follower) {
	if !f.isSubscribed && f.outdatedCount > 0 {
		f.peer.requestExportReview(f.peer.table.getTree(c))
	}
	f.isSubscribed = true
}

// queueProof makes the chain's proof part of the peer's next output, if it is news.
func (c *chain) queueProof(f *follower) {
	if f.sentAt >= c.provenAt {
		return
	}
	if !f.isDue {
		f.isDue = true
		f.peer.dueProofs = append(f.peer.dueProofs, c)
	}
	if f.sentAt < f.requiredAt {
		f.peer.Wake()
	}
}

func (c *chain) addWaiter(index Index, claim *cell) {
	if claim.in&inWaiting == 0 {
		claim.in |= inWaiting
		c.waiters = append(c.waiters, index)
	}
}

// HandleProof applies a proof. The caller must first have applied every update
// that the peer wrote before the proof's barrier.
func (p *Peer) HandleProof(proof Proof) {
	if c := p.getChain(proof.Key); c != nil {
		c.hasNewProof = true
		now := p.table.now
		p.table.improveProof(c, min(proof.ProvenAt, now), min(proof.HeardAt, now))
	}
}

func (t *Table) improveProof(c *chain, provenAt, heardAt Time) {
	if provenAt <= c.provenAt && heardAt <= c.heardAt {
		return
	}
	c.provenAt, c.heardAt = max(c.provenAt, provenAt), max(c.heardAt, heardAt)
	if t.isLeased(c.heardAt) {
		c.renewedAt, c.isStale = t.now, c.isStale && t.isProbeOverdue(c)
	}
	for i := range c.followers {
		if f := &c.followers[i]; f.isSubscribed || f.sentAt < f.requiredAt {
			c.queueProof(f)
		}
	}
	if t.isFresh(c.heardAt) {
		t.reviewWaiters(c)
	}
}

// reviewWaiters evaluates the records that wait for a chain. Those that still
// cannot proceed wait again, and repeat their probe if it is overdue.
func (t *Table) reviewWaiters(c *chain) {
	waiters := c.waiters
	c.waiters = nil
	for _, index := range waiters {
		claim := c.peer.getCell(index)
		if claim.getInChain() != c.id {
			continue
		}
		claim.in &^= inWaiting
		if t.getRecord(index).chain == c.id {
			t.updateDisplay(index)
		} else {
			c.peer.considerClaim(index, probeAtOnce)
		}
	}
}

// HandleProbe answers a probe at once if the chain's proof is recent enough, and forwards it otherwise.
func (p *Peer) HandleProbe(probe Probe) {
	t := p.table
	c := t.chainsByKey[probe.Key]
	if c == nil {
		return
	}
	requiredAt := min(probe.RequiredAt, t.now)
	f := c.getFollower(p)
	c.subscribeFollower(f)
	f.requiredAt = max(f.requiredAt, requiredAt)
	// The peer has dated the last proof earlier than this relay does, so it is sent again.
	f.sentAt = min(f.sentAt, requiredAt-1)
	switch {
	case c.provenAt >= requiredAt:
		c.queueProof(f)
	case c == t.localChain:
		t.refreshLocalProof()
	default:
		t.requestProof(c, requiredAt)
	}
}

// HandleSubscription starts or stops pushing a chain's proofs to the peer.
func (p *Peer) HandleSubscription(subscription ProofSubscription) {
	if c := p.table.chainsByKey[subscription.Key]; c != nil {
		f := c.getFollower(p)
		if subscription.IsActive {
			c.subscribeFollower(f)
			c.queueProof(f)
		} else {
			f.isSubscribed = false
		}
	}
}

// requestProof probes a chain, unless a recent probe already asks for as much.
func (t *Table) requestProof(c *chain, requiredAt Time) {
	p := c.peer
	if c.provenAt >= requiredAt || p == nil || p.isSuspended || p.config.IsInputOnly {
		return
	}
	// A probe subscribes to the chain, so under overload pushed proofs may answer the later ones.
	if (requiredAt <= c.probedFor || t.IsShortOfCPU()) && t.now-c.probedAt < probeInterval {
		return
	}
	if c.isProbeAnswered() {
		c.probingSince = t.now
	}
	c.probedAt, c.probedFor, c.isUnfollowed = t.now, max(c.probedFor, requiredAt), false
	if !c.isProbeDue {
		c.isProbeDue = true
		p.dueProbes = append(p.dueProbes, c)
		t.statistics.ProbeCount++
		p.Wake()
	}
}

// TakeProofs appends the proofs that are due. The caller must have written every
// update that TakeUpdate has returned, before the proofs' barrier.
func (p *Peer) TakeProofs(proofs []Proof) []Proof {
	usesBarrier := !mutation.IsActive(mutation.Barrier)
	if usesBarrier && !p.queues[queueEnds].isEmpty() || p.table.mayHavePendingDrain() {
		return proofs
	}
	blocked := p.dueProofs[:0]
	for _, c := range p.dueProofs {
		f := c.getFollower(p)
		if usesBarrier && f.outdatedCount > 0 {
			blocked = append(blocked, c)
			continue
		}
		f.isDue = false
		if c.provenAt != Never {
			f.sentAt = c.provenAt
			proofs = append(proofs, Proof{Key: c.key, ProvenAt: c.provenAt, HeardAt: p.table.getVouchedTime(c)})
		}
	}
	clear(p.dueProofs[len(blocked):])
	p.dueProofs = blocked
	return proofs
}

// TakeProbes appends the probes that are due.
func (p *Peer) TakeProbes(probes []Probe) []Probe {
	for _, c := range p.dueProbes {
		c.isProbeDue = false
		probes = append(probes, Probe{Key: c.upstreamKey, RequiredAt: c.probedFor})
	}
	p.dueProbes = nil
	return probes
}

// TakeSubscriptions returns the changes of proof subscriptions that are due.
func (p *Peer) TakeSubscriptions() []ProofSubscription {
	subscriptions := p.dueSubscriptions
	p.dueSubscriptions = nil
	return subscriptions
}

// maintainChains refreshes the chains in use and frees the others. It asks for a
// review if a selected chain has become stale or its lease has run out.
func (t *Table) maintainChains() {
	for _, p := range t.peers {
		if p != nil {
			p.lastChain = nil
		}
	}
	for _, c := range t.chains {
		if c == nil {
			continue
		}
		wasStale, isOverdue := c.isStale, t.isProbeOverdue(c)
		if isOverdue {
			t.requestBackups(t.getTree(c))
		}
		if c.isStale = isOverdue || c != t.localChain && t.hasStoppedProving(c); c.selectedCount > 0 {
			c.needsSelection = c.needsSelection || c.isStale && !wasStale || c.isDraining
			t.isReviewDue = !t.watchLease(c.heardAt) || t.isReviewDue || c.needsSelection
			if originTree := t.getTree(c); originTree != nil {
				originTree.usedAt = t.now
			}
		}
		if c == t.localChain {
			continue
		}
		t.reviewLength(c)
		if t.isFresh(c.heardAt) {
			t.reviewWaiters(c)
		} else if len(c.waiters) > 0 && t.now-c.probedAt >= probeInterval {
			t.requestProof(c, t.now)
		}
		switch {
		case c.selectedCount > 0:
			t.refreshProof(c)
		case c.referenceCount == 0 && t.now-c.heardAt >= leaseDuration:
			t.freeChain(c)
		case c.hasNewProof && len(c.waiters) == 0 && t.now-c.probedAt > time.Second && (c.peer == nil || !c.peer.hasPendingInput):
			c.setSubscribed(false)
		}
		c.hasNewProof = false
	}
}

// hasStoppedProving reports whether a chain's next proof is overdue. A pushed proof may wait
// for a heartbeat at each hop, and the answer to a probe overtakes all that are waiting.
func (t *Table) hasStoppedProving(c *chain) bool {
	timeout := proofTimeout
	if t.isLeased(c.heardAt) {
		timeout += Time(len(c.hops)) * TickInterval
	}
	return t.now-max(c.renewedAt, t.resumedAt) >= timeout && !mutation.IsActive(mutation.ProofTimeout)
}

// refreshProof keeps the lease of a selected chain. Pushed proofs normally suffice.
func (t *Table) refreshProof(c *chain) {
	maxAge := refreshAge
	if t.IsShortOfCPU() && t.now-c.renewedAt < proofTimeout { // They are only late, and probes would add load.
		maxAge = freshAge
	}
	if t.now-c.heardAt > maxAge && t.now-c.probedAt >= probeInterval {
		t.requestProof(c, t.now-refreshAge/4)
	}
	if c.isUnfollowed {
		c.setSubscribed(true)
	}
}

// maxDueSubscriptions bounds the queue of a peer that does not read. A lost change
// costs only a probe or some unused proofs.
const maxDueSubscriptions = 1 << 14

func (c *chain) setSubscribed(isActive bool) {
	if p := c.peer; p != nil && !p.config.IsInputOnly && len(p.dueSubscriptions) < maxDueSubscriptions {
		c.isUnfollowed = !isActive
		p.dueSubscriptions = append(p.dueSubscriptions, ProofSubscription{Key: c.upstreamKey, IsActive: isActive})
	}
}
