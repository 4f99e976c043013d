package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// endPredecessorSet runs for 1 s, in which hub gets the final version that the last relay would send as a process of 7e914c8.
func endPredecessorSet(m *nodetest.Mesh, hub *nodetest.Relay) {
	m.AdvanceTime(2 * timing.Tick)
	for set := range hub.Table.Leases.IterateLatestVersions() {
		if set.OriginID == m.Relays[len(m.Relays)-1].ID && len(set.ListMembers()) > 0 {
			set.ApplyFinalVersion()
		}
	}
	m.AdvanceTime(2 * timing.Tick)
}

func TestProcessWhoseLiveSetWasEndedContinuesWithANewOne(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m, names := nodetest.NewPath(t, 3, isV1), nodetest.GenerateNames(0, 20)
		survivor, edge := m.Relays[0], m.Relays[2]
		survivor.Publish(names...)
		m.AdvanceTime(time.Second)

		displaced := survivor.GetEndpoint(m.Relays[1])
		displaced.Disconnect()
		survivor.AddSecondProcess()
		displacing := m.AddLink(3, 1, isV1)
		endPredecessorSet(m, m.Relays[1])
		require.Zero(t, edge.CountAnnounced(), "the second process takes the first for its predecessor")

		displacing.Disconnect()
		displaced.Reconnect()
		m.AdvanceUntil(time.Second, "the names return", func() bool { return edge.CountAnnounced() == len(names) })
		m.AdvanceTime(2 * timing.Retention)
		require.Equal(t, len(names), edge.CountAnnounced())
		require.True(t, edge.FindAnnounced(names[0]).HasUniqueID(), "a live set has the publication")
		require.EqualValues(t, 2*len(names), edge.Announcer.GetStatistics().StartCount)
	})
}

// Relays forget the final version and the ended publications at different times.
func TestNamesReturnAfterAnyOutageOfAProcessWhoseLiveSetWasEnded(t *testing.T) {
	for outage := 5 * time.Second; outage < 3*timing.Retention; outage += timing.Tick {
		m := nodetest.NewPath(t, 4, false)
		survivor, edge := m.Relays[0], m.Relays[3]
		survivor.Publish("x")
		m.AdvanceTime(time.Second + 5*outage%(4*time.Second)) // Sets are removed at a tick that recurs every 4 s.
		displaced := survivor.GetEndpoint(m.Relays[1])
		displaced.Disconnect()
		m.AdvanceTime(time.Second)
		survivor.AddSecondProcess()
		displacing := m.AddLink(4, 1, false)
		endPredecessorSet(m, m.Relays[1])
		require.Equal(t, 1, edge.Table.GetStatistics().TombstoneCount)
		displacing.Disconnect()
		m.AdvanceTime(outage)

		displaced.Reconnect()
		m.AdvanceTime(3 * time.Second)
		assert.Equal(t, 1, edge.CountAnnounced(), "after an outage of %v", outage)
		m.AdvanceTime(2 * timing.Retention)
		assert.Equal(t, 1, edge.CountAnnounced(), "long after an outage of %v", outage)
		assert.EqualValues(t, 2, edge.Announcer.GetStatistics().StartCount, "after an outage of %v", outage)
	}
}

func TestRunningProcessDoesNotEndTheBroadcastsOfALaterOne(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	replacement := m.Relays[0].AddSecondProcess()
	m.AddLink(3, 2, false)
	replacement.Publish("x")
	m.AdvanceTime(2 * time.Second)
	m.Relays[0].GetEndpoint(m.Relays[1]).Disconnect()
	m.AdvanceTime(3 * time.Second)
	for _, r := range m.Relays[1:3] {
		require.NotNil(t, r.FindAnnounced("x"))
		require.True(t, r.FindAnnounced("x").HasUniqueID(), "a live set has the publication")
		require.EqualValues(t, 1, r.Announcer.GetStatistics().StartCount)
	}
}

func TestStandbyStaysOneAfterASecondProcess(t *testing.T) {
	m, names := nodetest.NewPath(t, 2, false), nodetest.GenerateNames(0, 20)
	survivor, hub := m.Relays[0], m.Relays[1]
	for _, origin := range m.Relays {
		origin.Publish(names...)
		m.AdvanceTime(time.Second)
	}
	displaced := survivor.GetEndpoint(hub)
	displaced.Disconnect()
	survivor.AddSecondProcess()
	displacing := m.AddLink(2, 1, false)
	endPredecessorSet(m, m.Relays[1])
	displacing.Disconnect()
	displaced.Reconnect()
	m.AdvanceTime(timing.Lease)
	require.EqualValues(t, 2*len(names), hub.Announcer.GetStatistics().StartCount)

	hub.Unpublish(names...)
	m.AdvanceTime(time.Second)
	require.Equal(t, len(names), hub.CountAnnounced())
}

