package routing_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// interruptedSession has published "kept" and "ended", and has then not answered for a time.
type interruptedSession struct {
	*routing.PublisherSession
	mesh    *nodetest.Mesh
	watcher *nodetest.Watcher
	events  []string
	request routing.ClientRequest
	// hasUndeliveredData is set by an interruption, as a gap in the packet numbers would show.
	hasUndeliveredData bool
}

func newInterruptedSession(t *testing.T, duration time.Duration) *interruptedSession {
	s := &interruptedSession{mesh: nodetest.NewPath(t, 2, false)}
	s.watcher = s.mesh.Relays[1].AddWatcher("")
	s.PublisherSession = s.mesh.Relays[0].Table.OpenPublisherSession(nil, func(request routing.ClientRequest) { s.request = request })
	for _, name := range []string{"kept", "ended"} {
		require.NoError(t, s.Publish([]byte(name), 0))
	}
	s.advanceTime(time.Second, true)
	s.events = nil
	s.advanceTime(duration, false)
	return s
}

func (s *interruptedSession) advanceTime(duration time.Duration, isAnswering bool) {
	for range duration / timing.Tick {
		s.mesh.AdvanceTime(timing.Tick)
		deliveredAt := s.mesh.Now
		if s.hasUndeliveredData = s.hasUndeliveredData || !isAnswering; s.hasUndeliveredData {
			deliveredAt = timing.Never
		}
		if s.HandleDelivery(deliveredAt); isAnswering {
			s.HandlePingAnswer(s.mesh.Now)
		}
		s.events = append(s.events, s.watcher.ReadEvents()...)
	}
}

func (s *interruptedSession) publishNames(t *testing.T, names []string) {
	for _, name := range names {
		require.NoError(t, s.Publish([]byte(name), 0))
	}
}

// deliverEnd applies the retransmitted end of "ended", and runs for 1 s.
func (s *interruptedSession) deliverEnd(t *testing.T) {
	require.True(t, s.Unpublish([]byte("ended")))
	s.HandleStreamInput()
	s.hasUndeliveredData = false
	s.advanceTime(time.Second, true)
}

// addPrimary makes the session's publications of names standbys.
func (s *interruptedSession) addPrimary(names ...string) *nodetest.Relay {
	edge := s.mesh.Relays[1]
	edge.Publish(names...)
	s.advanceTime(timing.Lease, true)
	s.mesh.AdvanceTime(nodetest.Step) // The last answer precedes any departure.
	s.events = nil
	return edge
}

func TestShortInterruptionEndsNoNameAndNeedsNoListing(t *testing.T) {
	for duration := timing.PublisherTimeout; duration <= 2500*time.Millisecond; duration += timing.Tick {
		s := newInterruptedSession(t, duration)
		s.advanceTime(timing.Tick, true)
		require.Equal(t, routing.RequestNothing, s.request)
		s.advanceTime(2*timing.Lease, true)
		require.Empty(t, s.events, "duration %v", duration)
		require.Equal(t, routing.RequestNothing, s.request)
	}
}

func TestOnlyListedNamesReturnAfterALongInterruption(t *testing.T) {
	s := newInterruptedSession(t, 6*time.Second)
	s.advanceTime(3*time.Second, true)
	require.Equal(t, []string{"-kept", "-ended"}, s.events)
	require.Equal(t, routing.RequestListing, s.request)

	s.HandleStreamInput()
	require.True(t, s.HandleListedName([]byte("kept"), true))
	require.False(t, s.HandleListedName([]byte("new"), true))
	require.NoError(t, s.Publish([]byte("new"), 0))
	require.NoError(t, s.Publish([]byte("transient"), 0))
	require.ErrorIs(t, s.Publish([]byte("ended"), 0), routing.ErrDuplicate)
	s.advanceTime(3*timing.Lease, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept", "+new"}, s.events)

	require.True(t, s.Unpublish([]byte("transient")) && s.Unpublish([]byte("ended")))
	s.advanceTime(2*time.Second, true)
	require.Equal(t, routing.RequestNothing, s.request)
	require.Equal(t, 2, s.GetBroadcastCount())
}

func TestSlowListingDoesNotDelayTheNamesThatHaveNotEnded(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 100)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	for _, name := range names[:2*time.Second/timing.Tick] {
		if s.HandleStreamInput(); s.request == routing.RequestListing {
			s.HandleListedName([]byte(name), true)
		}
		s.advanceTime(timing.Tick, true)
	}
	require.Equal(t, s.GetBroadcastCount(), s.mesh.Relays[1].CountAnnounced())
}

