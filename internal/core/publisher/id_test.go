package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const year = 365 * 24 * time.Hour

// requireNewIDs adds the IDs that origin has minted for names to usedIDs.
func requireNewIDs(t *testing.T, origin *nodetest.Relay, names []string, usedIDs map[uint64]bool) {
	t.Helper()
	for _, name := range names {
		newest := origin.Table.Inspect([]byte(name))[0]
		require.True(t, newest.IsLocal, "the local publication of %q has the highest ID", name)
		require.False(t, usedIDs[newest.Publication], "the ID %d of %q has been used before", newest.Publication, name)
		require.Less(t, newest.Publication, uint64(1<<53))
		usedIDs[newest.Publication] = true
	}
}

func TestIDsAboveASiblingFromTheFutureAreNotReused(t *testing.T) {
	for _, clockLead := range []time.Duration{2 * time.Minute, 30 * time.Hour, 60 * year} {
		m, names, usedIDs := nodetest.NewMesh(t, 2), nodetest.GenerateNames(0, 500), map[uint64]bool{}
		standby, origin := m.Relays[0], m.Relays[1]
		standby.RestartWithClockStep(clockLead)
		standby.Publish(names...)
		for range 2 {
			origin.Restart()
			endpoint := m.AddLink(0, 1, false)
			for range 2 {
				m.AdvanceTime(timing.Retention + 2*time.Second)
				origin.Publish(names...)
				requireNewIDs(t, origin, names, usedIDs)
				origin.Unpublish(names...)
			}
			endpoint.Disconnect()
		}
	}
}

func TestIDsReturnToTheClockSoonAfterASiblingFromTheFuture(t *testing.T) {
	m, names, usedIDs := nodetest.NewMesh(t, 3), nodetest.GenerateNames(0, 30_000), map[uint64]bool{}
	standby, origin, unlinked := m.Relays[0], m.Relays[1], m.Relays[2]
	standby.RestartWithClockStep(time.Second)
	m.AddLink(0, 1, false)
	m.AdvanceTime(time.Second)
	standby.Publish(names...)
	origin.Publish(names...)
	requireNewIDs(t, origin, names, usedIDs)
	for _, name := range nodetest.GenerateNames(len(names), int(1500*time.Millisecond/nodetest.Step)) {
		m.AdvanceTime(nodetest.Step)
		origin.Publish(name)
		requireNewIDs(t, origin, []string{name}, usedIDs)
	}
	unlinked.Publish(names[0])
	require.Greater(t, unlinked.FindAnnounced(names[0]).ID, origin.FindAnnounced(names[0]).ID)
}

func TestProcessesWithAWallClockOutOfRangeMintDifferentIDs(t *testing.T) {
	for _, step := range []time.Duration{-50 * year, 100 * year} {
		m, names, usedIDs := nodetest.NewMesh(t, 1), nodetest.GenerateNames(0, 2000), map[uint64]bool{}
		origin := m.Relays[0]
		origin.RestartWithClockStep(step)
		for range 2 {
			origin.Publish(names...)
			requireNewIDs(t, origin, names, usedIDs)
			m.AdvanceTime(time.Second)
			origin.Restart()
		}
	}
}

func TestSuccessorThatRepeatsIDsKeepsItsNames(t *testing.T) {
	m := nodetest.NewPath(t, 4, false)
	origin, names := m.Relays[0], nodetest.GenerateNames(0, 6000)
	origin.Publish(names[:3000]...)
	m.AdvanceTime(time.Second)
	origin.GetEndpoint(m.Relays[1]).Disconnect()
	origin.RestartWithClockStep(-2 * time.Second)
	m.AddLink(0, 1, false)
	m.AdvanceTime(time.Second)
	origin.Publish(names[3000:]...)
	m.AdvanceTime(2 * timing.Retention)
	require.Equal(t, 3000, m.Relays[3].CountAnnounced())
	require.Nil(t, m.Relays[3].FindAnnounced(names[1500]))
}

