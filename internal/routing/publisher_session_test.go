package routing_test

import (
	"fmt"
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
		if s.mesh.AdvanceTime(timing.Tick); isAnswering {
			s.HandlePingAnswer(s.mesh.Now)
		}
		s.events = append(s.events, s.watcher.ReadEvents()...)
	}
}

func TestShortInterruptionEndsNoNameAndNeedsNoListing(t *testing.T) {
	for duration := timing.PublisherTimeout; duration <= 2500*time.Millisecond; duration += timing.Tick {
		s := newInterruptedSession(t, duration)
		s.advanceTime(timing.Tick, true)
		require.Equal(t, routing.RequestStreamInput, s.request)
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
	for _, name := range names {
		require.NoError(t, s.Publish([]byte(name), 0))
	}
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
	require.True(t, s.Unpublish([]byte("ended")))
	s.advanceTime(time.Second, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

// Only the packet with the standby's end is lost, so no ping is missed.
func TestStandbyWhoseEndAloneIsLostDoesNotStart(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.mesh.Relays[1]
	edge.Publish("ended")
	s.advanceTime(time.Second, true)
	s.events = nil
	edge.Unpublish("ended")
	s.advanceTime(3*timing.Tick, true)
	require.True(t, s.Unpublish([]byte("ended")))
	s.advanceTime(time.Second, true)
	var violation error
	if len(s.events) > 1 {
		violation = fmt.Errorf("the events after both departures are %v", s.events)
	}
	testsupport.ExpectFailure(t, violation)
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
	require.True(t, s.Unpublish([]byte("ended")))
	s.advanceTime(time.Second, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

// Media has filled the client's congestion window, so it sends only acknowledgements until its next retransmission.
func TestPublisherThatCannotSendAfterALongOutageReturnsInTime(t *testing.T) {
	s := newInterruptedSession(t, 6*time.Second)
	s.advanceTime(3*time.Second, true)
	var violation error
	if len(s.events) < 4 {
		violation = fmt.Errorf("3 s after the outage the events are %v", s.events)
	}
	testsupport.ExpectFailure(t, violation)
}
