package console

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// RelayNames maps relay IDs to names.
type RelayNames map[admin.RelayID]string

// NamedRouteList is a route list with the known names of the relays in its chains.
type NamedRouteList struct {
	admin.RouteList
	RelayNames RelayNames `json:"relay_names"`
	// PolicyNotes says how the transit policy affects the routes.
	PolicyNotes []string `json:"policy_notes,omitempty"`
}

// NamedRouteDetail is a route with the known names of the relays in its chains.
type NamedRouteDetail struct {
	admin.RouteDetail
	RelayNames RelayNames `json:"relay_names"`
	// PolicyNotes says how the transit policy affects the route.
	PolicyNotes []string `json:"policy_notes,omitempty"`
	// History replaces RouteDetail.HistoryEntries.
	History *fleet.History `json:"history,omitempty"`
}

// ResolveList returns list with the subset of n that its chains use.
func (n RelayNames) ResolveList(list admin.RouteList) NamedRouteList {
	var claims []admin.Claim
	for _, route := range list.Routes {
		if route.Selected != nil {
			claims = append(claims, *route.Selected)
		}
	}
	return NamedRouteList{RouteList: list, RelayNames: n.selectNames(claims)}
}

// ResolveDetail returns detail with the subset of n that its chains and history, which may be nil, use.
func (n RelayNames) ResolveDetail(detail admin.RouteDetail, history *fleet.History) NamedRouteDetail {
	var claims []admin.Claim
	for index := 0; history != nil && index < len(history.Entries); index++ {
		claims = append(claims, admin.Claim{Chain: []admin.RelayID{history.Entries[index].OriginID}})
	}
	detail.HistoryEntries = nil
	for _, row := range listClaimRows(detail) {
		claims = append(claims, row.Claim)
	}
	return NamedRouteDetail{RouteDetail: detail, History: history, RelayNames: n.selectNames(claims)}
}

func (n RelayNames) selectNames(claims []admin.Claim) RelayNames {
	isUsed := map[admin.RelayID]bool{}
	for _, claim := range claims {
		for _, id := range claim.Chain {
			isUsed[id] = true
		}
	}
	names := maps.Collect(maps.All(n))
	maps.DeleteFunc(names, func(id admin.RelayID, _ string) bool { return !isUsed[id] })
	return names
}

func (n RelayNames) formatID(id admin.RelayID) string {
	return cmp.Or(n[id], strconv.FormatUint(id, 10))
}

func (n RelayNames) formatChain(chain []admin.RelayID) string {
	names := make([]string, len(chain))
	for index, id := range chain {
		names[index] = n.formatID(id)
	}
	return cmp.Or(strings.Join(names, " > "), "local")
}

// WriteRouteList writes one row per route.
func WriteRouteList(output io.Writer, list NamedRouteList) error {
	rows := newTable(output)
	rows.addRow("NAME", "STATE", "HOPS", "PROOF AGE", "CHAIN")
	for _, route := range list.Routes {
		if claim := route.Selected; claim != nil {
			rows.addRow(route.Name, route.State, len(claim.Chain), formatProofAge(*claim), list.RelayNames.formatChain(claim.Chain))
		} else {
			rows.addRow(route.Name, route.State, "", "", "")
		}
	}
	if list.MatchCount > len(list.Routes) {
		rows.addLine("%d of %d names; use --prefix or --limit for others.", len(list.Routes), list.MatchCount)
	}
	rows.addLines(list.PolicyNotes)
	return rows.Flush()
}

// WriteRouteDetail explains the state of one name.
func WriteRouteDetail(output io.Writer, detail NamedRouteDetail) error {
	rows := newTable(output)
	rows.addLine("%s: %s", detail.Name, explainState(detail.Route))
	rows.addLines(detail.PolicyNotes)
	hasUnresolvedID := false
	for index, claim := range listClaimRows(detail.RouteDetail) {
		if index == 0 {
			rows.addRow()
			rows.addRow("CLAIM", "PEER", "PUBLICATION", "HOPS", "PROOF AGE", "CHAIN", "REASON")
		}
		rows.addRow(claim.kind, claim.Peer, claim.PublicationID, len(claim.Chain), formatProofAge(claim.Claim),
			detail.RelayNames.formatChain(claim.Chain), claim.Reason)
		hasUnresolvedID = hasUnresolvedID || slices.ContainsFunc(claim.Chain, func(id admin.RelayID) bool { return detail.RelayNames[id] == "" })
	}
	if hasUnresolvedID {
		rows.addRow("Numbers in a chain are relay IDs; --seed, --fleet or --names resolves them to names.")
	}
	for index, event := range detail.Events {
		if index == 0 {
			rows.addRow()
			rows.addRow("AGE", "EVENT")
		}
		rows.addRow(formatDuration(event.Age), event.Description)
	}
	rows.addHistory(detail.History, detail.RelayNames)
	return rows.Flush()
}

type claimRow struct {
	kind string
	admin.UnselectedClaim
}

func listClaimRows(detail admin.RouteDetail) []claimRow {
	var rows []claimRow
	if detail.Selected != nil {
		rows = append(rows, claimRow{"selected", admin.UnselectedClaim{Claim: *detail.Selected}})
	}
	for _, id := range detail.StandbyPublicationIDs {
		rows = append(rows, claimRow{"standby", admin.UnselectedClaim{Claim: admin.Claim{PublicationID: id}}})
	}
	for _, claim := range detail.Alternatives {
		rows = append(rows, claimRow{"alternative", claim})
	}
	for _, claim := range detail.Refused {
		rows = append(rows, claimRow{"refused", claim})
	}
	return rows
}

func explainState(route admin.Route) string {
	switch {
	case route.Selected != nil && route.Selected.Peer == "":
		return "live, published at this relay"
	case route.Selected != nil:
		return "live, through " + route.Selected.Peer
	case route.State == admin.RouteGrace:
		return "announced without a route: no frames arrive, and it ends unless its lease is renewed"
	case route.State == admin.RouteWaitingForProof:
		return "waiting for proof: a peer claims it, but its origin has not confirmed that it is live"
	case route.State == admin.RouteBlocked:
		return "blocked by the setting block, or by the source"
	case route.State == admin.RouteEnded:
		return "ended: no usable claim remains"
	case route.State == admin.RouteUnknown:
		return "unknown: no claim of this exact name was accepted recently; of the refused ones, each peer's latest is kept"
	default:
		return string(route.State)
	}
}

func formatProofAge(claim admin.Claim) string {
	if claim.ProofAge == nil {
		return ""
	}
	return formatDuration(*claim.ProofAge)
}
