package border

// orderedSet is a set whose order is a function of its history, so that a simulation is reproducible. The zero value is empty.
type orderedSet[Member comparable] struct {
	members   []Member
	positions map[Member]int
}

func (s *orderedSet[Member]) addMember(added Member) {
	if _, isMember := s.positions[added]; isMember {
		return
	}
	if s.positions == nil {
		s.positions = map[Member]int{}
	}
	s.positions[added], s.members = len(s.members), append(s.members, added)
}

// removeMember moves the last member to the position of removed, so a backward iteration may remove its current member.
func (s *orderedSet[Member]) removeMember(removed Member) {
	position, isMember := s.positions[removed]
	if !isMember {
		return
	}
	lastPosition := len(s.members) - 1
	s.members[position], s.positions[s.members[lastPosition]] = s.members[lastPosition], position
	clear(s.members[lastPosition:])
	s.members = s.members[:lastPosition]
	if delete(s.positions, removed); lastPosition == 0 {
		*s = orderedSet[Member]{}
	}
}

// takeMembers empties the set.
func (s *orderedSet[Member]) takeMembers() []Member {
	members := s.members
	*s = orderedSet[Member]{}
	return members
}
