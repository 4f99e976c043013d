package lease

import "slices"

// mayBeReplacedBy reports whether s may belong to a later process of the peer's relay. A process of de8415a would end that set,
// and each one that replaces it, so it must not learn of them. A process binds its first own set to the index 0.
func (p *Peer) mayBeReplacedBy(s *Set) bool {
	return s.OriginID == p.RelayID && !s.IsFinal() && slices.ContainsFunc(p.table.sets, func(earlier *Set) bool {
		return earlier != nil && earlier.OriginID == s.OriginID && earlier.createdAt < s.createdAt &&
			(len(p.boundKeys) == 0 || p.boundKeys[0] == earlier.getKey())
	})
}
