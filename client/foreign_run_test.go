package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The Ended of a foreign publication has no ID, and the name returns with the same one. Only the delivery report states the departure.
func TestRunAfterAReportedDepartureIsPassedDespiteEqualIDAndContent(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		for run := range 3 {
			relay.send(announcements, encodeActive("", firstID))
			subscription, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			relay.confirmReport(subscription, firstID, 0)
			require.NoError(t, relay.sendGroup(request, 0, "catalog").Close())
			require.Equal(t, []Frame{{PublicationID: firstID, Payload: []byte("catalog"), MayBeRepeated: run > 0}}, frames.takeItems(), "run %d", run)
			relay.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: 1, ErrorCode: v1.ReportPublisherLeft}))
			require.NoError(t, subscription.Close())
			relay.send(announcements, encodeEnded(""))
			advanceTime(8 * time.Second)
		}
	})
}