func TestEndOfAnEqualIDGivesTheLivePublicationANewOne(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 4, isV1)
		edge, otherOrigin := m.Relays[2], m.Relays[3]
		m.Relays[0].Publish("x")
		m.AdvanceTime(time.Second)
		sharedID, endpoint := edge.FindAnnounced("x").ID, edge.GetEndpoint(otherOrigin)
		peer := endpoint.Link.GetPeer()
		peer.HandleEnd(peer.HandleClaim(chain.Chain{otherOrigin.ID}, sharedID, 0, []byte("x")))
		m.AdvanceTime(time.Second)
		for index, r := range m.Relays {
			require.NotNil(t, r.FindAnnounced("x"), "relay %d", index)
			require.Greater(t, r.FindAnnounced("x").ID, sharedID, "relay %d", index)
		}
	})
}

// publishWithEqualIDs advances the ID sequence that is behind, and then publishes name at both origins.
func publishWithEqualIDs(t *testing.T, first, second *nodetest.Relay, name string) (sharedID uint64) {
	mintID := func(origin *nodetest.Relay, name string) uint64 {
		origin.Publish(name)
		return origin.Table.FindName([]byte(name)).ID
	}
	firstID, secondID := mintID(first, "first"), mintID(second, "second")
	for index := 0; firstID != secondID; index++ {
		if otherName := nodetest.GenerateNames(index, 1)[0]; firstID < secondID {
			firstID = mintID(first, otherName)
		} else {
			secondID = mintID(second, otherName)
		}
	}
	sharedID = mintID(first, name)
	require.Equal(t, sharedID, mintID(second, name))
	return sharedID
}

// runIDCollision returns the most restarts that any relay has for two simultaneous publishers with equal IDs.
func runIDCollision(t *testing.T, m *nodetest.Mesh, delay time.Duration) (maxRestartCount uint64) {
	relayCount := len(m.Relays)
	for index, r := range m.Relays[1:] {
		r.GetEndpoint(m.Relays[index]).SetDelay(delay)
	}
	m.AdvanceTime(timing.Lease)
	watchers, eventCounts := make([]*nodetest.Watcher, relayCount), make([]uint64, relayCount)
	for index, r := range m.Relays {
		watchers[index] = r.AddWatcher("x")
	}
	first, second := m.Relays[1], m.Relays[relayCount-2]
	sharedID := publishWithEqualIDs(t, first, second, "x")
	for range 2 * timing.Lease / nodetest.Step {
		m.AdvanceTime(nodetest.Step)
		for index, watcher := range watchers {
			eventCounts[index] += uint64(len(watcher.ReadEvents()))
		}
	}
	newestID := second.FindAnnounced("x").ID
	require.Greater(t, newestID, sharedID)
	for index, r := range m.Relays {
		maxRestartCount = max(maxRestartCount, eventCounts[index]/2)
		require.Equal(t, newestID, r.FindAnnounced("x").ID)
	}
	second.Unpublish("x")
	m.AdvanceTime(3 * time.Second)
	for _, r := range m.Relays {
		require.Equal(t, first.ID, r.FindAnnounced("x").GetOriginID())
	}
	return maxRestartCount
}

func TestSimultaneousPublishersWithEqualIDsRestartOnce(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for _, relayCount := range []int{4, 5, 6} {
			for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
				restartCount := runIDCollision(t, nodetest.NewPath(t, relayCount, isV1), delay)
				require.LessOrEqual(t, restartCount, uint64(1), "restarts with relayCount %d and delay %v", relayCount, delay)
			}
		}
	})
}

// The origin with the lower relay ID waits for a replacement that the other origin never mints.
func TestEqualIDIsReplacedIfTheOtherPublisherLeavesAtOnce(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 5, isV1)
		for index, r := range m.Relays[1:] {
			r.GetEndpoint(m.Relays[index]).SetDelay(100 * time.Millisecond)
		}
		m.AdvanceTime(timing.Lease)
		first, second := m.Relays[1], m.Relays[3]
		sharedID := publishWithEqualIDs(t, first, second, "x")
		m.AdvanceTime(50 * time.Millisecond)
		second.Unpublish("x")
		m.AdvanceTime(2 * time.Second)
		for index, r := range m.Relays {
			require.NotNil(t, r.FindAnnounced("x"), "relay %d", index)
			require.Greater(t, r.FindAnnounced("x").ID, sharedID, "relay %d", index)
			require.Equal(t, first.ID, r.FindAnnounced("x").GetOriginID(), "relay %d", index)
		}
	})
}
