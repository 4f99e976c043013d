package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/routing"
)

// describeRouteLocked translates the table's records of one name for the admin interface.
func (r *Relay) describeRouteLocked(name string, now time.Duration) admin.RouteDetail {
	detail := admin.RouteDetail{Route: admin.Route{Name: name, State: admin.RouteUnknown}}
	publications := r.node.GetTable().Inspect([]byte(name))
	if len(publications) > 0 {
		detail.State = admin.RouteEnded
	}
	for _, publication := range publications {
		switch {
		case publication.IsShown && publication.IsRouted:
			detail.State = admin.RouteLive
		case publication.IsShown:
			detail.State = admin.RouteGrace
		}
		switch {
		case !publication.IsLocal || publication.IsEnded:
		case publication.IsShown && publication.IsRouted:
			detail.Selected = &admin.Claim{PublicationID: publication.Publication}
		default:
			detail.StandbyPublicationIDs = append(detail.StandbyPublicationIDs, publication.Publication)
		}
		for _, claim := range publication.Claims {
			r.addClaimLocked(&detail, publication, claim, now)
		}
		for _, event := range publication.Events {
			description := event.Kind.String()
			if event.Kind == routing.EventAdoption && event.NextHopID != 0 {
				description += " through " + r.getPeerNameLocked(event.NextHopID)
			}
			detail.Events = append(detail.Events, admin.RouteEvent{Age: now - event.At, Description: description})
		}
	}
	if detail.State == admin.RouteEnded && len(detail.Alternatives) > 0 {
		detail.State = admin.RouteWaitingForProof
	}
	slices.SortStableFunc(detail.Events, func(a, b admin.RouteEvent) int { return cmp.Compare(b.Age, a.Age) })
	return detail
}

func (r *Relay) addClaimLocked(detail *admin.RouteDetail, publication routing.PublicationState, state routing.ClaimState, now time.Duration) {
	claim := admin.Claim{PublicationID: publication.Publication, Chain: state.Hops, Peer: r.getPeerNameLocked(state.PeerID)}
	if state.ProvenAt != routing.Never {
		claim.ProofAge = new(now - state.ProvenAt)
	}
	switch {
	case state.Refusal != routing.RefusalNone:
		detail.Refused = append(detail.Refused, admin.UnselectedClaim{Claim: claim, Reason: state.Refusal.String()})
	case state.IsSelected && publication.IsShown:
		detail.Selected = &claim
	default:
		detail.Alternatives = append(detail.Alternatives, admin.UnselectedClaim{Claim: claim, Reason: explainAlternative(publication, state)})
	}
}

// explainAlternative returns why an accepted claim is not the shown route.
func explainAlternative(publication routing.PublicationState, claim routing.ClaimState) string {
	isLongerSelection := func(other routing.ClaimState) bool { return other.IsSelected && len(other.Hops) > len(claim.Hops) }
	switch {
	case claim.IsSuspended:
		return "the link is suspended"
	case claim.IsWaiting || !publication.IsRouted:
		return "waiting for a proof"
	case !publication.IsShown:
		return "another publication is shown"
	case !slices.ContainsFunc(publication.Claims, isLongerSelection):
		return "not shorter than the selected route"
	case publication.HasFastestPathLength:
		return "shorter, but the selected route has no more hops than the fastest path"
	}
	return "shorter, but a working route is kept for now"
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
