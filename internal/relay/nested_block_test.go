package relay_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// The publisher announces only "live", and so serves the namespace "live/pirated" as nested tracks.
func TestBlockBelowAnAnnouncedNameStopsItsTracks(t *testing.T) {
	runVirtualCases(t, map[string]int{"origin": 0, "transit": 1, "edge": 2}, func(t *testing.T, blockingIndex int) {
		relays := versionMixes["alternating"].startRelays(t, "origin", "transit", "edge")
		origin, edge, blocking := relays[0], relays[2], relays[blockingIndex]
		linkPath(t, relays...)
		origin.publishNames("frame", "live")
		edge.observeAll().waitForActiveCount(1)
		subscribeNested := func(r *testRelay, suffix string) *receiver {
			return connectClient(t, r.GetClientAddress()).subscribeTrack("live", media.NestTrackName(suffix, "video"))
		}
		blocked, sibling := subscribeNested(edge, "pirated/hd"), subscribeNested(edge, "pirated-not")
		moqtViewer := edge.connectMoQT(t, moqt.Draft22).subscribeVideo("live/pirated", moqt.Parameters{})
		moqtViewer.expectMessage(moqt.TypeSubscribeOK)
		blocked.waitForFrames("frame")

		blocking.setBlockedNames("live/pirated")
		refusal := describeReset(transport.CodeUnauthorized)
		assert.Equal(t, refusal, describeError(blocked.waitForEnd()))
		assert.Equal(t, refusal, describeError(subscribeNested(blocking, "pirated").waitForEnd()))
		moqtViewer.expectEnd(moqt.TypePublishDone, moqt.DoneUnauthorized)
		sibling.waitForFrames("frame")
	})
}
