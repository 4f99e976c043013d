package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/timing"
)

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
		m.AdvanceTime(time.Second)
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
		m.AdvanceTime(time.Second)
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
	m.AdvanceTime(time.Second)
	displacing.Disconnect()
	displaced.Reconnect()
	m.AdvanceTime(timing.Lease)
	require.EqualValues(t, 2*len(names), hub.Announcer.GetStatistics().StartCount)

	hub.Unpublish(names...)
	m.AdvanceTime(time.Second)
	require.Equal(t, len(names), hub.CountAnnounced())
}
