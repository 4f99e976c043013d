package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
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

// The two ends stand for relays of 0.3 or of another implementation, which have no block.
func TestBlockAtTheOnlyTransitRelayHidesTheName(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMixes["v2"].startRelays(t, "origin", "transit", "edge")
		relays[1].setBlockedNames("blocked")
		linkPath(t, relays...)
		watcher := relays[2].observeAll()
		relays[0].publishNames("frame", "blocked")
		relays[0].publishNames("frame", "free")
		watcher.waitForEvents("free", active)
		time.Sleep(time.Second)
		var violation error
		if events := watcher.getEvents("blocked"); len(events) > 0 {
			violation = fmt.Errorf("the blocked name has the events %v", events)
		}
		testsupport.ExpectFailure(t, violation)
	})
}
