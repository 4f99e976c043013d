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

// runLateTicks runs every relay only once per tick, delay after that is due.
func runLateTicks(m *nodetest.Mesh, delay, duration time.Duration) {
	for range duration / timing.Tick {
		m.Now = m.Now.Truncate(timing.Tick) + timing.Tick + delay
		for _, r := range m.Relays {
			r.Advance(m.Now)
			r.Session.HandlePingAnswer(m.Now)
		}
		m.AdvanceTime(nodetest.Step)
	}
}

// publishLiveAndSilent starts the name "live", and the name "silent" of a publisher that is heard for the last time now.
func publishLiveAndSilent(m *nodetest.Mesh, origin *nodetest.Relay) {
	origin.Publish("live")
	silent := origin.AddPublisher()
	silent.IsSilent = true
	silent.Publish("silent")
	silent.Session.HandlePingAnswer(m.Now)
}

func TestLateRelayEndsASilentPublisherEarly(t *testing.T) {
	for delay, isEarly := range map[time.Duration]bool{0: false, 50 * time.Millisecond: false, 200 * time.Millisecond: true} {
		m := nodetest.NewPath(t, 2, false)
		publishLiveAndSilent(m, m.Relays[0])
		runLateTicks(m, delay, timing.Lease-timing.MaxExpiryLead-timing.Tick)
		require.NotNil(t, m.Relays[1].FindAnnounced("silent"), "delay %v", delay)
		runLateTicks(m, delay, 3*timing.Tick)
		for _, r := range m.Relays {
			require.Equal(t, isEarly, r.FindAnnounced("silent") == nil, "delay %v", delay)
			require.NotNil(t, r.FindAnnounced("live"))
		}
	}
}

// A storm that begins at the expiry can keep the hub from running for longer than a lease leaves, which no earlier tick has shown.
func TestHubOnASharedHostEndsASilentPublisherEarly(t *testing.T) {
	const edgeCount = 72
	for delay, isEarly := range map[time.Duration]bool{0: false, 20 * time.Millisecond: true} {
		m := nodetest.NewMesh(t, 1+edgeCount)
		for index := range edgeCount {
			m.AddLink(0, 1+index, false)
		}
		m.AdvanceTime(2 * time.Second)
		hub, origin := m.Relays[0], m.Relays[1]
		publishLiveAndSilent(m, origin)
		runLateTicks(m, delay, timing.Lease-timing.MaxExpiryLead-timing.Tick)
		require.NotNil(t, hub.FindAnnounced("silent"), "delay %v", delay)
		runLateTicks(m, delay, 2*timing.Tick)
		require.Equal(t, isEarly, hub.FindAnnounced("silent") == nil, "delay %v", delay)
		require.NotNil(t, hub.FindAnnounced("live"))
		require.NotNil(t, m.Relays[2].FindAnnounced("silent"), "an edge keeps the whole lease")
	}
}

func TestLateRelayEndsManyNamesEarlyButNotWithinTheOriginTimeout(t *testing.T) {
	for nameCount, expectedCount := range map[int]int{10: 10, 5000: 0} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge := m.Relays[0], m.Relays[1]
		origin.Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(time.Second)
		origin.GetEndpoint(edge).Disconnect()
		runLateTicks(m, 30*time.Millisecond, timing.OriginTimeout-timing.Tick)
		require.Equal(t, nameCount, edge.CountAnnounced())
		runLateTicks(m, 30*time.Millisecond, 3*timing.Tick)
		require.Equal(t, expectedCount, edge.CountAnnounced())
	}
}

func TestLateRelayKeepsTheWholeLeaseOfAReachableOrigin(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	m.Relays[0].Publish("live")
	runLateTicks(m, 200*time.Millisecond, 2*time.Second)
	publication := m.Relays[1].FindAnnounced("live")
	require.Equal(t, publication.GetHeardAt()+timing.Lease, publication.GetLeaseExpiry())
}

func TestOnePauseShortensNoLease(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish("live")
	origin.GetEndpoint(edge).Disconnect()
	publication := edge.FindAnnounced("live")
	m.AdvanceTime(2 * time.Second)
	edge.PauseProcess(time.Second)
	m.AdvanceTime(timing.Tick)
	require.Equal(t, publication.GetHeardAt()+timing.Lease, publication.GetLeaseExpiry())
}

