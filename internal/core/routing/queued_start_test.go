package routing_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// receiveBacklog starts 100 other names in each tick of duration.
func (s *interruptedSession) receiveBacklog(t *testing.T, duration time.Duration) {
	s.hasUndeliveredData = true
	for range duration / timing.Tick {
		for _, name := range nodetest.GenerateNames(0, 100) {
			require.NoError(t, s.Publish(fmt.Appendf(nil, "%s/%d", name, s.GetBroadcastCount()), 0))
		}
		s.advanceTime(timing.Tick, true)
	}
}

// newSessionWithQueuedStart has received the start of "moved" in a backlog, startDelay after the primary's end.
func newSessionWithQueuedStart(t *testing.T, startDelay time.Duration) *interruptedSession {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("moved")
	s.receiveBacklog(t, time.Second)
	s.mesh.AdvanceTime(nodetest.Step)
	edge.Unpublish("moved")
	s.mesh.AdvanceTime(timing.Tick / 5) // The end reaches the origin.
	s.receiveBacklog(t, startDelay)
	s.publishNames(t, []string{"moved"})
	return s
}

func TestNameWhoseStartAndEndWaitInABacklogDoesNotReappear(t *testing.T) {
	for startDelay := time.Duration(0); startDelay <= 3*time.Second; startDelay += timing.Tick {
		s := newSessionWithQueuedStart(t, startDelay)
		require.ErrorIs(t, s.Publish([]byte("moved"), 0), routing.ErrDuplicate)
		s.receiveBacklog(t, 2*time.Second)
		require.True(t, s.Unpublish([]byte("moved")))
		s.deliverEnd(t)
		require.False(t, slices.Contains(s.events, "+moved"), "startDelay %v", startDelay)
		require.False(t, slices.Contains(s.events, "-kept"), "startDelay %v", startDelay)
		require.Equal(t, routing.RequestNothing, s.request)
	}
}

func TestUnlistedQueuedStartIsAnnouncedAfterItsBacklog(t *testing.T) {
	for hasLoss, timeout := range map[bool]time.Duration{false: time.Second, true: 2 * time.Second} {
		s := newSessionWithQueuedStart(t, timing.Tick)
		s.hasUndeliveredData, s.hasContinuousLoss = false, hasLoss
		s.advanceTime(timeout, true)
		require.Equal(t, routing.RequestNothing, s.request, "hasLoss %t", hasLoss)
		require.True(t, slices.Contains(s.events, "+moved"), "hasLoss %t", hasLoss)
	}
}

func TestListingConfirmsAQueuedStartDuringItsBacklog(t *testing.T) {
	s := newSessionWithQueuedStart(t, timing.Tick)
	s.receiveBacklog(t, 5*timing.Tick)
	require.Equal(t, routing.RequestListing, s.request)
	require.True(t, s.HandleListedName([]byte("moved"), true))
	s.receiveBacklog(t, 5*timing.Tick)
	require.True(t, slices.Contains(s.events, "+moved"))
}

func TestUnlistedQueuedStartIsTimelyDuringALongBacklog(t *testing.T) {
	s := newSessionWithQueuedStart(t, timing.Tick)
	s.receiveBacklog(t, 3*time.Second)
	var violation error
	if !slices.Contains(s.events, "+moved") {
		violation = errors.New("the name is absent 3 s after its start has arrived")
	}
	testsupport.ExpectFailure(t, violation)
}

// The start is retransmitted 1 s after both departures, and its end 0.5 s later. The session has no backlog of announcements.
func TestNameWhoseStartAndEndAreLostSeparatelyDoesNotReappear(t *testing.T) {
	s := newInterruptedSession(t, 0)
	s.addPrimary("moved").Unpublish("moved")
	s.hasUndeliveredData = true
	s.advanceTime(time.Second, true)
	s.publishNames(t, []string{"moved"})
	s.advanceTime(2*timing.Tick, true)
	require.True(t, s.Unpublish([]byte("moved")))
	require.Equal(t, []string{"-moved"}, s.events)
}

// newSessionWithPartialTakeover has replaced the primary of "moved" at its origin. That primary has left before the takeover at the edge, so only the edge has a gate.
func newSessionWithPartialTakeover(t *testing.T) *interruptedSession {
	s := newInterruptedSession(t, 0)
	origin, edge := s.mesh.Relays[0], s.addPrimary("moved")
	origin.GetEndpoint(edge).SetDelay(400 * time.Millisecond)
	s.receiveBacklog(t, time.Second)
	primaryID := origin.FindAnnounced("moved").ID
	s.publishNames(t, []string{"moved"})
	for deadline := s.mesh.Now + timing.Lease; origin.FindAnnounced("moved").ID == primaryID; {
		require.Less(t, s.mesh.Now, deadline)
		s.receiveBacklog(t, timing.Tick)
	}
	require.Equal(t, primaryID, edge.FindAnnounced("moved").ID)
	edge.Unpublish("moved")
	return s
}

