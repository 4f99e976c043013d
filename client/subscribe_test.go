package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
