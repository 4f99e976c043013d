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
		endWithBacklog := func(subscription transport.Stream) {
			relay.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: 1, ErrorCode: v1.ReportLeaving}))
			relay.send(announcements, encodeEnded(""))
			relay.send(announcements, encodeActive("", secondID))
		}
		endWithBacklog(subscription)
		endWithBacklog(relay.serveReportedGroup(secondID, 0, "short run"))
		live, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		relay.confirmReport(live, secondID, 0)
		require.NoError(t, relay.sendGroup(request, 0, "live").Close())
		advanceTime(6 * time.Second)
		require.Equal(t, []Frame{{PublicationID: secondID, Payload: []byte("live")}}, frames.takeItems())

		relay.send(live, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: 1, ErrorCode: v1.ReportCompleted}))
		require.NoError(t, live.Close())
		require.ErrorIs(t, <-frames.result, ErrFramesMissing, "the frame of the short run was discarded")
	})
}
