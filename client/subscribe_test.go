package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
