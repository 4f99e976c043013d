package clientlisten

import "time"

// recentSet holds each key for at least lifetime, and frees it at a later call.
type recentSet struct {
	lifetime          time.Duration
	rotationTime      time.Time
	current, previous map[uint64]bool
}

func (s *recentSet) hasKey(key uint64, now time.Time) bool {
	if age := now.Sub(s.rotationTime); age >= s.lifetime {
		s.current, s.previous, s.rotationTime = map[uint64]bool{}, s.current, now
		if age >= 2*s.lifetime {
			s.previous = nil
		}
	}
	return s.current[key] || s.previous[key]
}

func (s *recentSet) addKey(key uint64, now time.Time) {
	s.hasKey(key, now)
	s.current[key] = true
}
