package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestPublicationThatReturnsBehindAnUnfinishedBacklogIsReceived(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
		restartBroadcast := func(subscription transport.Stream) {
			relay.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: 1, ErrorCode: v1.ReportLeaving}))
			relay.send(announcements, encodeEnded(""))
			relay.send(announcements, encodeActive("", secondID))
		}
		restartBroadcast(subscription)
		shortRun := relay.serveReportedGroup(secondID, 0, "short run")
		restartBroadcast(shortRun)
		relay.send(shortRun, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: 1, ErrorCode: v1.ReportPublisherLeft}))
		require.NoError(t, shortRun.Close())
		live, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		relay.confirmReport(live, secondID, 0)
		require.NoError(t, relay.sendGroup(request, 0, "live").Close())
		advanceTime(6 * time.Second)
		require.Equal(t, []Frame{{secondID, 0, 0, []byte("short run"), false, true}, {secondID, 0, 0, []byte("live"), false, true}}, frames.takeItems())

		relay.completeTrack(live, request, 1)
		require.ErrorIs(t, <-frames.result, ErrFramesMissing, "the backlog of the first run has never arrived")
	})
}
