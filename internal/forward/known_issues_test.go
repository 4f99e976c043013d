package forward

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func expectFailureInVirtualTime(t *testing.T, findViolation func(t *testing.T) error) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) { violation = findViolation(t) })
	testsupport.ExpectFailure(t, violation)
}

func (r *recorder) checkFrameCount(t *testing.T, expectedCount int) error {
	actualCount := len(r.getFrames())
	require.Positive(t, actualCount)
	if actualCount != expectedCount {
		return fmt.Errorf("the subscriber has %d frames, expected %d; results: %v", actualCount, expectedCount, r.getResults())
	}
	return nil
}

// A draining origin withdraws the route of a publisher that has no other relay.
func TestLastFramesInATransitRelaySurviveTheDrainOfTheOrigin(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		source := &finiteSource{frameCount: 100, groupFrameCount: 10, frameBytes: 1000}
		origin, transit, edge := newRelay(t), newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), origin, transit)
		connectSlowly(transit, edge, 10_000)
		edge.routeThrough(transit, firstPublication)
		recorder := edge.startRecorder()
		advanceTime(2 * time.Second)
		for _, relay := range []*node{origin, transit, edge} {
			relay.setRoute(Route{})
		}
		advanceTime(time.Minute)
		return recorder.checkFrameCount(t, source.frameCount)
	})
}

func TestLastFramesOnASlowLinkSurviveTheNextPublication(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		source := &finiteSource{frameCount: 30, groupFrameCount: 30, frameBytes: 1000}
		nodes := buildSlowRoute(t, source.produceWithoutCompletion, 2, 10_000)
		recorder := nodes[3].startRecorder()
		advanceTime(500 * time.Millisecond)
		endPublication(nodes...)
		advanceTime(frameInterval)
		for index, n := range nodes[1:] {
			n.routeThrough(nodes[index], secondPublication)
		}
		advanceTime(time.Minute)
		return recorder.checkFrameCount(t, source.frameCount)
	})
}

func TestBackfillCompletesOnAPeerLinkWithLittleSpareCapacity(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: frameInterval}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		connectSlowly(d.origin, d.edge, 108_000)
		recorder := d.viewer.startRecorder()
		advanceTime(4 * time.Second)
		d.transitDownstreamLink.Cut()
		advanceTime(2300 * time.Millisecond)
		d.edge.routeThrough(d.origin, firstPublication)
		advanceTime(time.Minute)
		return recorder.checkFrameCount(t, source.frameCount)
	})
}

func TestBacklogOfCompletedTracksDoesNotStarveALiveTrack(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		nodes := buildSlowRoute(t, func(ctx context.Context, track *TrackWriter) error {
			if track.GetTrackName() == trackName {
				return (&counterSource{frameBytes: 5000}).produceFrames(ctx, track)
			}
			return (&finiteSource{frameCount: 60, groupFrameCount: 10, frameBytes: 5000}).produceFrames(ctx, track)
		}, 1, 100_000)
		recorder := nodes[3].startRecorder()
		defer recorder.Close()
		for index := range 5 {
			nodes[3].subscribeSlowly(fmt.Sprint("completed-", index), 0)
		}
		advanceTime(10 * time.Second)
		require.NotEmpty(t, recorder.getFrames())
		if frameCount := len(recorder.getFrames()); frameCount < 80 {
			return fmt.Errorf("a live track with half of the link's rate delivered %d of 100 frames", frameCount)
		}
		return nil
	})
}

func TestFailoverDoesNotJoinTwoProductionsOfACompletedTrack(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		const frameCount = 50
		origin, fallback, viewer := newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			return (&finiteSource{frameCount: frameCount, groupFrameCount: 10, interval: frameInterval}).produceFrames(ctx, track)
		}), origin, newRelay(t), viewer)
		buildRoute(origin, fallback)
		recorder := viewer.startRecorder()
		advanceTime(4850 * time.Millisecond)
		links[1].Cut()
		links[2].Cut()
		advanceTime(time.Second)
		startViewer(t, fallback)
		advanceTime(time.Second)
		buildRoute(fallback, viewer)
		advanceTime(time.Minute)
		return recorder.checkFrameCount(t, frameCount)
	})
}

func TestRefusalOfAnAnswerForAReplacedPublicationIsNoDeliveryFailure(t *testing.T) {
	expectFailureInVirtualTime(t, func(t *testing.T) error {
		publisher, relay := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t)
		var deliveryError atomic.Pointer[error]
		deliveryError.Store(new(error))
		publisher.OnUndelivered = func(err error) { deliveryError.Store(&err) }
		buildRoute(publisher, relay)
		defer startViewer(t, relay).Close()
		advanceTime(3 * linkDelay / 2) // The relay's SUBSCRIBE is in flight.
		relay.routeThrough(publisher, secondPublication)
		advanceTime(time.Minute)
		return *deliveryError.Load()
	})
}
