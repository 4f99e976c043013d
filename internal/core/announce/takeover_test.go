package announce_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// runLossOfAnnouncedPublication returns the events in the 3 s after loseSecond, at a relay that has a standby.
func runLossOfAnnouncedPublication(t *testing.T, hasMissedTakeover bool, loseSecond func(second, edge *nodetest.Relay)) []string {
	m := nodetest.NewPath(t, 3, false)
	second, edge, newest := m.Relays[0], m.Relays[1], m.Relays[2]
	edge.GetEndpoint(newest).SetDelay(200 * time.Millisecond)
	watcher := edge.AddWatcher("")
	for _, origin := range []*nodetest.Relay{edge, second} {
		origin.Publish("live")
		readEventsFor(m, watcher, timing.Lease)
	}
	if hasMissedTakeover {
		newest.Publish("live")
		m.AdvanceTime(100 * time.Millisecond)
		newest.Unpublish("live")
		m.AdvanceTime(200 * time.Millisecond)
	}
	loseSecond(second, edge)
	return readEventsFor(m, watcher, 3*time.Second)
}

func TestStandbyReplacesASilentPublicationEarlyOnlyAfterAMissedTakeover(t *testing.T) {
	silencePublisher := func(second, _ *nodetest.Relay) { second.IsSilent = true }
	require.Empty(t, runLossOfAnnouncedPublication(t, false, silencePublisher))
	require.Equal(t, []string{"-live", "+live"}, runLossOfAnnouncedPublication(t, true, silencePublisher))
}

func TestStandbyReplacesAnUnreachablePublicationEarlyAfterAMissedTakeover(t *testing.T) {
	disconnectOrigin := func(second, edge *nodetest.Relay) { second.GetEndpoint(edge).Disconnect() }
	require.Empty(t, runLossOfAnnouncedPublication(t, false, disconnectOrigin))
	require.Equal(t, []string{"-live", "+live"}, runLossOfAnnouncedPublication(t, true, disconnectOrigin))
}

// runTakeover returns the events at the relay with watcherIndex, while the third relay of a line takes over from the first.
// Both publishers leave at departureAt.
func runTakeover(t *testing.T, watcherIndex int, delay time.Duration, departureAt timing.Time, isSilent bool) (events []string, eventTimes []timing.Time) {
	m := nodetest.NewPath(t, 3, false)
	first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
	edge.GetEndpoint(first).SetDelay(delay)
	edge.GetEndpoint(second).SetDelay(delay)
	watcher := m.Relays[watcherIndex].AddWatcher("")
	first.Publish("live")
	readEventsFor(m, watcher, timing.Lease)
	second.Publish("live")
	for range 2 * timing.Lease / nodetest.Step {
		if m.AdvanceTime(nodetest.Step); m.Now == departureAt && isSilent {
			first.IsSilent, second.IsSilent = true, true
		} else if m.Now == departureAt {
			first.Unpublish("live")
			second.Unpublish("live")
		}
		for _, event := range watcher.ReadEvents() {
			events, eventTimes = append(events, event), append(eventTimes, m.Now)
		}
	}
	return events, eventTimes
}

// Until its takeover a relay has the same input, whether or not both publishers have just left.
func TestTakeoverStartsNoNameWhosePublishersLeftBeforeItsEnd(t *testing.T) {
	const delay = 200 * time.Millisecond
	for watcherIndex := range 3 {
		events, eventTimes := runTakeover(t, watcherIndex, delay, timing.Never, false)
		require.Equal(t, []string{"-live", "+live"}, events)
		roundTrip := 2 * delay * time.Duration(2-watcherIndex)
		require.LessOrEqual(t, eventTimes[1]-eventTimes[0], roundTrip+timing.Tick, "the gap at relay %d", watcherIndex)
		for _, isSilent := range []bool{false, true} {
			events, _ = runTakeover(t, watcherIndex, delay, eventTimes[0]-nodetest.Step, isSilent)
			require.Equal(t, []string{"-live"}, events, "watcherIndex %d, isSilent %t", watcherIndex, isSilent)
		}
	}
}

