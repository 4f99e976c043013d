package lease

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// Member is one publication of a live set.
type Member struct {
	ID uint64
	// Handle belongs to the Listener. It is 0 for a new member.
	Handle uint32
	State  State
}

// memberList is sorted by ID. An origin mints ascending IDs, so a start is an append and
// touches one cache line, where a map touches several. An end leaves a hole in state Left.
type memberList struct {
	members []Member
	// unsorted has the positions of the last members, which have arrived out of order, until removeHoles merges them.
	// To insert each in place would take quadratic time.
	unsorted  map[uint64]int
	holeCount int
	cursor    int // The position after the last member that was found. Claims tend to arrive in order.
}

func (l *memberList) findPosition(id uint64) (position int, isFound bool) {
	if l.cursor < len(l.members) && l.members[l.cursor].ID == id {
		position, isFound = l.cursor, true
	} else if position, isFound = l.unsorted[id]; isFound {
		return position, true
	} else if count := len(l.members) - len(l.unsorted); count == 0 || l.members[count-1].ID < id {
		return count, false
	} else {
		position = sort.Search(count, func(index int) bool { return l.members[index].ID >= id })
		isFound = l.members[position].ID == id
	}
	l.cursor = position + 1
	return position, isFound
}

// prefetchMembers reads the whole list if changes of that many bytes will search most of it.
func (l *memberList) prefetchMembers(changeBytes int) (sum uint64) {
	const membersPerCacheLine = 4
	if len(l.members) <= 2*membersPerCacheLine*changeBytes {
		for position := 0; position < len(l.members); position += membersPerCacheLine {
			sum += l.members[position].ID
		}
	}
	return sum
}

// FindMember returns a member that has not left, or nil. The pointer is valid until the set changes.
func (l *memberList) FindMember(id uint64) *Member {
	if position, isFound := l.findPosition(id); isFound && l.members[position].State != Left {
		return &l.members[position]
	}
	return nil
}

// ListMembers returns a copy of the members that have not left.
func (l *memberList) ListMembers() []Member {
	return slices.DeleteFunc(slices.Clone(l.members), isHole)
}

// IterateNewestFirst yields the members that have not left, by descending ID.
func (l *memberList) IterateNewestFirst() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for _, member := range slices.Backward(l.members) {
			if !isHole(member) && !yield(member) {
				return
			}
		}
	}
}

func isHole(m Member) bool { return m.State == Left }

// insertHole returns the member or hole of id, which it creates if necessary, or nil if there are too many.
func (l *memberList) insertHole(id uint64) *Member {
	position, isFound := l.findPosition(id)
	if !isFound {
		if len(l.members) >= maxMembers {
			return nil
		}
		if position < len(l.members) {
			if position = len(l.members); l.unsorted == nil {
				l.unsorted = map[uint64]int{}
			}
			l.unsorted[id] = position
		}
		l.members, l.holeCount = append(l.members, Member{ID: id}), l.holeCount+1
	}
	return &l.members[position]
}

// mergeUnsorted moves each sorted member at most once.
func (l *memberList) mergeUnsorted() {
	end := len(l.members) - len(l.unsorted)
	added := slices.SortedFunc(slices.Values(l.members[end:]), compareIDs)
	for precedingCount, member := range slices.Backward(added) {
		start, _ := slices.BinarySearchFunc(l.members[:end], member, compareIDs)
		copy(l.members[start+precedingCount+1:], l.members[start:end])
		l.members[start+precedingCount], end = member, start
	}
	l.unsorted = nil
}

func compareIDs(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// removeHoles follows the changes of each version.
func (l *memberList) removeHoles() {
	if l.unsorted != nil {
		l.mergeUnsorted()
	}
	if l.holeCount > len(l.members)/2 {
		l.members, l.holeCount = append([]Member(nil), slices.DeleteFunc(l.members, isHole)...), 0
	}
}
