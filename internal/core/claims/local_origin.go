package claims

import (
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The table's errors of publisher.Session.Publish.
var (
	ErrDraining  = errors.New("the relay is draining")
	ErrTableFull = errors.New("the relay's limit on broadcasts is reached")
)

// localState is this relay as an origin.
type localState struct {
	Publishers *publisher.Registry
	localRoute *route
	idReplacements
}

func (t *Table) createLocalRoute() {
	o := t.getOrigin(t.config.RelayID)
	t.localRoute = o.addRoute(route{isLocal: true, isUsable: true, key: chain.EmptyKey})
	t.routesByKey[chain.EmptyKey] = t.localRoute
	t.Publishers = publisher.NewRegistry(localTable{o}, t.clock, t.config.WallClockAtZero, t.random)
	t.idReplacements = idReplacements{nextIncarnationAt: timing.Never}
}

// IsLocal reports whether this relay is the publication's origin.
func (p *Publication) IsLocal() bool { return p.origin.isLocal() }

// findPublisher returns nil unless p is local and has not ended.
func (p *Publication) findPublisher() *publisher.Publication {
	if !p.IsLocal() {
		return nil
	}
	return p.origin.table.Publishers.FindPublication(p.ID)
}

// GetPublisherOwner returns the owner of the session that has or had a local publication, or nil for any other.
func (p *Publication) GetPublisherOwner() any {
	if !p.IsLocal() {
		return nil
	}
	return p.origin.table.Publishers.FindOwner(p.ID)
}

// GetPublisherHop returns the hopID with which a local publication was published, or 0.
func (p *Publication) GetPublisherHop() uint64 {
	if local := p.findPublisher(); local != nil {
		return local.GetHopID()
	}
	return 0
}

// getMarkID returns the ID of the silent member by which a live set says that a publication is unconfirmed. It is below all minted IDs.
func getMarkID(id uint64) uint64 { return id &^ (1 << 52) }

// IsUnconfirmed reports whether the publication's evidence only renews its lease, and passes no gate.
func (p *Publication) IsUnconfirmed() bool {
	markID := getMarkID(p.ID)
	return markID != p.ID && slices.ContainsFunc(p.origin.sets, func(set *lease.Set) bool { return set.FindMember(markID) != nil })
}

// localTable implements publisher.Table.
type localTable struct{ *origin }

func (o localTable) AppendRecords(records []publisher.Record, name []byte) []publisher.Record {
	o.table.ApplyLiveSets() // An insertion can free a tombstone that a queued departure refers to.
	return appendRecords(records, o.table.FindName(name))
}

func (o localTable) IsSynchronizing() bool { return o.table.isSynchronizing }

// appendRecords describes first and its siblings. It accepts nil.
func appendRecords(records []publisher.Record, first *Publication) []publisher.Record {
	var latestEnds map[publisher.Run]*Publication
	for p := range first.IterateSiblings() {
		record := publisher.Record{ID: p.ID, Run: p.GetRun(), Gate: timing.Never, IsLocal: p.IsLocal(), IsAnnounced: p.IsAnnounced(), IsEnded: p.IsEnded()}
		record.HasRoute, record.IsLeased, record.IsSilent = p.IsRouted(), p.origin.table.clock.Now-p.GetHeardAt() < timing.Lease, p.IsSilent()
		record.ArrivedAt = p.GetArrivalTime()
		if !p.IsEnded() && !p.IsLocal() && record.Run != 0 && !record.HasRoute {
			if latestEnds == nil {
				latestEnds = findLatestEnds(first)
			}
			ended := latestEnds[record.Run.GetPublisher()]
			record.IsSuperseded = ended != nil && p.IsSupersededBy(ended)
		}
		if p.WasAnnounced() {
			record.Gate = p.GetGate()
		}
		records = append(records, record)
	}
	return records
}

func (o localTable) HasID(id uint64) bool {
	return o.byID[id] != nil || len(o.sets) > 1 && o.countListingSets(id) > 0
}

func (o localTable) GetName(id uint64) string { return o.byID[id].GetName() }

func (o localTable) StartPublication(name []byte, id uint64, run publisher.Run) error {
	t := o.table
	if t.isDraining {
		return ErrDraining
	}
	if hash := t.index.HashName(name); o.insertPublication(name, hash, id, run, t.findHashedName(name, hash)) == nil {
		t.statistics.Refusals[RefusalTableFull]++
		return ErrTableFull
	}
	return nil
}

func (o localTable) SetState(id uint64, state lease.State, isClaimed bool) {
	o.table.Leases.SetLocalState(id, state)
	if p := o.byID[id]; isClaimed && !p.IsEnded() {
		o.setRoute(p.position, o.table.localRoute)
	} else if p.IsRouted() {
		o.withdrawEntry(p.position)
	}
}

func (o localTable) SetUnconfirmed(id uint64, isUnconfirmed bool) {
	o.setMark(getMarkID(id), isUnconfirmed)
}

func (o localTable) setMark(markID uint64, isPresent bool) {
	if isPresent {
		o.table.Leases.SetLocalState(markID, lease.Silent)
	} else {
		o.table.Leases.SetLocalState(markID, lease.Left)
	}
}

func (o localTable) EndPublication(id uint64) {
	o.endPublication(o.byID[id], true)
	o.table.Leases.SetLocalState(id, lease.Left)
}

func (o localTable) EndPublications(ids []uint64) {
	o.table.isBatchingChanges = true
	for _, id := range ids {
		o.EndPublication(id)
	}
	o.table.reportBatchedChanges()
}

func (o localTable) SendStamp(heardAt timing.Time) { o.table.Leases.StampLocalSet(heardAt) }

func (o localTable) IsStampAwaited() bool { return o.table.Leases.IsLocalSetExpedited() }

func (o localTable) FindMaxDelay() (delay time.Duration) {
	for _, other := range o.table.origins {
		if other.tree.IsReachable() {
			delay = max(delay, other.tree.GetDelay())
		}
	}
	return delay
}
