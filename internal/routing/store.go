package routing

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// Publication is one publisher's stay at one origin. Its memory is reused once it has been
// freed, so a pointer that is kept across events may come to mean another publication.
type Publication struct {
	ID   uint64
	Name string
	// Gate and OwnGate belong to the Listener. The publication is remembered for timing.Retention after Gate.
	Gate, OwnGate timing.Time

	origin  *origin      // Nil while the memory is free.
	sibling *Publication // The next one of the same name, in a ring.
	// heardAt is the best evidence from routes and live sets that no longer cover the publication, or the time of its end.
	heardAt timing.Time
	// Index is a small number that no other publication has at the same time.
	Index uint32
	slot  uint32 // The same within the origin.

	// WasAnnounced and IsTakingOver belong to the Listener.
	WasAnnounced, IsTakingOver bool
	isAnnounced                bool
	isEnded                    bool
	isSubscribed               bool
	wasListed                  bool // It has been in a live set, so its ID is unique within the origin.
}

// IsEnded reports whether the publisher has left.
func (p *Publication) IsEnded() bool { return p.isEnded }

// IsAnnounced returns the value of the last SetAnnounced.
func (p *Publication) IsAnnounced() bool { return p.isAnnounced }

// HasUniqueID reports whether the origin and the ID identify the publication without its name.
func (p *Publication) HasUniqueID() bool { return p.wasListed }

// GetOriginID returns the ID of the relay at which the publisher is connected.
func (p *Publication) GetOriginID() uint64 { return p.origin.id }

// HasSiblings reports whether the name has another publication.
func (p *Publication) HasSiblings() bool { return p.sibling != p }

// IterateSiblings yields p and all other publications of its name. It accepts nil.
func (p *Publication) IterateSiblings() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for next := p; next != nil && yield(next) && next.sibling != p; {
			next = next.sibling
		}
	}
}

const (
	pageSize = 128
	// maxEndedSiblings bounds the cost of a publisher that starts and ends in a loop.
	maxEndedSiblings = 16
	maxSiblings      = 1024
)

// store holds the publications in pages, so that they are adjacent and growth copies nothing.
type store struct {
	pages       []*[pageSize]Publication
	freeIndexes []uint32
	indexLimit  uint32
	byName      map[string]*Publication // Any one of the siblings.
}

func newStore() store { return store{byName: map[string]*Publication{}} }

// GetPublication returns the publication with an Index below GetIndexLimit, or nil.
func (s *store) GetPublication(index uint32) *Publication {
	if p := &s.pages[index/pageSize][index%pageSize]; p.origin != nil {
		return p
	}
	return nil
}

// GetIndexLimit returns a value above every Index.
func (s *store) GetIndexLimit() uint32 { return s.indexLimit }

// FindName returns any publication of name, or nil.
func (s *store) FindName(name []byte) *Publication { return s.byName[string(name)] }

func (s *store) countPublications() int { return int(s.indexLimit) - len(s.freeIndexes) }

// FindID returns the publication of an origin with a unique ID, or nil.
func (t *Table) FindID(originID, id uint64) *Publication {
	if o := t.origins[originID]; o != nil {
		return o.byID[id]
	}
	return nil
}

// IsFull reports whether a new publication would be refused.
func (t *Table) IsFull() bool { return t.CountFreeCapacity() <= 0 }

// CountFreeCapacity returns how many more publications the table takes.
func (t *Table) CountFreeCapacity() int {
	return t.config.MaxBroadcasts - t.countPublications() + t.statistics.TombstoneCount
}

// insertPublication returns a new publication, or nil if a limit is reached. first is any one of the same name, or nil.
func (o *origin) insertPublication(name []byte, id uint64, first *Publication) *Publication {
	t := o.table
	first, siblingCount := pruneSiblings(first)
	if t.IsFull() || siblingCount >= maxSiblings {
		return nil
	}
	index := takeIndex(&t.freeIndexes, t.indexLimit)
	if index == t.indexLimit {
		if t.indexLimit++; index%pageSize == 0 {
			t.pages = append(t.pages, new([pageSize]Publication))
		}
	}
	p := &t.pages[index/pageSize][index%pageSize]
	*p = Publication{
		ID: id, Gate: timing.Never, OwnGate: timing.Never, origin: o, sibling: p, heardAt: timing.Never,
		Index: index, slot: takeIndex(&o.freeSlots, uint32(len(o.slots))),
	}
	if first == nil {
		p.Name = string(name)
		t.byName[p.Name] = p
	} else {
		p.Name, p.sibling, first.sibling = first.Name, first.sibling, p
	}
	if int(p.slot) == len(o.slots) {
		o.slots = append(o.slots, nil)
	}
	o.slots[p.slot], o.byID[id] = p, p
	o.allocated.Add(p.slot)
	if t.IsNewID(id) {
		o.recent.Add(p.slot)
	}
	for _, l := range o.listings {
		l.setState(p, l.set.GetState(id))
	}
	t.listener.HandleNewPublication(p)
	return p
}

// takeIndex removes and returns a free index, or returns next if there is none.
func takeIndex(freeIndexes *[]uint32, next uint32) uint32 {
	if last := len(*freeIndexes) - 1; last >= 0 {
		next, *freeIndexes = (*freeIndexes)[last], (*freeIndexes)[:last]
	}
	return next
}

// pruneSiblings frees the oldest tombstone of a name that has too many, and returns a publication that remains.
func pruneSiblings(first *Publication) (remaining *Publication, siblingCount int) {
	var oldest *Publication
	endedCount := 0
	for p := range first.IterateSiblings() {
		if siblingCount++; p.isEnded {
			if endedCount++; (oldest == nil || p.heardAt < oldest.heardAt) && !p.origin.isExported(p) {
				oldest = p
			}
		}
	}
	if endedCount < maxEndedSiblings {
		return first, siblingCount
	}
	first.origin.markEnds(true)
	if oldest != nil {
		first = oldest.sibling
		oldest.origin.applyEnds()
		oldest.origin.freePublication(oldest)
	}
	return first, siblingCount
}

// freePublication requires that no route, export or subscriber refers to p.
func (o *origin) freePublication(p *Publication) {
	t := o.table
	if p.HasSiblings() {
		previous := p
		for previous.sibling != p {
			previous = previous.sibling
		}
		previous.sibling, t.byName[p.Name] = p.sibling, p.sibling
	} else {
		delete(t.byName, p.Name)
	}
	if o.byID[p.ID] == p {
		delete(o.byID, p.ID)
	}
	if p.isEnded {
		t.statistics.TombstoneCount--
	}
	for _, l := range o.listings {
		l.live.Remove(p.slot)
		l.slow.Remove(p.slot)
	}
	o.allocated.Remove(p.slot)
	o.ended.Remove(p.slot)
	o.recent.Remove(p.slot)
	o.waiting.Remove(p.slot)
	o.subscribed.Remove(p.slot)
	o.slots[p.slot], o.freeSlots, t.freeIndexes = nil, append(o.freeSlots, p.slot), append(t.freeIndexes, p.Index)
	*p = Publication{}
}
