package names

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// span is the positions from start up to, but without, end.
type span struct{ start, end uint32 }

// initialSpanCount spans fill a cache line.
const initialSpanCount = 8

// Spans is a set of positions in a Log. Its size depends on the number of runs, not on the length of the log. The zero value is empty.
type Spans struct {
	list []span
	// unsortedCount spans at the end of list may precede or overlap others.
	unsortedCount int
}

// IsEmpty reports whether the set has no position.
func (s *Spans) IsEmpty() bool { return len(s.list) == 0 }

// AddPosition adds one position.
func (s *Spans) AddPosition(position uint32) { s.AddRange(position, position+1) }

// AddRange adds the positions from start up to, but without, end.
func (s *Spans) AddRange(start, end uint32) {
	switch last := len(s.list) - 1; {
	case start >= end:
	case last >= 0 && s.list[last].end == start:
		s.list[last].end = end
	case last < 0:
		s.list = append(slices.Grow(s.list, initialSpanCount), span{start, end})
	case s.unsortedCount == 0 && s.list[last].end < start:
		s.list = append(s.list, span{start, end})
	default:
		s.list = append(s.list, span{start, end})
		if s.unsortedCount++; 2*s.unsortedCount > len(s.list)+16 {
			s.sortSpans()
		}
	}
}

// AddBelow adds the positions of other that are less than limit.
func (s *Spans) AddBelow(other *Spans, limit uint32) {
	other.sortSpans()
	for _, added := range other.list {
		s.AddRange(added.start, min(added.end, limit))
	}
}

// sortSpans also merges the spans that touch, and removes the empty ones.
func (s *Spans) sortSpans() {
	if s.unsortedCount == 0 {
		return
	}
	slices.SortFunc(s.list, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	merged := s.list[:0]
	for _, next := range s.list {
		if last := len(merged) - 1; last >= 0 && merged[last].end >= next.start {
			merged[last].end = max(merged[last].end, next.end)
		} else if next.start < next.end {
			merged = append(merged, next)
		}
	}
	*s = Spans{list: merged}
}

// HasPosition reports whether position is in the set.
func (s *Spans) HasPosition(position uint32) bool {
	s.sortSpans()
	index := sort.Search(len(s.list), func(index int) bool { return s.list[index].end > position })
	return index < len(s.list) && s.list[index].start <= position
}

// GetFirst returns the lowest position. The set must not be empty.
func (s *Spans) GetFirst() uint32 {
	s.sortSpans()
	return s.list[0].start
}

// CountPositions returns the size of the set.
func (s *Spans) CountPositions() (count int) {
	s.sortSpans()
	for _, counted := range s.list {
		count += int(counted.end - counted.start)
	}
	return count
}

// TakePositions removes and yields the positions in ascending order. The one at which
// the caller breaks stays in the set. The caller must add none meanwhile.
func (s *Spans) TakePositions() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for s.sortSpans(); len(s.list) > 0; s.list = s.list[1:] {
			for first := &s.list[0]; first.start < first.end; first.start++ {
				if !yield(first.start) {
					return
				}
			}
		}
		s.list = nil
	}
}

// ApplyRemapping must follow Log.Compact.
func (s *Spans) ApplyRemapping(remapping Remapping) {
	for index, old := range s.list {
		s.list[index] = span{remapping[old.start], remapping[old.end]}
	}
	s.unsortedCount = len(s.list)
	s.sortSpans()
}
