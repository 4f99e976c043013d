package lease

// HasUnsentSets reports whether AppendChanges has bindings or versions left.
func (p *Peer) HasUnsentSets() bool { return len(p.dueSets) > 0 }

// GetVersion returns the number of changes that this relay has of s.
func (s *Set) GetVersion() uint64 { return s.version }

// IsRemoved reports whether the table has forgotten s.
func (s *Set) IsRemoved() bool { return s.isRemoved }

// ListLatestVersions returns, for each set of another relay, the latest version that this relay or a peer is known to have.
func (t *Table) ListLatestVersions() map[*Set]uint64 {
	versions := map[*Set]uint64{}
	for _, s := range t.setsByKey {
		if s.OriginID == t.local.OriginID {
			continue
		}
		version := s.version
		for _, p := range t.peers {
			version = max(version, p.versions[s.index])
		}
		versions[s] = version
	}
	return versions
}
