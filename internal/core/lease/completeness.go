package lease

import "iter"

// HasUnsentSets reports whether AppendChanges has bindings or versions left.
func (p *Peer) HasUnsentSets() bool { return len(p.dueSets) > 0 }

// GetVersion returns the number of changes that this relay has of s.
func (s *Set) GetVersion() uint64 { return s.version }

// GetLatestVersion returns the latest version that this relay or a peer is known to have.
func (s *Set) GetLatestVersion() uint64 {
	version := s.version
	for _, p := range s.table.peers {
		version = max(version, p.views[s.index].version)
	}
	return version
}

// IsRemoved reports whether the table has forgotten s.
func (s *Set) IsRemoved() bool { return s.isRemoved }

// IterateLatestVersions yields each set of another relay, in a reproducible order, with its GetLatestVersion.
func (t *Table) IterateLatestVersions() iter.Seq2[*Set, uint64] {
	return func(yield func(*Set, uint64) bool) {
		for _, s := range t.sets {
			if s == nil || s.OriginID == t.local.OriginID {
				continue
			}
			if !yield(s, s.GetLatestVersion()) {
				return
			}
		}
	}
}
