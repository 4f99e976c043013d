package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Each first start of a run is unranked, but only a relay that lacks a part of the table takes it for a possible move.
func TestOrdinaryStartsAddNoMoveMarks(t *testing.T) {
	const nameCount = 1000
	countBytes := func(hopID uint64) int {
		m := nodetest.NewPath(t, 2, false)
		m.AdvanceTime(timing.Lease)
		link := m.Relays[0].GetEndpoint(m.Relays[1])
		previousCount := link.SentBytes
		m.Relays[0].AddAuthenticatedPublisher("", hopID).Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(time.Second)
		return link.SentBytes - previousCount
	}
	require.Less(t, countBytes(1)-countBytes(0), nameCount)
}