func TestSubscriptionsGetTheReplacedPublicationDuringTheGapOfATakeover(t *testing.T) {
	m, name := nodetest.NewPath(t, 2, false), []byte("live")
	edge, distant := m.Relays[0], m.Relays[1]
	edge.GetEndpoint(distant).SetDelay(nodetest.Step)
	edge.Publish("live")
	m.AdvanceTime(time.Second)
	distant.Publish("live")
	m.AdvanceUntil(time.Second, "the gap", func() bool { return edge.FindAnnounced("live") == nil })
	served := edge.Announcer.FindServed(name)
	require.Equal(t, edge.ID, served.GetOriginID())
	require.True(t, edge.Announcer.FindPublication(name, served.ID).IsAnnounced)
	m.AdvanceUntil(time.Second, "the start", func() bool { return edge.FindAnnounced("live") != nil })
	require.Equal(t, distant.ID, edge.Announcer.FindServed(name).GetOriginID())
	distant.Unpublish("live")
	m.AdvanceTime(nodetest.Step)
	require.Nil(t, edge.Announcer.FindServed(name))
}

func TestBlockDuringTheGapOfATakeoverEndsTheSubscriptions(t *testing.T) {
	m, name := nodetest.NewPath(t, 2, false), []byte("live")
	edge, distant := m.Relays[0], m.Relays[1]
	edge.GetEndpoint(distant).SetDelay(nodetest.Step)
	edge.Publish("live")
	edge.Announcer.SetSubscribed("live", true)
	m.AdvanceTime(time.Second)
	distant.Publish("live")
	m.AdvanceUntil(time.Second, "the gap", func() bool { return edge.FindAnnounced("live") == nil })
	edge.RouteChangeCount = 0
	edge.Announcer.SetBlocklist(blocklist.New([]string{"live"}))
	edge.Announcer.ReviewName(name)
	require.Nil(t, edge.Announcer.FindServed(name))
	require.NotZero(t, edge.RouteChangeCount)
}

// The move precedes the draining relay's first message about its drain, which a long drain-timeout delays.
func TestMoveOfAPublisherHasNoGapWithAWrongWallClock(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		var violation error
		for _, offset := range []time.Duration{0, 2 * time.Second, time.Hour, -6 * time.Second, -time.Hour} {
			m := nodetest.NewMesh(t, 3)
			draining, next := m.Relays[0], m.Relays[2]
			next.RestartWithClockStep(offset)
			m.AddLink(0, 1, isV1).SetDelay(50 * time.Millisecond)
			m.AddLink(1, 2, isV1).SetDelay(50 * time.Millisecond)
			draining.AddAuthenticatedPublisher("alice", movingHopID).Publish("live")
			m.AdvanceTime(10 * time.Second)
			next.AddAuthenticatedPublisher("alice", movingHopID).Publish("live")
			for range timing.Lease / nodetest.Step {
				m.AdvanceTime(nodetest.Step)
				for index, r := range m.Relays {
					if r.FindAnnounced("live") == nil {
						violation = fmt.Errorf("the name is absent at relay %d at %v, offset %v", index, m.Now, offset)
					}
				}
			}
			require.Equal(t, next.ID, m.Relays[1].FindAnnounced("live").GetOriginID())
		}
		require.NoError(t, violation)
	})
}

// runTakeoverAfterAPartition returns the times of the events at an edge that gains a link to the origin of an old publication.
func runTakeoverAfterAPartition(t *testing.T, offset, duration time.Duration) (eventTimes []timing.Time) {
	m := nodetest.NewMesh(t, 3)
	first, edge, second := m.Relays[0], m.Relays[1], m.Relays[2]
	second.RestartWithClockStep(offset)
	m.AddLink(0, 1, false)
	link := m.AddLink(1, 2, false)
	link.SetDelay(50 * time.Millisecond)
	first.Publish("live")
	m.AdvanceTime(10 * time.Second)
	link.Disconnect()
	second.Publish("live")
	watcher := edge.AddWatcher("")
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, duration))
	link.Reconnect()
	for range timing.Lease / nodetest.Step {
		m.AdvanceTime(nodetest.Step)
		for range watcher.ReadEvents() {
			eventTimes = append(eventTimes, m.Now)
		}
	}
	return eventTimes
}

func TestOldPublicationThatBecomesReachablePassesTheGate(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		eventTimes := runTakeoverAfterAPartition(t, offset, 10*time.Second)
		require.Len(t, eventTimes, 2, "offset %v", offset)
		require.Less(t, eventTimes[0], eventTimes[1], "offset %v", offset)
	}
}

// The edge has forgotten the live set.
func TestTakeoverAfterALongPartitionPassesTheGate(t *testing.T) {
	eventTimes := runTakeoverAfterAPartition(t, 0, 2*timing.Retention)
	require.Len(t, eventTimes, 2)
	require.Less(t, eventTimes[0], eventTimes[1])
}

