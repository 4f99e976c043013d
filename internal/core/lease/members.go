package lease

import (
	"cmp"
	"iter"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/names"
)

// Member is one publication of a live set.
type Member struct {
	ID uint64
	// Handle belongs to the Listener. It is 0 for a new member.
	Handle   uint32
	State    State
	joinedAt tickCount
}

// memberList is sorted by ID. An origin mints ascending IDs, so a start is an append and
// touches one cache line, where a map touches several. An end leaves a hole in state Left.
type memberList struct {
	members   []Member
	holeCount int32
	// These follow the last member that FindMember has found, and the last that has changed. Claims and snapshots tend to arrive in order.
	findCursor, changeCursor int32
	hasUnsorted              bool
	// unsorted has the positions of the last members, which have arrived out of order, until removeHoles merges them.
	// To insert each in place would take quadratic time.
	unsorted map[uint64]int
}

// findPosition compares the last member first. That decides a start and its claim, without the cache miss of the cursor's member.
func (l *memberList) findPosition(id uint64, cursor *int32) (position int, isFound bool) {
	count := len(l.members)
	if l.hasUnsorted {
		if position, isFound = l.unsorted[id]; isFound {
			return position, true
		}
		count -= len(l.unsorted)
	}
	switch position = int(*cursor); {
	case count == 0 || l.members[count-1].ID < id:
		return count, false
	case l.members[count-1].ID == id:
		return count - 1, true
	case position < count && l.members[position].ID == id:
	case position > 0 && position <= count && l.members[position-1].ID == id:
		position--
	case id < l.members[0].ID: // A mark, which few sets have.
		return 0, false
	default:
		position = searchMembers(l.members[:count], id)
	}
	*cursor = int32(position) + 1
	return position, l.members[position].ID == id
}

// searchMembers returns the first position whose ID is at least id, which must exist.
func searchMembers(members []Member, id uint64) (position int) {
	for count := len(members); count > 1; count -= count / 2 {
		position += getSearchStep(members[position:], count, id)
	}
	return position
}

// getSearchStep returns how many of count members, at least 2, a binary search for id skips. It
// has no branch on the IDs, since each would be mispredicted half of the time.
func getSearchStep(members []Member, count int, id uint64) int {
	isBelowMask := int(int64(members[count/2-1].ID-id) >> 63)
	return count / 2 & isBelowMask
}

// reserveMembers precedes a version that adds up to count members. It reuses the holes if that spares a larger array.
func (l *memberList) reserveMembers(count int) {
	if len(l.members)+count > cap(l.members) && int(l.holeCount) >= len(l.members)/16 && l.holeCount > 0 {
		l.members, l.holeCount = slices.DeleteFunc(l.members, isHole), 0
		l.findCursor = int32(len(l.members))
	}
	l.members = names.ReserveSpace(l.members, count)
}

// PrefetchNextMember loads the member that FindMember compares first.
func (l *memberList) PrefetchNextMember() (id uint64) {
	if int(l.findCursor) < len(l.members) {
		id = l.members[l.findCursor].ID
	}
	return id
}

// FindMember returns a member that has not left, or nil. The pointer is valid until the set changes.
func (l *memberList) FindMember(id uint64) *Member {
	if position, isFound := l.findPosition(id, &l.findCursor); isFound && l.members[position].State != Left {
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
	position, isFound := l.findPosition(id, &l.changeCursor)
	if !isFound {
		if len(l.members) >= maxMembers {
			return nil
		}
		if position < len(l.members) {
			if position = len(l.members); !l.hasUnsorted {
				l.unsorted, l.hasUnsorted = map[uint64]int{}, true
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
	l.unsorted, l.hasUnsorted = nil, false
}

func compareIDs(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// removeHoles follows the changes of each version.
func (l *memberList) removeHoles() {
	if l.hasUnsorted {
		l.mergeUnsorted()
	}
	if int(l.holeCount) > len(l.members)/2 {
		l.members, l.holeCount = names.ReserveSpace(slices.Clip(slices.DeleteFunc(l.members, isHole)), 1), 0
	}
}
