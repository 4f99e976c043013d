// Package names stores the publications that a relay knows: one append-only log per origin, the bytes of each
// name once, and an index by name. None of these has a pointer per publication. Package claims decides what they mean.
package names

// Entry is one publication in a Log. It has all that a reroute reads or writes, so that visits only consecutive memory.
type Entry struct {
	ID uint64
	// Handle is one more than the index of the caller's record, or 0 for a hole.
	Handle uint32
	// Cohort, Route and Flags belong to the caller.
	Cohort uint16
	Route  uint8
	Flags  uint8
}

// Log lists the publications of one origin in the order of their arrival. The zero value is empty.
type Log struct {
	// Entries is indexed by position. A position changes only in Compact.
	Entries   []Entry
	holeCount uint32
	hint      uint32 // The position at which FindNear begins.
}

// nearDistance is the number of entries that FindNear compares.
const nearDistance = 8

// AppendEntry returns the position of entry.
func (l *Log) AppendEntry(entry Entry) uint32 {
	l.Entries = append(l.Entries, entry)
	return l.GetLength() - 1
}

// RemoveEntry leaves a hole.
func (l *Log) RemoveEntry(position uint32) {
	l.Entries[position] = Entry{}
	l.holeCount++
}

// GetLength returns the position of the next entry.
func (l *Log) GetLength() uint32 { return uint32(len(l.Entries)) }

// CountEntries excludes the holes.
func (l *Log) CountEntries() int { return len(l.Entries) - int(l.holeCount) }

// FindNear looks for id just after the last entry that was found. The logs of two relays have mostly the same order.
func (l *Log) FindNear(id uint64) (position uint32, isFound bool) {
	for position = l.hint; position < min(l.hint+nearDistance, l.GetLength()); position++ {
		if l.Entries[position].ID == id {
			l.hint = position + 1
			return position, true
		}
	}
	return 0, false
}

// SetHint records the position of an entry that FindNear has missed.
func (l *Log) SetHint(position uint32) { l.hint = position + 1 }

// Remapping has the new position for each old one, and for the old length. A hole maps to the entry after it.
type Remapping []uint32

// Compact removes the holes if they are at least half of the log. It returns nil otherwise.
func (l *Log) Compact() Remapping {
	if l.holeCount == 0 || 2*l.holeCount < l.GetLength() {
		return nil
	}
	remapping, kept := make(Remapping, 0, len(l.Entries)+1), ReserveSpace([]Entry(nil), l.CountEntries())
	for _, entry := range l.Entries {
		if remapping = append(remapping, uint32(len(kept))); entry.Handle != 0 {
			kept = append(kept, entry)
		}
	}
	*l = Log{Entries: kept}
	return append(remapping, l.GetLength())
}
