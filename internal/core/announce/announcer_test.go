package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// addContender adds a publication of x that is newer than those of lower ranks, and has not just started.
func addContender(m *nodetest.Mesh, rank uint64) nodetest.ScriptedOrigin {
	return m.Relays[0].AddScriptedOrigin(10+rank, 1<<52+rank, "x")
}

func advanceWithStamps(m *nodetest.Mesh, duration time.Duration, stamped ...nodetest.ScriptedOrigin) {
	for range duration / timing.Tick {
		m.AdvanceTime(timing.Tick)
		for _, c := range stamped {
			c.SendStamp()
		}
		m.RunUntilIdle()
	}
}

func TestLeaseExpiresBetweenTicksWithOrWithoutARoute(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		m := nodetest.NewMesh(t, 1)
		c := addContender(m, 0)
		if isWithdrawn {
			c.Peer.HandleWithdrawal(c.Publication)
		}
		m.AdvanceTime(timing.Lease - nodetest.Step)
		require.True(t, c.IsAnnounced(), "isWithdrawn %t", isWithdrawn)
		require.InDelta(t, timing.Lease, m.Relays[0].Run(), float64(time.Millisecond))
		m.AdvanceTime(2 * nodetest.Step)
		require.Equal(t, announce.Statistics{StartCount: 1, FaultEndCount: 1}, m.Relays[0].Announcer.GetStatistics())
		require.Zero(t, m.Relays[0].Announcer.FindPublication([]byte("x"), c.ID).Owner)
	}
}

func TestStandbyStartsOnlyOnEvidenceFromAfterTheEnd(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	newer, standby := addContender(m, 1), addContender(m, 0)
	advanceWithStamps(m, time.Second, newer, standby)
	m.AdvanceTime(nodetest.Step)
	newer.Peer.HandleEnd(newer.Publication)
	m.AdvanceTime(time.Second)
	require.Nil(t, m.Relays[0].FindAnnounced("x"))
	advanceWithStamps(m, timing.Tick, standby)
	require.True(t, standby.IsAnnounced())
}

func TestPublicationsThatBecomeReachableTogetherCauseOneRestart(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	oldest, second := addContender(m, 0), addContender(m, 1)
	advanceWithStamps(m, timing.TakeoverDelay-timing.Tick, oldest, second)
	newest := addContender(m, 2)
	advanceWithStamps(m, 2*timing.TakeoverDelay, oldest, second, newest)
	require.True(t, newest.IsAnnounced())
	require.EqualValues(t, 2, m.Relays[0].Announcer.GetStatistics().StartCount)
}

func TestLateStandbyIsAnnouncedOnlyIfHeardAfterItsOwnEnd(t *testing.T) {
	for _, wasHeardAfterEnd := range []bool{false, true} {
		m := nodetest.NewMesh(t, 1)
		oldest, second := addContender(m, 0), addContender(m, 1)
		advanceWithStamps(m, 2*time.Second, oldest, second)
		require.True(t, second.IsAnnounced())
		newest := addContender(m, 2)
		advanceWithStamps(m, timing.TakeoverDelay-timing.Tick, oldest, second, newest)
		advanceWithStamps(m, 3*timing.Tick, oldest, newest)
		require.True(t, newest.IsAnnounced())
		if wasHeardAfterEnd {
			second.SendStamp()
		}

		m.AdvanceTime(timing.Tick)
		newest.Peer.HandleEnd(newest.Publication)
		advanceWithStamps(m, timing.StandbyTimeout-timing.Tick, oldest)
		require.Nil(t, m.Relays[0].FindAnnounced("x"))
		advanceWithStamps(m, timing.Tick, oldest)
		require.Equal(t, []bool{wasHeardAfterEnd, !wasHeardAfterEnd}, []bool{second.IsAnnounced(), oldest.IsAnnounced()})
	}
}

func TestRouteChangesOfAStandbyAreReportedOnlyWithSubscribers(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge, name := m.Relays[0], m.Relays[1], []byte("x")
	link := edge.GetEndpoint(origin)
	origin.Publish("x")
	standbyID := edge.FindAnnounced("x").ID
	edge.Publish("x")
	m.AdvanceTime(time.Second)
	require.Equal(t, edge.Publisher, edge.Announcer.FindPublication(name, edge.FindAnnounced("x").ID).Owner)
	require.Zero(t, edge.RouteChangeCount)

	edge.Announcer.SetSubscribed("x", true)
	requireReportedRoute := func(change func(), expected any) {
		t.Helper()
		edge.RouteChangeCount = 0
		change()
		m.AdvanceTime(time.Second)
		require.Equal(t, expected, edge.Announcer.FindPublication(name, standbyID).Owner)
		require.NotZero(t, edge.RouteChangeCount)
	}
	requireReportedRoute(link.Disconnect, nil)
	requireReportedRoute(link.Reconnect, link)
	requireReportedRoute(func() { origin.Unpublish("x") }, nil)
}
