package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// maxSlowedNameCount bounds the result of measureLateTransfer at a relay that pauses.
const maxSlowedNameCount = 3000

// measureLateTransfer returns how many names of a large table the last relay applies in 2 s, if each of its ticks is 40 ms late.
func measureLateTransfer(m *nodetest.Mesh) (nameCount int) {
	edge := m.Relays[len(m.Relays)-1]
	recordCount := edge.Table.GetStatistics().RecordCount
	m.Relays[0].Publish(nodetest.GenerateNames(100_000, 50_000)...)
	runLateTicks(m, 40*time.Millisecond, 2*time.Second)
	return edge.Table.GetStatistics().RecordCount - recordCount
}

func TestLateRelaySlowsBulkWorkOnlyNearADeadline(t *testing.T) {
	for name, test := range map[string]struct {
		prepareMesh func(origin, other, edge *nodetest.Relay)
		isSlowed    bool
	}{
		"no deadline": {func(_, other, _ *nodetest.Relay) { other.Publish("live") }, false},
		"old stamp": {func(_, other, edge *nodetest.Relay) {
			other.Publish("live")
			other.GetEndpoint(edge).Delay = 2500 * time.Millisecond
		}, true},
		"lost origin with few names": {func(_, other, edge *nodetest.Relay) {
			other.Publish("live")
			other.GetEndpoint(edge).IsCut = true
		}, false},
		"draining origin": {func(_, other, _ *nodetest.Relay) {
			other.Publish(nodetest.GenerateNames(0, 2000)...)
			other.Table.HandOverRoutes()
			other.IsSilent = true
		}, false},
		"silent publisher": {func(_, other, _ *nodetest.Relay) {
			silent := other.AddPublisher()
			silent.Publish("silent")
			silent.IsSilent = true
		}, false},
		"queued end": {func(origin, _, edge *nodetest.Relay) {
			watcher := edge.AddWatcher("ended")
			origin.Publish("ended")
			watcher.ReadEvents()
			origin.Unpublish("ended")
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := nodetest.NewMesh(t, 3)
			m.AddLink(0, 2, true)
			m.AddLink(1, 2, true)
			m.AdvanceTime(2 * time.Second)
			test.prepareMesh(m.Relays[0], m.Relays[1], m.Relays[2])
			runLateTicks(m, 40*time.Millisecond, 2500*time.Millisecond)
			nameCount := measureLateTransfer(m)
			require.Positive(t, nameCount)
			require.Equal(t, test.isSlowed, nameCount < maxSlowedNameCount, "%d names", nameCount)
		})
	}
}

// The pause would delay the claim of the newer publication, which alone removes the standby from the announced ones.
func TestLagOfADistantStandbyIsNoNearDeadline(t *testing.T) {
	const horizon = 2 * time.Second
	m := nodetest.NewPath(t, 5, false)
	origin, edge := m.Relays[0], m.Relays[4]
	for index, r := range m.Relays[:4] {
		r.GetEndpoint(m.Relays[index+1]).SetDelay(150 * time.Millisecond)
	}
	m.AdvanceTime(4 * timing.Lease)
	origin.Publish("standby")
	m.AdvanceTime(timing.Lease)
	standby := edge.FindAnnounced("standby")
	origin.Table.Publishers.HandleRole(standby.ID, true)
	nearCount := 0
	for range timing.Lease / nodetest.Step {
		if m.AdvanceTime(nodetest.Step); standby.GetLeaseExpiry() <= m.Now+horizon {
			nearCount++
		}
		lateCount, _ := edge.Table.FindExpiries(m.Now + horizon)
		require.Zero(t, lateCount)
	}
	require.Positive(t, nearCount)
}

