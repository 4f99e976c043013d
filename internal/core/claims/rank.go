package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// GetArrivalTime returns about when this relay has learned of p, or 0 if it was the first publication of its name.
func (p *Publication) GetArrivalTime() timing.Time {
	return timing.Time(p.getDetail().siblingSince) * timing.Resolution
}

// IsSupersededBy reports whether the publisher of p has not been heard since a later sibling arrived. If both are of one run, it has lost the session of p.
func (p *Publication) IsSupersededBy(sibling *Publication) bool {
	return p.GetArrivalTime() <= sibling.GetArrivalTime() && p.GetHeardAt() < sibling.GetArrivalTime()
}

// findLatestEnds returns, for each publisher of the name, the ended publication that has arrived last.
func findLatestEnds(first *Publication) map[publisher.Run]*Publication {
	latest := map[publisher.Run]*Publication{}
	for p := range first.IterateSiblings() {
		if key := p.GetRun().GetPublisher(); p.IsEnded() && (latest[key] == nil || p.GetArrivalTime() > latest[key].GetArrivalTime()) {
			latest[key] = p
		}
	}
	return latest
}

// SetSynchronizing says whether the relay waits for a table from its peers, and whether it even lacks the live sets of one.
func (t *Table) SetSynchronizing(isSynchronizing, lacksLiveSets bool) {
	if t.isSynchronizing = isSynchronizing; lacksLiveSets {
		t.lackedLiveSetsAt = t.clock.Now
	}
}

// GetLackedLiveSetsAt returns when SetSynchronizing has last said so.
func (t *Table) GetLackedLiveSetsAt() timing.Time { return t.lackedLiveSetsAt }

// HasOriginRestarted reports whether the table has the live sets of several processes of the origin.
func (p *Publication) HasOriginRestarted() bool {
	return len(p.origin.sets) > 1 && !p.origin.hasProxySet()
}

// findLink returns the link to the origin, or nil.
func (o *origin) findLink() *lease.Peer {
	for _, peer := range o.table.peers {
		if peer != nil && peer.config.ID == o.id && !peer.config.IsExternal {
			return peer.leases
		}
	}
	return nil
}

// ReportOutranked asks the origin of p for an ID above standbyID, if that origin is this relay or a peer. p must have a run.
func (p *Publication) ReportOutranked(standbyID uint64) {
	if p.IsLocal() {
		p.origin.table.Publishers.HandleOutranked(p.ID, standbyID)
	} else if link := p.origin.findLink(); link != nil {
		link.ReportOutranked(p.ID, standbyID)
	}
}

func (t leaseListener) HandleOutranked(id, standbyID uint64) {
	t.Publishers.HandleOutranked(id, standbyID)
}

// reportRank follows the first claim of p, which has siblings. It tells an origin that is a peer if it has got the rank of a standby wrong.
func (p *Publication) reportRank() {
	if p.GetRun() == 0 || !p.GetRun().IsUnranked() {
		return
	}
	if link := p.origin.findLink(); link != nil && link.SupportsRanks {
		if previous, isLost := publisher.FindLostRank(p.ID, p.GetRun(), appendRecords(make([]publisher.Record, 0, 4), p)); isLost {
			link.ReportRank(p.ID, previous)
		}
	}
}

func (t leaseListener) HandleRank(id uint64, previous lease.Rank) {
	t.Publishers.HandleRank(id, previous)
}
