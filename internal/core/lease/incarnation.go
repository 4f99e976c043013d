package lease

// The live set of a process that has exited keeps its lease, in which its publishers can continue their broadcasts. A process
// of 7e914c8 ends it with a final version instead. That can also hit a second process that runs under the same name,
// so a process that receives the final version of its own set continues with a new one.

// IsFinal reports whether a process of the origin has ended the set.
func (s *Set) IsFinal() bool { return s.version == finalVersion }

// ApplyFinalVersion ends the set and its members at all relays.
func (s *Set) ApplyFinalVersion() {
	if s == s.table.local {
		s.table.isLocalSetEnded = true
	} else if !s.IsFinal() && !s.isRemoved {
		s.applySnapshot(finalVersion, nil, nil)
	}
}

// IsLocalSetEnded reports whether a peer has the final version of the local set, and so has ended all of its members.
func (t *Table) IsLocalSetEnded() bool { return t.isLocalSetEnded }

// ReplaceLocalSet ends the local set and begins an empty one. It reports false, and does nothing, if there are too many sets.
func (t *Table) ReplaceLocalSet(incarnation uint64) bool {
	ended, replacement := t.local, t.getSet(setKey{t.local.OriginID, incarnation})
	if replacement == nil {
		return false
	}
	t.FlushLocalChanges()
	t.local, t.isLocalSetEnded = replacement, false
	ended.ApplyFinalVersion()
	return true
}
