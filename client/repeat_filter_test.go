package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A publisher at an external relay keeps its ID for a new broadcast of a name, and numbers its groups from 0 again.
func TestReturningPublicationRepeatsOnlyAGroupWhosePayloadsDiffer(t *testing.T) {
	for returned, expected := range map[string]string{"a b c d": "d", "a b x": "a? b? x?", "x y": "x? y?"} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			relay.serveGroup(0, "a", "b", "c")
			relay.send(announcements, encodeEnded(""))
			advanceTime(time.Minute)
			require.Len(t, frames.takeItems(), 3)
			relay.send(announcements, encodeActive("", firstID))
			relay.serveGroup(0, strings.Fields(returned)...)
			var payloads []string
			for _, frame := range frames.takeItems() {
				if payloads = append(payloads, string(frame.Payload)); frame.MayBeRepeated {
					payloads[len(payloads)-1] += "?"
				}
			}
			require.Equal(t, strings.Fields(expected), payloads)
		})
	}
}
