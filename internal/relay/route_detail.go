package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// describeRouteLocked translates the table's records of one name for the admin interface.
func (r *Relay) describeRouteLocked(name string, now time.Duration) admin.RouteDetail {
	detail := admin.RouteDetail{Route: admin.Route{Name: name, State: admin.RouteUnknown}}
	publications := r.node.Table.Inspect([]byte(name))
	if len(publications) > 0 {
		detail.State = admin.RouteEnded
	}
	for _, publication := range publications {
		switch {
		case publication.IsAnnounced && publication.IsRouted:
			detail.State = admin.RouteLive
		case publication.IsAnnounced:
			detail.State = admin.RouteGrace
		}
		switch {
		case !publication.IsLocal || publication.IsEnded:
		case publication.IsAnnounced && publication.IsRouted:
			detail.Selected = &admin.Claim{PublicationID: publication.Publication}
		default:
			detail.StandbyPublicationIDs = append(detail.StandbyPublicationIDs, publication.Publication)
		}
		for _, claim := range publication.Claims {
			r.addClaimLocked(&detail, publication, claim, now)
		}
		addEvent := func(at timing.Time, description string) {
			if at > timing.Never {
				detail.Events = append(detail.Events, admin.RouteEvent{Age: now - at, Description: description})
			}
		}
		addEvent(publication.LostAt, "a route from its origin was lost, for this or another name")
		if addEvent(publication.EndedAt, "publisher left"); publication.HiddenAt != publication.EndedAt {
			addEvent(publication.HiddenAt, "ended without a departure")
		}
		for _, claim := range publication.Claims {
			if claim.IsSelected {
				addEvent(claim.SelectedAt, "route adopted through "+r.getPeerNameLocked(claim.PeerID))
			}
		}
	}
	addRefusal := func(peerName string, refused claims.RefusedClaim) {
		if refused.Name == name && refused.Refusal != claims.RefusalNone {
			detail.Refused = append(detail.Refused, admin.UnselectedClaim{Claim: admin.Claim{PublicationID: refused.ID, Peer: peerName}, Reason: refused.Refusal.String()})
		}
	}
	for _, p := range r.peers {
		if tablePeer := p.link.GetPeer(); tablePeer != nil {
			addRefusal(p.peerName, tablePeer.GetLastRefusal())
		}
	}
	for _, p := range r.externalPeers {
		addRefusal(p.peerName, p.link.Load().GetLastRefusalLocked())
	}
	if detail.State == admin.RouteEnded && len(detail.Alternatives) > 0 {
		detail.State = admin.RouteWaitingForProof
	}
	if r.isBlocked(name) {
		detail.State = admin.RouteBlocked
	}
	slices.SortStableFunc(detail.Events, func(a, b admin.RouteEvent) int { return cmp.Compare(b.Age, a.Age) })
	return detail
}

func (r *Relay) addClaimLocked(detail *admin.RouteDetail, publication claims.PublicationState, state claims.ClaimState, now time.Duration) {
	claim := admin.Claim{PublicationID: publication.Publication, Chain: state.Hops, Peer: r.getPeerNameLocked(state.PeerID)}
	if publication.HeardAt > timing.Never {
		claim.ProofAge = new(now - publication.HeardAt)
	}
	switch {
	case state.IsSelected && publication.IsAnnounced:
		detail.Selected = &claim
	default:
		detail.Alternatives = append(detail.Alternatives, admin.UnselectedClaim{Claim: claim, Reason: explainAlternative(publication, state)})
	}
}

// explainAlternative returns why an accepted claim is not the announced route.
func explainAlternative(publication claims.PublicationState, claim claims.ClaimState) string {
	switch {
	case claim.IsSuspended:
		return "the link is suspended"
	case !claim.IsWorking || !publication.IsRouted:
		return "waiting for a proof"
	case !publication.IsAnnounced:
		return "another publication is announced"
	case publication.NeedsShortest:
		return "not shorter than the selected route, and the origin is near the hop limit"
	}
	return "not on the path of least delay and cost"
}

func (r *Relay) getPeerNameLocked(id uint64) string {
	if p := r.peers[id]; p != nil {
		return p.peerName
	}
	if p := r.findExternalPeerLocked(id); p != nil {
		return p.peerName
	}
	return fmt.Sprint(id)
}
