package console

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// ExplainPolicy returns list with notes on the links that its routes use.
func (list NamedRouteList) ExplainPolicy(policy fleet.Policy) NamedRouteList {
	peerNames := map[string]bool{}
	for _, route := range list.Routes {
		if route.Selected != nil {
			peerNames[route.Selected.Peer] = true
		}
	}
	list.PolicyNotes = explainLinks(policy, peerNames)
	return list
}

// ExplainPolicy returns detail with notes on the links of its claims, or on the peers that cannot send one.
func (detail NamedRouteDetail) ExplainPolicy(policy fleet.Policy) NamedRouteDetail {
	peerNames := map[string]bool{}
	for _, claim := range listClaimRows(detail.RouteDetail) {
		peerNames[claim.Peer] = true
	}
	detail.PolicyNotes = explainLinks(policy, peerNames)
	if detail.Selected == nil && len(policy.NoTransitPeers) > 0 {
		detail.PolicyNotes = append(detail.PolicyNotes,
			"These peers carry no transit, and export only their own publications: "+strings.Join(policy.NoTransitPeers, ", ")+".")
	}
	return detail
}

// explainLinks describes the policy for claims from peerNames, in which "" is a local publisher.
func explainLinks(policy fleet.Policy, peerNames map[string]bool) (notes []string) {
	delete(peerNames, "")
	if policy.NoTransit && len(peerNames) > 0 {
		notes = append(notes, "This relay carries no transit: it passes no route from a peer on to another peer.")
	}
	for _, name := range slices.Sorted(maps.Keys(peerNames)) {
		link := policy.Links[name]
		if link.Backup {
			notes = append(notes, fmt.Sprintf("The link from %s is a backup: it is used only where no other path exists.", name))
		}
		if link.Cost > 0 {
			notes = append(notes, fmt.Sprintf("The link from %s has a cost of %s, which is added to its delay.", name, link.Cost))
		}
	}
	return notes
}
