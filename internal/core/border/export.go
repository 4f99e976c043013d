package border

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moq-lite-04 changes an announcement only by an Ended, which an external relay passes on to its subscribers unless it has
// another route. So an announcement that no longer matches the table is corrected once a query has shown such a route.

// rerouteDuration is how long an obsolete announcement waits for that query. The other route may be a lost one, which is withdrawn in that time.
const rerouteDuration = time.Second

type exportStatus uint8

const (
	exportCurrent  exportStatus = iota
	exportObsolete              // The route has another hop list.
	exportLost                  // The publication has no route.
	exportStandby               // The publication stands in for the announced one, which the external relay may not get from here.
)

// export is the announcement of one name to the external relay.
type export struct {
	publication uint64 // 0 if there is none.
	chain       chain.Chain
	isAnonymous bool
	sentAt      timing.Time

	status exportStatus
	// isReplaceable is set once a query from queryAt or later has shown that an Ended would reach no subscriber.
	queryAt       timing.Time
	isReplaceable bool
}

// isExportable reports whether the external relay may use the publication's route.
func (l *Link) isExportable(p *claims.Publication) bool {
	return p.IsExportable(l.config.Peer.ID) && p.ID != l.config.Peer.ID && !isLost(p)
}

// isLost is also true for a route that the table keeps behind a failed link. One behind a draining relay lacks a path too, but has stamps.
func isLost(p *claims.Publication) bool {
	return !p.IsRouted() || !p.IsReachable() && p.IsOriginStalled()
}

// reviewLostRoutes refreshes the names for which isLost has changed without a report from the table. One name stands for its listed chain.
func (l *Link) reviewLostRoutes() {
	now := l.table.GetTime()
	for _, b := range slices.Backward(l.broadcasts.members) {
		c, isExportLost := b.listing.chain, b.export.status == exportLost
		switch {
		case !isExportLost && (c == nil || c.routedAt == now) || !b.hasListedRecord():
		case isLost(b.listing.record) != isExportLost:
			l.refreshBroadcast(b)
		case c != nil:
			c.routedAt = now
		}
	}
}

// findOffered returns the announced record of b, a standby that stands in for it, or nil.
// A standby is offered only while the external relay has no other route, since it could prefer that standby.
func (l *Link) findOffered(b *broadcast) (offered *claims.Publication) {
	announced := l.config.Announcer.FindAnnounced([]byte(b.name))
	isKept := b.export.status == exportStandby && !b.export.isReplaceable
	if announced != nil && l.isExportable(announced) || !isKept && !l.lacksAnnounced(b, announced) || l.table.Blocked.MatchesName(b.name) {
		return announced
	}
	for p := range l.iteratePublications(b.name) {
		isLive := !p.IsEnded() && p.IsFresh(p.GetHeardAt())
		if isLive && l.isExportable(p) && (offered == nil || p.ID > offered.ID) && (!isKept || p.ID == b.export.publication) {
			offered = p
		}
	}
	return cmp.Or(offered, announced)
}

// lacksAnnounced reports whether the external relay has no route of b, although the announced record has one that avoids it. It accepts nil.
func (l *Link) lacksAnnounced(b *broadcast, announced *claims.Publication) bool {
	return b.hint.publication == 0 && announced != nil && !isLost(announced) && !slices.Contains(announced.GetChain(), l.config.Peer.ID)
}

// refreshExport takes the result of findOffered. It returns the publication to announce for b, or 0, and whether a message is due.
func (l *Link) refreshExport(b *broadcast, offered *claims.Publication) (publication uint64, isDue bool) {
	e := &b.export
	if offered != nil && offered.ID == e.publication {
		l.setExportStatus(b, e.getStatus(offered))
	}
	switch {
	case l.isDeliveringEnd(b):
		return e.publication, false // The Ended would abort the tracks that the name carries, before they report its end.
	case offered == nil, l.isWithheld(b, offered):
	case l.isExportable(offered):
		// moq-relay ends a name whose only hop list names a neighbor that has withdrawn its own route.
		hasEnded := b.hint.publication == 0 && b.hintedAt > e.sentAt
		return offered.ID, offered.ID != e.publication || e.status == exportObsolete && (e.isReplaceable || hasEnded)
	case offered.ID == e.publication && e.status == exportLost && !e.isReplaceable && !l.table.IsDraining():
		return e.publication, false
	}
	return 0, e.publication != 0
}

func (e *export) getStatus(p *claims.Publication) exportStatus {
	switch {
	case !p.IsAnnounced():
		return exportStandby
	case isLost(p):
		return exportLost
	case !slices.Equal(p.GetChain(), e.chain) || p.MayCrossExternalRelay() != e.isAnonymous:
		return exportObsolete
	}
	return exportCurrent
}

