package claims

import (
	"hash/maphash"
	"iter"
	"math"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Publication is one publisher's stay at one origin. Its memory is reused once
// it has been freed, so a pointer that is kept across events may come to mean another publication.
type Publication struct {
	ID   uint64
	name string
	run  publisher.Run
	// Gate belongs to the Listener. The publication is remembered for timing.Retention after it.
	gate timing.Time

	origin *origin // Nil while the memory is free.
	// heardAt is the best evidence from routes and live sets that no longer cover the publication, or the time of its end.
	heardAt timing.Time
	// Index is a small number that no other publication has at the same time.
	Index   uint32
	slot    uint32 // The same within the origin.
	sibling uint32 // The Index of the next publication of the same name, in a ring.

	gateExcess uint8
	// WasAnnounced and IsTakingOver belong to the Listener.
	wasAnnounced, isTakingOver bool
	flags                      uint8
}

const (
	flagAnnounced = 1 << iota
	flagEnded
	flagSubscribed
	flagUniqueID // It has been in a live set.
	flagInByID
	flagTwin    // It has had a twin.
	flagExpired // It is not announced, and no link that works has a claim of it.
	flagExempt  // A sibling counts against Config.MaxBroadcasts in its place.
)

func (p *Publication) setFlag(flag uint8, isSet bool) {
	if p.flags &^= flag; isSet {
		p.flags |= flag
	}
}

// gateUnit is the resolution of Publication.gateExcess, whose range exceeds the lease.
const gateUnit = timing.Tick / 10

// RaiseGate raises Gate and keeps the result of GetOwnGate.
func (p *Publication) RaiseGate(gate timing.Time) {
	if gate > p.gate {
		p.gate, p.gateExcess = gate, uint8(min(timing.Time(p.gateExcess)+(gate-p.gate)/gateUnit, math.MaxUint8))
	}
}

// SetOwnGate sets both Gate and the result of GetOwnGate.
func (p *Publication) SetOwnGate(gate timing.Time) { p.gate, p.gateExcess = gate, 0 }

// GetOwnGate returns the time of the last SetOwnGate or a slightly later one, as long as that is within a lease of Gate.
func (p *Publication) GetOwnGate() timing.Time { return p.gate - timing.Time(p.gateExcess)*gateUnit }

func (p *Publication) getHandle() uint32 { return p.Index + 1 }

// IsEnded reports whether the publisher has left.
func (p *Publication) IsEnded() bool { return p.flags&flagEnded != 0 }

// GetEndedAt returns when this relay learned of the end of a publication that has ended.
func (p *Publication) GetEndedAt() timing.Time { return p.heardAt }

// IsAnnounced returns the value of the last SetAnnounced.
func (p *Publication) IsAnnounced() bool { return p.flags&flagAnnounced != 0 }

// HasUniqueID reports whether the publication has been in a live set.
func (p *Publication) HasUniqueID() bool { return p.flags&flagUniqueID != 0 }

// IsIdentifiedByID reports whether a peer can find the publication by its origin and ID, without its name. The IDs of
// one live set are distinct, but a process whose wall clock was set back can repeat those of its predecessor.
func (p *Publication) IsIdentifiedByID() bool {
	return p.HasUniqueID() && len(p.origin.listings) == 1 && (p.flags&flagInByID == 0 || p.origin.isLocal())
}

// GetOriginID returns the ID of the relay at which the publisher is connected.
func (p *Publication) GetOriginID() uint64 { return p.origin.id }

// HasSiblings reports whether the name has another publication.
func (p *Publication) HasSiblings() bool { return p.sibling != p.Index }

// IterateSiblings yields p and all other publications of its name. It accepts nil.
func (p *Publication) IterateSiblings() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for next := p; next != nil && yield(next) && next.sibling != p.Index; {
			next = p.origin.table.getByHandle(next.sibling + 1)
		}
	}
}

// IterateTwins yields the other publications with the name and ID of p. A foreign publisher
// has one for each external relay at which a chain of it begins.
func (p *Publication) IterateTwins() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		if p.flags&flagTwin == 0 {
			return
		}
		for sibling := range p.IterateSiblings() {
			if sibling != p && sibling.ID == p.ID && !yield(sibling) {
				return
			}
		}
	}
}