func TestTakeoverThatOnlyItsOriginCompletesDoesNotReappear(t *testing.T) {
	s := newSessionWithPartialTakeover(t)
	s.receiveBacklog(t, 2*time.Second)
	require.True(t, s.Unpublish([]byte("moved")))
	require.NotContains(t, s.events, "+moved")
}

// Both outcomes have the same input, and relays that announce the name share its evidence with those that do not.
func TestPartialTakeoverDoesNotReappearAfterALongBacklog(t *testing.T) {
	s := newSessionWithPartialTakeover(t)
	for range 2 * timing.Lease / timing.Tick {
		s.receiveBacklog(t, timing.Tick)
		require.NotNil(t, s.mesh.Relays[0].FindAnnounced("moved"))
	}
	var violation error
	if slices.Contains(s.events, "+moved") {
		violation = errors.New("the edge starts the name again while its end may wait in the backlog")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestUnconfirmedTakeoverKeepsItsLeaseAtADistantRelay(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.mesh.Relays[1]
	s.mesh.Relays[0].Publish("other")
	link := edge.GetEndpoint(s.mesh.Relays[0])
	link.Disconnect() // The new session measures the delay.
	link.SetDelay(900 * time.Millisecond)
	link.Reconnect()
	s.advanceTime(2*timing.Retention, true)
	s.hasUndeliveredData, s.roundTrip = true, 700*time.Millisecond
	s.publishNames(t, []string{"other"})
	s.advanceTime(3*time.Second, true)
	s.mesh.AdvanceTime(timing.Tick - nodetest.Step) // The evidence is oldest just before an answer.
	s.mesh.Relays[0].Unpublish("other")
	s.advanceTime(2*time.Second, true)
	require.NotNil(t, edge.FindAnnounced("other"))
	s.events = nil
	s.advanceTime(timing.Retention, true)
	require.Empty(t, s.events)
}

// A retransmission releases a burst of starts. The client was blocked until then, so that round trip has no gap and no full packet.
func TestOneDeliveryReportDuringABacklogConfirmsNoStart(t *testing.T) {
	for reportCount, isAnnounced := range map[int]bool{1: false, 3: true} {
		s := newSessionWithQueuedStart(t, time.Second)
		for batch := range slices.Chunk(nodetest.GenerateNames(0, 100*reportCount), 100) {
			pingedAt := s.mesh.Now
			s.mesh.AdvanceTime(timing.Tick)
			s.publishNames(t, batch)
			s.HandleDelivery(pingedAt)
			s.HandlePingAnswer(pingedAt)
			s.HandleDelivery(pingedAt) // Each tick repeats the last value.
		}
		s.receiveBacklog(t, 2*time.Second)
		require.Equal(t, isAnnounced, slices.Contains(s.events, "+moved"), "reportCount %d", reportCount)
	}
}

// The session has no broadcast when it starts and ends the names, during an outage in which their primary leaves too.
func TestQueuedFirstStartsOfASessionDoNotReappear(t *testing.T) {
	names := []string{"first", "second"}
	for _, outageDuration := range []time.Duration{time.Second, 2 * timing.Retention} {
		s := newInterruptedSession(t, 0)
		s.Close()
		s.addPrimary(names...).Unpublish(names...)
		s.advanceTime(outageDuration, false)
		s.PrepareFirstStart(s.mesh.Now)
		s.publishNames(t, append(names, "ended"))
		s.advanceTime(time.Second, true)
		require.NotContains(t, s.events, "+first", "outageDuration %v", outageDuration)
		require.NotContains(t, s.events, "+second", "outageDuration %v", outageDuration)
		s.deliverEnd(t)
		require.Contains(t, s.events, "+first", "outageDuration %v", outageDuration)
	}
}

// publishUnusedNameWhenIdle returns the request that follows the start, after endedCount other names have ended and been forgotten.
func publishUnusedNameWhenIdle(t *testing.T, endedCount int) routing.ClientRequest {
	t.Helper()
	s := newInterruptedSession(t, 0)
	s.advanceTime(timing.Tick, true)
	idle := s.mesh.Relays[0].Table.OpenPublisherSession(nil, func(request routing.ClientRequest) { s.request = request })
	idle.HandleDelivery(s.mesh.Now)
	s.advanceTime(timing.Tick, true)
	names := nodetest.GenerateNames(0, endedCount)
	s.addPrimary(names...).Unpublish(names...)
	s.advanceTime(2*timing.Retention, true)
	idle.PrepareFirstStart(s.mesh.Now)
	require.NoError(t, idle.Publish([]byte("unused"), 0))
	return s.request
}

func TestUnusedNameOfAnIdleSessionNeedsNoListing(t *testing.T) {
	require.Equal(t, routing.RequestNothing, publishUnusedNameWhenIdle(t, 0))
}

// The hash of names has a random seed, so the name can miss all ended ones.
func TestUnusedNameOfAnIdleSessionNeedsNoListingAfterManyEnds(t *testing.T) {
	var violation error
	if request := publishUnusedNameWhenIdle(t, 30_000); request != routing.RequestNothing {
		violation = fmt.Errorf("the start of an unused name waits for the answer to request %v", request)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
