package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// runLateRounds runs every relay about 100 ms after its next tick is due.
func runLateRounds(m *nodetest.Mesh, roundCount int) {
	runLateTicks(m, 100*time.Millisecond, time.Duration(roundCount)*timing.Tick)
}

func TestLateRelayDefersBulkWorkForQueuedEndsButNotIndefinitely(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	watcher := edge.AddWatcher("")
	origin.Publish("ended")
	require.Len(t, watcher.ReadEvents(), 1)
	origin.Unpublish("ended")
	runLateRounds(m, 1)
	origin.Publish("started")
	require.Nil(t, edge.FindAnnounced("started"))
	runLateRounds(m, 5)
	require.NotNil(t, edge.FindAnnounced("started"), "the watcher has still not read its end")
}

func TestLateRelayFreesNoTombstoneJustBeforeLeasesExpire(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish("ended", "expiring")
	origin.Unpublish("ended")
	m.AdvanceTime(timing.Retention - 3750*time.Millisecond)
	origin.GetEndpoint(edge).Disconnect()
	runLateRounds(m, 16)
	require.Equal(t, 1, edge.Table.GetStatistics().TombstoneCount)
	runLateRounds(m, 8)
	require.Zero(t, edge.Table.GetStatistics().TombstoneCount)
}

func TestRepeatedStallsAloneDeferNoStart(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	runLateTicks(m, 210*time.Millisecond, 2*timing.Tick)
	m.Relays[0].Publish("started")
	require.NotNil(t, m.Relays[1].FindAnnounced("started"))
}

func TestSlowWatcherDefersNoStartAfterATimelyWakeUp(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	watcher := edge.AddWatcher("")
	origin.Publish("ended")
	require.Len(t, watcher.ReadEvents(), 1)
	origin.Unpublish("ended")
	runLateRounds(m, 1)
	origin.Publish("started")
	m.AdvanceTime(timing.Tick)
	require.NotNil(t, edge.FindAnnounced("started"))
}