// The relay's address moves to a second process, so the first one keeps its link and viewers but loses a publisher.
func TestReplacedProcessDoesNotRestartTheNameOfAnUnheardPublisher(t *testing.T) {
	for silence := nodetest.Step; silence < timing.PublisherTimeout; silence += nodetest.Step {
		m := nodetest.NewPath(t, 3, false)
		leaf, replaced, hub := m.Relays[0], m.Relays[1], m.Relays[2]
		watcher, unheard := replaced.AddWatcher(""), replaced.AddPublisher()
		replaced.Publish("heard")
		unheard.Publish("unheard")
		m.AdvanceTime(time.Second)
		require.Len(t, watcher.ReadEvents(), 2)

		displaced := replaced.GetEndpoint(hub)
		displaced.Disconnect()
		replaced.AddSecondProcess()
		displacing := m.AddLink(3, 2, false)
		endPredecessorSet(m, m.Relays[2])
		require.Zero(t, hub.CountAnnounced())
		displacing.Disconnect()
		unheard.IsSilent = true
		m.AdvanceTime(silence)
		displaced.Reconnect()

		require.ElementsMatch(t, []string{"-heard", "+heard", "-unheard"}, collectEvents(m, watcher, 2*time.Second), "silence %v", silence)
		if silence >= 2*timing.Tick { // After a shorter one, hub has evidence from after its end, and leaf sees a takeover.
			require.Nil(t, hub.FindAnnounced("unheard"), "silence %v", silence)
			require.EqualValues(t, 3, leaf.Announcer.GetStatistics().StartCount, "silence %v", silence)
		}
		require.NotNil(t, hub.FindAnnounced("heard"))

		unheard.IsSilent = false
		require.Equal(t, []string{"+unheard"}, collectEvents(m, watcher, time.Second), "silence %v", silence)
		require.Equal(t, 2, hub.CountAnnounced(), "silence %v", silence)
	}
}

// An upstream end can overtake the final version, which is on another stream.
func TestUpstreamEndDoesNotRestartTheNameOfAnUnheardPublisher(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin := m.Relays[0]
	watcher, unheard := origin.AddWatcher(""), origin.AddPublisher()
	origin.Publish("heard")
	unheard.Publish("unheard")
	m.AdvanceTime(time.Second + nodetest.Step)
	require.Len(t, watcher.ReadEvents(), 2)

	unheard.IsSilent = true
	for _, name := range []string{"heard", "unheard"} {
		origin.GetEndpoint(m.Relays[1]).Link.GetPeer().HandleEnd(origin.FindAnnounced(name))
	}
	require.Equal(t, []string{"-heard", "-unheard", "+heard"}, collectEvents(m, watcher, 2*time.Second))
	unheard.IsSilent = false
	require.Equal(t, []string{"+unheard"}, collectEvents(m, watcher, time.Second))
}

// collectEvents reads at each step, because a watcher omits the changes that cancel between two reads.
func collectEvents(m *nodetest.Mesh, watcher *nodetest.Watcher, duration time.Duration) (events []string) {
	for range duration / nodetest.Step {
		m.AdvanceTime(nodetest.Step)
		events = append(events, watcher.ReadEvents()...)
	}
	return events
}

func TestNamesOfAPublisherWithAnyRoundTripReturnAfterASecondProcess(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= 600*time.Millisecond; roundTrip += 3 * nodetest.Step {
		m := nodetest.NewPath(t, 2, false)
		survivor, hub := m.Relays[0], m.Relays[1]
		survivor.AddPublisher().Publish("x") // A standby, which answers first.
		m.AdvanceTime(timing.Lease)
		survivor.RoundTrip = roundTrip
		survivor.Publish("x", "y")
		m.AdvanceTime(2 * time.Second)
		displaced := survivor.GetEndpoint(hub)
		displaced.Disconnect()
		survivor.AddSecondProcess()
		displacing := m.AddLink(2, 1, false)
		endPredecessorSet(m, m.Relays[1])
		displacing.Disconnect()
		displaced.Reconnect()
		m.AdvanceTime(roundTrip + 3*timing.Tick)
		for _, r := range []*nodetest.Relay{survivor, hub} {
			require.Equal(t, 2, r.CountAnnounced(), "roundTrip %v", roundTrip)
		}
		m.AdvanceTime(timing.Lease)
		for _, r := range []*nodetest.Relay{survivor, hub} {
			require.EqualValues(t, 5, r.Announcer.GetStatistics().StartCount, "roundTrip %v", roundTrip)
		}
	}
}

func TestSecondProcessCausesAtMostTheRestartsOfACrashAndAReturn(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	survivor, hub := m.Relays[0], m.Relays[1]
	hub.Publish("x")
	m.AdvanceTime(timing.Lease)
	survivor.Publish("x")
	m.AdvanceTime(2 * time.Second)
	startCount := hub.Announcer.GetStatistics().StartCount
	displaced := survivor.GetEndpoint(hub)
	displaced.Disconnect()
	survivor.AddSecondProcess()
	displacing := m.AddLink(2, 1, false)
	endPredecessorSet(m, m.Relays[1])
	displacing.Disconnect()
	displaced.Reconnect()
	m.AdvanceTime(timing.Lease)
	require.Equal(t, survivor.ID, hub.FindAnnounced("x").GetOriginID())
	require.LessOrEqual(t, hub.Announcer.GetStatistics().StartCount-startCount, uint64(2))
}
