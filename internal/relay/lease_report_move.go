package relay

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A client has a broadcast under its previous origin until it gets the repeated Active, which can wait behind a whole table.
// Until then that origin's lease covers the broadcast, with the evidence from the next origin.

// movedBroadcasts summarizes the broadcasts that a client may still have under a previous origin.
type movedBroadcasts struct {
	previousOriginIDs, nextOriginIDs map[uint64]struct{}
	publishers                       map[publisher.Run]struct{}
	// heardAt is evidence for all of them but the exceptions, or timing.Infinity if none is announced.
	heardAt    timing.Time
	exceptions []movedException
}

// movedException is the evidence for one broadcast, under the publication that it has left.
type movedException struct {
	originID, aliasID, publicationID uint64
	heardAt                          timing.Time
}

// getHeardAt returns timing.Infinity if no broadcast has left the origin. m may be nil.
func (m *movedBroadcasts) getHeardAt(previousOriginID uint64) timing.Time {
	if m != nil {
		if _, hasMove := m.previousOriginIDs[previousOriginID]; hasMove {
			return m.heardAt
		}
	}
	return timing.Infinity
}

// addMoveLocked is the announce.WatcherConfig.HandleMove of a leased stream.
func (l *leaseReporter) addMoveLocked(previousOriginID uint64, next *claims.Publication) {
	if l.moves == nil {
		l.moves = &movedBroadcasts{
			previousOriginIDs: map[uint64]struct{}{}, nextOriginIDs: map[uint64]struct{}{},
			publishers: map[publisher.Run]struct{}{}, heardAt: timing.Infinity,
		}
	}
	m := l.moves
	m.previousOriginIDs[previousOriginID], m.nextOriginIDs[next.GetOriginID()] = struct{}{}, struct{}{}
	m.publishers[next.GetRun().GetPublisher()], m.heardAt = struct{}{}, min(m.heardAt, next.GetHeardAt())
}

// removeSentMovesLocked follows each output. A v1.StreamLeasedIDs keeps its moves, since its client cannot replace an ID without the name.
func (l *leaseReporter) removeSentMovesLocked(sources []*announce.Watcher) {
	if l.moves != nil && !l.omitsNames && !slices.ContainsFunc(sources, (*announce.Watcher).HasUnsentStarts) {
		l.moves = nil
	}
}

// renewMovesLocked precedes each report.
func (l *leaseReporter) renewMovesLocked(sources []*announce.Watcher) {
	m := l.moves
	if m == nil {
		return
	}
	var origins []*claims.OriginLease
	newestHeardAt := timing.Never
	for originID := range m.nextOriginIDs {
		if evidence := l.relay.node.Table.GetOriginLease(originID); evidence != nil {
			origins, newestHeardAt = append(origins, evidence), max(newestHeardAt, evidence.HeardAt)
		}
	}
	if m.heardAt, m.exceptions = timing.Infinity, nil; len(origins) == 0 {
		return
	}
	for originID := range m.previousOriginIDs { // A broadcast can return to a lost origin, which must not age the others of a live one.
		if evidence := l.relay.node.Table.GetOriginLease(originID); evidence != nil {
			newestHeardAt = max(newestHeardAt, evidence.HeardAt)
		}
	}
	m.heardAt = newestHeardAt
	for _, evidence := range origins {
		lagging := &evidence.Lagging
		if isLostOrigin(evidence, newestHeardAt) {
			lagging = evidence.CollectLagging(newestHeardAt)
		} else {
			m.heardAt = min(m.heardAt, evidence.HeardAt)
		}
		for _, source := range sources {
			for p := range source.IterateStarted(lagging) {
				m.addLagging(p)
			}
		}
	}
}

// isLostOrigin reports whether an origin's evidence is too far behind otherHeardAt to share a lease with it.
func isLostOrigin(evidence *claims.OriginLease, otherHeardAt timing.Time) bool {
	return otherHeardAt != timing.Infinity && evidence.HeardAt < otherHeardAt-timing.SlowPublisherLag
}

// addLagging gives the publications that p continues leases of their own. If they are forgotten or too many, it lowers heardAt.
func (m *movedBroadcasts) addLagging(p *claims.Publication) {
	heardAt, exceptionCount := p.GetHeardAt(), len(m.exceptions)
	if _, hasMoved := m.publishers[p.GetRun().GetPublisher()]; !hasMoved || heardAt >= m.heardAt {
		return
	}
	for previous := range p.IterateSiblings() {
		if previous != p && exceptionCount < maxExactLeaseCount && announce.IsSameBroadcast(p, previous) {
			m.exceptions = append(m.exceptions, movedException{previous.GetOriginID(), getOriginAlias(previous), previous.ID, heardAt})
		}
	}
	if len(m.exceptions) == exceptionCount {
		m.heardAt = heardAt
	}
}

// appendExceptions appends the leases under originID that are older than heardAt. m may be nil.
func (m *movedBroadcasts) appendExceptions(leases []v1.Lease, originID uint64, heardAt, now timing.Time) []v1.Lease {
	if m.getHeardAt(originID) == timing.Infinity {
		return leases
	}
	for _, exception := range m.exceptions {
		if exception.originID == originID && exception.heardAt < heardAt {
			leases = append(leases, newLease(exception.aliasID, exception.publicationID, now-exception.heardAt))
		}
	}
	return leases
}

// listIDsLocked adds p to the output of a v1.StreamLeasedIDs, and the publications that it continues: the client may know only one of those.
func (l *leaseReporter) listIDsLocked(p *claims.Publication, sources []*announce.Watcher) {
	for shown := range p.IterateSiblings() {
		if shown.HasUniqueID() && announce.IsSameBroadcast(p, shown) {
			if shown != p {
				l.addMoveLocked(shown.GetOriginID(), p)
				l.addStartLeasesLocked(p, shown, sources)
			}
			l.startedIDs = append(l.startedIDs, v1.OriginAndID{OriginID: shown.GetOriginID(), ID: shown.ID})
		}
	}
}
