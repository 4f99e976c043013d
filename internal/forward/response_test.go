package forward

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// scriptedSource is the far end of a relay's upstream subscription.
type scriptedSource struct {
	t       *testing.T
	session transport.Session
	stream  transport.Stream
	request v1.Subscribe
}

// routeToScriptedSource routes relay through a new session, whose far end the test controls.
func routeToScriptedSource(t *testing.T, relay *node, config SessionConfig) *scriptedSource {
	local, remote := relay.connectScriptedClient(config, transporttest.Options{})
	relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: local})
	return &scriptedSource{t: t, session: remote}
}

func (s *scriptedSource) acceptRequest() {
	s.stream, s.request = acceptSubscribe(s.t, s.session)
	writeBytes(s.t, s.stream, v1.AppendSubscribeOK(nil, v1.Options{}))
}

func (s *scriptedSource) openGroup(sequence uint64) transport.SendStream {
	return sendGroup(s.t, s.session, v1.Group{SubscribeID: s.request.ID, Sequence: sequence}, "\x05frame")
}

func (s *scriptedSource) sendGroups(interval time.Duration, sequences ...uint64) {
	for _, sequence := range sequences {
		require.NoError(s.t, s.openGroup(sequence).Close())
		advanceTime(interval)
	}
}

func subscribeAsClient(t *testing.T, relay *node, options v1.Options) transport.Stream {
	_, client := relay.connectScriptedClient(SessionConfig{}, transporttest.Options{})
	stream := sendSubscribe(t, client, 0, options)
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(time.Minute)))
	return stream
}

func newOK(startGroup, endGroup uint64) v1.SubscribeResponse {
	return v1.SubscribeResponse{Type: v1.ResponseOK, Options: v1.Options{StartGroup: startGroup, EndGroup: endGroup}}
}

func newDrop(first, last uint64) v1.SubscribeResponse {
	return v1.SubscribeResponse{Type: v1.ResponseDrop, Drop: v1.SubscribeDrop{FirstGroup: first, LastGroup: last}}
}

func requireResponses(t *testing.T, stream transport.Stream, expectedResponses ...v1.SubscribeResponse) {
	t.Helper()
	for _, expected := range expectedResponses {
		actual, err := v1.ReadSubscribeResponse(stream)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func requireResponsesAndFIN(t *testing.T, stream transport.Stream, expectedResponses ...v1.SubscribeResponse) {
	t.Helper()
	requireResponses(t, stream, expectedResponses...)
	_, err := v1.ReadSubscribeResponse(stream)
	require.ErrorIs(t, err, io.EOF)
}

func TestFirstSubscriberIsToldThePublishersFirstGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		stream := subscribeAsClient(t, relay, v1.Options{})
		source.acceptRequest()
		advanceTime(100 * time.Millisecond)
		source.sendGroups(0, 700)
		require.NoError(t, source.stream.Close())
		requireResponsesAndFIN(t, stream, newOK(700+1, firstPublication))
	})
}

func TestUnknownStartIsResolvedLaterOnlyForABoundedSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		unbounded, bounded := subscribeAsClient(t, relay, v1.Options{}), subscribeAsClient(t, relay, v1.Options{EndGroup: 8 + 1})
		source.acceptRequest()
		advanceTime(time.Second)
		source.sendGroups(time.Second, 7, 8)
		requireResponsesAndFIN(t, bounded, newOK(0, 8+1), newOK(7+1, 8+1))
		require.NoError(t, source.stream.Close())
		requireResponsesAndFIN(t, unbounded, newOK(0, firstPublication))
	})
}

func TestBoundedSubscriptionAccountsForEveryGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		subscribeAsClient(t, relay, v1.Options{})
		source.acceptRequest()
		source.sendGroups(cacheDuration+time.Second, 1, 2)
		source.sendGroups(100*time.Millisecond, 3, 4)
		evicted := subscribeAsClient(t, relay, v1.Options{StartGroup: 0 + 1, EndGroup: 0 + 1})
		requireResponsesAndFIN(t, evicted, newOK(2+1, 0+1), newDrop(0, 0))
		cached := subscribeAsClient(t, relay, v1.Options{StartGroup: 1 + 1, EndGroup: 3 + 1})
		requireResponsesAndFIN(t, cached, newOK(2+1, 3+1), newDrop(1, 1))
		future := subscribeAsClient(t, relay, v1.Options{StartGroup: 4 + 1, EndGroup: 11 + 1})
		source.sendGroups(100*time.Millisecond, 6, 5, 9, 12, 10, 13)
		requireResponsesAndFIN(t, future, newOK(4+1, 11+1), newDrop(7, 8), newDrop(11, 11))
	})
}

func TestUpdateOfTheEndGroupMovesTheFIN(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		stream := subscribeAsClient(t, relay, v1.Options{StartGroup: 0 + 1, EndGroup: 0 + 1})
		source.acceptRequest()
		source.sendGroups(100*time.Millisecond, 0, 1)
		writeBytes(t, stream, v1.AppendSubscribeUpdate(nil, v1.Options{EndGroup: 3 + 1}))
		source.sendGroups(5*time.Second, 2, 3)
		requireResponsesAndFIN(t, stream, newOK(0+1, 0+1))
	})
}
