package outcome

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
)

// maxRevisableResults bounds the memory of a Subscribe call.
const maxRevisableResults = 64

// resultSet holds the results of a Subscribe call's logs. That of a log without an end is revised if its publisher returns.
type resultSet struct {
	revisable []media.Event // Oldest first.
	settled   media.Result  // The worst of the others.
}

// addResult keeps the result of a publication that never answered for good: no later log shows what that one has had.
func (s *resultSet) addResult(event media.Event) {
	if event.OvertakesResults {
		s.settled = max(s.settled, media.ResultUnknown)
	}
	if event.Log == 0 {
		s.settled = max(s.settled, event.Result)
		return
	}
	s.revisable = slices.DeleteFunc(s.revisable, func(earlier media.Event) bool { return earlier.Log == event.Log })
	if s.revisable = append(s.revisable, event); len(s.revisable) > maxRevisableResults {
		s.settled, s.revisable = max(s.settled, s.revisable[0].Result), s.revisable[1:]
	}
}

func (s *resultSet) getWorst() media.Result {
	worst := s.settled
	for _, event := range s.revisable {
		worst = max(worst, event.Result)
	}
	return worst
}
