package client

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// lastFramesDelay is how long the next publication's frames wait for those of a relay without delivery reports.
const lastFramesDelay = 750 * time.Millisecond

func takeUnmarkedFrames(frames *recorder[Frame]) []Frame {
	return slices.DeleteFunc(frames.takeItems(), func(frame Frame) bool { return frame.MayBeRepeated })
}

func TestSubscribeFollowsReconnectionsAndRestarts(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("live/a")
		relay.send(relay.acceptAnnounceStream("live/a"), encodeActive("child", secondID), encodeActive("", firstID))
		relay.serveGroup(7, "0")
		assert.Equal(t, []Frame{{firstID, 7, 0, []byte("0"), false, false}}, frames.takeItems())

		advanceTime(3 * time.Second) // No earlier group follows.
		relay.restartAfter(500 * time.Millisecond)
		announcements := relay.acceptAnnounceStream("live/a")
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(7, "0", "1") // Its response shows that this relay cannot continue the log.
		_, request := relay.serveGroup(7, "0", "1")
		assert.EqualValues(t, 7+1, request.Options.StartGroup)
		assert.Equal(t, []Frame{{firstID, 7, 1, []byte("1"), false, false}}, takeUnmarkedFrames(frames))

		relay.send(announcements, encodeEnded(""))
		advanceTime(time.Minute)
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(7, "0", "1", "2")
		assert.Equal(t, []Frame{{firstID, 7, 2, []byte("2"), false, false}}, takeUnmarkedFrames(frames))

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
				advanceTime(3 * time.Second) // No earlier group follows.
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

func TestSubscribeFailsIfATrackCompletesAfterAnOutageThatSkippedGroups(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(7, "before the outage")
		advanceTime(time.Second)
		relay.send(announcements, encodeEnded(""))
		advanceTime(10 * time.Second)
		relay.send(announcements, encodeActive("", firstID))
		stream, _ := relay.serveGroup(17, "after the outage")
		require.NoError(t, stream.Close())
		advanceTime(10 * time.Second)
		require.Len(t, frames.result, 1)
		require.ErrorContains(t, <-frames.result, "incomplete delivery")
	})
}

// acceptSubscription answers a SUBSCRIBE as a relay does whose newest group of publication firstID is sequence.
func (r *scriptedRelay) acceptSubscription(sequence uint64) (transport.Stream, v1.Subscribe) {
	stream, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.send(stream, v1.AppendSubscribeOK(nil, v1.Options{StartGroup: sequence + 1, EndGroup: firstID}))
	return stream, request
}
