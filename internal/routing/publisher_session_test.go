package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/routing"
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
