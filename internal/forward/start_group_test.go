package forward

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestStartGroupForWhichAnExternalRelayWaitsStopsNoOtherSubscriber(t *testing.T) {
	for name, newestSequence := range map[string]uint64{"start lies ahead": 7, "first group is late": 1005} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				relay := newRelay(t)
				source := routeToScriptedSource(t, relay, externalConfig)
				subscribeAsClient(t, relay, v1.Options{StartGroup: 1000 + 1})
				source.acceptRequest()
				recorder := startViewer(t, relay)
				defer time.AfterFunc(5*time.Second, func() { source.session.Close(0, "no further SUBSCRIBE") }).Stop()
				source.acceptRequest()
				require.Zero(t, source.request.Options.StartGroup)
				source.sendGroups(200*time.Millisecond, newestSequence)
				require.Len(t, recorder.getFrames(), 1)
				if newestSequence > 1000 {
					source.acceptRequest()
					require.EqualValues(t, 1000+1, source.request.Options.StartGroup)
				}
			})
		})
	}
}

func TestGroupsBetweenTheStartGroupAndTheTracksFirstAreReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		stream := subscribeAsClient(t, relay, v1.Options{StartGroup: 2 + 1})
		source.acceptRequest()
		source.sendGroups(100*time.Millisecond, 14, 13, 15)
		requireResponses(t, stream, newOK(2+1, firstPublication), newDrop(2, 12))
	})
}

func TestBackfillOverASlowPeerLinkDoesNotDelayLiveFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{frameBytes: 10_000}
		nodes := buildSlowRoute(t, source.produceFrames, 1, 250_000)
		startViewer(t, nodes[1])
		advanceTime(12 * time.Second)
		recorder := nodes[3].startRecorder()
		advanceTime(1200 * time.Millisecond)
		subscribeAsClient(t, nodes[2], v1.Options{StartGroup: 0 + 1})
		for range 10 {
			advanceTime(time.Second)
			numbers := recorder.getSortedNumbers()
			require.InDelta(t, source.frameCount.Load(), int(numbers[0])+len(numbers), 6)
		}
	})
}

func TestFINOfASubscriberWithoutADeliveryReportFollowsTheGroupsThatACutHasDelayed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, relay := &finiteSource{frameCount: 30, groupFrameCount: 1, frameBytes: 500, interval: 50 * time.Millisecond}, newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), relay)
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
		relay.serveSession(link.Listener, SessionConfig{})
		var groupCount atomic.Int64
		go readGroups(link.Dialer, func(v1.Group, io.Reader) { groupCount.Add(1) })
		time.AfterFunc(1100*time.Millisecond, link.Cut)
		time.AfterFunc(4*time.Second, link.Heal)
		_, err := io.ReadAll(sendSubscribe(t, link.Dialer, 0, v1.Options{}))
		require.NoError(t, err)
		require.EqualValues(t, source.frameCount, groupCount.Load())
	})
}

// The relays of earlier releases never set the ordered flag.
func TestPeerThatRequestsNoDeliveryReportGetsNone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		buildRoute(newPublisher(t, (&finiteSource{frameCount: 3, groupFrameCount: 1}).produceFrames), relay)
		_, peer := relay.connectScriptedClient(SessionConfig{IsRelay: true, IsPeer: true}, transporttest.Options{})
		requireResponsesAndFIN(t, sendSubscribe(t, peer, 1, v1.Options{MaxLatencyMilliseconds: firstPublication}), newOK(0+1, firstPublication))
	})
}
