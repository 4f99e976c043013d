package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

const contestedNameCount = 200

// countTakeoverVisits returns the visits of waiting publications at a relay between two origins, while publishNewer takes over all names.
func countTakeoverVisits(t *testing.T, publishNewer func(m *nodetest.Mesh, names []string)) uint64 {
	m, names := nodetest.NewPath(t, 3, true), nodetest.GenerateNames(0, contestedNameCount)
	older, edge, newer := m.Relays[0], m.Relays[1], m.Relays[2]
	edge.GetEndpoint(older).SetDelay(100 * time.Millisecond)
	edge.GetEndpoint(newer).SetDelay(50 * time.Millisecond)
	older.Publish(names...)
	m.AdvanceTime(5 * time.Second)
	publishNewer(m, names)
	m.AdvanceTime(5 * time.Second)
	for _, name := range names {
		require.Equal(t, newer.ID, edge.FindAnnounced(name).GetOriginID())
	}
	require.Zero(t, edge.Table.GetStatistics().WaitingCount)
	return edge.Table.GetStatistics().WakeCount
}

func TestReplacedPublicationIsNotVisitedAfterTheTakeover(t *testing.T) {
	visitCount := countTakeoverVisits(t, func(m *nodetest.Mesh, names []string) { m.Relays[2].Publish(names...) })
	require.EqualValues(t, 2*contestedNameCount, visitCount, "expected one visit for the end, and one for the start")
}

func TestLateClaimTakesOverOnEvidenceThatHasPrecededIt(t *testing.T) {
	visitCount := countTakeoverVisits(t, func(m *nodetest.Mesh, names []string) {
		edge, newer := m.Relays[1], m.Relays[2]
		edge.GetEndpoint(newer).ReadBytesPerSecond = 1
		newer.Publish(names...)
		m.AdvanceTime(time.Second)
		newer.Publish("other")
		m.AdvanceTime(100 * time.Millisecond)
		edge.GetEndpoint(newer).ReadBytesPerSecond = 1 << 30
	})
	require.EqualValues(t, contestedNameCount, visitCount, "expected one visit for the start")
}
