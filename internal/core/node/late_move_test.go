package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// lateMove is a line of three relays. A publisher has moved from first to second, and edge needs 9 s to read the claims before its own.
type lateMove struct {
	*nodetest.Mesh
	first, edge, second *nodetest.Relay
	previous, next      *nodetest.Publisher
	watcher             *nodetest.Watcher
}

func startLateMove(t *testing.T, isV1 bool) lateMove {
	m := lateMove{Mesh: nodetest.NewPath(t, 3, isV1)}
	m.first, m.edge, m.second = m.Relays[0], m.Relays[1], m.Relays[2]
	m.watcher, m.previous = m.edge.AddWatcher("live"), m.first.AddAuthenticatedPublisher("alice", 77)
	m.previous.Publish("live/a")
	m.AdvanceTime(timing.Lease)
	require.Equal(t, []string{"+a"}, m.watcher.ReadEvents())
	m.edge.GetEndpoint(m.second).ReadBytesPerSecond = 20_000
	m.second.Publish(nodetest.GenerateNames(0, 3000)...)
	m.AdvanceTime(nodetest.Step)
	m.next = m.second.AddAuthenticatedPublisher("alice", 77)
	m.next.Publish("live/a")
	return m
}

// previousLosses are the ways in which a publisher loses its previous session.
var previousLosses = map[string]func(m lateMove){
	"session closes": func(m lateMove) { m.previous.Session.Close() },
	"session fails":  func(m lateMove) { m.previous.IsSilent = true },
	"origin crashes": func(m lateMove) { m.first.Restart() },
}

func TestMoveWhoseClaimWaitsBehindABacklogEndsNothing(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for name, losePrevious := range previousLosses {
			m := startLateMove(t, isV1)
			losePrevious(m)
			m.AdvanceTime(timing.Lease)
			require.Empty(t, m.watcher.ReadEvents(), name)
			require.Equal(t, m.first.ID, m.edge.FindAnnounced("live/a").GetOriginID(), "%s: the claim must be late", name)
			m.AdvanceTime(3 * timing.Retention)
			require.Empty(t, m.watcher.ReadEvents(), name)
			require.Equal(t, m.second.ID, m.edge.FindAnnounced("live/a").GetOriginID(), name)
			require.Zero(t, m.edge.Announcer.GetStatistics().FaultEndCount, name)
		}
	})
}

func TestPublisherThatLeavesBeforeTheClaimOfItsMoveEndsInTime(t *testing.T) {
	for name, losePrevious := range previousLosses {
		for departureName, leave := range map[string]func(m lateMove){
			"end":          func(m lateMove) { m.next.Unpublish("live/a") },
			"silence":      func(m lateMove) { m.next.IsSilent = true },
			"origin crash": func(m lateMove) { m.second.Restart() },
		} {
			m := startLateMove(t, false)
			losePrevious(m)
			m.AdvanceTime(2 * time.Second)
			leave(m)
			m.AdvanceTime(timing.Lease + nodetest.Step)
			require.Equal(t, []string{"-a"}, m.watcher.ReadEvents(), "%s, %s", name, departureName)
			m.AdvanceTime(3 * timing.Retention)
			require.Empty(t, m.watcher.ReadEvents(), "%s, %s", name, departureName)
		}
	}
}

// A pause of bulk work would delay the claim of the move.
func TestMovedPublisherOfALostOriginIsNoNearDeadline(t *testing.T) {
	m := startLateMove(t, false)
	m.first.Publish("unmoved")
	m.first.GetEndpoint(m.edge).Disconnect()
	m.AdvanceTime(timing.FreshAge)
	require.Equal(t, m.first.ID, m.edge.FindAnnounced("live/a").GetOriginID())
	_, unreachableCount := m.edge.Table.FindExpiries(m.Now + 2*time.Second)
	require.Equal(t, 1, unreachableCount)
}

// Each relay runs every 40 ms, so the edge slows its bulk work when the leases of the crashed origin near their end.
func TestLateRelayEndsNoNameWhosePublisherMovesAfterACrash(t *testing.T) {
	m, names := nodetest.NewPath(t, 3, false), nodetest.GenerateNames(0, 5000)
	first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
	current := first.AddAuthenticatedPublisher("alice", 77)
	runLateRounds := func(duration time.Duration) {
		for deadline := m.Now + duration; m.Now < deadline; {
			m.Now += 15 * time.Millisecond
			m.AdvanceStep()
			current.Session.HandlePingAnswer(m.Now)
		}
	}
	current.Publish(names...)
	runLateRounds(2 * timing.Lease)
	require.Equal(t, len(names), edge.CountAnnounced())
	first.Restart()
	runLateRounds(2500 * time.Millisecond)
	current = second.AddAuthenticatedPublisher("alice", 77)
	current.Publish(names...)
	runLateRounds(timing.Lease)
	require.Zero(t, edge.Announcer.GetStatistics().FaultEndCount)
	require.Equal(t, second.ID, edge.FindAnnounced(names[len(names)-1]).GetOriginID())
}

func TestMoveWhoseClaimOutlastsItsMarkEndsNothing(t *testing.T) {
	m := startLateMove(t, false)
	m.edge.GetEndpoint(m.second).ReadBytesPerSecond = 5000
	m.previous.Session.Close()
	m.AdvanceTime(timing.Retention - timing.Tick)
	require.Empty(t, m.watcher.ReadEvents())
	m.AdvanceUntil(time.Minute, "the claim", func() bool {
		p := m.edge.FindAnnounced("live/a")
		return p != nil && p.GetOriginID() == m.second.ID
	})
	var violation error
	if events := m.watcher.ReadEvents(); len(events) > 0 {
		violation = fmt.Errorf("the subscriber of a publisher that has only moved gets %v", events)
	}
	testsupport.ExpectFailure(t, violation)
}

// A name that starts just before its publisher moves can reach the next origin ahead of its first claim.
func TestMoveThatOvertakesItsFirstClaimEndsNothing(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for name, losePrevious := range previousLosses {
			m := startLateMove(t, isV1)
			m.second.GetEndpoint(m.edge).SetDelay(100 * time.Millisecond)
			m.previous.Publish("live/b")
			m.AdvanceTime(50 * time.Millisecond)
			m.next.Publish("live/b")
			m.AdvanceTime(time.Second)
			require.Equal(t, []string{"+b"}, m.watcher.ReadEvents(), name)
			losePrevious(m)
			m.AdvanceTime(3 * timing.Retention)
			require.Empty(t, m.watcher.ReadEvents(), name)
		}
	})
}
