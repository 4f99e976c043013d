package forward

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackfillCompletesOnAPeerLinkWithLittleSpareCapacity(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: frameInterval}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		connectSlowly(d.origin, d.edge, 108_000)
		recorder := d.viewer.startRecorder()
		advanceTime(4 * time.Second)
		d.transitDownstreamLink.Cut()
		advanceTime(2300 * time.Millisecond)
		d.edge.routeThrough(d.origin, firstPublication)
		advanceTime(time.Minute)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestBacklogOfCompletedTracksDoesNotStarveALiveTrack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes := buildSlowRoute(t, func(ctx context.Context, track *TrackWriter) error {
			if track.GetTrackName() == trackName {
				return (&counterSource{frameBytes: 5000}).produceFrames(ctx, track)
			}
			return (&finiteSource{frameCount: 60, groupFrameCount: 10, frameBytes: 5000}).produceFrames(ctx, track)
		}, 1, 100_000)
		recorder := nodes[3].startRecorder()
		defer recorder.Close()
		var results []chan error
		for index := range 5 {
			_, result := nodes[3].subscribeSlowly(fmt.Sprint("completed-", index), 0)
			results = append(results, result)
		}
		advanceTime(10 * time.Second)
		require.GreaterOrEqual(t, len(recorder.getFrames()), 80, "of 100 frames of a live track with half of the link's rate")
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestGroupOfACompletedTrackOutlastsTheCacheDurationBehindTheNewestOne(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source := &finiteSource{frameCount: 200, groupFrameCount: 100, frameBytes: 10_000, interval: 10 * time.Millisecond}
		recorder := buildSlowRoute(t, source.produceFrames, linkIndex, 50_000)[3].startRecorder()
		advanceTime(time.Minute)
		recorder.requireCompletion(t, source.frameCount)
	})
}