func TestExpiredLeasePassesQueuedCleanEnds(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge, names := m.Relays[0], m.Relays[1], nodetest.GenerateNames(0, 2000)
	watcher := edge.AddWatcher("")
	origin.Publish("expiring")
	edge.Publish(names...)
	require.Len(t, watcher.ReadEvents(), len(names)+1)
	edge.Unpublish(names...)
	origin.GetEndpoint(edge).Disconnect()
	m.AdvanceTime(timing.Lease)
	output := watcher.AppendOutput(nil, 1024)
	require.Equal(t, "expiring", string(nodetest.DecodeAnnouncements(t, output)[0].Suffix))
	for ; len(output) > 0; output = watcher.AppendOutput(nil, 1024) {
		require.Less(t, len(output), 6<<10)
	}
}

func TestOverdueEndsOfAPausePrecedeExpiredLeases(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	edge := m.Relays[1]
	watcher := edge.AddWatcher("")
	m.Relays[0].Publish("ended")
	m.Relays[2].Publish("expiring")
	require.Len(t, watcher.ReadEvents(), 2)
	m.Relays[2].GetEndpoint(edge).Disconnect()
	m.Relays[0].Unpublish("ended")
	edge.PauseProcess(6 * time.Second)
	messages := nodetest.DecodeAnnouncements(t, watcher.AppendOutput(nil, 1024))
	require.Len(t, messages, 2)
	require.Equal(t, "ended", string(messages[0].Suffix))
}

// Its peak is still low when an overload begins, and no other relay pauses for these ends.
func TestOverloadedRelayEndsASilentPublisherEarly(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge := m.Relays[0], m.Relays[1]
		publishLiveAndSilent(m, origin)
		runLateTicks(m, 20*time.Millisecond, timing.Lease-timing.MaxExpiryLead-2*timing.Tick)
		if isOverloaded {
			runLateTicks(m, 230*time.Millisecond, timing.Tick)
		} else {
			runLateTicks(m, 20*time.Millisecond, timing.Tick)
		}
		require.NotNil(t, edge.FindAnnounced("silent"))
		runLateTicks(m, 20*time.Millisecond, 2*timing.Tick)
		require.Equal(t, isOverloaded, edge.FindAnnounced("silent") == nil)
		require.NotNil(t, edge.FindAnnounced("live"))
	}
}

func TestExpiryLagCoversAnOverdueTickAndTheRenewalAfterAPause(t *testing.T) {
	const pauseDuration = 5 * time.Second
	m := nodetest.NewMesh(t, 1)
	r := m.Relays[0]
	require.Zero(t, r.GetExpiryLag())
	m.Now = r.GetNextTick() + time.Second
	r.Advance(m.Now)
	require.Equal(t, time.Second, r.GetExpiryLag())
	m.AdvanceTime(timing.Tick)
	require.Zero(t, r.GetExpiryLag())

	r.PauseProcess(pauseDuration)
	m.AdvanceTime(timing.MaxRenewalTimeout)
	require.Greater(t, r.GetExpiryLag(), pauseDuration)
	m.AdvanceTime(timing.Tick)
	require.Zero(t, r.GetExpiryLag())
}

// The last stamp arrives after the cut, so timing.OriginTimeout outlasts the lease. On a saturated host the ends are then late.
func TestLateStampLeavesTheLeadOfALostOrigin(t *testing.T) {
	const lateness = 200 * time.Millisecond
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish(nodetest.GenerateNames(0, 5000)...)
	origin.Publish("lost")
	runLateTicks(m, lateness, time.Second)
	origin.GetEndpoint(edge).Delay = 1250 * time.Millisecond
	runLateTicks(m, lateness, 3*time.Second)
	origin.GetEndpoint(edge).Disconnect()
	runLateTicks(m, lateness, 2*timing.Tick)
	publication := edge.FindAnnounced("lost")
	require.NotNil(t, publication)
	require.Zero(t, edge.Announcer.GetStatistics().FaultEndCount)
	var violation error
	if lead := publication.GetHeardAt() + timing.Lease - publication.GetLeaseExpiry(); lead < timing.Tick {
		violation = fmt.Errorf("an overloaded relay has a lead of %v for the ends of a partition, expected at least %v", lead, timing.Tick)
	}
	testsupport.ExpectFailure(t, violation)
}
