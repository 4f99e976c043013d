package routing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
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
	// hasContinuousLoss delays the delivery by liveness.MaxRepairCount round trips.
	hasContinuousLoss bool
	roundTrip         time.Duration
	listingCount      int
}

func newInterruptedSession(t *testing.T, duration time.Duration) *interruptedSession {
	s := &interruptedSession{mesh: nodetest.NewPath(t, 2, false)}
	s.watcher = s.mesh.Relays[1].AddWatcher("")
	s.PublisherSession = s.mesh.Relays[0].Table.OpenPublisherSession(nil, func(request routing.ClientRequest) {
		if s.request = request; request == routing.RequestListing {
			s.listingCount++
		}
	})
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
		} else if s.hasContinuousLoss {
			deliveredAt -= liveness.MaxRepairCount * timing.Tick
		}
		if s.HandleDelivery(deliveredAt); isAnswering {
			s.HandlePingAnswer(s.mesh.Now - s.roundTrip)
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

// newSessionWithGatedStandby has undelivered data, and the primary of name has just left. It also publishes otherNames.
func newSessionWithGatedStandby(t *testing.T, name string, otherNames ...string) *interruptedSession {
	s := newInterruptedSession(t, 0)
	s.publishNames(t, otherNames)
	s.addPrimary(name).Unpublish(name)
	s.hasUndeliveredData = true
	return s
}

// listNames answers the current listing, if there is one.
func (s *interruptedSession) listNames(names ...string) {
	if s.HandleStreamInput(); s.request == routing.RequestListing {
		for _, name := range names {
			s.HandleListedName([]byte(name), true)
		}
	}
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

// The listing has the new publications, and arrives twice as fast as their ends and starts.
func TestPublicationThatIsReplacedDuringALongInterruptionDoesNotReturn(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 320)
	s.Close()
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events = nil
	for index := 0; index < len(names); index += 20 {
		s.listNames(names[max(len(names)-2*index-40, 0):max(len(names)-2*index, 0)]...)
		for _, name := range names[index:][:20] {
			require.True(t, s.Unpublish([]byte(name)))
			require.NoError(t, s.Publish([]byte(name), 0))
		}
		s.advanceTime(timing.Tick, true)
	}
	s.advanceTime(time.Second, true)
	require.Equal(t, len(names), s.mesh.Relays[1].CountAnnounced())
	require.Len(t, s.events, len(names))
}

func TestListedNameReturnsWhileItsSessionKeepsReplacingOthers(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 40)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.listNames(append(names, "kept")...)
	for batch := range slices.Chunk(names, 5) {
		for _, name := range batch {
			require.True(t, s.Unpublish([]byte(name)))
		}
		s.publishNames(t, batch)
		s.advanceTime(timing.Tick, true)
	}
	require.Contains(t, s.events, "+kept")
}

func TestSlowListingDoesNotDelayTheNamesThatHaveNotEnded(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 100)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	for _, name := range names[:2*time.Second/timing.Tick] {
		s.listNames(name)
		s.advanceTime(timing.Tick, true)
	}
	require.Equal(t, s.GetBroadcastCount(), s.mesh.Relays[1].CountAnnounced())
}

func TestOccasionalEndsDoNotDelayTheReturnOfALargeTable(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 800)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	for batch := range slices.Chunk(names, 100) {
		s.listNames(batch[1:]...)
		s.Unpublish([]byte(batch[0]))
		s.advanceTime(timing.Tick, true)
	}
	require.Contains(t, s.events, "+kept")
}

func TestStandbyWhoseEndAwaitsARetransmissionDoesNotStart(t *testing.T) {
	for outageDuration, retransmissionDelay := range map[time.Duration]time.Duration{timing.Tick: 3 * timing.Tick, 9 * timing.Tick: time.Second} {
		s := newInterruptedSession(t, 0)
		edge := s.mesh.Relays[1]
		edge.Publish("kept", "ended")
		s.advanceTime(time.Second, true)
		s.events = nil
		s.advanceTime(timing.Tick, false)
		edge.Unpublish("kept", "ended")
		s.advanceTime(outageDuration, false)
		s.advanceTime(retransmissionDelay, true)
		s.deliverEnd(t)
		require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events, "outageDuration %v", outageDuration)
	}
}

// Only the packet with the standby's end is lost, so no ping is missed.
func TestStandbyWhoseEndAloneIsLostDoesNotStart(t *testing.T) {
	s := newSessionWithGatedStandby(t, "ended")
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
	s.hasContinuousLoss = true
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
	require.Equal(t, []string{"a/b"}, s.GetListingPrefixes())
}

