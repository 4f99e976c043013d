package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

// The gateway links to the edge first, and to the origin 1.5 s later.
func TestTableIsNotCompleteBehindAReleaseThatHasJustStarted(t *testing.T) {
	const nameCount = 2000
	m := nodetest.NewMesh(t, 3)
	origin, edge := m.Relays[0], m.Relays[2]
	origin.Publish(nodetest.GenerateNames(0, nameCount)...)
	m.AddLink(1, 2, true).ReconnectAsRelease()
	m.AdvanceTime(1500 * time.Millisecond)
	m.AddLink(0, 1, true).BytesPerSecond = 50_000
	m.AdvanceUntil(time.Minute, "the edge has the table", edge.HasTable)
	require.Equal(t, nameCount, edge.CountAnnounced())
}
