package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestV2StormCostsAtMostTwoBytesPerEnd(t *testing.T) {
	const nameCount, endCount = 40_000, 5000
	m := newMesh(t, 3)
	directions := []*direction{m.addLink(0, 1, false), m.addLink(1, 2, false)}
	names := generateNames(0, nameCount)
	m.advanceTime(time.Second)
	m.publish(0, names...)
	m.advanceTime(3 * time.Second)
	watcher := m.addWatcher(2, "")
	require.Len(t, readEvents(t, watcher), nameCount)

	var endedNames, expected []string
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(nameCount)[:endCount] {
		endedNames, expected = append(endedNames, names[index]), append(expected, "-"+names[index])
	}
	for _, d := range directions {
		d.announceBytes, d.controlBytes = 0, 0
	}
	m.unpublish(0, endedNames...)
	require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(readEvents(t, watcher))))
	for _, d := range directions {
		require.LessOrEqual(t, d.announceBytes+d.controlBytes, 2*endCount)
	}
}

func TestSplitV1ReplacementIsNoLoss(t *testing.T) {
	name := []byte("live")
	m := newMesh(t, 2)
	receiver, table := m.addLink(0, 1, true).receiver, m.nodes[1].GetTable()
	m.advanceTime(time.Second)
	m.publish(0, string(name))
	watcher := m.addWatcher(1, "")
	require.Equal(t, []string{"+live"}, readEvents(t, watcher))

	publication, hops := table.Resolve(name).Publication, []uint64{77, getRelayID(0)}
	replacement := v1.AppendAnnounce(v1.AppendAnnounce(nil, false, name, []uint64{0}), true, name, append([]uint64{publication}, hops...))
	start := 0
	for end := range replacement {
		consumedBytes, err := receiver.HandleAnnounceBytes(replacement[start : end+1])
		require.NoError(t, err)
		start += consumedBytes
		require.Equal(t, routing.RouteLive, table.Resolve(name).State, "after %d bytes", end+1)
	}
	require.Equal(t, hops, table.GetHops(table.FindShown(name)))
	require.Empty(t, readEvents(t, watcher))

	_, err := receiver.HandleAnnounceBytes(v1.AppendAnnounce(nil, false, name, nil))
	require.NoError(t, err)
	require.Equal(t, routing.RouteGrace, table.Resolve(name).State, "an Ended without the marker is a loss")
}

// Version 2 cannot carry ID 0, so a relay that exported the chain would lose its v2 links.
func TestChainWithUnknownRelayIsRefused(t *testing.T) {
	m := newMesh(t, 2)
	_, err := m.addLink(0, 1, true).receiver.HandleAnnounceBytes(v1.AppendAnnounce(nil, true, []byte("live"), []uint64{5, 0, getRelayID(0)}))
	require.NoError(t, err)
	require.EqualValues(t, 1, m.nodes[1].GetTable().GetStatistics().Refusals[routing.RefusalLoop])
}

func TestChangesOfAHiddenPublicationAreReported(t *testing.T) {
	m := newMesh(t, 2)
	link := m.addLink(0, 1, false)
	table, name := m.nodes[1].GetTable(), []byte("live")
	m.publish(0, "live")
	m.advanceTime(time.Second)
	older := table.Resolve(name).Publication
	m.publish(1, "live")
	m.advanceTime(time.Second)
	require.NotEqual(t, older, table.Resolve(name).Publication)
	requireReportedAbsence := func(change func()) {
		t.Helper()
		require.Equal(t, routing.RouteLive, table.ResolvePublication(name, older).State)
		previousCount := m.routeChangeCounts[1]
		change()
		m.advanceTime(time.Second)
		require.Equal(t, routing.RouteAbsent, table.ResolvePublication(name, older).State)
		require.Greater(t, m.routeChangeCounts[1], previousCount)
	}

	requireReportedAbsence(func() {
		m.nodes[0].RemoveLink(link.sender)
		m.nodes[1].RemoveLink(link.receiver)
	})
	m.addLink(0, 1, false)
	m.advanceTime(time.Second)
	requireReportedAbsence(func() { m.unpublish(0, "live") })
}

// No peer can show it either, so its tracks end everywhere at once.
func TestPublicationWithAnExpiredLeaseResolvesAsAbsent(t *testing.T) {
	m := newMesh(t, 2)
	m.addLink(0, 1, false)
	table, name := m.nodes[1].GetTable(), []byte("live")
	m.publish(0, "live")
	m.advanceTime(time.Second)
	publication := table.Resolve(name).Publication
	table.SetTime(m.now + 5*time.Second)
	require.True(t, table.Inspect(name)[0].IsRouted)
	require.Equal(t, routing.RouteAbsent, table.ResolvePublication(name, publication).State)
}

func TestCutSuspendsBothSidesBeforeTheBroadcastEnds(t *testing.T) {
	for _, isV1 := range []bool{false, true} {
		m := newMesh(t, 2)
		forward := m.addLink(0, 1, isV1)
		m.publish(0, "x")
		m.advanceTime(5 * time.Second)
		m.cutAt = m.now

		m.advanceTime(time.Second)
		require.False(t, forward.sender.IsSuspended() || forward.receiver.IsSuspended(), "isV1 %t", isV1)
		m.advanceTime(routing.TickInterval)
		require.True(t, forward.sender.IsSuspended() && forward.receiver.IsSuspended(), "isV1 %t", isV1)
		require.NotZero(t, m.nodes[1].GetTable().FindShown([]byte("x")), "isV1 %t", isV1)
		m.advanceTime(2500 * time.Millisecond)
		require.Zero(t, m.nodes[1].GetTable().FindShown([]byte("x")), "isV1 %t", isV1)
	}
}

func TestRouteShortensOnceTheDirectLinkIsFastest(t *testing.T) {
	m := newMesh(t, 3)
	m.addLink(0, 1, false)
	m.addLink(1, 2, false)
	m.publish(0, "x")
	m.advanceTime(5 * time.Second)
	requireRoute := func(expectedHopCount int) {
		t.Helper()
		m.advanceTime(5 * time.Second)
		table := m.nodes[2].GetTable()
		require.Len(t, table.GetHops(table.FindShown([]byte("x"))), expectedHopCount)
		require.True(t, table.Inspect([]byte("x"))[0].HasFastestPathLength)
	}

	m.roundTrips[[2]int{0, 2}] = 25 * time.Millisecond
	m.addLink(0, 2, false)
	requireRoute(2)
	clear(m.roundTrips)
	requireRoute(1)
}