func TestFewStandbysOfALargeTableAreListedByName(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 100)
	s.publishNames(t, names)
	s.addPrimary(names[:10]...).Unpublish(names[:10]...)
	s.hasUndeliveredData = true
	s.advanceTime(3*timing.Tick, true)
	require.ElementsMatch(t, names[:10], s.GetListingPrefixes())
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
	for _, isOrdered := range []bool{false, true} {
		s := newSessionWithGatedStandby(t, "ended")
		s.IsOrdered = isOrdered
		s.advanceTime(6*time.Second, true)
		s.deliverEnd(t)
		require.Equal(t, []string{"-ended"}, s.events, "isOrdered %t", isOrdered)
	}
}

// The reset that shows that the client can send overtakes its queue.
func TestNameWhoseEndWaitsInItsClientDoesNotReturnAfterALongInterruption(t *testing.T) {
	s := newInterruptedSession(t, 6*time.Second)
	s.HandleStreamInput()
	s.advanceTime(6*time.Second, true)
	require.Equal(t, []string{"-kept", "-ended"}, s.events)
	s.deliverEnd(t)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

func TestListingFromBeforeAGateDoesNotPassIt(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("kept", "ended")
	s.hasUndeliveredData = true
	for _, name := range []string{"kept", "ended"} {
		edge.Unpublish(name)
		s.advanceTime(3*timing.Tick, true)
		s.mesh.AdvanceTime(nodetest.Step)
	}
	s.listNames("kept", "ended")
	s.advanceTime(2*timing.Tick, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

func TestListingAfterAnInterruptionPassesNoLaterGate(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("kept", "ended")
	s.advanceTime(6*time.Second, false)
	s.listNames("kept", "ended")
	s.advanceTime(timing.Tick, true)
	edge.Unpublish("kept", "ended")
	s.advanceTime(1500*time.Millisecond, true)
	s.listNames("kept")
	s.advanceTime(2*timing.Tick, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

func TestListingThatWaitedForSecondsStartsNoStandby(t *testing.T) {
	s := newSessionWithGatedStandby(t, "kept")
	s.advanceTime(timing.Lease, true)
	for _, expected := range [][]string{{"-kept"}, {"-kept", "+kept"}} {
		s.listNames("kept")
		s.advanceTime(time.Second, true)
		require.Equal(t, expected, s.events)
	}
}

func TestStandbyWhoseEndWaitsBehindOtherEndsDoesNotStart(t *testing.T) {
	names := nodetest.GenerateNames(0, 1600)
	s := newSessionWithGatedStandby(t, "ended", names...)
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

// Each tick has 500 names of the listing. "kept" is not among them.
func TestStandbyWaitsForAWholeListingOnlyIfTheAnnounceStreamIsAsBusy(t *testing.T) {
	const listedCount, tickCount = 500, 10
	for endedCount, isStarted := range map[int]bool{1: true, 50: true, listedCount: false} {
		names := nodetest.GenerateNames(0, 2*listedCount*tickCount)
		s := newSessionWithGatedStandby(t, "kept", names...)
		for batch := range slices.Chunk(names, 2*listedCount) {
			for _, name := range batch[:endedCount] {
				s.Unpublish([]byte(name))
			}
			s.listNames(batch[listedCount:]...)
			s.advanceTime(timing.Tick, true)
		}
		require.Equal(t, isStarted, slices.Contains(s.events, "+kept"), "endedCount %d", endedCount)
	}
}

// The service between the outages lasts for one answer, but not for the retransmission of the end.
func TestNameThatEndsInTheFirstOfTwoShortOutagesEndsInTime(t *testing.T) {
	for duration := 2 * timing.Tick; duration <= 2500*time.Millisecond; duration += timing.Tick {
		s := newInterruptedSession(t, duration)
		s.advanceTime(timing.Tick, true)
		s.advanceTime(5*time.Second-timing.Tick-duration, false)
		require.Contains(t, s.events, "-ended", "duration %v", duration)
	}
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

// publishBatches starts batchNameCount names every 500 ms, for 3 s.
func (s *interruptedSession) publishBatches(t *testing.T, batchNameCount int) {
	for batch := range slices.Chunk(nodetest.GenerateNames(0, 6*batchNameCount), batchNameCount) {
		s.publishNames(t, batch)
		s.advanceTime(2*timing.Tick, true)
	}
}

func TestUnlistedStandbyStartsInTimeBesideLargeBatchesOfStarts(t *testing.T) {
	for _, batchNameCount := range []int{20, 100} {
		s := newSessionWithGatedStandby(t, "kept")
		s.hasUndeliveredData, s.hasContinuousLoss = false, true
		s.publishBatches(t, batchNameCount)
		require.Contains(t, s.events, "+kept", "batchNameCount %d", batchNameCount)
	}
}
