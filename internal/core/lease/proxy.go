package lease

import "github.com/relaymesh/relaymesh/internal/core/timing"

// OpenProxySet returns a set that this relay writes for an origin behind an external relay, or nil if there are too many sets.
func (t *Table) OpenProxySet(originID, incarnation uint64) *Set {
	return t.getSet(setKey{originID, incarnation})
}

// SetProxyState makes a version with one change.
func (s *Set) SetProxyState(id uint64, state State) {
	s.setState(id, state)
	s.removeHoles()
	s.recordVersion(appendChanges(nil, []Member{{ID: id, State: state}}), nil)
}

// StampProxySet takes the oldest evidence of the Live members, and the length of their chain.
func (s *Set) StampProxySet(heardAt timing.Time, hopCount int) {
	s.applyStamp(stamp{heardAt: heardAt, version: s.version, hops: hopCount})
}
