package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestWatchStartsInTimeAfterAnOutageAtARelayWithoutLeases(t *testing.T) {
	var violation error
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptAnnounceStream(""), encodeActive("live", firstID))
		relay.restartAfter(3 * time.Second)
		announcements := relay.acceptAnnounceStream("")
		require.Equal(t, []Event{{"live", true, firstID}, {"live", false, firstID}}, events.takeItems())
		relay.send(announcements, encodeActive("live", firstID))
		if advanceTime(3 * time.Second); len(events.takeItems()) == 0 {
			violation = errors.New("the name has not started 3 s after its announcement")
			advanceTime(5 * time.Second)
			require.Equal(t, []Event{{"live", true, firstID}}, events.takeItems())
		}
	})
	testsupport.ExpectFailure(t, violation)
}
