package media

import "slices"

// RangeBytes is the memory of one range of a RangeSet.
const RangeBytes = 32

// RangeSet is a set of positions, as ascending ranges that are neither empty nor adjacent. Nil is the empty set.
// Add and Remove modify the set in place. The methods that return a set allocate it.
type RangeSet []Range

// findIndex returns the index of the first range that ends after position, or len(s).
func (s RangeSet) findIndex(position Position) int {
	low, high := 0, len(s)
	for low < high {
		if middle := (low + high) / 2; position.IsBefore(s[middle].End) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// IsValid reports whether the ranges are ascending, and neither empty nor adjacent.
func (s RangeSet) IsValid() bool {
	for index, r := range s {
		if r.IsEmpty() || index > 0 && !s[index-1].End.IsBefore(r.Start) {
			return false
		}
	}
	return true
}

// Contains reports whether position is in s.
func (s RangeSet) Contains(position Position) bool {
	index := s.findIndex(position)
	return index < len(s) && s[index].Contains(position)
}

// FindOverlap returns the first range of the positions that are in both s and r.
func (s RangeSet) FindOverlap(r Range) (overlap Range, isFound bool) {
	if index := s.findIndex(r.Start); index < len(s) {
		overlap = s[index].Intersect(r)
	}
	return overlap, !overlap.IsEmpty()
}

// Overlaps reports whether any position of r is in s.
func (s RangeSet) Overlaps(r Range) bool {
	_, isFound := s.FindOverlap(r)
	return isFound
}

// Covers reports whether every position of r is in s.
func (s RangeSet) Covers(r Range) bool {
	overlap, _ := s.FindOverlap(r)
	return overlap == r || r.IsEmpty()
}

// IsUnbounded reports whether s extends to Infinity.
func (s RangeSet) IsUnbounded() bool { return len(s) > 0 && s[len(s)-1].End == Infinity }

// Add adds the positions of added.
func (s *RangeSet) Add(added ...Range) {
	for _, r := range added {
		if r.IsEmpty() {
			continue
		}
		ranges := *s
		first := ranges.findIndex(r.Start)
		if first > 0 && ranges[first-1].End == r.Start {
			first--
		}
		end := first
		for ; end < len(ranges) && !r.End.IsBefore(ranges[end].Start); end++ {
			r = Range{getEarlier(r.Start, ranges[end].Start), getLater(r.End, ranges[end].End)}
		}
		if end == first+1 {
			ranges[first] = r
		} else {
			*s = slices.Replace(ranges, first, end, r)
		}
	}
}

// Remove removes the positions of removed, which must not share memory with s.
func (s *RangeSet) Remove(removed ...Range) {
	for _, r := range removed {
		ranges := *s
		if len(ranges) > 0 && ranges[0].Start == r.Start && ranges[0].Contains(r.End) { // A reader takes its next record.
			ranges[0].Start = r.End
			continue
		}
		first := ranges.findIndex(r.Start)
		end := first
		for end < len(ranges) && ranges[end].Start.IsBefore(r.End) {
			end++
		}
		if first == end || r.IsEmpty() {
			continue
		}
		remainders := make([]Range, 0, 2)
		if before := (Range{ranges[first].Start, r.Start}); !before.IsEmpty() {
			remainders = append(remainders, before)
		}
		if after := (Range{r.End, ranges[end-1].End}); !after.IsEmpty() {
			remainders = append(remainders, after)
		}
		*s = slices.Replace(ranges, first, end, remainders...)
	}
}

// Subtract returns the positions of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) (difference RangeSet) {
	for _, rest := range s {
		for index := other.findIndex(rest.Start); index < len(other) && other[index].Start.IsBefore(rest.End); index++ {
			difference.Add(Range{rest.Start, other[index].Start})
			rest.Start = other[index].End
		}
		difference.Add(rest)
	}
	return difference
}

// uniteRanges returns the positions of ranges, which it sorts.
func uniteRanges(ranges []Range) (union RangeSet) {
	slices.SortFunc(ranges, func(a, b Range) int { return a.Start.Compare(b.Start) })
	union.Add(ranges...)
	return union
}

// Intersect returns the positions that are in both sets.
func (s RangeSet) Intersect(other RangeSet) (intersection RangeSet) {
	for _, r := range s {
		for index := other.findIndex(r.Start); index < len(other) && other[index].Start.IsBefore(r.End); index++ {
			intersection = append(intersection, r.Intersect(other[index]))
		}
	}
	return intersection
}

// addRecent is Add for a set that grows with a log. It keeps the last MaxRanges ranges.
func (s *RangeSet) addRecent(added ...Range) {
	s.Add(added...)
	*s = (*s)[max(len(*s)-MaxRanges, 0):]
}

// limitByMerging leaves at most maxCount ranges, by adding the gaps between the first ones.
func (s *RangeSet) limitByMerging(maxCount int) {
	if excess := len(*s) - maxCount; excess > 0 {
		s.Add(Range{(*s)[0].Start, (*s)[excess].End})
	}
}