func (l *Link) setExportStatus(b *broadcast, status exportStatus) {
	e := &b.export
	if status == e.status {
		return
	}
	switch e.status, e.queryAt, e.isReplaceable = status, l.table.GetTime(), false; {
	case status == exportObsolete:
		e.queryAt += rerouteDuration
	case status == exportLost && b.queriedAt < e.queryAt:
		l.sendUrgentQuery(b)
	}
}

// awaitsOtherRoute reports whether the answer to a query from queriedAt can change the announcement.
func (e *export) awaitsOtherRoute(queriedAt timing.Time) bool {
	return e.status != exportCurrent && !e.isReplaceable && queriedAt >= e.queryAt
}

// handleOtherRoute applies the answer to a query from queriedAt, which has become the hint. It reports whether the announcement changes.
//
// Of two borders that have lost their routes, only the one with the higher ID withdraws, so that the name stays announced.
// The other then sees the next route, and withdraws when it has verified it.
func (l *Link) handleOtherRoute(b *broadcast, queriedAt timing.Time) (isChanged bool) {
	e, otherID := &b.export, b.hint.getResponderID()
	switch {
	case !e.awaitsOtherRoute(queriedAt), e.status != exportStandby && b.hint.publication != e.publication:
		return false
	case e.status == exportStandby && b.hint.publication <= e.publication: // Two standbys would displace each other forever.
		return false
	case e.status == exportLost && otherID > l.table.GetRelayID() && !slices.Contains(e.chain, otherID): // A border on the chain does not see this route.
		return false
	}
	e.isReplaceable = true
	l.refreshBroadcast(b)
	return true
}

// hasBetterRoute reports whether moq-relay could prefer the route of p to a better one from another external relay.
// It takes any route of moq-lite-04 for one link. The hop 0 of buildHops prevents that, unless the other route has one too.
func (l *Link) hasBetterRoute(b *broadcast, p *claims.Publication) bool {
	other := b.hint
	return other.isAnonymous && other.publication == p.ID && !slices.Contains(other.relays, l.table.GetRelayID()) &&
		p.MayCrossExternalRelay() && len(other.getExternalRelays()) > 1 && len(other.relays) <= len(p.GetChain())+1
}

// isWithheld is hasBetterRoute, unless the responder of that route does not confirm it. That one may have lost it, and wait for this one.
func (l *Link) isWithheld(b *broadcast, p *claims.Publication) bool {
	return l.hasBetterRoute(b, p) && (b.claim == nil || b.claim.responder == nil || !l.isOverdue(b.claim.confirmedAt))
}

// FindExportedStandby returns the standby that is announced to the external relay under name, or nil.
func (l *Link) FindExportedStandby(name string) *claims.Publication {
	if b := l.broadcastsByName[name]; b != nil && b.export.status == exportStandby {
		if offered := l.findOffered(b); offered != nil && offered.ID == b.export.publication {
			return offered
		}
	}
	return nil
}

// IsExportSuperseded reports whether the external relay has yet to be told that name shows
// another publication. It would pass the frames of a new subscription on as the previous one's.
func (l *Link) IsExportSuperseded(name string) bool {
	b := l.broadcastsByName[name]
	if b == nil || b.export.publication == 0 {
		return false
	}
	offered := l.findOffered(b)
	return offered != nil && offered.ID != b.export.publication
}

// buildHops adds the anonymous hop 0 to a route that may have come through an external relay. moq-relay
// ranks such a route last. It would otherwise prefer it to the route from which it derives.
func (l *Link) buildHops(e *export) []uint64 {
	hops := v1.AppendHops(nil, e.publication, e.chain, meshMarker, l.table.GetRelayID())
	if e.isAnonymous {
		hops = slices.Insert(hops, len(hops)-2, 0)
	}
	return hops
}

// AppendExports appends about limit bytes of the ANNOUNCE messages that are due. It calls Transport.WakeExports if more remain.
func (l *Link) AppendExports(output []byte, limit int) []byte {
	start := len(output)
	for len(l.dueExports.members) > 0 && len(output)-start < limit {
		b := l.dueExports.members[len(l.dueExports.members)-1]
		l.dueExports.removeMember(b)
		offered := l.findOffered(b)
		l.refreshListing(b, offered)
		publication, isDue := l.refreshExport(b, offered)
		if !isDue {
			continue
		}
		if b.export.publication != 0 {
			output = v1.AppendAnnounce(output, false, []byte(b.name), nil)
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported--
		}
		if b.export = (export{}); publication != 0 {
			b.export = export{publication: publication, chain: offered.GetChain(), isAnonymous: offered.MayCrossExternalRelay(), sentAt: l.table.GetTime()}
			l.setExportStatus(b, b.export.getStatus(offered))
			output = v1.AppendAnnounce(output, true, []byte(b.name), l.buildHops(&b.export))
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported++
		}
	}
	if l.statistics.SentBytes += uint64(len(output) - start); len(l.dueExports.members) > 0 {
		l.config.Transport.WakeExports()
	}
	return output
}
