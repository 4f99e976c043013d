package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// startCollisionWithBacklog stops the announce input of the origin with the lower relay ID as soon as it has the claim of the equal ID.
// With isOwnClaimLate it stops that of the other origin instead, from the beginning.
func startCollisionWithBacklog(t *testing.T, isV1, isOwnClaimLate bool) (m *nodetest.Mesh, watcher *nodetest.Watcher, input *nodetest.Endpoint) {
	m = nodetest.NewPath(t, 3, isV1)
	first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
	input = first.GetEndpoint(edge)
	input.SetDelay(50 * time.Millisecond)
	second.GetEndpoint(edge).SetDelay(50 * time.Millisecond)
	m.AdvanceTime(timing.Lease)
	watcher = edge.AddWatcher("x")
	if isOwnClaimLate {
		input = second.GetEndpoint(edge)
		input.ReadBytesPerSecond = 1
	}
	publishWithEqualIDs(t, first, second, "x")
	m.AdvanceUntil(time.Second, "the claim of the equal ID", first.Table.FindName([]byte("x")).HasSiblings)
	input.ReadBytesPerSecond = 1
	return m, watcher, input
}

func TestEqualIDsRestartOnceIfTheClaimOfTheReplacementIsLate(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) { checkCollisionRestartsOnce(t, isV1, false) })
}

func TestEqualIDsRestartOnceIfTheClaimOfTheWaitingOriginIsLate(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) { checkCollisionRestartsOnce(t, isV1, true) })
}

func checkCollisionRestartsOnce(t *testing.T, isV1, isOwnClaimLate bool) {
	m, watcher, input := startCollisionWithBacklog(t, isV1, isOwnClaimLate)
	var events []string
	for step := range 3 * timing.Lease / nodetest.Step {
		if m.AdvanceStep(); step == timing.Lease/nodetest.Step {
			input.ReadBytesPerSecond = 1 << 30
		}
		events = append(events, watcher.ReadEvents()...)
	}
	require.Equal(t, []string{"+", "-", "+"}, events)
	m.Relays[2].Unpublish("x")
	m.AdvanceTime(3 * time.Second)
	require.Equal(t, m.Relays[0].ID, m.Relays[1].FindAnnounced("x").GetOriginID(), "expected the standby")
}

func TestEqualIDIsReplacedIfTheOriginOfALateReplacementFails(t *testing.T) {
	m, _, _ := startCollisionWithBacklog(t, false, false)
	first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
	m.AdvanceTime(time.Second)
	second.GetEndpoint(edge).Disconnect()
	m.AdvanceTime(timing.Lease + time.Second)
	require.Equal(t, first.ID, edge.FindAnnounced("x").GetOriginID())
}

func TestEqualIDIsReplacedIfTheOtherOriginNeverGetsItsClaim(t *testing.T) {
	m, _, _ := startCollisionWithBacklog(t, false, true)
	first, edge := m.Relays[0], m.Relays[1]
	equalID := edge.FindAnnounced("x").ID
	m.AdvanceTime(timing.Retention + 2*time.Second)
	require.Greater(t, first.FindAnnounced("x").ID, equalID)
}
