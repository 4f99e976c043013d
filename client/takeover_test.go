package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// returnAfterTakeover lets another publisher hold the name for a second, and accepts the next subscription to firstID.
func (r *scriptedRelay) returnAfterTakeover(frames *recorder[Frame], announcements transport.Stream, productionID, startGroup uint64) transport.Stream {
	const otherPublishersProduction = 1 << 20
	r.send(announcements, encodeEnded(""), encodeActive("", secondID))
	subscription, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.confirmReport(subscription, secondID, otherPublishersProduction)
	require.NoError(r.t, r.sendGroup(request, 0, "other").Close())
	advanceTime(time.Second)
	require.Len(r.t, frames.takeItems(), 1)
	r.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: 1, ErrorCode: v1.ReportPublisherLeft}))
	require.NoError(r.t, subscription.Close())
	r.send(announcements, encodeEnded("", secondID))
	advanceTime(time.Second)
	r.send(announcements, encodeActive("", firstID))
	subscription, _ = acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	options := v1.Options{Ordered: true, MaxLatencyMilliseconds: v1.MarkerReportConfirmation, StartGroup: startGroup, EndGroup: firstID}
	r.send(subscription, v1.AppendSubscribeOK(nil, options), v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: productionID, ErrorCode: v1.ReportProduction}))
	return subscription
}

func TestPublicationIsResumedAfterAShortTakeover(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		relay.returnAfterTakeover(frames, announcements, 1, 3)
		stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		require.EqualValues(t, 1, request.Options.StartGroup)
		relay.confirmReport(stream, firstID, 1)
		relay.sendGroup(request, 0, "first", "missed")
		require.Equal(t, []Frame{{firstID, 0, 1, []byte("missed"), false}}, frames.takeItems())
	})
}

func TestCompletionFailsIfAProductionEndedWithMissedGroupsDuringATakeover(t *testing.T) {
	for startGroup, expectedError := range map[uint64]error{1: nil, 3: ErrFramesMissing} {
		runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
			relay.completeTrack(relay.returnAfterTakeover(frames, announcements, 2, startGroup))
			require.ErrorIs(t, <-frames.result, expectedError, "start group option %d", startGroup)
		})
	}
}
