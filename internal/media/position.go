package media

import (
	"cmp"
	"fmt"
	"math"
)

// MaxNumber is the highest group number and the highest index of an object. It is the limit of a QUIC varint.
const MaxNumber = 1<<62 - 1

// Position is the address of an object in a log. Positions are ordered by Group, and then by Index.
type Position struct {
	Group, Index uint64
}

// Infinity follows every position. It is only valid as the End of a Range.
var Infinity = Position{Group: math.MaxUint64}

// Compare returns -1, 0 or 1 if p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Group, other.Group), cmp.Compare(p.Index, other.Index))
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Group < other.Group || p.Group == other.Group && p.Index < other.Index
}

// GetNextIndex returns the position after p in its group.
func (p Position) GetNextIndex() Position { return Position{p.Group, p.Index + 1} }

func (p Position) getPreviousIndex() Position { return Position{p.Group, p.Index - 1} }

// GetGroupStart returns the first position of p's group.
func (p Position) GetGroupStart() Position { return Position{Group: p.Group} }

// GetNextGroup returns the first position after p's group. p must not be Infinity.
func (p Position) GetNextGroup() Position { return Position{Group: p.Group + 1} }

func (p Position) String() string {
	if p == Infinity {
		return "infinity"
	}
	return fmt.Sprintf("%d.%d", p.Group, p.Index)
}

func getEarlier(a, b Position) Position {
	if a.IsBefore(b) {
		return a
	}
	return b
}

func getLater(a, b Position) Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}

// Range is the positions from Start up to, but not including, End. The rest of group g ends at Position{g + 1, 0}.
type Range struct {
	Start, End Position
}

func makeGroupRange(number uint64) Range {
	return Range{Position{Group: number}, Position{Group: number + 1}}
}

// IsEmpty reports whether r has no position.
func (r Range) IsEmpty() bool { return !r.Start.IsBefore(r.End) }

// Contains reports whether position is in r.
func (r Range) Contains(position Position) bool {
	return !position.IsBefore(r.Start) && position.IsBefore(r.End)
}

// Intersect returns the positions that are in both ranges. The result may be empty.
func (r Range) Intersect(other Range) Range {
	return Range{getLater(r.Start, other.Start), getEarlier(r.End, other.End)}
}

func (r Range) String() string { return fmt.Sprintf("[%v, %v)", r.Start, r.End) }
