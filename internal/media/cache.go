package media

import (
	"iter"
	"slices"
	"sort"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// recordOverheadBytes is the memory of a cached record apart from its payload and extensions.
const recordOverheadBytes = 192

// entry is a cached record.
type entry struct {
	Record
	arrivalTime timing.Time
}

// GetCachedBytes returns the memory that r takes in a cache.
func (r *Record) GetCachedBytes() int {
	if r.Object == nil {
		return recordOverheadBytes
	}
	return recordOverheadBytes + len(r.Object.Payload) + len(r.Object.Extensions)
}

// blockLength bounds the entries that an insertion or a removal moves.
const blockLength = 128

// minReleasedEntries keeps a log of few records from reallocating its arrays at each eviction.
const minReleasedEntries = 16

// block has the records that start within blockLength indices of one group, in order. There is at least one.
type block struct {
	start               Position
	entries             []entry
	groupBytes          int         // Of the group's records up to this block, including evicted ones.
	firstTime, lastTime timing.Time // Of the arrivals.
}

// arrival refers to an entry, which may have been removed since.
type arrival struct {
	position Position
	time     timing.Time
}

// cache stores the disjoint objects and empty ranges of one log.
type cache struct {
	blocks           []*block // In order.
	stored           RangeSet
	recentBlockIndex int       // The result of the last search, as a hint.
	arrivals         []arrival // Oldest first.

	byteCount, entryCount        int
	peakEntryCount               int    // Since the last releaseCapacity.
	maxGroupBytes, maxEntryBytes int    // Of all that have been stored.
	maxIndex                     uint64 // Likewise.
}

// locateEntry returns the indices of the last entry that starts at or before position. blockIndex is -1 if there is none.
func (c *cache) locateEntry(position Position) (blockIndex, entryIndex int) {
	// Readers continue in the block of their last record, arrivals go to the last block, and evictions to the first.
	switch {
	case c.isInBlock(position, c.recentBlockIndex):
		blockIndex = c.recentBlockIndex
	case c.isInBlock(position, len(c.blocks)-1):
		blockIndex = len(c.blocks) - 1
	case c.isInBlock(position, 0):
	default:
		blockIndex = sort.Search(len(c.blocks), func(index int) bool { return position.IsBefore(c.blocks[index].entries[0].Range.Start) }) - 1
		if c.recentBlockIndex = blockIndex; blockIndex < 0 {
			return -1, -1
		}
	}
	entries := c.blocks[blockIndex].entries
	if entryIndex = len(entries) - 1; position.Group == entries[0].Range.Start.Group {
		entryIndex = int(min(position.Index-entries[0].Range.Start.Index, uint64(entryIndex))) // Exact unless the block has a gap.
	}
	if position.IsBefore(entries[entryIndex].Range.Start) {
		entryIndex = sort.Search(entryIndex, func(index int) bool { return position.IsBefore(entries[index].Range.Start) }) - 1
	}
	return blockIndex, entryIndex
}

// isInBlock reports whether index is that of the last block whose first entry starts at or before position.
func (c *cache) isInBlock(position Position, index int) bool {
	return index >= 0 && index < len(c.blocks) && !position.IsBefore(c.blocks[index].entries[0].Range.Start) &&
		(index == len(c.blocks)-1 || position.IsBefore(c.blocks[index+1].entries[0].Range.Start))
}

// findEntry returns the entry that covers position, or nil. It is valid until the cache changes.
func (c *cache) findEntry(position Position) *entry {
	if blockIndex, entryIndex := c.locateEntry(position); blockIndex >= 0 {
		if e := &c.blocks[blockIndex].entries[entryIndex]; e.Range.Contains(position) {
			return e
		}
	}
	return nil
}

// iterateEntries yields the entries that overlap ranges. The caller may remove the one that it has been given.
func (c *cache) iterateEntries(ranges ...Range) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, rest := range c.stored.Intersect(ranges) {
			for !rest.IsEmpty() {
				e := c.findEntry(rest.Start)
				if rest.Start = e.Range.End; !yield(e) {
					return
				}
			}
		}
	}
}

