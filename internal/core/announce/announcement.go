package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// announcement is one broadcast as watchers see it, from its start to its end, through any moves. Watchers refer to it by its
// index in announcements.slots, which is not reused until each that has output the start has also output the end.
type announcement struct {
	// index is the Publication.Index, or the index in announcements.ends if isEnded.
	index uint32
	// changeNumber is that of its latest start, move or end. Earlier entries of a changeLog are obsolete.
	changeNumber uint32
	watcherCount uint32 // Those whose active set has it.
	isEnded      bool
	hasMoved     bool
}

// pendingEnd outlasts the publication in the table for as long as a watcher needs it.
type pendingEnd struct {
	name    string
	id      uint64
	endedAt timing.Time
	isFault bool
}

func (e *pendingEnd) countBytes() int {
	const overheadBytes = 56
	return overheadBytes + len(e.name)
}

// announcements exist only for the names that a watcher matches.
type announcements struct {
	slots names.Pool[announcement]
	ends  names.Pool[pendingEnd]
	// slotHandles has, by Publication.Index, one more than the slot of an announced publication, or 0.
	slotHandles []uint32
	changeCount uint32
	// endBytes is the memory of ends, and unsentEndCount the sum of their watchers.
	endBytes, unsentEndCount int
	prefetchSum              int // Never read. It keeps the loads whose cache misses should overlap.
}

func (s *announcements) findSlot(publicationIndex uint32) (slot uint32, isFound bool) {
	if int(publicationIndex) >= len(s.slotHandles) || s.slotHandles[publicationIndex] == 0 {
		return 0, false
	}
	return s.slotHandles[publicationIndex] - 1, true
}

// takeSlot is findSlot for a publication that is no longer announced.
func (s *announcements) takeSlot(publicationIndex uint32) (slot uint32, isFound bool) {
	if slot, isFound = s.findSlot(publicationIndex); isFound {
		s.slotHandles[publicationIndex] = 0
	}
	return slot, isFound
}

// acquireSlot allocates the slot of an announced publication if necessary.
func (s *announcements) acquireSlot(publicationIndex uint32) uint32 {
	slot, isFound := s.findSlot(publicationIndex)
	if !isFound {
		slot = s.slots.AllocateValue()
		s.assignSlot(slot, publicationIndex)
	}
	return slot
}

func (s *announcements) assignSlot(slot, publicationIndex uint32) {
	if missingCount := int(publicationIndex) + 1 - len(s.slotHandles); missingCount > 0 {
		s.slotHandles = append(names.ReserveSpace(s.slotHandles, missingCount), make([]uint32, missingCount)...)
	}
	s.slotHandles[publicationIndex] = slot + 1
	s.recordChange(slot).index = publicationIndex
}

func (s *announcements) recordChange(slot uint32) *announcement {
	changed := s.slots.GetValue(slot)
	s.changeCount++
	changed.changeNumber = s.changeCount
	return changed
}

// endSlot reports whether a watcher has output the start of p, and so needs its end.
func (s *announcements) endSlot(slot uint32, p *claims.Publication, now timing.Time) (isPending bool) {
	ended := s.recordChange(slot)
	if ended.watcherCount == 0 {
		s.slots.ReleaseValue(slot)
		return false
	}
	ended.index, ended.isEnded = s.ends.AllocateValue(), true
	end := s.ends.GetValue(ended.index)
	*end = pendingEnd{name: p.GetName(), id: p.ID, endedAt: now, isFault: !p.IsEnded()}
	s.endBytes, s.unsentEndCount = s.endBytes+end.countBytes(), s.unsentEndCount+int(ended.watcherCount)
	return true
}

// releaseSlot follows the removal of slot from a watcher's active set.
func (s *announcements) releaseSlot(slot uint32) {
	released := s.slots.GetValue(slot)
	if released.watcherCount--; !released.isEnded {
		return
	}
	if s.unsentEndCount--; released.watcherCount == 0 {
		s.endBytes -= s.ends.GetValue(released.index).countBytes()
		s.ends.ReleaseValue(released.index)
		s.slots.ReleaseValue(slot)
	}
}

// describeChange returns the log entry for the latest change of slot.
func (s *announcements) describeChange(slot uint32, previousOriginID uint64) logEntry {
	return logEntry{slot, s.slots.GetValue(slot).changeNumber, previousOriginID}
}

func (s *announcements) isLatestChange(entry logEntry) bool {
	return s.slots.IsAllocated(entry.slot) && s.slots.GetValue(entry.slot).changeNumber == entry.changeNumber
}

// isLive accepts any slot.
func (s *announcements) isLive(slot uint32) bool {
	return s.slots.IsAllocated(slot) && !s.slots.GetValue(slot).isEnded
}

// PrefetchEnds implements claims.Listener.
func (s *announcements) PrefetchEnds(batch []*claims.Publication) {
	sum := 0
	for _, p := range batch {
		if slot, isFound := s.findSlot(p.Index); isFound {
			sum += int(s.slots.GetValue(slot).watcherCount)
		}
	}
	s.prefetchSum += sum
}

// prefetchNames takes entries of ends.
func (s *announcements) prefetchNames(entries []logEntry) {
	sum := 0
	for _, entry := range entries {
		if !s.isLatestChange(entry) {
			continue
		}
		if name := s.ends.GetValue(s.slots.GetValue(entry.slot).index).name; name != "" {
			sum += int(name[0]) + int(name[len(name)-1])
		}
	}
	s.prefetchSum += sum
}
