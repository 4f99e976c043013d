package client

import (
	"context"
	"io"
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

// lastFramesDelay is how long the next publication's frames wait for those of a relay without delivery reports.
const lastFramesDelay = 500 * time.Millisecond

func TestSubscribeFollowsReconnectionsAndRestarts(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("live/a")
		relay.send(relay.acceptAnnounceStream("live/a"), encodeActive("child", secondID), encodeActive("", firstID))
		relay.serveGroup(7, "0")
		assert.Equal(t, []Frame{{firstID, 7, 0, []byte("0"), false, false}}, frames.takeItems())

		relay.restartAfter(500 * time.Millisecond)
		announcements := relay.acceptAnnounceStream("live/a")
		relay.send(announcements, encodeActive("", firstID))
		_, request := relay.serveGroup(7, "0", "1")
		assert.EqualValues(t, 7+1, request.Options.StartGroup)
		assert.Equal(t, []Frame{{firstID, 7, 1, []byte("1"), false, false}}, frames.takeItems())

		relay.send(announcements, encodeEnded(""))
		advanceTime(time.Minute)
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(7, "0", "1", "2")
		assert.Equal(t, []Frame{{firstID, 7, 2, []byte("2"), false, false}}, frames.takeItems())

		relay.send(announcements, encodeEnded("", firstID), encodeActive("", secondID))
		stream, request := relay.serveGroup(0, "new")
		assert.Zero(t, request.Options.StartGroup)
		advanceTime(lastFramesDelay)
		assert.Equal(t, []Frame{{secondID, 0, 0, []byte("new"), false, false}}, frames.takeItems())

		require.NoError(t, stream.Close())
		assert.NoError(t, <-frames.result)
		_, err := announcements.Read(make([]byte, 1))
		assert.Error(t, err, "the announce stream ends with its last subscription")
	})
}

func TestFramesOfAnEndedSubscriptionFollowAStartOnlyIfTheirPublisherLeft(t *testing.T) {
	for name, testCase := range map[string]struct {
		endHops  []uint64
		nextID   uint64
		expected []Frame
	}{
		"route returns":  {nextID: firstID},
		"takeover":       {nextID: secondID},
		"publisher left": {endHops: []uint64{firstID}, nextID: secondID, expected: []Frame{{firstID, 9, 0, []byte("after the start"), false, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
				frames := relay.startSubscribe("a")
				announcements := relay.acceptAnnounceStream("a")
				relay.send(announcements, encodeActive("", firstID))
				_, request := relay.serveGroup(7, "before the end")
				relay.send(announcements, encodeEnded("", testCase.endHops...))
				relay.sendGroup(request, 8, "after the end")
				require.Len(t, frames.takeItems(), 2)

				relay.send(announcements, encodeActive("", testCase.nextID))
				relay.sendGroup(request, 9, "after the start")
				assert.Equal(t, testCase.expected, frames.takeItems())
				_, request = relay.serveGroup(12, "newest")
				assert.Zero(t, request.Options.StartGroup)
				if testCase.endHops != nil {
					advanceTime(lastFramesDelay)
				}
				assert.Equal(t, []Frame{{testCase.nextID, 12, 0, []byte("newest"), false, false}}, frames.takeItems())
			})
		})
	}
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

func TestPublishAnnouncesAgainAfterAReconnection(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		openRequest := func(request []byte) transport.Stream {
			stream, err := relay.session.OpenStream(t.Context())
			require.NoError(t, err)
			relay.send(stream, request)
			return stream
		}
		requireAnnounce := func(stream io.Reader, expectedActive bool, expectedSuffix string) []uint64 {
			message, err := v1.ReadMessage(stream, v1.ParseAnnounce)
			require.NoError(t, err)
			require.Equal(t, expectedActive, message.Active)
			require.Equal(t, expectedSuffix, string(message.Suffix))
			return message.Hops
		}
		announceRequest := v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: "live"})
		require.ErrorIs(t, relay.client.Publish(nil, "live/valid", strings.Repeat("x/", 33)), v1.ErrNameLimit)
		require.NoError(t, relay.client.Publish(nil, "/live//a", "other/a"))
		announcements := openRequest(announceRequest)
		hops := requireAnnounce(announcements, true, "a")
		require.Len(t, hops, 1)
		assert.True(t, 0 < hops[0] && hops[0] < 1<<53)

		require.NoError(t, relay.client.Publish(func(ctx context.Context, track TrackWriter) error {
			err := track.WriteFrame([]byte(track.GetBroadcastName() + " " + track.GetTrackName()))
			<-ctx.Done()
			return err
		}, "live/a", "live/b"))
		requireAnnounce(announcements, false, "a")
		requireAnnounce(announcements, true, "a")
		requireAnnounce(announcements, true, "b")
		relay.client.Unpublish("live/unknown", "live/a")
		requireAnnounce(announcements, false, "a")

		relay.restartAfter(10 * time.Second)
		announcements = openRequest(announceRequest)
		requireAnnounce(announcements, true, "b")
		openRequest(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "live/b", Track: "video"}))
		group, err := relay.session.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		go relay.client.Close()
		requireAnnounce(announcements, false, "b")
		data, err := io.ReadAll(group)
		require.NoError(t, err)
		assert.Equal(t, "\x00\x02\x00\x00\x0clive/b video", string(data))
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
