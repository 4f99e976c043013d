package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestWatchShowsALostPublicationAgainButNotAnEndedOne(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("/live/")
		stream := relay.acceptAnnounceStream("live")
		relay.send(stream, encodeActive("lost", firstID), encodeEnded("lost"), encodeActive("lost", firstID))
		assert.Equal(t, []Event{
			{"live/lost", true, firstID}, {"live/lost", false, firstID}, {"live/lost", true, firstID},
		}, events.takeItems())

		relay.send(stream, encodeActive("left", firstID), encodeEnded("left", firstID), encodeEnded("unknown"))
		assert.Equal(t, []Event{{"live/left", true, firstID}, {"live/left", false, firstID}}, events.takeItems())
		relay.restartAfter(0)
		stream = relay.acceptAnnounceStream("live")
		relay.send(stream, encodeActive("left", firstID), encodeEnded("left"), encodeActive("left", secondID))
		assert.Equal(t, []Event{{"live/left", true, secondID}}, events.takeItems())
	})
}

func TestWatchHoldsALostPublicationUntilNoRelayCanBeStale(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptAnnounceStream(""),
			encodeActive("left", firstID), encodeEnded("left"), encodeActive("live", firstID), encodeEnded("live"),
			encodeActive("returned", firstID), encodeEnded("returned"), encodeActive("returned", firstID))
		require.Len(t, events.takeItems(), 7)
		endTime := time.Now()

		relay.restartAfter(0)
		stream := relay.acceptAnnounceStream("")
		relay.send(stream, encodeActive("left", firstID), encodeActive("live", firstID), encodeActive("returned", firstID))
		advanceTime(time.Until(endTime.Add(staleLimit + silenceDetectionTime - 200*time.Millisecond)))
		relay.send(stream, encodeEnded("left"))
		assert.Empty(t, events.takeItems())
		advanceTime(time.Until(endTime.Add(staleLimit + silenceDetectionTime)))
		assert.Equal(t, []Event{{"live", true, firstID}}, events.takeItems())
	})
}

func TestWatchDiscardsTheHeldStartsOfAFailedRelay(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptAnnounceStream(""), encodeActive("left", firstID), encodeEnded("left"))
		require.Len(t, events.takeItems(), 2)
		relay.restartAfter(0)
		relay.send(relay.acceptAnnounceStream(""), encodeActive("left", firstID))
		relay.restartAfter(0)
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

func TestWatchHidesAReconnection(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptAnnounceStream(""),
			encodeActive("same", firstID), encodeActive("replaced", firstID), encodeActive("gone", firstID))
		require.Len(t, events.takeItems(), 3)

		relay.restartAfter(500 * time.Millisecond)
		relay.send(relay.acceptAnnounceStream(""), encodeActive("same", firstID), encodeActive("replaced", secondID))
		assert.Equal(t, []Event{{"replaced", false, firstID}, {"replaced", true, secondID}}, events.takeItems())
		advanceTime(reconnectGrace)
		assert.Equal(t, []Event{{"gone", false, firstID}}, events.takeItems())

		relay.restartAfter(reconnectGrace + 100*time.Millisecond)
		assert.ElementsMatch(t, []Event{{"same", false, firstID}, {"replaced", false, secondID}}, events.takeItems())
		relay.send(relay.acceptAnnounceStream(""), encodeActive("same", firstID))
		assert.Empty(t, events.takeItems(), "without leases, the relay may still announce a publisher that has left")
		advanceTime(staleLimit + silenceDetectionTime)
		assert.Equal(t, []Event{{"same", true, firstID}}, events.takeItems())

		relay.client.Close()
		assert.ErrorIs(t, <-events.result, ErrClosed)
	})
}

func TestWatchSkipsAnOversizedNameAndReopensAFailedStream(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptAnnounceStream(""),
			encodeActive(strings.Repeat("x", v1.MaxNameBytes+1), firstID), encodeActive("a", firstID), []byte{1, 2})
		stream := relay.acceptAnnounceStream("")
		relay.send(stream, encodeActive("a", firstID))
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"a", true, firstID}}, events.takeItems())
		stream.CancelWrite(transport.CodeUnauthorized)
		assert.ErrorIs(t, <-events.result, ErrUnauthorized)
	})
}

func TestSubscribeSharesACoveringWatchAndReportsRefusals(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		relay.startWatch("live")
		relay.send(relay.acceptAnnounceStream("live"), encodeActive("a", firstID))
		for code, expected := range map[transport.ErrorCode]error{
			transport.CodeNotFound:      ErrTrackNotFound,
			transport.CodeUnauthorized:  ErrUnauthorized,
			transport.CodeOverloaded:    ErrOverloaded,
			transport.CodeReaderTooSlow: ErrFramesMissing,
		} {
			frames := relay.startSubscribe("live/a")
			stream, _ := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			stream.CancelWrite(code)
			assert.ErrorIs(t, <-frames.result, expected)
		}
	})
}

func TestRefusedCredentialsStopTheClient(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events, frames := relay.startWatch("live"), relay.startSubscribe("other")
		previous := relay.session
		relay.start()
		previous.Close(transport.CodeUnauthorized, "token expired")
		relay.session.Close(transport.CodeUnauthorized, "token expired")
		assert.ErrorIs(t, <-events.result, ErrUnauthorized)
		assert.ErrorContains(t, <-frames.result, "token expired")
		assert.ErrorIs(t, relay.client.Publish(nil, "a"), ErrUnauthorized)
	})
}

func TestDialRejectsATokenWithoutWebTransport(t *testing.T) {
	_, err := Dial(t.Context(), "127.0.0.1:1", Options{Token: "secret"})
	assert.EqualError(t, err, "a token requires WebTransport: use the address https://127.0.0.1:1")
}

func TestTombstonesLastAtLeastTheirLifetime(t *testing.T) {
	var tombstones tombstoneSet
	startTime := time.Now()
	for second := range uint64(200) {
		tombstones.addKey(publicationKey{id: second}, startTime.Add(time.Duration(second)*time.Second))
		assert.True(t, tombstones.hasKey(publicationKey{id: max(second, 60) - 60}))
	}
	assert.False(t, tombstones.hasKey(publicationKey{id: 70}))
}
