package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// store holds what the publications of all origins share.
type store struct {
	records names.Pool[Publication]
	details names.Pool[detail]
	index   names.Index // It has one publication of each name.
	arena   names.Arena
	// compactionIndex is the Index of the next name to compact, or 0 outside a compaction.
	compactionIndex uint32
	// freedGate is the latest gate of the freed publications. It is recent only while there are too many tombstones.
	freedGate timing.Time
}

// GetPublication returns the publication with an Index, or nil.
func (s *store) GetPublication(index uint32) *Publication {
	if !s.records.IsAllocated(index) {
		return nil
	}
	return s.records.GetValue(index)
}

// GetIndexLimit returns a value above every Index.
func (s *store) GetIndexLimit() uint32 { return s.records.GetIndexLimit() }

// getByHandle returns nil for 0.
func (s *store) getByHandle(handle uint32) *Publication {
	if handle == 0 {
		return nil
	}
	return s.records.GetValue(handle - 1)
}

// FindName returns any publication of name, or nil.
func (s *store) FindName(name []byte) *Publication {
	return s.findHashedName(name, s.index.HashName(name))
}

func (s *store) findHashedName(name []byte, hash uint32) *Publication {
	for handle := range s.index.IterateHandles(hash) {
		if p := s.getByHandle(handle); s.arena.GetName(p.name) == string(name) {
			return p
		}
	}
	return nil
}

// FindID returns the publication of an origin with a unique ID, or nil.
func (t *Table) FindID(originID, id uint64) *Publication {
	if o := t.origins[originID]; o != nil {
		return o.findID(id)
	}
	return nil
}

// findID does not find a publication that a live set has ended, unless it is local. It prefers the latest process.
func (o *origin) findID(id uint64) *Publication {
	for _, set := range slices.Backward(o.sets) {
		if member := set.FindMember(id); member != nil && member.Handle != 0 {
			return o.table.getByHandle(member.Handle)
		}
	}
	return o.byID[id]
}

func (o *origin) addByID(p *Publication) {
	if o.byID == nil {
		o.byID = map[uint64]*Publication{}
	}
	o.byID[p.ID] = p
	p.setFlag(flagInByID, true)
}

func (o *origin) removeByID(p *Publication) {
	if p.hasFlag(flagInByID) && o.byID[p.ID] == p {
		if delete(o.byID, p.ID); len(o.byID) == 0 {
			o.byID = nil
		}
	}
	p.setFlag(flagInByID, false)
}

// insertPublication appends a publication without a route to the log. It returns nil if a limit is reached. first is any one of the same name, or nil.
func (o *origin) insertPublication(name []byte, hash uint32, id uint64, run publisher.Run, first *Publication) *Publication {
	t := o.table
	first, siblingCount := pruneSiblings(first)
	if !t.hasCapacity(first, run) || siblingCount >= maxSiblings {
		return nil
	}
	index := t.records.AllocateValue()
	p := t.records.GetValue(index)
	*p = Publication{ID: id, origin: o, Index: index, name: t.arena.AddName(name, uint64(run))}
	if len(o.log.Entries) == cap(o.log.Entries) { // The live set precedes the names.
		o.log.Entries = names.ReserveSpace(o.log.Entries, max(1, min(o.countStamped()-o.countMembers(), t.countFreeRecords())))
	}
	p.position = o.log.AppendEntry(names.Entry{ID: id, Handle: p.getHandle()})
	o.markChanged()
	if o.cohorts[0].memberCount++; first == nil {
		t.addToIndex(hash, p)
	} else {
		p.joinSiblings(first)
		p.reportRank()
		p.markEarlierMoves()
	}
	if !o.linkNamedPublication(p) || o.isLocal() {
		o.assignOrdinal(p)
		o.addByID(p)
	}
	o.addToProxySets(p)
	if t.clock.Now-t.freedGate < timing.Lease { // Older evidence starts nothing.
		p.RaiseGate(t.freedGate)
	}
	t.listener.HandleNewPublication(p)
	return p
}

// addToIndex sizes a full index for the members of all live sets, which precede their names.
func (t *Table) addToIndex(hash uint32, p *Publication) {
	if t.index.IsFull() {
		memberCount := 0
		t.forEachOrigin(func(o *origin) { memberCount += o.countStamped() })
		t.index.ReserveHandles(min(memberCount, t.config.MaxBroadcasts))
	}
	t.index.AddHandle(hash, p.getHandle())
}

func (p *Publication) joinSiblings(first *Publication) {
	next := first.getHandle()
	if first.HasSiblings() {
		next = first.getDetail().sibling
	}
	p.editDetail().sibling, first.editDetail().sibling = next, p.getHandle()
	p.editDetail().siblingSince = uint32(p.origin.table.clock.Now/timing.Resolution) + 1
	for sibling := range p.IterateSiblings() {
		if sibling != p && sibling.ID == p.ID {
			p.markTwin()
			sibling.markTwin()
		}
	}
	updateExemption(first)
}

// leaveSiblings removes p from the ring and the index, and returns a remaining publication of its name or nil.
func (p *Publication) leaveSiblings() (previous *Publication) {
	t := p.origin.table
	hash := t.index.HashString(p.GetName())
	if !p.HasSiblings() {
		t.index.RemoveHandle(hash, p.getHandle())
		return nil
	}
	for sibling := range p.IterateSiblings() {
		previous = sibling
	}
	if p.hasFlag(flagChanged) {
		t.addChanged(previous)
	}
	t.index.ReplaceHandle(hash, t.findHashedName([]byte(p.GetName()), hash).getHandle(), previous.getHandle())
	if previous.editDetail().sibling = p.getDetail().sibling; previous.getDetail().sibling == previous.getHandle() {
		previous.editDetail().sibling, previous.editDetail().siblingSince = 0, 0
	}
	return previous
}

// adoptRun completes a publication whose first claim has crossed a relay that states no runs.
func (p *Publication) adoptRun(run publisher.Run) {
	if arena, previous := &p.origin.table.arena, p.name; run != 0 && p.GetRun() == 0 {
		p.name = arena.AddName([]byte(p.GetName()), uint64(run))
		arena.ReleaseName(previous)
	}
}
