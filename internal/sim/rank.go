package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// KindReusedID is an ID that the processes of one relay have used for two names.
	KindReusedID check.Kind = "reused_id"
	// KindRank is an order of a name's publishers that differs from that of their starts.
	KindRank check.Kind = "rank"
)

// maxClockError bounds the drift of exact wall clocks in a schedule.
const maxClockError = 10 * time.Millisecond

// checkUniqueID follows each new ID of a session. A wall clock that is set back can repeat IDs.
func (s *simulation) checkUniqueID(session *publisher) {
	if !s.hasTimelyMoves && !s.hasMovingTables || session.process.build != trace.NewBuild {
		return
	}
	key := [2]uint64{session.process.id, session.publicationID}
	if name, isUsed := s.namesByID[key]; isUsed && name != session.name {
		s.reportViolation(KindReusedID, "%s gives %q the ID %d, which it has given %q", session.process.name, session.name, key[1], name)
	}
	s.namesByID[key] = session.name
}

// hasOutrunFirstClaim reports whether the client has moved before its start could reach its next relay. That move is its start.
func (c *movingClient) hasOutrunFirstClaim() bool {
	return len(c.sessions) > 1 && c.sessions[1].connectedAt-c.startedAt < maxRingDelay
}

// checkRanks runs with checkConvergence. No number of timely moves may change the order of a name's publishers.
func (s *simulation) checkRanks() {
	if !s.hasTimelyMoves || s.schedule.HasOldBuild() {
		return
	}
	clients := slices.DeleteFunc(slices.Collect(maps.Values(s.movingClients)), func(c *movingClient) bool { return c.hasLeft })
	slices.SortFunc(clients, func(a, b *movingClient) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.getLatestSession().publicationID, b.getLatestSession().publicationID), cmp.Compare(a.startedAt, b.startedAt))
	})
	for index := 1; index < len(clients); index++ {
		if lower, higher := clients[index-1], clients[index]; lower.name == higher.name && lower.startedAt-higher.startedAt > maxClockError && !higher.hasOutrunFirstClaim() {
			s.reportViolation(KindRank, "the publisher of %q from %v at %s outranks that from %v at %s", lower.name,
				higher.startedAt, higher.getLatestSession().process.name, lower.startedAt, lower.getLatestSession().process.name)
		}
	}
}
