package announce_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestNewPublicationOfAnAbsentNameNeedsEvidenceFromAfterTheEnd(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for _, hasPublisherLeft := range []bool{false, true} {
			m := nodetest.NewPath(t, 2, isV1)
			near, far := m.Relays[0], m.Relays[1]
			near.GetEndpoint(far).SetDelay(150 * time.Millisecond)
			watcher := near.AddWatcher("")
			near.Publish("live")
			m.AdvanceTime(2 * time.Second)
			require.Equal(t, []string{"+live"}, watcher.ReadEvents())

			far.Publish("live")
			m.AdvanceTime(100 * time.Millisecond)
			expected := []string{"-live", "+live"}
			if near.Unpublish("live"); hasPublisherLeft {
				far.Unpublish("live")
				expected = expected[:1]
			}
			require.Equal(t, expected, readEventsFor(m, watcher, 3*time.Second))
		}
	})
}

func readEventsFor(m *nodetest.Mesh, watcher *nodetest.Watcher, duration time.Duration) []string {
	events := watcher.ReadEvents()
	for range duration / nodetest.Step {
		m.AdvanceTime(nodetest.Step)
		events = append(events, watcher.ReadEvents()...)
	}
	return events
}

// The reader takes the ends at once, and its transport needs 2 s to send them.
func TestStartNeedsEvidenceFromAfterTheWriteOfItsEnd(t *testing.T) {
	for _, hasPublisherLeft := range []bool{false, true} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge, names := m.Relays[0], m.Relays[1], nodetest.GenerateNames(0, 200)
		link, watcher := origin.GetEndpoint(edge), edge.AddWatcher("")
		origin.Publish(names...)
		require.Len(t, watcher.ReadEvents(), len(names))

		for link.Disconnect(); edge.CountAnnounced() > 0; {
			m.AdvanceTime(nodetest.Step)
		}
		require.Len(t, nodetest.DecodeAnnouncements(t, watcher.AppendOutput(nil, 1<<30)), len(names))
		link.Reconnect()
		m.AdvanceTime(2*time.Second + nodetest.Step)
		require.Equal(t, len(names), edge.CountAnnounced())
		expectedCount := len(names)
		if link.Delay = timing.Tick; hasPublisherLeft {
			origin.Unpublish(names...)
			expectedCount = 0
		}
		require.Len(t, readEventsFor(m, watcher, 2*time.Second), expectedCount)
	}
}

func TestSlowWatcherGetsOneRestartPerNameOfALargeTakeover(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	first, edge, second, names := m.Relays[0], m.Relays[1], m.Relays[2], nodetest.GenerateNames(0, 2000)
	watcher := edge.AddWatcher("")
	first.Publish(append(names, "other")...)
	require.Len(t, readEventsFor(m, watcher, time.Second), len(names)+1)

	second.Publish(names...)
	m.AdvanceTime(time.Second)
	first.Session.Close()
	second.Unpublish(names[1000])
	expectedEnds, expectedStarts := []string{"-other"}, []string{}
	for index, name := range names {
		if expectedEnds = append(expectedEnds, "-"+name); index != 1000 {
			expectedStarts = append(expectedStarts, "+"+name)
		}
	}
	events := readEventsFor(m, watcher, time.Second)
	require.ElementsMatch(t, expectedEnds, events[:len(expectedEnds)])
	require.ElementsMatch(t, expectedStarts, events[len(expectedEnds):])
}

func TestRepeatedStallsDoNotHideAStandby(t *testing.T) {
	for _, stall := range []time.Duration{550 * time.Millisecond, 1500 * time.Millisecond} {
		m := nodetest.NewMesh(t, 1)
		newer, standby := addContender(m, 1), addContender(m, 0)
		newer.Peer.HandleWithdrawal(newer.Publication)
		for deadline := m.Now + timing.Lease + 3*time.Second; !standby.IsAnnounced(); {
			require.Less(t, m.Now, deadline, "stall %v", stall)
			m.Now += stall
			m.Relays[0].Advance(m.Now)
			advanceWithStamps(m, 2*timing.Tick, standby)
		}
	}
}

func TestStartWithAnExcludedHopWaitsForARerouteWithoutWakeUps(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	origin, transit, edge, wakeCount := m.Relays[0], m.Relays[1], m.Relays[2], 0
	origin.Publish("live")
	watcher := edge.AddCustomWatcher(announce.WatcherConfig{ExcludeHop: transit.ID, Wake: func() { wakeCount++ }})
	require.Empty(t, readEventsFor(m, watcher, 3*time.Second))
	require.Equal(t, 1, wakeCount)

	m.AddLink(0, 2, false)
	origin.GetEndpoint(transit).Disconnect()
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, 2*time.Second))
	require.NotContains(t, watcher.Hops["live"], transit.ID)
}

