package border

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// evidenceTimeout is how long a claim is held after its last evidence, and the delay from which a frame is ignored.
// It covers the interval of queries or frames, a round trip and a retransmission.
const evidenceTimeout = 2 * time.Second

// claim is a hint that the table needs. It is in the table, and in a proxy set, while evidence for it arrives.
type claim struct {
	broadcast   *broadcast
	publication uint64
	key         uint64      // The result of claims.ComputePublicationKey.
	hops        chain.Chain // Nil while the claim is not in the table.
	member      lease.ProxyMember
	// renewedAt is when evidence last arrived, and confirmedAt when it last did on the route of the hint.
	renewedAt, confirmedAt timing.Time
	// minHeardAt is the time from which evidence counts.
	minHeardAt timing.Time
	// responder is that of the hint. It is nil for a foreign route, and for one that can only be this relay's own.
	responder *responder
}

type claimState struct {
	claimsByKey map[uint64]*claim
	// claimCounts has the number of claims in the table, by origin and by the length of their chain.
	claimCounts map[uint64]map[int]int
}

func newClaimState() claimState {
	return claimState{claimsByKey: map[uint64]*claim{}, claimCounts: map[uint64]map[int]int{}}
}

func (c *claim) isRemoved() bool { return c.broadcast.claim != c }

// refreshClaim keeps a claim unless the table has an equal or better route over another link. It also verifies a route for which this relay withholds its own.
func (l *Link) refreshClaim(b *broadcast) {
	record := l.findRecord(b.name, b.hint.publication)
	b.hasPublisherLeft = record != nil && record.IsEnded()
	isNeeded := b.hint.publication != 0 && (record == nil || l.peer.IsClaimUseful(record, len(b.hint.relays)) ||
		b.hint.isFromMesh() && l.hasBetterRoute(b, record))
	if c := b.claim; c != nil && (!isNeeded || c.publication != b.hint.publication) {
		l.withdrawClaim(c)
		l.setResponder(c, 0)
		delete(l.claimsByKey, c.key)
		b.claim = nil
	}
	if !isNeeded {
		return
	}
	// A hop list that names this relay can be obsolete. It is verified if no other link has a route, since the responder checks its real chain.
	responderID, isReflected := b.hint.getResponderID(), slices.Contains(b.hint.relays, l.table.GetRelayID())
	if isReflected && (responderID == l.table.GetRelayID() || record != nil && !isLost(record) && record.GetOwner() != l.config.Peer.Owner) {
		responderID = 0
	}
	if b.claim == nil {
		l.addClaim(b)
		if !b.hint.isFromMesh() {
			l.probePublisher(b)
		}
		if responderID == 0 || isReflected {
			l.sendUrgentQuery(b)
		}
	}
	l.setResponder(b.claim, responderID)
}

func (l *Link) addClaim(b *broadcast) {
	key := claims.ComputePublicationKey(b.name, b.hint.publication)
	b.claim = &claim{broadcast: b, publication: b.hint.publication, key: key, confirmedAt: l.table.GetTime(), minHeardAt: timing.Never}
	if b.isReflectedGeneration() {
		b.claim.minHeardAt = l.table.GetTime()
	}
	b.claim.member.ID, l.claimsByKey[key] = lease.GetProxyID(key), b.claim
}

// renewClaim applies evidence that the publisher was heard at heardAt or later, and that hops leads to it. path is that of lease.ProxySource.
func (l *Link) renewClaim(c *claim, hops chain.Chain, path uint64, heardAt timing.Time) {
	if heardAt < c.minHeardAt {
		return
	}
	if heardAt > c.broadcast.displacedAt { // The publisher has outlived the change of route.
		c.broadcast.displacedHint = nil
	}
	if !slices.Equal(hops, c.hops) {
		if l.peer.HandleClaim(hops, c.publication, 0, []byte(c.broadcast.name)) == nil {
			l.withdrawClaim(c)
			return
		}
		l.countClaim(hops, 1)
		l.countClaim(c.hops, -1)
	}
	c.hops, c.renewedAt = hops, l.table.GetTime()
	source := lease.ProxySource{OriginID: hops[0], PeerID: l.config.Peer.ID, HopCount: len(hops), Path: path}
	l.table.Leases.RenewProxyMember(&c.member, source, heardAt)
}

// repeatClaims offers the table the claims of some origins again. It keeps only the best claim of each publication.
func (l *Link) repeatClaims(originIDs []uint64) {
	for index := 0; index < len(l.broadcasts.members) && len(originIDs) > 0; index++ {
		if b := l.broadcasts.members[index]; b.claim != nil && b.claim.hops != nil && slices.Contains(originIDs, b.claim.hops[0]) {
			l.peer.HandleClaim(b.claim.hops, b.claim.publication, 0, []byte(b.name))
		}
	}
}

// withdrawClaim takes c out of the table until its next evidence.
func (l *Link) withdrawClaim(c *claim) {
	if c.hops == nil {
		return
	}
	for p := range l.iteratePublications(c.broadcast.name) {
		if p.ID == c.publication {
			l.peer.HandleWithdrawal(p)
		}
	}
	c.member.Remove()
	l.countClaim(c.hops, -1)
	c.hops = nil
}

// countClaim reports an origin's shortest chain as its distance, since the external relay sends none. It accepts nil.
func (l *Link) countClaim(hops chain.Chain, change int) {
	if hops == nil {
		return
	}
	originID := hops[0]
	l.statistics.Claims.Received += change
	if l.claimCounts[originID] == nil {
		l.claimCounts[originID] = map[int]int{}
	}
	counts, minHopCount := l.claimCounts[originID], 0
	if counts[len(hops)] += change; counts[len(hops)] == 0 {
		delete(counts, len(hops))
	}
	for hopCount := range counts {
		if minHopCount == 0 || hopCount < minHopCount {
			minHopCount = hopCount
		}
	}
	if l.peer.SetExternalDistance(originID, minHopCount); minHopCount == 0 {
		delete(l.claimCounts, originID)
	}
}

func (l *Link) expireClaims() {
	for _, b := range l.broadcasts.members {
		if b.claim != nil && l.table.GetTime()-b.claim.renewedAt > evidenceTimeout {
			l.withdrawClaim(b.claim)
		}
	}
}
