package moqt

import (
	"cmp"
	"math"
)

// Location identifies an object of a track.
type Location struct {
	Group, Object uint64
}

// Unbounded is the highest location. Its Object in another group stands for the whole of that group.
var Unbounded = Location{math.MaxUint64, math.MaxUint64}

// Compare returns -1, 0 or 1 if l precedes, equals or follows other.
func (l Location) Compare(other Location) int {
	return cmp.Or(cmp.Compare(l.Group, other.Group), cmp.Compare(l.Object, other.Object))
}

// FilterKind says how a Filter states its start.
type FilterKind uint8

// The kinds of filters.
const (
	FilterNone       FilterKind = iota
	FilterRelative              // It starts GroupCount groups before the one that follows the largest object.
	FilterAbsolute              // It has Start and End.
	FilterNextObject            // It starts after the largest object.
)

// Filter selects a range of locations.
type Filter struct {
	Kind       FilterKind
	GroupCount uint64
	Start, End Location // Inclusive.
}

// Range has the locations from Start to End, inclusive.
type Range struct {
	Start, End Location
}

// Contains reports whether location is in r.
func (r Range) Contains(location Location) bool {
	return location.Compare(r.Start) >= 0 && location.Compare(r.End) <= 0
}

// ComputeRange applies the filter, which may be nil, to a track. largest is nil if that has no object. Its Group must be below the highest.
func (f *Filter) ComputeRange(largest *Location) Range {
	switch {
	case f != nil && f.Kind == FilterAbsolute:
		return Range{f.Start, f.End}
	case f == nil || f.Kind == FilterNone || largest == nil:
		return Range{End: Unbounded}
	case f.Kind == FilterRelative:
		return Range{Location{Group: largest.Group + 1 - min(f.GroupCount, largest.Group+1)}, Unbounded}
	case largest.Object == Unbounded.Object:
		return Range{Location{Group: largest.Group + 1}, Unbounded}
	}
	return Range{Location{largest.Group, largest.Object + 1}, Unbounded}
}

func (r *reader) readLocation() Location { return Location{r.readVarint(), r.readVarint()} }

func (r *reader) readAbsoluteFilter(hasEndGroup, hasEndObject bool) Filter {
	filter := Filter{Kind: FilterAbsolute, Start: r.readLocation(), End: Unbounded}
	if hasEndGroup {
		filter.End.Group = r.readSum("end group delta", filter.Start.Group)
	}
	if hasEndObject {
		filter.End.Object = r.readVarint()
	}
	return filter
}
