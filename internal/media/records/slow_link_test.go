package records

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

var livePreferences = media.Preferences{MaxLatency: 5 * time.Second}

func TestCompletionWaitsForTheBacklogOfASlowLinkAndLeavesNoState(t *testing.T) {
	runForEachLink(t, 10_000, func(t *testing.T, r *route, _ int) {
		getReception := r.subscribeTrack("video", trackShape{frameCount: 200, groupFrameCount: 1, frameBytes: 1000}, livePreferences)
		time.Sleep(time.Minute)
		require.Equal(t, reception{200, media.ResultComplete}, getReception())
		for _, relay := range r.nodes[1:3] {
			var usage int
			relay.loop.Call(func() {
				usage = relay.GetStatistics().TrackCount + relay.GetStatistics().CachedBytes
			})
			require.Zero(t, usage)
		}
	})
}

func TestCompletionWaitsForTheGroupsThatACutHasDelayed(t *testing.T) {
	runForEachLink(t, 0, func(t *testing.T, r *route, linkIndex int) {
		shape := trackShape{frameCount: 30, groupFrameCount: 1, frameBytes: 500, interval: 50 * time.Millisecond}
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(1300 * time.Millisecond)
		r.links[linkIndex].Cut()
		time.Sleep(3 * time.Second)
		r.links[linkIndex].Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, reception{30, media.ResultComplete}, getReception())
	})
}

func TestBlockedLinkLeavesItsBacklogInTheCache(t *testing.T) {
	runForEachLink(t, 0, func(t *testing.T, r *route, linkIndex int) {
		shape := trackShape{frameCount: 500, groupFrameCount: 500, frameBytes: 20_000, interval: 20 * time.Millisecond}
		getReception, loop := r.subscribeTrack("video", shape, media.Preferences{}), r.nodes[linkIndex].loop
		time.Sleep(time.Second)
		r.links[linkIndex].Cut()
		time.Sleep(6*time.Second + shape.interval/2) // At multiples of the interval, a part of the next frame is in the input buffer.
		var heldBytes int
		loop.Call(func() { heldBytes = loop.GetHeldBytes() })
		require.Less(t, heldBytes, 32<<10, "two incoming streams and one outgoing")
		r.links[linkIndex].Heal()
		time.Sleep(20 * time.Second)
		require.Equal(t, reception{500, media.ResultComplete}, getReception())
	})
}

func TestGroupOfACompletedTrackOutlastsTheRetentionBehindTheNewestOne(t *testing.T) {
	runForEachLink(t, 50_000, func(t *testing.T, r *route, _ int) {
		shape := trackShape{frameCount: 200, groupFrameCount: 100, frameBytes: 10_000, interval: 10 * time.Millisecond}
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(time.Minute)
		require.Equal(t, reception{200, media.ResultComplete}, getReception())
	})
}

// The peer QUIC loses half of its packets in this link's short queue, and its retransmissions are outside the driver's order.
func TestBacklogOfCompletedTracksDoesNotStarveALiveTrack(t *testing.T) {
	runWithPeerLink(t, transporttest.NewLink, 100_000, func(t *testing.T, r *route, _ int) {
		shape := trackShape{frameCount: 1000, groupFrameCount: 10, frameBytes: 5000, interval: 100 * time.Millisecond}
		getLiveReception := r.subscribeTrack("live", shape, livePreferences)
		var getters []func() reception
		for index := range 5 {
			shape := trackShape{frameCount: 60, groupFrameCount: 10, frameBytes: 5000}
			getters = append(getters, r.subscribeTrack(fmt.Sprint("completed-", index), shape, livePreferences))
		}
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, getLiveReception().frameCount, 80, "of 100 frames of a live track with half of the link's rate")
		time.Sleep(time.Minute)
		for _, getReception := range getters {
			require.Equal(t, reception{60, media.ResultComplete}, getReception())
		}
	})
}

func TestLinkWithThreeQuartersOfTheRateDeliversMostSingleFrameGroups(t *testing.T) {
	runForEachLink(t, 150_000, func(t *testing.T, r *route, _ int) {
		shape := trackShape{frameCount: 200, groupFrameCount: 1, frameBytes: 50_000, interval: 250 * time.Millisecond}
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(35 * time.Second)
		earlierCount := getReception().frameCount
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, getReception().frameCount-earlierCount, 27, "of 40 frames")
	})
}

func TestLinkWithHalfOfTheRateIsUsedFromTheFirstSeconds(t *testing.T) {
	runForEachLink(t, 250_000, func(t *testing.T, r *route, _ int) {
		shape := trackShape{frameCount: 1000, groupFrameCount: 1, frameBytes: 25_000, interval: 50 * time.Millisecond}
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(8 * time.Second)
		require.Greater(t, getReception().frameCount, 70, "the link can carry 80")
	})
}

func TestViewersPriorityAppliesOnEveryLink(t *testing.T) {
	runForEachLink(t, 250_000, func(t *testing.T, r *route, _ int) {
		shape := trackShape{frameCount: 1000, groupFrameCount: 20, frameBytes: 10_000, interval: 50 * time.Millisecond}
		getLowReception := r.subscribeTrack("low", shape, media.Preferences{Priority: 1})
		getHighReception := r.subscribeTrack("high", shape, media.Preferences{Priority: 2})
		time.Sleep(20 * time.Second)
		require.Greater(t, getHighReception().frameCount, 360, "of 400 frames")
		require.Less(t, getLowReception().frameCount, 130)
	})
}

func TestLargeFrameDelaysNoOtherTrack(t *testing.T) {
	runForEachLink(t, 500_000, func(t *testing.T, r *route, _ int) {
		getLargeReception := r.subscribeTrack("large", trackShape{frameCount: 1, groupFrameCount: 1, frameBytes: 16 << 20}, livePreferences)
		shape := trackShape{frameCount: 500, groupFrameCount: 1, frameBytes: 200, interval: 20 * time.Millisecond}
		getReception := r.subscribeTrack("audio", shape, livePreferences)
		time.Sleep(11 * time.Second)
		require.Equal(t, reception{500, media.ResultComplete}, getReception())
		time.Sleep(time.Minute)
		require.Equal(t, reception{1, media.ResultComplete}, getLargeReception())
	})
}
