package border

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// isExportable reports whether the external relay may use the publication's route.
func (l *Link) isExportable(p *claims.Publication) bool {
	return p.IsExportable(l.config.Peer.ID) && p.ID != l.config.Peer.ID
}

// getExport returns the publication to announce for b, or 0. announced is its announced record, or nil.
//
// An external relay passes each Ended on to its subscribers at once. So the
// announcement outlasts the loss of the route and a change of the chain.
func (l *Link) getExport(b *broadcast, announced *claims.Publication) uint64 {
	switch {
	case l.isDeliveringEnd(b):
		return b.exported // The Ended would abort the tracks that the name carries, before they report its end.
	case announced == nil, l.wouldHideBetterRoute(b, announced):
		return 0
	case l.isExportable(announced), announced.ID == b.exported && !announced.IsRouted() && !l.table.IsDraining():
		return announced.ID
	}
	return 0
}

// wouldHideBetterRoute reports whether moq-relay could prefer this relay's route to a better one from another external relay.
// It takes any route of moq-lite-04 for one link. The hop 0 of buildHops prevents that, unless the other route has one too.
func (l *Link) wouldHideBetterRoute(b *broadcast, p *claims.Publication) bool {
	other := b.hint
	switch {
	case !other.isAnonymous || other.publication != p.ID || slices.Contains(other.relays, l.table.GetRelayID()):
		return false
	case !p.IsRouted(): // The hint may be another border's lost route. Only the withdrawal of both reveals a working one.
		return b.wasImported
	}
	return p.MayCrossExternalRelay() && len(other.getExternalRelays()) > 1 && len(other.relays) <= len(p.GetChain())+1
}

// IsExportSuperseded reports whether the external relay has yet to be told that name shows
// another publication. It would pass the frames of a new subscription on as the previous one's.
func (l *Link) IsExportSuperseded(name string) bool {
	b, announced := l.broadcastsByName[name], l.config.Announcer.FindAnnounced([]byte(name))
	return b != nil && b.exported != 0 && announced != nil && announced.ID != b.exported
}

// buildHops adds the anonymous hop 0 to a route that may have come through an external relay. moq-relay
// ranks such a route last. It would otherwise prefer it to the route from which it derives.
func (l *Link) buildHops(p *claims.Publication) []uint64 {
	hops := v1.AppendHops(nil, p.ID, p.GetChain(), meshMarker, l.table.GetRelayID())
	if p.MayCrossExternalRelay() {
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
		announced := l.config.Announcer.FindAnnounced([]byte(b.name))
		l.refreshListing(b, announced)
		publication := l.getExport(b, announced)
		if publication == b.exported {
			continue
		}
		if b.exported != 0 {
			output = v1.AppendAnnounce(output, false, []byte(b.name), nil)
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported--
		}
		if b.exported = publication; publication != 0 {
			output = v1.AppendAnnounce(output, true, []byte(b.name), l.buildHops(announced))
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported++
		}
	}
	if l.statistics.SentBytes += uint64(len(output) - start); len(l.dueExports.members) > 0 {
		l.config.Transport.WakeExports()
	}
	return output
}
