package media

import (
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

func (e *entry) getByteCount() int {
	if e.Object == nil {
		return recordOverheadBytes
	}
	return recordOverheadBytes + len(e.Object.Payload) + len(e.Object.Extensions)
}

// cachedGroup has the records that start in one group, in order. There is at least one.
type cachedGroup struct {
	number              uint64
	entries             []entry
	receivedBytes       int
	firstTime, lastTime timing.Time // Of the arrivals.
}

// arrival refers to an entry, which may have been removed since.
type arrival struct {
	position Position
	time     timing.Time
}

// cache stores the disjoint objects and empty ranges of one log.
type cache struct {
	groups   []*cachedGroup // In order.
	stored   RangeSet
	arrivals []arrival // Oldest first.

	byteCount, entryCount        int
	maxGroupBytes, maxEntryBytes int    // Of all that have been stored.
	maxIndex                     uint64 // Likewise.
}

// locateEntry returns the indices of the last entry that starts at or before position. groupIndex is -1 if there is none.
func (c *cache) locateEntry(position Position) (groupIndex, entryIndex int) {
	groupIndex = len(c.groups) - 1
	if groupIndex >= 0 && position.IsBefore(c.groups[groupIndex].entries[0].Range.Start) {
		groupIndex = sort.Search(groupIndex, func(index int) bool { return position.IsBefore(c.groups[index].entries[0].Range.Start) }) - 1
	}
	if groupIndex < 0 {
		return -1, -1
	}
	entries := c.groups[groupIndex].entries
	if entryIndex = len(entries) - 1; position.IsBefore(entries[entryIndex].Range.Start) {
		entryIndex = sort.Search(entryIndex, func(index int) bool { return position.IsBefore(entries[index].Range.Start) }) - 1
	}
	return groupIndex, entryIndex
}

// findEntry returns the entry that covers position, or nil. It is valid until the cache changes.
func (c *cache) findEntry(position Position) *entry {
	if groupIndex, entryIndex := c.locateEntry(position); groupIndex >= 0 {
		if e := &c.groups[groupIndex].entries[entryIndex]; e.Range.Contains(position) {
			return e
		}
	}
	return nil
}

// insertRecord adds a record that overlaps no stored one.
func (c *cache) insertRecord(record Record, now timing.Time) {
	start := record.Range.Start
	groupIndex, entryIndex := c.locateEntry(start)
	if groupIndex < 0 || c.groups[groupIndex].number != start.Group {
		groupIndex, entryIndex = groupIndex+1, -1
		if groupIndex == len(c.groups) || c.groups[groupIndex].number != start.Group {
			c.groups = slices.Insert(c.groups, groupIndex, &cachedGroup{number: start.Group, firstTime: now})
		}
	}
	group, added := c.groups[groupIndex], entry{record, now}
	group.entries = slices.Insert(group.entries, entryIndex+1, added)
	group.lastTime = now
	group.receivedBytes += added.getByteCount()
	c.stored.Add(record.Range)
	c.byteCount += added.getByteCount()
	c.entryCount++
	c.maxIndex = max(c.maxIndex, start.Index)
	c.maxGroupBytes, c.maxEntryBytes = max(c.maxGroupBytes, group.receivedBytes), max(c.maxEntryBytes, added.getByteCount())
	if len(c.arrivals) > 2*c.entryCount {
		c.arrivals = slices.DeleteFunc(c.arrivals, func(a arrival) bool { return c.resolveArrival(a) == nil })
	}
	c.arrivals = append(c.arrivals, arrival{start, now})
}

// removeEntry removes the entry that covers position, which must be stored, and returns its record.
func (c *cache) removeEntry(position Position) Record {
	groupIndex, entryIndex := c.locateEntry(position)
	group := c.groups[groupIndex]
	removed := group.entries[entryIndex]
	if group.entries = removeAt(group.entries, entryIndex); len(group.entries) == 0 {
		c.groups = removeAt(c.groups, groupIndex)
	}
	c.stored.Remove(removed.Range)
	c.byteCount -= removed.getByteCount()
	c.entryCount--
	return removed.Record
}

func (c *cache) resolveArrival(a arrival) *entry {
	if e := c.findEntry(a.position); e != nil && e.arrivalTime == a.time {
		return e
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
