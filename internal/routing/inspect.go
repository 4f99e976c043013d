package routing

import (
	"bytes"
	"cmp"
	"slices"
)

// RouteState is what subscribers of a name get.
type RouteState uint8

// Values of RouteState.
const (
	RouteAbsent RouteState = iota // The name is not shown.
	RouteGrace                    // It is shown, but has no route at the moment.
	RouteLive
)

// Route says where the frames of a name come from.
type Route struct {
	State       RouteState
	Publication uint64
	Owner       any // Of the next hop or the local publisher, if State is RouteLive.
}

// Resolve returns the route of the publication that is shown for name.
func (t *Table) Resolve(name []byte) Route {
	index := t.findShown(t.FindName(name))
	if index == 0 {
		return Route{}
	}
	return t.getRoute(index)
}

// ResolvePublication returns the route of a publication that has one and is within its lease.
// Peers may show such a publication even if this relay does not.
func (t *Table) ResolvePublication(name []byte, publication uint64) Route {
	index := t.FindSibling(t.FindName(name), publication)
	if index == 0 {
		return Route{}
	}
	if c := t.chains[t.getRecord(index).chain]; c == nil || !t.isLeased(c.heardAt) {
		return Route{}
	}
	return t.getRoute(index)
}

func (t *Table) getRoute(index Index) Route {
	r := t.getRecord(index)
	switch c := t.chains[r.chain]; c {
	case nil:
		return Route{State: RouteGrace, Publication: r.publication}
	case t.localChain:
		return Route{State: RouteLive, Publication: r.publication, Owner: t.owners[index].publisher.owner}
	default:
		return Route{State: RouteLive, Publication: r.publication, Owner: c.peer.config.Owner}
	}
}

// Statistics are the table's sizes, and its counters since the start.
type Statistics struct {
	RecordCount    int
	RoutedCount    int
	ShownCount     int
	GraceCount     int
	LocalCount     int
	TombstoneCount int
	ChainCount     int // Without the local chain.
	WaitingCount   int // Claims and routes that wait for a proof.
	LongestRoute   int // In hops.

	StartCount    uint64
	CleanEndCount uint64
	FaultEndCount uint64 // Ends without a departure: a lost route, an expired lease or a takeover.
	RerouteCount  uint64
	ProbeCount    uint64
	Refusals      [RefusalCount]uint64
}

// GetStatistics returns the current sizes and counters.
func (t *Table) GetStatistics() Statistics {
	statistics := t.statistics
	statistics.RecordCount, statistics.LocalCount = t.recordCount, len(t.owners)
	statistics.ChainCount = len(t.chainsByKey) - 1
	for _, index := range t.timedRecords {
		if r := t.getRecord(index); r.flags&flagShown != 0 && r.chain == 0 {
			statistics.GraceCount++
		}
	}
	for _, c := range t.chains {
		if c == nil {
			continue
		}
		statistics.WaitingCount += len(c.waiters)
		if c.selectedCount > 0 {
			statistics.LongestRoute = max(statistics.LongestRoute, len(c.hops))
		}
	}
	return statistics
}

// ClaimCounts are the claims of one link.
type ClaimCounts struct {
	Received int
	Selected int
	Exported int
}

// CountClaims visits the whole table.
func (p *Peer) CountClaims() ClaimCounts {
	var counts ClaimCounts
	for index := Index(1); index < p.table.indexLimit; index++ {
		c := p.getCell(index)
		if id := c.getInChain(); id != 0 {
			counts.Received++
			if id == p.table.getRecord(index).chain {
				counts.Selected++
			}
		}
		if c.getOutChain() != 0 {
			counts.Exported++
		}
	}
	return counts
}

// ListNames returns, sorted, the first limit names that begin with the bytes of
// prefix and have a record, and the number of all such names.
func (t *Table) ListNames(prefix string, limit int) (names []string, totalCount int) {
	var matches [][]byte
	for _, slot := range t.slots {
		if slot == 0 {
			continue
		}
		if name := t.GetName(Index(slot & MaxIndex)); bytes.HasPrefix(name, []byte(prefix)) {
			matches = append(matches, name)
		}
	}
	slices.SortFunc(matches, bytes.Compare)
	for _, name := range matches[:min(limit, len(matches))] {
		names = append(names, string(name))
	}
	return names, len(matches)
}

// PublicationState describes one record.
type PublicationState struct {
	Publication uint64
	IsShown     bool
	IsRouted    bool
	IsLocal     bool
	IsEnded     bool
	// HasFastestPathLength is set if the route has no more hops than the origin's fastest path.
	HasFastestPathLength bool
	HeardAt              Time // When the publisher was last known to be alive, or Never.
	LostAt               Time // The last loss or end, or Never.
	Claims               []ClaimState
	Events               []Event // Oldest first. Only the table's most recent events are kept.
}

// ClaimState describes one peer's claim.
type ClaimState struct {
	PeerID      uint64
	Hops        []uint64 // Origin first. Empty if the claim was refused.
	Refusal     Refusal
	IsSelected  bool
	IsSuspended bool
	IsWaiting   bool // For a proof.
	ProvenAt    Time
}

// Inspect describes the publications of a name, newest first.
func (t *Table) Inspect(name []byte) []PublicationState {
	var states []PublicationState
	for index, r := range t.iterateSiblings(t.FindName(name)) {
		state := PublicationState{
			Publication: r.publication, IsShown: r.flags&flagShown != 0, IsRouted: r.chain != 0,
			IsLocal: r.flags&flagLocal != 0, IsEnded: r.flags&flagEnded != 0,
			HeardAt: Never, LostAt: r.lostAt, Events: t.events.findEvents(index, r.publication),
		}
		if state.IsShown {
			state.HeardAt = r.mark
		}
		if state.IsRouted {
			selected := t.chains[r.chain]
			originTree := t.getTree(selected)
			state.HeardAt = max(state.HeardAt, selected.heardAt)
			state.HasFastestPathLength = originTree != nil && len(selected.hops) < int(originTree.depth)
		}
		for _, p := range t.peers {
			if p != nil && p.getCell(index).in&(chainMask|inRefusalMask) != 0 {
				state.Claims = append(state.Claims, p.inspectClaim(index))
			}
		}
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b PublicationState) int { return cmp.Compare(b.Publication, a.Publication) })
	return states
}

func (p *Peer) inspectClaim(index Index) ClaimState {
	claim := p.getCell(index)
	state := ClaimState{
		PeerID: p.config.ID, Refusal: Refusal(claim.in >> inRefusalShift),
		IsSuspended: p.isSuspended, IsWaiting: claim.in&inWaiting != 0, ProvenAt: Never,
	}
	if c := p.table.chains[claim.getInChain()]; c != nil {
		state.Hops, state.ProvenAt = slices.Clone(c.hops), c.provenAt
		state.IsSelected = c.id == p.table.getRecord(index).chain
	}
	return state
}
