package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// acceptUntaggedSubscription answers a SUBSCRIBE as moq-relay does.
func (r *scriptedRelay) acceptUntaggedSubscription() transport.Stream {
	stream, _ := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.send(stream, v1.AppendSubscribeOK(nil, v1.Options{}))
	return stream
}

func TestResetBeforeTheEndAtAnotherImplementationIsARestart(t *testing.T) {
	for _, hasFrame := range []bool{false, true} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			var stream transport.Stream
			if hasFrame {
				stream, _ = relay.serveGroup(0, "before the outage")
			} else {
				stream = relay.acceptUntaggedSubscription()
			}
			transport.ResetStream(stream, transport.CodeCancelled)
			advanceTime(50 * time.Millisecond)
			relay.send(announcements, encodeEnded(""))
			advanceTime(time.Minute)
			require.Empty(t, frames.result)

			frames.takeItems()
			relay.send(announcements, encodeActive("", firstID))
			relay.serveGroup(1, "after the outage")
			require.Len(t, frames.takeItems(), 1)
		})
	}
}

func TestUnannouncedChangeOfPublisherAtAnotherImplementationIsFollowed(t *testing.T) {
	for _, continuesGroup := range []bool{false, true} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			relay.send(relay.acceptAnnounceStream("a"), encodeActive("", firstID))
			if stream, request := relay.serveGroup(3, "first publisher"); continuesGroup {
				relay.sendGroup(request, 3, "other publisher")
			} else {
				transport.ResetStream(stream, transport.CodeCancelled)
			}
			stream, _ := relay.serveGroup(3, "other publisher")
			require.NoError(t, stream.Close())
			require.NoError(t, <-frames.result)
			require.Len(t, frames.takeItems(), 2)
		})
	}
}

func TestFailedTrackAtAnotherImplementationFailsSubscribe(t *testing.T) {
	for _, code := range []transport.ErrorCode{transport.CodeCancelled, transport.CodeTrackFailed} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			relay.send(relay.acceptAnnounceStream("a"), encodeActive("", firstID))
			stream, _ := relay.serveGroup(0, "frame")
			transport.ResetStream(stream, code)
			for advanceTime(time.Second); len(frames.result) == 0; advanceTime(time.Second) {
				require.Equal(t, transport.CodeCancelled, code)
				transport.ResetStream(relay.acceptUntaggedSubscription(), code)
			}
			require.Len(t, frames.result, 1)
			require.True(t, hasErrorCode(<-frames.result, transport.CodeCancelled))
		})
	}
}

func TestFailedTrackFailsSubscribeAlthoughItsBroadcastEnds(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		transport.ResetStream(relay.serveReportedGroup(firstID, 1, "frame"), transport.CodeCancelled)
		relay.send(announcements, encodeEnded(""))
		require.Len(t, frames.result, 1)
		require.True(t, hasErrorCode(<-frames.result, transport.CodeCancelled))
	})
}

func TestCurrentStreamCodesOfAnotherImplementationAreTranslated(t *testing.T) {
	for code, expectedError := range map[transport.ErrorCode]error{51: ErrTrackNotFound, 53: ErrFramesMissing, 59: ErrUnauthorized} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			relay.send(relay.acceptAnnounceStream("a"), encodeActive("", firstID))
			transport.ResetStream(relay.acceptUntaggedSubscription(), code)
			require.ErrorIs(t, <-frames.result, expectedError)
		})
	}
}

// completeAfterRestart returns the result of Subscribe at another implementation, where a publication
// ends in group 3, and nextID completes its track with the group nextSequence.
func completeAfterRestart(t *testing.T, nextID, nextSequence uint64) (repeatedCount int, result error) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(3, "frame")
		advanceTime(time.Second)
		relay.send(announcements, encodeEnded(""))
		advanceTime(time.Second)
		relay.send(announcements, encodeActive("", nextID))
		stream, _ := relay.serveGroup(nextSequence, "frame")
		require.NoError(t, stream.Close())
		result = <-frames.result
		for _, frame := range frames.takeItems() {
			if frame.MayBeRepeated {
				repeatedCount++
			}
		}
	})
	return repeatedCount, result
}

func TestGapAfterAnOutageAtAnotherImplementationIsALoss(t *testing.T) {
	for nextSequence, expectedError := range map[uint64]error{0: nil, 3: nil, 4: ErrFramesMissing, 9: ErrFramesMissing} {
		_, err := completeAfterRestart(t, firstID, nextSequence)
		require.ErrorIs(t, err, expectedError, "group %d", nextSequence)
	}
}

func TestReconnectionBehindAnotherImplementationMarksRepeatedFrames(t *testing.T) {
	repeatedCount, _ := completeAfterRestart(t, secondID, 3)
	require.Equal(t, 1, repeatedCount)
}

func TestSubscribeAwaitsTheReturnOfANameWhoseLogIsGone(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
		relay.acceptsResumptions = true
		relay.send(announcements, encodeEnded(""))
		transport.ResetStream(subscription, transport.CodeNoRoute)
		relay.serveReportedGroup(firstID, 2)
		advanceTime(10 * time.Second)
		require.Empty(t, frames.result)
		advanceTime(10 * time.Second)
		require.Len(t, frames.result, 1)
		require.ErrorIs(t, <-frames.result, ErrDeliveryUnknown)
	})
}
