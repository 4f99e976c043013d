package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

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

func TestOutageBeforeTheFirstFrameFailsSubscribeOnlyIfItSkippedGroups(t *testing.T) {
	for resumedSequence, expectedError := range map[uint64]error{7: nil, 8: ErrFramesMissing} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			relay.acceptSubscription(7)
			advanceTime(time.Second)
			relay.send(announcements, encodeEnded(""))
			advanceTime(10 * time.Second)
			relay.send(announcements, encodeActive("", firstID))
			stream, request := relay.acceptSubscription(resumedSequence)
			relay.sendGroup(request, resumedSequence, "after the outage")
			require.NoError(t, stream.Close())
			advanceTime(10 * time.Second)
			require.Len(t, frames.result, 1)
			require.ErrorIs(t, <-frames.result, expectedError)
		})
	}
}

// restartBehindSlowHandler returns what a handler that takes 100 ms per frame has had, duration after a restart that follows frameCount frames by lag.
func restartBehindSlowHandler(t *testing.T, frameCount int, lag, duration time.Duration) (received []Frame) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := &recorder[Frame]{result: make(chan error, 1)}
		go func() {
			frames.result <- relay.client.Subscribe(t.Context(), "a", "data", func(frame Frame) {
				frames.addItems(frame)
				time.Sleep(100 * time.Millisecond)
			})
		}()
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(0, slices.Repeat([]string{"first publication"}, frameCount)...)
		advanceTime(lag)
		deadline := time.Now().Add(duration)
		relay.send(announcements, encodeEnded("", firstID), encodeActive("", secondID))
		relay.serveGroup(0, "second publication")
		advanceTime(time.Until(deadline))
		received = frames.takeItems()
	})
	return received
}

func TestSlowHandlerReachesARestartWithinASecond(t *testing.T) {
	var violation error
	if received := restartBehindSlowHandler(t, 40, time.Second, time.Second); received[len(received)-1].PublicationID != secondID {
		violation = errors.New("the handler is on the first publication 1 s after the restart")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestSlowHandlerSkipsTheBacklogOfAnEndedPublicationOnlyBeyondTheMaximumLatency(t *testing.T) {
	for name, testCase := range map[string]struct {
		frameCount, minFrameCount int
		lag, maxRestartDelay      time.Duration
	}{
		"6 s behind":         {frameCount: 300, lag: 6 * time.Second, maxRestartDelay: time.Second},
		"falling 5 s behind": {frameCount: 300, lag: time.Second, maxRestartDelay: 4500 * time.Millisecond, minFrameCount: 50},
		"at most 4 s behind": {frameCount: 40, lag: time.Second, maxRestartDelay: 3500 * time.Millisecond, minFrameCount: 40},
	} {
		t.Run(name, func(t *testing.T) {
			received := restartBehindSlowHandler(t, testCase.frameCount, testCase.lag, testCase.maxRestartDelay)
			require.EqualValues(t, secondID, received[len(received)-1].PublicationID)
			require.Greater(t, len(received), testCase.minFrameCount)
		})
	}
}

func TestSubscribeFollowsARestartWhileACoveringWatchHandlerBlocks(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := &recorder[Frame]{result: make(chan error, 2)}
		go func() {
			frames.result <- relay.client.Watch(t.Context(), "live", func([]Event) {
				_ = relay.client.Subscribe(t.Context(), "live/a", "data", func(frame Frame) { frames.addItems(frame) })
			})
		}()
		relay.send(relay.acceptAnnounceStream("live"), encodeActive("a", firstID))
		_, request := relay.serveGroup(0, "first")
		advanceTime(slowHandlerDuration)
		announcements := relay.acceptAnnounceStream("live")
		advanceTime(time.Minute) // A large table precedes the name.
		relay.send(announcements, encodeActive("a", firstID))
		advanceTime(time.Minute)
		relay.sendGroup(request, 1, "uninterrupted")
		relay.send(announcements, encodeEnded("a", firstID), encodeActive("a", secondID))
		relay.serveGroup(0, "restarted")
		advanceTime(time.Second)
		require.Len(t, frames.takeItems(), 3)
	})
}
