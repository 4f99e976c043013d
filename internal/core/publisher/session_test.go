package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestPublishNamesTheReasonOfARefusal(t *testing.T) {
	r := nodetest.NewMesh(t, 0).AddRelay(node.Config{MaxBroadcasts: 2})
	r.Publish("x", "y")
	require.ErrorIs(t, r.Session.Publish([]byte("x"), 0), publisher.ErrDuplicate)
	require.ErrorIs(t, r.Session.Publish([]byte("z"), 0), claims.ErrTableFull)
	require.False(t, r.AddPublisher().Session.Unpublish([]byte("x")), "a session ends only its own broadcasts")
	r.Unpublish("x")
	require.Error(t, r.Session.Publish([]byte("a/.."), 0))
	r.Publish("z")
	r.Table.Drain()
	require.ErrorIs(t, r.Session.Publish([]byte("x"), 0), claims.ErrDraining)
}

func TestPublisherTimeoutRunsFromTheLastInput(t *testing.T) {
	m := nodetest.NewPath(t, 1, false)
	r := m.Relays[0]
	r.IsSilent = true
	r.Publish("x")
	for range 10 {
		m.AdvanceTime(timing.PublisherTimeout - timing.Tick)
		require.True(t, r.FindAnnounced("x").IsRouted())
		r.Session.HandlePingAnswer(m.Now - 750*time.Millisecond)
	}
	m.AdvanceTime(timing.PublisherTimeout)
	require.False(t, r.FindAnnounced("x").IsRouted())
}

func TestSilentPublisherEndsInTimeAndReturns(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for _, roundTrip := range []time.Duration{0, 750 * time.Millisecond, 1200 * time.Millisecond} {
			m := nodetest.NewPath(t, 2, isV1)
			origin, edge := m.Relays[0], m.Relays[1]
			origin.AddPublisher().Publish("other")
			origin.RoundTrip = roundTrip
			origin.Publish("x")
			m.AdvanceTime(5 * time.Second)
			require.Equal(t, 2, edge.CountAnnounced(), "roundTrip %v", roundTrip)

			origin.IsSilent = true
			m.AdvanceTime(5*time.Second - roundTrip/2)
			require.Nil(t, edge.FindAnnounced("x"), "roundTrip %v", roundTrip)
			m.AdvanceTime(2 * timing.Retention)
			origin.IsSilent = false
			m.AdvanceUntil(3*time.Second, "x returns, roundTrip "+roundTrip.String(), func() bool { return edge.FindAnnounced("x") != nil })
			require.EqualValues(t, 1, edge.Announcer.GetStatistics().FaultEndCount, "roundTrip %v", roundTrip)
		}
	})
}

func TestPublisherThatRestartsInALoopLeavesFewRecords(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 3, isV1)
		for range 3000 {
			m.Relays[0].Publish("x")
			m.Relays[0].Unpublish("x")
		}
		m.Relays[0].Publish("x")
		m.AdvanceTime(time.Second)
		for _, r := range m.Relays {
			require.Equal(t, 1, r.CountAnnounced())
			require.Less(t, r.Table.GetStatistics().RecordCount, 50)
		}
	})
}
