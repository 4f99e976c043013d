package forward

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// subscribeToSmallGroups subscribes viewer to ten tracks of 50 groups a second that last for duration.
func subscribeToSmallGroups(t *testing.T, origin, viewer *node, duration time.Duration) (results []chan error) {
	const interval = 20 * time.Millisecond
	origin.MaxMemoryBytes = 8 << 20
	buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
		return (&finiteSource{frameCount: int(duration / interval), groupFrameCount: 1, interval: interval}).produceFrames(ctx, track)
	}), origin)
	for index := range 10 {
		_, result := viewer.subscribeSlowly(fmt.Sprint(index), 0)
		results = append(results, result)
	}
	return results
}

func TestBackfillOfSmallGroupsNeedsNoMemoryForAStreamEach(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		results := subscribeToSmallGroups(t, d.origin, d.viewer, 4*time.Second)
		advanceTime(time.Second)
		d.transitDownstreamLink.Cut()
		advanceTime(2 * time.Second)
		d.edge.routeThrough(d.standby, firstPublication)
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestSlowPeerLeavesOverheadCapacityToOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, edge := newRelay(t), newRelay(t)
		connectSlowly(origin, edge, 500)
		edge.routeThrough(origin, firstPublication)
		subscribeToSmallGroups(t, origin, edge, 10*time.Second)
		for range 9 {
			advanceTime(time.Second)
			require.True(t, origin.hasOverheadCapacity())
		}
	})
}

func TestSubscriptionsUpToTheMemoryLimitLeaveRoomForTheGroupsOfOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &finiteSource{frameCount: 50, groupFrameCount: 1, frameBytes: 100, interval: 20 * time.Millisecond}
		nodes := buildSlowRoute(t, source.produceFrames, 2, 4000)
		nodes[2].MaxMemoryBytes = 8 << 20
		recorder := nodes[3].startRecorder()
		advanceTime(200 * time.Millisecond)
		nodes[2].overheadBytes.Add(nodes[2].getOverheadLimit())
		advanceTime(10 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestRetainedTracksOfAnEndedPublicationDisplaceNoSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes := buildSlowRoute(t, (&counterSource{}).produceFrames, 0, 1_000_000)
		nodes[3].startRecorder()
		advanceTime(time.Second)
		endPublication(nodes...)
		advanceTime(time.Second)
		require.Equal(t, 1, nodes[1].CountTracks())
		require.Zero(t, nodes[1].overheadBytes.Load())
		advanceTime(endedTrackRetention)
		require.Zero(t, nodes[1].GetStatistics().MemoryBytes)
	})
}