func TestStandbyWhoseEndAwaitsARetransmissionDoesNotStart(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.mesh.Relays[1]
	edge.Publish("kept", "ended")
	s.advanceTime(time.Second, true)
	s.events = nil
	s.advanceTime(timing.Tick, false)
	edge.Unpublish("kept", "ended")
	s.advanceTime(timing.Tick, false)
	s.advanceTime(3*timing.Tick, true)
	s.deliverEnd(t)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

// Only the packet with the standby's end is lost, so no ping is missed.
func TestStandbyWhoseEndAloneIsLostDoesNotStart(t *testing.T) {
	s := newInterruptedSession(t, 0)
	s.addPrimary("ended").Unpublish("ended")
	s.hasUndeliveredData = true
	s.advanceTime(3*timing.Tick, true)
	s.deliverEnd(t)
	require.Equal(t, []string{"-ended"}, s.events)
}

func TestStandbyBesideAnAnnouncedNameDoesNotStartAfterAnOutage(t *testing.T) {
	for duration := timing.Tick; duration <= timing.FreshAge; duration += timing.Tick {
		s := newInterruptedSession(t, 0)
		s.addPrimary("ended").Unpublish("ended")
		s.advanceTime(duration, false)
		s.advanceTime(3*timing.Tick, true)
		s.deliverEnd(t)
		s.advanceTime(timing.Lease, true)
		require.Equal(t, []string{"-ended"}, s.events, "duration %v", duration)
	}
}

func TestStandbyUnderContinuousLossKeepsItsRouteAndStartsOnlyIfListed(t *testing.T) {
	for _, delay := range []time.Duration{0, 400 * time.Millisecond} {
		s := newInterruptedSession(t, 0)
		s.mesh.Relays[0].GetEndpoint(s.mesh.Relays[1]).SetDelay(delay)
		edge := s.addPrimary("kept", "ended")
		s.hasUndeliveredData = true
		for range 2 * timing.Lease / timing.Tick {
			s.advanceTime(timing.Tick, true)
			for p := range edge.Table.FindName([]byte("kept")).IterateSiblings() {
				require.True(t, p.IsRouted())
			}
			require.Equal(t, routing.RequestNothing, s.request)
		}
		edge.Unpublish("kept", "ended")
		s.advanceTime(3*timing.Tick, true)
		require.Equal(t, routing.RequestListing, s.request)
		s.HandleStreamInput()
		require.True(t, s.HandleListedName([]byte("kept"), true))
		s.advanceTime(2*time.Second, true)
		expected := []string{"-kept", "-ended", "+kept"}
		require.Equal(t, expected, s.events, "delay %v", delay)
		s.advanceTime(2*timing.Lease, true)
		s.deliverEnd(t)
		require.Equal(t, expected, s.events, "delay %v", delay)
		require.Equal(t, routing.RequestNothing, s.request)
	}
}

func TestStandbyUnderContinuousLossStartsIfItsClientServesNoListing(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("kept")
	s.hasUndeliveredData = true
	s.advanceTime(timing.Lease, true)
	edge.Unpublish("kept")
	s.advanceTime(2500*time.Millisecond, true)
	require.Equal(t, []string{"-kept", "+kept"}, s.events)
}

func TestInterruptionOfAlmostALeaseEndsNoNameOfAClientThatCanSend(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		s := newInterruptedSession(t, 3500*time.Millisecond)
		if s.IsOrdered = isOrdered; !isOrdered {
			s.HandleStreamInput()
		}
		s.advanceTime(2*timing.Lease, true)
		require.Empty(t, s.events, "isOrdered %t", isOrdered)
	}
}

func TestHoldThatOutlastsTheLeaseIsFollowedByAListing(t *testing.T) {
	s := newInterruptedSession(t, 3500*time.Millisecond)
	s.advanceTime(3*time.Second, true)
	require.Equal(t, []string{"-kept", "-ended"}, s.events)
	require.Equal(t, routing.RequestListing, s.request)
}

func TestStandbyThatEndsDuringAnOutageOfSecondsDoesNotStart(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.mesh.Relays[1]
	edge.Publish("kept", "ended")
	s.advanceTime(time.Second, true)
	s.events = nil
	s.advanceTime(timing.Tick, false)
	edge.Unpublish("kept", "ended")
	s.advanceTime(9*timing.Tick, false)
	s.advanceTime(time.Second, true)
	s.deliverEnd(t)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

func TestStandbyStartsWhileItsSessionKeepsEndingOtherNames(t *testing.T) {
	for _, duration := range []time.Duration{2 * timing.Tick, timing.FreshAge} {
		s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 6)
		s.publishNames(t, names)
		edge := s.addPrimary(append(names, "kept", "ended")...)
		s.advanceTime(duration, false)
		edge.Unpublish("kept")
		for _, name := range names {
			s.mesh.AdvanceTime(timing.Tick)
			s.Unpublish([]byte(name))
			s.HandleDelivery(s.mesh.Now - timing.Resolution)
			s.HandlePingAnswer(s.mesh.Now - timing.Resolution)
		}
		require.NotNil(t, edge.FindAnnounced("kept"), "duration %v", duration)
	}
}

func TestListingForAStandbyOmitsTheOtherNames(t *testing.T) {
	s, names := newInterruptedSession(t, 0), []string{"a/b/c", "a/b/cd", "a/e"}
	s.publishNames(t, names)
	s.addPrimary(names...).Unpublish(names[:2]...)
	s.hasUndeliveredData = true
	s.advanceTime(3*timing.Tick, true)
	require.Equal(t, "a/b", s.GetListingPrefix())
}