func TestTakeoverWaitsForATableThatIsStillArriving(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	second, gateway, newest, edge := m.Relays[0], m.Relays[1], m.Relays[2], m.AddRelay(node.Config{})
	watcher := edge.AddWatcher("live")
	newest.Publish(nodetest.GenerateNames(0, 10_000)...)
	for _, origin := range []*nodetest.Relay{edge, second, newest} {
		origin.Publish("live/x")
		m.AdvanceTime(2 * timing.NewPublicationAge)
	}
	require.Equal(t, []string{"+x"}, watcher.ReadEvents())

	m.AddLink(1, 3, false)
	gateway.GetEndpoint(edge).BytesPerSecond = 200_000
	require.Equal(t, []string{"-x", "+x"}, readEventsFor(m, watcher, 10*time.Second))
	require.Equal(t, newest.ID, watcher.Hops["x"][1])
}

func TestClaimInTheRoundOfAnEndNeedsLaterEvidence(t *testing.T) {
	for _, isSameOrigin := range []bool{false, true} {
		m := nodetest.NewPath(t, 3, false)
		first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
		watcher := edge.AddWatcher("")
		if isSameOrigin {
			second = first
		}
		first.Publish("live")
		require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, time.Second+nodetest.Step))
		first.Unpublish("live")
		second.Publish("live")
		require.Equal(t, []string{"-live"}, watcher.ReadEvents())
		require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, 2*timing.Tick))
	}
}

func TestGateOutlastsManyPublicationsThatAreNeverAnnounced(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for watcherIndex := range 2 {
			m := nodetest.NewPath(t, 2, isV1)
			origin, watcher := m.Relays[0], m.Relays[watcherIndex].AddWatcher("live")
			origin.RoundTrip = 600 * time.Millisecond
			origin.Publish("live/x", "other")
			require.Equal(t, []string{"+x"}, readEventsFor(m, watcher, 2*time.Second))

			origin.Unpublish("live/x")
			require.Equal(t, []string{"-x"}, readEventsFor(m, watcher, 50*time.Millisecond))
			for publicationIndex := range 40 {
				origin.Publish("live/x")
				require.Empty(t, watcher.ReadEvents(), "watcherIndex %d, publicationIndex %d", watcherIndex, publicationIndex)
				origin.Unpublish("live/x")
			}
			origin.Publish("live/x")
			require.Equal(t, []string{"+x"}, readEventsFor(m, watcher, 2*time.Second))
		}
	})
}

func TestGateOutlastsMoreTombstonesThanMaxBroadcasts(t *testing.T) {
	const maxBroadcasts = 10
	m := nodetest.NewMesh(t, 0)
	r := m.AddRelay(node.Config{MaxBroadcasts: maxBroadcasts})
	r.RoundTrip = 600 * time.Millisecond
	r.Publish("live", "other")
	for _, name := range nodetest.GenerateNames(0, maxBroadcasts) {
		r.Publish(name)
		r.Unpublish(name)
	}
	m.AdvanceTime(timing.Retention - nodetest.Step) // The next sweep follows the end.
	r.Unpublish("live")
	m.AdvanceTime(2 * timing.Tick)
	r.Publish("live")
	var violation error
	if r.FindAnnounced("live") != nil {
		violation = errors.New("the name starts on evidence from before its end")
	}
	require.NoError(t, violation)
}

func TestTakeoverWaitsForATableOnASlowerLink(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	edge, newest := m.Relays[0], m.Relays[2]
	watcher := edge.AddWatcher("live")
	newest.Publish(nodetest.GenerateNames(0, 10_000)...)
	for _, origin := range m.Relays {
		origin.Publish("live/x")
		m.AdvanceTime(time.Second)
	}
	require.Equal(t, []string{"+x"}, readEventsFor(m, watcher, time.Minute))

	m.AddLink(1, 0, false)
	m.AddLink(2, 0, false).Remote.ReadBytesPerSecond = 100_000
	require.Equal(t, []string{"-x", "+x"}, readEventsFor(m, watcher, 10*time.Second))
	require.Equal(t, newest.ID, watcher.Hops["x"][1])
}

func TestPublisherThatHasLeftBeforeItsClaimArrivesDoesNotTakeOver(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	edge, distant := m.Relays[0], m.Relays[1]
	edge.GetEndpoint(distant).SetDelay(200 * time.Millisecond)
	watcher := edge.AddWatcher("")
	edge.Publish("live")
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, timing.Lease))
	distant.Publish("live")
	m.AdvanceTime(100 * time.Millisecond)
	distant.Unpublish("live")
	require.Empty(t, readEventsFor(m, watcher, timing.Lease))
}
