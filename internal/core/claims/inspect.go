package claims

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Statistics are the table's sizes, and its counters since the start.
type Statistics struct {
	RecordCount    int
	RoutedCount    int
	AnnouncedCount int
	UnroutedCount  int // Announced publications without a route.
	LocalCount     int
	TombstoneCount int
	UncountedCount int // Publications that have not ended, and that Config.MaxBroadcasts does not count.
	ChainCount     int // Without the local one.
	WaitingCount   int // Publications that wait for evidence.
	LongestRoute   int // In hops.

	RerouteCount  uint64
	ExpediteCount uint64
	ReviewCount   uint64 // Full reviews of origins.
	DistanceCount uint64 // Received entries of distance vectors.
	WakeCount     uint64 // Visits of waiting publications.
	// SiblingStepCount has the steps of IterateSiblings, which are most of the work for a name with many publications.
	SiblingStepCount uint64
	Refusals         [RefusalCount]uint64
}

// CountSiblingSteps returns Statistics.SiblingStepCount.
func (t *Table) CountSiblingSteps() uint64 { return t.statistics.SiblingStepCount }

// GetStatistics visits each origin.
func (t *Table) GetStatistics() Statistics {
	statistics := t.statistics
	statistics.ExpediteCount = t.Leases.CountExpediteRequests()
	statistics.RecordCount, statistics.LocalCount, statistics.ChainCount = t.records.CountValues(), t.Publishers.CountPublications(), len(t.routesByKey)-1
	t.forEachOrigin(func(o *origin) {
		statistics.RoutedCount += o.countRouted()
		statistics.AnnouncedCount += o.countAnnounced()
		statistics.WaitingCount += o.countWaits()
		for _, r := range o.routes {
			if r.isInUse() {
				statistics.LongestRoute = max(statistics.LongestRoute, len(r.chain))
			} else {
				statistics.UnroutedCount += r.countAnnounced()
			}
		}
	})
	return statistics
}

func (r *route) countAnnounced() (count int) {
	for _, e := range r.iterateEntries() {
		count += int(e.Flags & flagAnnounced)
	}
	return count
}

// ClaimCounts are the claims of one link.
type ClaimCounts struct {
	Received int
	Selected int
	Exported int // Without those whose claim or withdrawal is still due.
}

// CountClaims visits each origin.
func (p *Peer) CountClaims() (counts ClaimCounts) {
	p.table.forEachOrigin(func(o *origin) {
		c, exportedCount := o.neighbors[p.column].cursor, 0
		for _, r := range o.routes {
			if r.peer == p {
				if counts.Received += r.entryCount; r.isUsable {
					counts.Selected += r.entryCount
				}
			}
			switch {
			case c == nil || !c.holdsClaims():
			case c.getAction(r) == actionClaim:
				exportedCount += r.entryCount
			case c.getAction(r) == actionKeep:
				exportedCount += r.countAnnounced()
			}
		}
		if exportedCount > 0 {
			counts.Exported += max(0, exportedCount-c.countDueClaims())
		}
	})
	return counts
}

func (c *cursor) countDueClaims() int {
	count := int(c.origin.log.GetLength() - c.next)
	for class := ClassStarts; class <= ClassBulk && c.backlog != nil; class++ {
		count += c.backlog.updates[class].CountPositions()
	}
	return count
}

// PublicationState describes one publication.
type PublicationState struct {
	Publication uint64
	OriginID    uint64
	IsAnnounced bool
	IsRouted    bool
	IsLocal     bool
	IsEnded     bool
	// NeedsShortest is set while the origin's routes must have the fewest hops.
	NeedsShortest bool
	HeardAt       timing.Time // When the publisher was last known to be alive, or timing.Never.
	EndedAt       timing.Time // When its departure became known, or timing.Never.
	LostAt        timing.Time // When a route from the origin was last lost, or timing.Never.
	HiddenAt      timing.Time // When subscribers last saw the publication end, or timing.Never.
	Claims        []ClaimState
}

// ClaimState describes one peer's claim.
type ClaimState struct {
	PeerID      uint64
	Hops        chain.Chain
	IsSelected  bool
	IsSuspended bool
	IsWorking   bool // It has fresh evidence.
	IsPreferred bool // The peer is the next hop in the origin's tree.
	SelectedAt  timing.Time
}

// Inspect describes the publications of a name, newest first.
func (t *Table) Inspect(name []byte) (states []PublicationState) {
	for p := range t.FindName(name).IterateSiblings() {
		o := p.origin
		state := PublicationState{
			Publication: p.ID, OriginID: o.id, IsAnnounced: p.IsAnnounced(), IsRouted: p.IsRouted(), IsLocal: p.findPublisher() != nil,
			IsEnded: p.IsEnded(), NeedsShortest: o.tree.NeedsShortest(), HeardAt: p.GetHeardAt(), EndedAt: timing.Never, LostAt: o.lostAt, HiddenAt: timing.Never,
		}
		if p.WasAnnounced() {
			state.HiddenAt = p.GetOwnGate()
		}
		if p.IsEnded() {
			state.EndedAt = p.GetEndedAt()
		}
		if r := p.getRoute(); r.peer != nil {
			state.Claims = []ClaimState{{
				PeerID: r.peer.config.ID, Hops: r.chain, IsSelected: r.isUsable, IsSuspended: r.peer.link.IsSuspended(),
				IsWorking: r.hasFreshEvidence(), IsPreferred: r.peer == o.supplier, SelectedAt: r.selectedAt,
			}}
		}
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b PublicationState) int { return cmp.Compare(b.Publication, a.Publication) })
	return states
}

// GetLastRefusal returns the last claim of the peer that was refused.
func (p *Peer) GetLastRefusal() RefusedClaim { return p.lastRefusal }