func TestPauseWithoutLossEndsNoName(t *testing.T) {
	s := newInterruptedSession(t, 3500*time.Millisecond)
	s.hasUndeliveredData = false
	s.advanceTime(2*timing.Lease, true)
	require.Empty(t, s.events)
}

// The client's probe timeout has grown since the first outage, and it has not sent anything but acknowledgements.
func TestNameThatEndsInTheFirstOfTwoOutagesDoesNotReturn(t *testing.T) {
	s := newInterruptedSession(t, 8*time.Second)
	s.advanceTime(2*timing.Tick, true)
	s.advanceTime(1500*time.Millisecond, false)
	s.advanceTime(9*time.Second, true)
	require.Equal(t, []string{"-kept", "-ended"}, s.events)
}

func TestAnswersBetweenTwoShortOutagesRenewTheLease(t *testing.T) {
	s := newInterruptedSession(t, 2*time.Second)
	s.advanceTime(2*timing.Tick, true)
	s.advanceTime(2*time.Second, false)
	s.advanceTime(timing.Lease, true)
	require.Empty(t, s.events)
}

// Frames keep arriving, but the end and the answers wait behind 6 s of them.
func TestStandbyWhoseEndWaitsInItsClientDoesNotStart(t *testing.T) {
	var violation error
	for _, isOrdered := range []bool{false, true} {
		s := newInterruptedSession(t, 0)
		s.addPrimary("ended").Unpublish("ended")
		s.IsOrdered, s.hasUndeliveredData = isOrdered, true
		s.advanceTime(6*time.Second, true)
		if s.deliverEnd(t); len(s.events) > 1 {
			violation = errors.Join(violation, fmt.Errorf("isOrdered %t: the events after both departures are %v", isOrdered, s.events))
		}
	}
	testsupport.ExpectFailure(t, violation)
}

func TestStandbyWhoseEndWaitsBehindOtherEndsDoesNotStart(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 1600)
	s.publishNames(t, names)
	s.addPrimary("ended").Unpublish("ended")
	s.hasUndeliveredData = true
	for batch := range slices.Chunk(names, 100) {
		for _, name := range batch {
			s.Unpublish([]byte(name))
		}
		s.HandleStreamInput()
		s.advanceTime(timing.Tick, true)
	}
	s.deliverEnd(t)
	require.NotContains(t, s.events, "+ended")
}

func TestOccasionalEndsDoNotMakeStandbysWaitForAWholeListing(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 20)
	s.publishNames(t, names)
	edge := s.addPrimary(append(names, "kept")...)
	edge.Session.Close()
	s.hasUndeliveredData = true
	for pair := range slices.Chunk(names, 2) {
		s.Unpublish([]byte(pair[0]))
		if s.HandleStreamInput(); s.request == routing.RequestListing {
			s.HandleListedName([]byte(pair[1]), true)
		}
		s.advanceTime(timing.Tick, true)
	}
	require.Contains(t, s.events, "+kept")
}

// The service between the outages lasts for one answer, but not for the retransmission of the end.
func TestNameThatEndsInTheFirstOfTwoShortOutagesEndsInTime(t *testing.T) {
	s := newInterruptedSession(t, 2250*time.Millisecond)
	s.advanceTime(timing.Tick, true)
	s.advanceTime(2750*time.Millisecond, false)
	var violation error
	if !slices.Contains(s.events, "-ended") {
		violation = fmt.Errorf("the events 5.25 s after the end are %v", s.events)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestTakeoverInEitherDirectionNeedsNoListing(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("taken")
	s.hasUndeliveredData = true
	s.advanceTime(time.Second, true)
	s.publishNames(t, []string{"taken"})
	edge.Publish("kept")
	for range 2 * time.Second / timing.Tick {
		s.advanceTime(timing.Tick, true)
		require.Equal(t, routing.RequestNothing, s.request)
	}
	require.ElementsMatch(t, []string{"-kept", "+kept", "-taken", "+taken"}, s.events)
}

// hasStandbyStartedBesideBatches reports the state 3 s after the primary's end. The session starts batchNameCount names every 500 ms.
func hasStandbyStartedBesideBatches(t *testing.T, batchNameCount int) bool {
	s := newInterruptedSession(t, 0)
	s.addPrimary("kept").Unpublish("kept")
	s.hasUndeliveredData = true
	for batch := range slices.Chunk(nodetest.GenerateNames(0, 6*batchNameCount), batchNameCount) {
		s.publishNames(t, batch)
		s.advanceTime(2*timing.Tick, true)
	}
	return slices.Contains(s.events, "+kept")
}

func TestOccasionalBatchesOfStartsAreNoBacklog(t *testing.T) {
	require.True(t, hasStandbyStartedBesideBatches(t, 20))
}

func TestUnlistedStandbyStartsInTimeBesideLargeBatchesOfStarts(t *testing.T) {
	var violation error
	if !hasStandbyStartedBesideBatches(t, 100) {
		violation = errors.New("the standby has not started after 3 s")
	}
	testsupport.ExpectFailure(t, violation)
}
