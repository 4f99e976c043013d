package routing

import (
	"iter"
	"slices"
)

// Index identifies a record until it is freed. Zero means none.
type Index uint32

// MaxIndex is the greatest Index.
const MaxIndex = 1<<indexBits - 1

// AppendIndex doubles the capacity of a full slice. The built-in append grows by a
// quarter, which touches five times the final size in fresh pages.
func AppendIndex(indexes []Index, index Index) []Index {
	if len(indexes) == cap(indexes) {
		indexes = slices.Grow(indexes, len(indexes)+1)
	}
	return append(indexes, index)
}

const (
	indexBits      = 22
	pageBits       = 9
	recordsPerPage = 1 << pageBits
)

// record is the state of one publication. It contains no pointer.
type record struct {
	publication uint64
	lostAt      Time // The last loss or end.
	// While the record is shown, mark is the latest time at which an earlier route
	// proved the publisher alive. Otherwise it is the gate: the record may be shown
	// once the publisher is proven alive at that time or later.
	mark       Time
	nameOffset uint32
	sibling    Index   // The next record of the same name, in a ring.
	chain      chainID // The selected route, or 0.
	nameLength uint16
	flags      uint8
	// gateExcess is how much of the gate, in gateUnit, is due to the ends of other publications.
	gateExcess uint8
}

const (
	flagAllocated = 1 << iota
	flagLocal     // A publisher at this relay owns the record.
	flagEnded     // The record is a tombstone.
	flagShown
	flagWasShown
	flagTakingOver // The record has been a candidate against a shown one since mark.
	flagLostAgain  // The last loss closely followed another.
	flagTimed      // The record is in Table.timedRecords.
)

// cell is the state of one record on one link. Each word holds a chainID and flags.
type cell struct {
	in  uint32 // What the peer claims.
	out uint32 // What the peer was last told.
}

const (
	chainBits = 21
	chainMask = 1<<chainBits - 1
)

// Flags of cell.in.
const (
	inAlias    = 1 << (chainBits + iota) // On a v1 link, the claim is not under the plain name.
	inBound                              // The peer has a link-local index for the record.
	inRecent                             // The claim arrived after the last loss.
	inWaiting                            // The record is among the waiters of the claim's chain.
	inKnowsEnd                           // The peer has sent, or was sent, the end.

	inRefusalShift = 29
	inRefusalMask  = 7 << inRefusalShift
)

// Flags of cell.out.
const (
	outAlias    = 1 << (chainBits + iota)
	outBound    // The peer knows the record by its Index.
	outOutdated // The claim counts in its chain's follower.outdatedCount.
	outQueued   // The first of queueCount bits: the record is in that queue.

	outQueuedMask = outQueued * (1<<queueCount - 1)
)

func (c *cell) getInChain() chainID  { return chainID(c.in & chainMask) }
func (c *cell) getOutChain() chainID { return chainID(c.out & chainMask) }

// page keeps each record's cells adjacent, since one event visits all of them.
type page struct {
	records []record
	cells   []cell
}

// store holds the records in pages, so that growth copies nothing.
type store struct {
	pages       []page
	columnCount int
	indexLimit  Index // Above every allocated Index.
	freeList    Index // Linked through record.sibling.
	recordCount int
	names       nameArena
	nameIndex
	prefetchSum uint32 // Never read; see prefetch.go.
}

func newStore() store {
	return store{pages: []page{{records: make([]record, 1)}}, indexLimit: 1, nameIndex: newNameIndex()}
}

func (s *store) getRecord(index Index) *record {
	return &s.pages[index>>pageBits].records[index%recordsPerPage]
}

func (s *store) getRow(index Index) []cell {
	offset := int(index%recordsPerPage) * s.columnCount
	return s.pages[index>>pageBits].cells[offset : offset+s.columnCount]
}

// GetName returns the name of a record. It is valid until the table changes.
func (s *store) GetName(index Index) []byte {
	r := s.getRecord(index)
	return s.names.getBytes(r.nameOffset, r.nameLength)
}

// GetPublication returns the publication ID of a record.
func (s *store) GetPublication(index Index) uint64 { return s.getRecord(index).publication }

// GetIndexLimit returns a value above every allocated Index.
func (s *store) GetIndexLimit() Index { return s.indexLimit }

// FindSibling returns the record of a publication among the siblings of first, or 0.
func (s *store) FindSibling(first Index, publication uint64) Index {
	for index, r := range s.iterateSiblings(first) {
		if r.publication == publication {
			return index
		}
	}
	return 0
}

// iterateSiblings yields first and all other records of its name, or nothing if first is 0.
func (s *store) iterateSiblings(first Index) iter.Seq2[Index, *record] {
	return func(yield func(Index, *record) bool) {
		for index := first; index != 0; {
			r := s.getRecord(index)
			if !yield(index, r) || r.sibling == first {
				return
			}
			index = r.sibling
		}
	}
}

// iterateRouted yields the records that have a selected route.
func (s *store) iterateRouted() iter.Seq2[Index, *record] {
	return func(yield func(Index, *record) bool) {
		for index := Index(1); index < s.indexLimit; index++ {
			if r := s.getRecord(index); r.chain != 0 && !yield(index, r) {
				return
			}
		}
	}
}

// allocateRecord adds a record. first is any record of the same name, or 0.
// It invalidates record pointers and rows.
func (s *store) allocateRecord(name []byte, hash uint64, first Index, publication uint64) Index {
	index := s.freeList
	if index != 0 {
		s.freeList = s.getRecord(index).sibling
	} else {
		index = s.appendIndex()
	}
	s.recordCount++
	r := s.getRecord(index)
	*r = record{
		publication: publication, lostAt: Never, mark: Never,
		sibling: index, nameLength: uint16(len(name)), flags: flagAllocated,
	}
	if first == 0 {
		r.nameOffset = s.names.allocateName(name)
		s.addName(index, hash)
	} else {
		previous := s.getRecord(first)
		r.nameOffset, r.sibling, previous.sibling = previous.nameOffset, previous.sibling, index
	}
	return index
}

// appendIndex extends the last page. The first page grows gradually, which keeps a small table small.
func (s *store) appendIndex() Index {
	if s.indexLimit%recordsPerPage == 0 {
		s.pages = append(s.pages, page{make([]record, 0, recordsPerPage), make([]cell, 0, recordsPerPage*s.columnCount)})
	}
	p := &s.pages[len(s.pages)-1]
	p.records = append(p.records, record{})
	p.cells = append(p.cells, make([]cell, s.columnCount)...)
	s.indexLimit++
	return s.indexLimit - 1
}

func (s *store) freeRecord(index Index) {
	r := s.getRecord(index)
	if r.sibling == index {
		s.replaceName(index, 0)
		s.names.freeName(r.nameOffset, r.nameLength)
	} else {
		s.replaceName(index, r.sibling)
		previous := r
		for previous.sibling != index {
			previous = s.getRecord(previous.sibling)
		}
		previous.sibling = r.sibling
	}
	clear(s.getRow(index))
	*r = record{sibling: s.freeList}
	s.freeList = index
	s.recordCount--
}

// setColumnCount widens every row.
func (s *store) setColumnCount(columnCount int) {
	for i := range s.pages {
		p := &s.pages[i]
		cells := make([]cell, len(p.records)*columnCount, cap(p.records)*columnCount)
		for row := range p.records {
			copy(cells[row*columnCount:], p.cells[row*s.columnCount:(row+1)*s.columnCount])
		}
		p.cells = cells
	}
	s.columnCount = columnCount
}