func TestMoveToARelayThatHasJustStartedIsNoRestartWithAWrongWallClock(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	draining, edge, next := m.Relays[0], m.Relays[1], m.Relays[2]
	m.AddLink(0, 1, false)
	draining.AddAuthenticatedPublisher("alice", movingHopID).Publish("live")
	watcher := edge.AddWatcher("")
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, 10*time.Second))
	next.RestartWithClockStep(time.Hour)
	m.AddLink(1, 2, false).SetDelay(50 * time.Millisecond)
	next.AddAuthenticatedPublisher("alice", movingHopID).Publish("live")
	require.Empty(t, readEventsFor(m, watcher, timing.Lease))
	require.Equal(t, next.ID, edge.FindAnnounced("live").GetOriginID())
}

// The end takes one path delay, and evidence from after it a round trip.
func TestNameThatIsPublishedAgainStartsAfterThreePathDelaysAndAPing(t *testing.T) {
	m := nodetest.NewPath(t, 5, false)
	for index, r := range m.Relays[1:] {
		link := r.GetEndpoint(m.Relays[index])
		link.Disconnect() // The new session measures the clock offset with the delay.
		link.SetDelay(250 * time.Millisecond)
		link.Reconnect()
	}
	origin, edge := m.Relays[0], m.Relays[4]
	origin.RoundTrip = 100 * time.Millisecond
	origin.Publish("live")
	m.AdvanceTime(timing.Retention)
	origin.Unpublish("live")
	m.AdvanceTime(30 * time.Millisecond)
	origin.Publish("live")
	m.AdvanceTime(3*time.Second + origin.RoundTrip + 2*timing.Tick) // The ping and its stamp each wait for a tick.
	require.NotNil(t, edge.FindAnnounced("live"))
}

// An origin's stamps and proofs wait for each crashed publisher until it counts as slow or silent.
func TestNameThatIsPublishedAgainStartsInTimeBesideCrashingPublishers(t *testing.T) {
	const maxStartDelay = 3 * time.Second
	measureStartDelay := func(hasCrashes bool) time.Duration {
		m := nodetest.NewPath(t, 5, false)
		for index, r := range m.Relays[1:] {
			link := r.GetEndpoint(m.Relays[index])
			link.Disconnect() // The new session measures the clock offset with the delay.
			link.SetDelay(175 * time.Millisecond)
			link.Reconnect()
		}
		origin, edge := m.Relays[0], m.Relays[4]
		origin.RoundTrip = nodetest.Step
		origin.Publish("live")
		var others []*nodetest.Publisher
		for _, name := range nodetest.GenerateNames(0, 40) {
			other := origin.AddPublisher()
			other.Publish(name)
			others = append(others, other)
		}
		m.AdvanceTime(timing.Retention)
		advanceWithCrashes := func(duration time.Duration) {
			for range duration / nodetest.Step {
				if m.AdvanceTime(nodetest.Step); m.Now%timing.Tick == 0 {
					others[0].IsSilent, others = hasCrashes, others[1:]
				}
			}
		}
		advanceWithCrashes(2 * time.Second)
		origin.Unpublish("live")
		advanceWithCrashes(nodetest.Step)
		origin.Publish("live")
		publishedAt, endedID := m.Now, edge.FindAnnounced("live").ID
		for p := edge.FindAnnounced("live"); p == nil || p.ID == endedID; p = edge.FindAnnounced("live") {
			require.Less(t, m.Now-publishedAt, maxStartDelay+time.Second, "hasCrashes %t", hasCrashes)
			advanceWithCrashes(nodetest.Step)
		}
		return m.Now - publishedAt
	}
	require.LessOrEqual(t, measureStartDelay(false), maxStartDelay)
	var violation error
	if delay := measureStartDelay(true); delay > maxStartDelay {
		violation = fmt.Errorf("the name starts %v after its publication, expected at most %v", delay, maxStartDelay)
	}
	require.NoError(t, violation)
}

func TestStandbyStartsAfterASuccessorThatHasLeftAtOnce(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, standby, successor := m.Relays[0], m.Relays[1], m.Relays[0].AddPublisher()
	for _, r := range []*nodetest.Relay{standby, origin} {
		r.Publish("x")
		m.AdvanceTime(time.Second)
	}
	origin.GetEndpoint(standby).SetDelay(50 * time.Millisecond)
	successor.Publish("x")
	origin.Unpublish("x")
	successor.Unpublish("x")
	for _, duration := range []time.Duration{time.Second, 20 * time.Second} {
		m.AdvanceTime(duration)
		require.NotNil(t, standby.FindAnnounced("x"), "%+v", standby.Table.Inspect([]byte("x")))
		require.Equal(t, standby.ID, standby.FindAnnounced("x").GetOriginID())
	}
}
