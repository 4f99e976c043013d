package lease

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// MaxMemberAge is the age from which a member is only part of a table. Up to that age its first claims pass table transfers
// and reroutes. Otherwise a start that overload has made late would wait for all of them at each further hop.
const MaxMemberAge = 30 * time.Second

// tickCount is a time in units of timing.Tick, modulo 48 days. It fits into the padding of a Member.
type tickCount [3]byte

func convertToTicks(at timing.Time) tickCount {
	ticks := at / timing.Tick
	return tickCount{byte(ticks), byte(ticks >> 8), byte(ticks >> 16)}
}

// GetAge returns about how long before now the member has joined its set. It depends on no wall clock.
func (m *Member) GetAge(now timing.Time) time.Duration {
	ticks := uint32(now/timing.Tick) - (uint32(m.joinedAt[0]) | uint32(m.joinedAt[1])<<8 | uint32(m.joinedAt[2])<<16)
	return time.Duration(ticks&(1<<24-1)) * timing.Tick
}

// estimateJoinTime dates a new member. A stamp applies only after the changes that precede it, so the member has joined after the last one.
// A successor has been started so recently that its predecessor's set still exists.
func (s *Set) estimateJoinTime() timing.Time {
	now, heardAt := s.table.clock.Now, s.GetHeardAt(chain.MaxHops)
	if now-heardAt < timing.FreshAge || s.IsLocal() || s.isSuccessor && heardAt == timing.Never {
		return now
	}
	return max(heardAt, now-MaxMemberAge-timing.Tick)
}