const (
	// pageSize makes a page large enough for the allocator to align it.
	pageSize = 512
	// maxEndedSiblings bounds the cost of a publisher that starts and ends in a loop.
	maxEndedSiblings = 16
)

// store holds the publications in pages, so that they are adjacent and growth copies nothing.
type store struct {
	// freedGate is the latest gate of the freed publications. It is recent only while there are too many tombstones.
	freedGate timing.Time

	pages         [][]Publication // A pointer to an array would cost a load of its first byte at each use.
	pageUseCounts []uint16
	freeIndexes   []uint32
	indexLimit    uint32
	nameIndex
	nameArena
}

func newStore() store {
	return store{freedGate: timing.Never, nameIndex: nameIndex{seed: maphash.MakeSeed(), entries: make([]nameEntry, 8)}}
}

// GetPublication returns the publication with an Index below GetIndexLimit, or nil.
func (s *store) GetPublication(index uint32) *Publication {
	if p := s.getByHandle(index + 1); p.origin != nil {
		return p
	}
	return nil
}

// GetIndexLimit returns a value above every Index.
func (s *store) GetIndexLimit() uint32 { return s.indexLimit }

// getByHandle returns nil for 0.
func (s *store) getByHandle(handle uint32) *Publication {
	if handle == 0 {
		return nil
	}
	return &s.pages[(handle-1)/pageSize][(handle-1)%pageSize]
}

func (s *store) countPublications() int { return int(s.indexLimit) - len(s.freeIndexes) }

// FindID returns the publication of an origin with a unique ID, or nil.
func (t *Table) FindID(originID, id uint64) *Publication {
	if o := t.origins[originID]; o != nil {
		return o.findID(id)
	}
	return nil
}

// findID does not find a publication that a live set has ended, unless it is local.
func (o *origin) findID(id uint64) *Publication {
	for _, l := range o.listings {
		if member := l.set.FindMember(id); member != nil && member.Handle != 0 {
			return o.table.getByHandle(member.Handle)
		}
	}
	return o.byID[id]
}

func (o *origin) addByID(p *Publication) {
	if o.byID == nil {
		o.byID = map[uint64]*Publication{}
	}
	o.byID[p.ID], p.flags = p, p.flags|flagInByID
}

func (o *origin) removeByID(p *Publication) {
	if p.flags&flagInByID != 0 && o.byID[p.ID] == p {
		delete(o.byID, p.ID)
	}
	p.flags &^= flagInByID
}

// insertPublication returns a new publication, or nil if a limit is reached. first is any one of the same name, or nil.
func (o *origin) insertPublication(name []byte, hash uint32, id uint64, run publisher.Run, first *Publication) *Publication {
	t := o.table
	first, siblingCount := pruneSiblings(first)
	if !t.hasCapacity(first) || siblingCount >= maxSiblings {
		return nil
	}
	p := t.allocatePublication()
	index := p.Index
	*p = Publication{
		ID: id, name: t.copyName(name), run: run, gate: timing.Never, origin: o, heardAt: timing.Never,
		Index: index, slot: takeIndex(&o.freeSlots, uint32(len(o.slots))), sibling: index,
	}
	if t.usedBytes += len(name); first == nil {
		t.addName(hash, p)
	} else {
		p.sibling, first.sibling = first.sibling, index
		p.markTwins()
		updateExemption(first)
	}
	if int(p.slot) == len(o.slots) {
		o.slots = append(o.slots, 0)
	}
	o.slots[p.slot], o.peakCount = p.getHandle(), max(o.peakCount, o.countPublications())
	o.allocated.Add(p.slot)
	for _, l := range o.listings {
		if member := l.set.FindMember(id); member != nil && member.Handle == 0 && !l.set.IsProxy {
			member.Handle = p.getHandle()
			l.setState(p, member.State)
		}
	}
	if !p.HasUniqueID() || o.isLocal() { // The live set of a previous process can have a local ID.
		o.assignOrdinal(p)
		o.addByID(p)
	}
	o.addToProxySets(p)
	if t.clock.Now-t.freedGate < timing.Lease { // Older evidence starts nothing.
		p.RaiseGate(t.freedGate)
	}
	o.prioritizeStart(p)
	t.listener.HandleNewPublication(p)
	return p
}

