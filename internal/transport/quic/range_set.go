package quic

import "slices"

// interval is the half-open range [start, end).
type interval struct{ start, end int64 }

func (i interval) getLength() int64 { return i.end - i.start }

// rangeSet is a set of integers, as ascending intervals that neither overlap nor touch.
type rangeSet []interval

// findInterval returns the index of the first interval whose end is at least value.
func (s rangeSet) findInterval(value int64) int {
	low, high := 0, len(s)
	for low < high {
		if middle := (low + high) / 2; s[middle].end < value {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (s rangeSet) containsValue(value int64) bool {
	index := s.findInterval(value + 1)
	return index < len(s) && s[index].start <= value
}

// addInterval requires start < end.
func (s *rangeSet) addInterval(start, end int64) {
	set := *s
	first := set.findInterval(start)
	last := first
	for ; last < len(set) && set[last].start <= end; last++ {
		start, end = min(start, set[last].start), max(end, set[last].end)
	}
	if last == first+1 {
		set[first] = interval{start, end}
	} else {
		*s = slices.Replace(set, first, last, interval{start, end})
	}
}

func (s *rangeSet) removeBelow(value int64) {
	*s = slices.Delete(*s, 0, s.findInterval(value+1))
	if len(*s) > 0 {
		(*s)[0].start = max((*s)[0].start, value)
	}
}

func (s *rangeSet) removeFrom(value int64) {
	if *s = slices.DeleteFunc(*s, func(i interval) bool { return i.start >= value }); len(*s) > 0 {
		last := &(*s)[len(*s)-1]
		last.end = min(last.end, value)
	}
}

// extendPrefix adds [start, end) to the union of [0, prefixEnd) and the set. It returns
// the new end of that prefix, and leaves in the set only what is beyond it.
func (s *rangeSet) extendPrefix(prefixEnd, start, end int64) int64 {
	if start > prefixEnd {
		if start < end {
			s.addInterval(start, end)
		}
		return prefixEnd
	}
	prefixEnd = max(prefixEnd, end)
	if len(*s) == 0 {
		return prefixEnd
	}
	if index := s.findInterval(prefixEnd); index < len(*s) && (*s)[index].start <= prefixEnd {
		prefixEnd = (*s)[index].end
	}
	s.removeBelow(prefixEnd)
	return prefixEnd
}
