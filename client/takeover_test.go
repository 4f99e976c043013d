package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestPublicationIsResumedAfterAShortTakeover(t *testing.T) {
	var violation error
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		const otherPublishersProduction = 1 << 20
		relay.send(announcements, encodeEnded(""), encodeActive("", secondID))
		subscription := relay.serveReportedGroup(secondID, otherPublishersProduction, "other")
		advanceTime(time.Second)
		require.Len(t, frames.takeItems(), 1)
		relay.reportDeparture(announcements, subscription, secondID)
		relay.send(announcements, encodeActive("", firstID))
		if _, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe); request.Options.StartGroup == 0 {
			violation = errors.New("the subscription starts at the newest group, after those that were written during the takeover")
		}
	})
	testsupport.ExpectFailure(t, violation)
}
