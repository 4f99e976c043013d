package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/timing"
)

func TestTableIsBeingReceivedUntilItsLastNameIsAnnounced(t *testing.T) {
	const nameCount, delay = 2000, 400 * time.Millisecond
	for _, hasLeases := range []bool{false, true} {
		m := nodetest.NewMesh(t, 2)
		origin, edge := m.Relays[0], m.Relays[1]
		origin.Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(2 * timing.NewPublicationAge)
		if hasLeases { // A live set shows what a slow link still owes.
			m.AddLink(0, 1, false).BytesPerSecond = 10_000
		} else {
			m.AddLinkWithoutLeases(0, 1)
		}
		origin.GetEndpoint(edge).SetDelay(delay)
		m.AdvanceUntil(5*time.Second, "a claim has arrived", func() bool { return edge.Table.GetStatistics().RecordCount > 0 })
		m.AdvanceUntil(time.Minute, "the table has been received", func() bool { return !edge.Table.IsReceivingTable() })
		require.Equal(t, nameCount, edge.CountAnnounced(), "hasLeases is %v", hasLeases)
	}
}