// insertRecord adds a record that overlaps no stored one.
func (c *cache) insertRecord(record Record, now timing.Time) {
	start := record.Range.Start
	blockIndex, entryIndex := c.locateEntry(start)
	blockStart := Position{start.Group, start.Index - start.Index%blockLength}
	if blockIndex < 0 || c.blocks[blockIndex].start != blockStart {
		added := &block{start: blockStart, firstTime: now}
		if blockIndex >= 0 && c.blocks[blockIndex].start.Group == start.Group {
			added.groupBytes = c.blocks[blockIndex].groupBytes
			added.entries = make([]entry, 0, len(c.blocks[blockIndex].entries))
		}
		blockIndex, entryIndex = blockIndex+1, -1
		if blockIndex == len(c.blocks) || c.blocks[blockIndex].start != blockStart {
			c.blocks = slices.Insert(c.blocks, blockIndex, added)
		}
	}
	b, added := c.blocks[blockIndex], entry{record, now}
	b.entries = slices.Insert(b.entries, entryIndex+1, added)
	b.lastTime = now
	b.groupBytes += added.GetCachedBytes()
	c.stored.Add(record.Range)
	c.byteCount += added.GetCachedBytes()
	c.entryCount++
	c.peakEntryCount = max(c.peakEntryCount, c.entryCount)
	c.maxIndex = max(c.maxIndex, start.Index)
	c.maxGroupBytes, c.maxEntryBytes = max(c.maxGroupBytes, b.groupBytes), max(c.maxEntryBytes, added.GetCachedBytes())
	if len(c.arrivals) > 2*c.entryCount {
		c.removeStaleArrivals()
	}
	c.arrivals = append(c.arrivals, arrival{start, now})
}

// removeEntry removes the entry that covers position, which must be stored, and returns its record.
func (c *cache) removeEntry(position Position) Record {
	blockIndex, entryIndex := c.locateEntry(position)
	b := c.blocks[blockIndex]
	removed := b.entries[entryIndex]
	if b.entries = removeAt(b.entries, entryIndex); len(b.entries) == 0 {
		c.blocks = removeAt(c.blocks, blockIndex)
	}
	c.stored.Remove(removed.Range)
	c.byteCount -= removed.GetCachedBytes()
	if c.entryCount--; 2*c.entryCount+minReleasedEntries < c.peakEntryCount {
		c.releaseCapacity()
	}
	return removed.Record
}

// releaseCapacity frees the array elements of removed entries, which byteCount does not include.
func (c *cache) releaseCapacity() {
	c.removeStaleArrivals()
	c.arrivals, c.blocks, c.peakEntryCount = append([]arrival(nil), c.arrivals...), append([]*block(nil), c.blocks...), c.entryCount
	for _, b := range c.blocks {
		b.entries = slices.Clone(b.entries)
	}
}

func (c *cache) removeStaleArrivals() {
	c.arrivals = slices.DeleteFunc(c.arrivals, func(a arrival) bool { return c.resolveArrival(a) == nil })
}

func (c *cache) resolveArrival(a arrival) *entry {
	if e := c.findEntry(a.position); e != nil && e.arrivalTime == a.time {
		return e
	}
	return nil
}

// findNextGroup returns the first block of a later group than number, or nil.
func (c *cache) findNextGroup(number uint64) *block {
	if index := sort.Search(len(c.blocks), func(index int) bool { return c.blocks[index].start.Group > number }); index < len(c.blocks) {
		return c.blocks[index]
	}
	return nil
}

// findOldestEntry returns the entry that arrived first, or nil.
func (c *cache) findOldestEntry() *entry {
	for ; len(c.arrivals) > 0; c.arrivals = c.arrivals[1:] {
		if e := c.resolveArrival(c.arrivals[0]); e != nil {
			return e
		}
	}
	return nil
}

// estimateRange returns a range from start on whose records take about byteCount bytes at most. It is not empty.
func (c *cache) estimateRange(start Position, byteCount int) Range {
	if groupCount := byteCount / max(c.maxGroupBytes, 1); groupCount > 0 {
		return Range{start, Position{Group: min(start.Group+uint64(groupCount), MaxNumber+1)}}
	}
	if endIndex := start.Index + uint64(max(byteCount/c.maxEntryBytes, 1)); endIndex <= c.maxIndex {
		return Range{start, Position{start.Group, endIndex}}
	}
	return Range{start, start.GetNextGroup()}
}
