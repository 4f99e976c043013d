package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (r *scriptedRelay) sendGoaway() {
	stream, err := r.session.OpenStream(r.t.Context())
	require.NoError(r.t, err)
	r.send(stream, v1.AppendGoaway([]byte{v1.StreamGoaway}, v1.Goaway{}))
}

func TestGoawayKeepsTheSessionUntilTheNextHasTakenOver(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		frames := relay.startSubscribe("a")
		relay.serveGroup(7, "first")
		previous := relay.session

		relay.sendGoaway()
		advanceTime(time.Minute)
		require.NoError(t, context.Cause(previous.Context()), "no other relay is up")

		relay.start()
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		relay.serveGroup(7, "first", "second")
		require.NoError(t, context.Cause(previous.Context()))
		advanceTime(sessionOverlap)
		require.Error(t, previous.Context().Err())
		assert.Equal(t, []Frame{{firstID, 7, 0, []byte("first"), false}, {firstID, 7, 1, []byte("second"), false}}, frames.takeItems())
		assert.Equal(t, []Event{{"a", true, firstID}}, events.takeItems())
	})
}

func TestWatchKeepsATakeoverThatTheNextRelayHasYetToSee(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID), encodeEnded("a"), encodeActive("a", secondID))
		require.Len(t, events.takeItems(), 3)

		previous := *relay
		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeActive("a", firstID))
		relay.send(stream, encodeEnded("a"), encodeActive("a", secondID))
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

func TestRetiringSessionGetsEndsButNoNewStarts(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		require.NoError(t, relay.client.Publish(nil, "old"))
		stream, err := relay.session.OpenStream(t.Context())
		require.NoError(t, err)
		relay.send(stream, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		previous := *relay
		relay.start()
		previous.sendGoaway()
		advanceTime(dialTimeout + time.Second)
		require.NoError(t, relay.client.Publish(nil, "new"))
		advanceTime(time.Second)
		relay.client.Unpublish("new", "old")
		for _, isActive := range []bool{true, false} {
			message, err := v1.ReadMessage(stream, v1.ParseAnnounce)
			require.NoError(t, err)
			assert.Equal(t, "old", string(message.Suffix))
			assert.Equal(t, isActive, message.Active)
		}
	})
}