func (p *Publication) markTwins() {
	for sibling := range p.IterateSiblings() {
		if sibling != p && sibling.ID == p.ID {
			p.flags, sibling.flags = p.flags|flagTwin, sibling.flags|flagTwin
		}
	}
}

// takeIndex removes and returns a free index, or returns next if there is none.
func takeIndex(freeIndexes *[]uint32, next uint32) uint32 {
	if last := len(*freeIndexes) - 1; last >= 0 {
		next, *freeIndexes = (*freeIndexes)[last], (*freeIndexes)[:last]
	}
	return next
}

// pruneSiblings frees the oldest tombstone of a name that has too many, and returns a publication that remains. siblingCount excludes tombstones.
// It keeps the latest tombstone that was announced, from which a new publication inherits its gate.
func pruneSiblings(first *Publication) (remaining *Publication, siblingCount int) {
	var oldest, lastAnnounced *Publication
	endedCount := 0
	for p := range first.IterateSiblings() {
		if siblingCount++; p.IsEnded() {
			if endedCount++; p.wasAnnounced && (lastAnnounced == nil || p.heardAt > lastAnnounced.heardAt) {
				lastAnnounced = p
			}
		}
	}
	if endedCount < maxEndedSiblings {
		return first, siblingCount - endedCount
	}
	for p := range first.IterateSiblings() {
		if p.IsEnded() && p != lastAnnounced && (oldest == nil || p.heardAt < oldest.heardAt) && !p.origin.isExported(p) {
			oldest = p
		}
	}
	first.origin.markEnds(true)
	if oldest != nil {
		first = oldest.origin.table.getByHandle(oldest.sibling + 1)
		oldest.origin.applyEnds()
		oldest.origin.freePublication(oldest)
	}
	return first, siblingCount - endedCount
}

// freePublication requires that no route, export or subscriber refers to p.
func (o *origin) freePublication(p *Publication) {
	t := o.table
	if o.isLocal() {
		t.Publishers.HandleFreedID(p.ID)
	}
	if p.wasAnnounced {
		t.freedGate = max(t.freedGate, p.gate)
		t.Publishers.HandleForgottenGate(p.name, p.gate)
	}
	var previous *Publication
	for sibling := range p.IterateSiblings() {
		if sibling != p {
			previous = sibling
		}
	}
	if t.replaceName(p, previous); previous != nil {
		previous.sibling = p.sibling
	}
	o.removeByID(p)
	o.releaseOrdinal(p)
	if p.isLive() {
		updateExemption(previous)
	}
	if p.setCountedFlag(flagExpired|flagExempt, false); p.IsEnded() {
		t.statistics.TombstoneCount--
	}
	for _, l := range o.listings {
		l.live.Remove(p.slot)
		l.slow.Remove(p.slot)
		if member := l.set.FindMember(p.ID); member != nil && member.Handle == p.getHandle() {
			member.Handle = 0
		}
	}
	o.removeFromProxySets(p)
	o.allocated.Remove(p.slot)
	o.ended.Remove(p.slot)
	o.recent.removeSlot(p.slot)
	o.lateStarts.removeSlot(p.slot)
	o.cancelWait(p.slot)
	t.isChanged.Remove(p.Index)
	o.subscribed.Remove(p.slot)
	o.expired.Remove(p.slot)
	o.slots[p.slot], o.freeSlots = 0, append(o.freeSlots, p.slot)
	name := p.name
	t.releasePublication(p)
	t.releaseName(name)
}

// GetName returns the name, whose bytes never change.
func (p *Publication) GetName() string { return p.name }

// GetRun returns 0 if no claim has stated the run.
func (p *Publication) GetRun() publisher.Run { return p.run }

// GetGate returns the time from which the publication needs evidence in order to start.
func (p *Publication) GetGate() timing.Time { return p.gate }

// WasAnnounced reports whether IsAnnounced has ever been true.
func (p *Publication) WasAnnounced() bool { return p.wasAnnounced }

// IsTakingOver returns the value of the last SetTakingOver.
func (p *Publication) IsTakingOver() bool { return p.isTakingOver }

// SetTakingOver stores a flag of the Listener.
func (p *Publication) SetTakingOver(isTakingOver bool) { p.isTakingOver = isTakingOver }
