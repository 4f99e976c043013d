package lease

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A process ends the live sets of its predecessors with a final version. It cannot always tell a predecessor from a second
// process that runs under the same name, so a process that receives the final version of its own set continues with a new one.

// endPredecessors ends the publications of this relay's earlier processes, once their publishers have had the time to take them over.
func (t *Table) endPredecessors() {
	if t.clock.Now-t.clock.StartedAt < timing.RestartGrace {
		return
	}
	t.predecessors = slices.DeleteFunc(t.predecessors, func(s *Set) bool {
		switch {
		case t.clock.Now-s.createdAt < timing.RestartGrace && (s.getNewestStamp() == timing.Never || t.local.stampedCount > 0):
			return false // Its first stamp is due, or the final version would overtake the claims of the publishers that have returned.
		case t.hasPredecessorDrained && t.clock.Now-t.clock.StartedAt < timing.Lease:
			return false // A drain leaves its publishers the rest of the lease.
		case !s.hasRunSince(t.clock.StartedAt):
			s.applyFinalVersion()
		}
		return true
	})
}

// HandlePredecessorDrain records a peer's report that this relay's previous process has drained.
func (t *Table) HandlePredecessorDrain() { t.hasPredecessorDrained = true }

// hasRunSince reports whether the set's process is known to have run at or after a time. Peers offer only leased sets.
func (s *Set) hasRunSince(since timing.Time) bool {
	return max(s.getNewestStamp(), s.createdAt-timing.Lease) > since
}

// getNewestStamp includes the stamps of versions that have not arrived.
func (s *Set) getNewestStamp() timing.Time {
	heardAt := s.heardAt[chain.MaxHops]
	for _, pending := range s.pendingStamps {
		heardAt = max(heardAt, pending.heardAt)
	}
	return heardAt
}

// IsFinal reports whether a process of the origin has ended the set.
func (s *Set) IsFinal() bool { return s.version == finalVersion }

func (s *Set) applyFinalVersion() {
	if s == s.table.local {
		s.table.isLocalSetEnded = true
	} else if !s.IsFinal() && !s.isRemoved && !mutation.IsActive(mutation.FinalVersion) {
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
	t.predecessors = slices.DeleteFunc(t.predecessors, func(s *Set) bool { return s == replacement })
	ended.applyFinalVersion()
	return true
}
