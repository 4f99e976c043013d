package quota

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

func TestOneCredentialAtEveryRelayLeavesRoomInTheTable(t *testing.T) {
	const relayCount, capacity = 19, 100_000
	for _, stepSize := range []int{10, capacity} { // In turns, and one relay after the other.
		bubble.RunTest(t, func(t *testing.T) {
			table := TableUsage{Capacity: capacity, FreeCount: capacity, RelayCount: relayCount}
			var sessions []*Session
			for range relayCount {
				sessions = append(sessions, openSession(t, NewLedger(defaults), "a"))
			}
			for range capacity/stepSize/relayCount + 1 {
				for _, session := range sessions {
					publishToTable(session, stepSize, 10, &table)
				}
			}
			assert.GreaterOrEqual(t, table.FreeCount, capacity/20)
			assert.False(t, table.IsOvercommitted())
			startCount, _ := publishToTable(openSession(t, sessions[0].ledger, "b"), 1000, 10, &table)
			assert.Equal(t, 1000, startCount)
		})
	}
}
