package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestTakeoversThatWaitForATableAreNotVisitedAtEachTick(t *testing.T) {
	const nameCount = 5000
	m, names := nodetest.NewMesh(t, 4), nodetest.GenerateNames(0, nameCount)
	edge, older, newer, slowOrigin := m.Relays[0], m.Relays[1], m.Relays[2], m.Relays[3]
	m.AddLink(1, 0, false)
	older.Publish(names...)
	m.AdvanceTime(time.Second)
	newer.Publish(names...)
	m.AdvanceTime(time.Second)
	slowOrigin.Publish(nodetest.GenerateNames(nameCount, nameCount)...)
	m.AdvanceTime(5 * time.Second)

	m.AddLink(2, 0, false)
	m.AddLink(3, 0, true).Remote.ReadBytesPerSecond = 40_000
	m.AdvanceTime(3 * time.Second)
	before := edge.Table.GetStatistics()
	require.Equal(t, nameCount, before.WaitingCount)
	m.AdvanceTime(2 * time.Second)
	require.Less(t, edge.Table.GetStatistics().WakeCount-before.WakeCount, uint64(nameCount/2))

	m.AdvanceUntil(10*time.Second, "the table has arrived", func() bool { return edge.CountAnnounced() == 2*nameCount })
	m.AdvanceTime(time.Second)
	for _, name := range names {
		require.Equal(t, newer.ID, edge.FindAnnounced(name).GetOriginID())
	}
}

func TestStandbysOfAStormStartInSeveralRounds(t *testing.T) {
	const nameCount = 5000
	m, names := nodetest.NewPath(t, 3, false), nodetest.GenerateNames(0, nameCount)
	standby, edge, newer := m.Relays[0], m.Relays[1], m.Relays[2]
	standby.Publish(names...)
	m.AdvanceTime(time.Second)
	newer.Publish(names...)
	m.AdvanceTime(5*time.Second + nodetest.Step)
	newer.Unpublish(names...)
	require.Zero(t, edge.CountAnnounced())

	var announcedCounts []int
	edge.OnRound = func() { announcedCounts = append(announcedCounts, edge.CountAnnounced()) }
	m.AdvanceUntil(3*time.Second, "all standbys have started", func() bool { return edge.CountAnnounced() == nameCount })
	for index, count := range announcedCounts[1:] {
		require.Less(t, count-announcedCounts[index], nameCount/5)
	}
}

func TestTakeoverNeedsNoStampRounds(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	standby, edge, newer := m.Relays[0], m.Relays[1], m.Relays[2]
	standby.Publish("contested")
	m.AdvanceTime(time.Second)
	newer.Publish("contested")
	m.AdvanceTime(5*time.Second + nodetest.Step)
	edge.OnRound = func() { require.False(t, edge.Table.Leases.NeedsStampRounds()) }
	newer.Unpublish("contested")
	m.AdvanceUntil(300*time.Millisecond, "the standby has started", func() bool { return newer.FindAnnounced("contested") != nil })
	m.AdvanceTime(3 * time.Second)
}

func TestLateRelayExpeditesNoStampsForATakeover(t *testing.T) {
	for _, lateness := range []time.Duration{0, 40 * time.Millisecond} {
		m := nodetest.NewMesh(t, 3)
		m.AddLink(0, 2, false)
		m.AddLink(1, 2, false)
		older, newer, edge := m.Relays[0], m.Relays[1], m.Relays[2]
		older.Publish("contested")
		m.AdvanceTime(5 * time.Second)
		runLateTicks(m, lateness, 3*time.Second)
		requestCount := edge.Table.Leases.CountExpediteRequests()

		newer.Publish("other")
		runLateTicks(m, lateness, time.Second)
		newer.Publish("contested")
		runLateTicks(m, lateness, time.Second)
		require.Equal(t, newer.ID, edge.FindAnnounced("contested").GetOriginID())
		require.Equal(t, lateness == 0, edge.Table.Leases.CountExpediteRequests() > requestCount, "lateness %v", lateness)
	}
}