func TestPauseBeforeAPartitionExpiresNeedsASaturatedHost(t *testing.T) {
	const nameCount, startCount = 5000, 1500 // The starts fill just over one quantum.
	for _, test := range []struct {
		lateness     time.Duration
		lateDuration time.Duration // From the start of the partition.
		isSaturated  bool
		hasPath      bool // Overload has extended the timeouts of the links that are cut.
		isPaused     bool
	}{
		{50 * time.Millisecond, 2250 * time.Millisecond, true, false, true},
		{50 * time.Millisecond, 2250 * time.Millisecond, false, false, false},
		{50 * time.Millisecond, 0, true, false, false},
		{0, 2250 * time.Millisecond, true, false, false},
		{50 * time.Millisecond, 2250 * time.Millisecond, true, true, true},
		{50 * time.Millisecond, 2250 * time.Millisecond, false, true, false},
	} {
		m := nodetest.NewMesh(t, 0)
		for range 3 {
			m.AddRelay(node.Config{IsHostSaturated: func() bool { return test.isSaturated }})
		}
		origin, lost, edge := m.Relays[0], m.Relays[1], m.Relays[2]
		m.AddLink(0, 2, true)
		output := m.AddLink(1, 2, true)
		lost.Publish(nodetest.GenerateNames(0, nameCount)...)
		runLateTicks(m, test.lateness, time.Second)
		if output.DropsStamps = true; !test.hasPath {
			output.Disconnect()
		}
		runLateTicks(m, test.lateness, test.lateDuration)
		m.AdvanceTime(timing.FreshAge - test.lateDuration)
		origin.Publish(nodetest.GenerateNames(nameCount, startCount)...)
		m.AdvanceTime(3 * timing.Tick)
		require.Equal(t, test.isPaused, edge.Announcer.GetStatistics().StartCount < nameCount+startCount, "%+v", test)
		m.AdvanceTime(4 * time.Second)
		require.EqualValues(t, nameCount+startCount, edge.Announcer.GetStatistics().StartCount)
	}
}

// The stamps behind that peer are still young, but it may need seconds to catch up.
func TestLateRelaySlowsBulkWorkBesideAStarvedPeer(t *testing.T) {
	for _, test := range []struct{ isPeerOverloaded, isSaturated bool }{{true, true}, {false, true}, {true, false}} {
		m := nodetest.NewMesh(t, 2)
		m.AddRelay(node.Config{IsHostSaturated: func() bool { return test.isSaturated }})
		m.AddLink(0, 2, true)
		output := m.AddLink(1, 2, true)
		output.EditFrame = func(frame *control.Frame) { frame.IsOverloaded = test.isPeerOverloaded }
		runLateTicks(m, 40*time.Millisecond, 2*time.Second)
		output.IsCut = true
		runLateTicks(m, 40*time.Millisecond, 3*timing.Tick) // It misses a heartbeat.
		nameCount := measureLateTransfer(m)
		require.Equal(t, test.isPeerOverloaded && test.isSaturated, nameCount < maxSlowedNameCount, "%+v: %d names", test, nameCount)
	}
}

func TestBurstOfEndsDefersStartsOnceAndOnlyOnASharedHost(t *testing.T) {
	for _, test := range []struct {
		lateness   time.Duration
		endCount   int
		isDeferred bool
	}{{0, 1100, false}, {20 * time.Millisecond, 1100, true}, {20 * time.Millisecond, 600, false}} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge, names := m.Relays[0], m.Relays[1], nodetest.GenerateNames(0, 2*test.endCount)
		origin.Publish(names...)
		runLateTicks(m, test.lateness, time.Second)
		origin.Unpublish(names[:test.endCount]...)
		require.Equal(t, test.endCount, edge.CountAnnounced())
		origin.Publish("first")
		require.Equal(t, test.isDeferred, edge.FindAnnounced("first") == nil, "%+v", test)
		m.AdvanceTime(timing.Tick)
		origin.Unpublish(names[test.endCount:]...)
		origin.Publish("second")
		require.Equal(t, 2, edge.CountAnnounced(), "%+v", test)
	}
}

func TestRepeatedStallsAloneDeferNoStart(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	runLateTicks(m, 210*time.Millisecond, 2*timing.Tick)
	m.Relays[0].Publish("started")
	require.NotNil(t, m.Relays[1].FindAnnounced("started"))
}

func TestSlowWatcherDefersNoSingleStart(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	watcher := edge.AddWatcher("")
	origin.Publish("ended")
	require.Len(t, watcher.ReadEvents(), 1)
	origin.Unpublish("ended")
	runLateTicks(m, 100*time.Millisecond, 2*time.Second)
	origin.Publish("started")
	require.NotNil(t, edge.FindAnnounced("started"))
}
