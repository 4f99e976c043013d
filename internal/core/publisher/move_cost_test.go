package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

// Each first start of a run is unranked, and a relay that has just started cannot tell it from a move.
func TestOrdinaryStartsAddNoMoveMarks(t *testing.T) {
	const nameCount = 1000
	countBytes := func(hopID uint64) int {
		m := nodetest.NewPath(t, 2, false)
		link := m.Relays[0].GetEndpoint(m.Relays[1])
		previousCount := link.SentBytes
		m.Relays[0].AddAuthenticatedPublisher("", hopID).Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(time.Second)
		return link.SentBytes - previousCount
	}
	require.Less(t, countBytes(1)-countBytes(0), nameCount)
}
