package records

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func TestBackfillCompletesOnAPeerLinkWithLittleSpareCapacity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := buildRoute(t, transporttest.NewLink, 1, 108_000)
		shape := trackShape{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: 100 * time.Millisecond}
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(4 * time.Second)
		r.links[1].Cut()
		time.Sleep(2300 * time.Millisecond)
		r.links[1].Heal()
		time.Sleep(time.Minute)
		require.Equal(t, reception{400, media.ResultComplete}, getReception())
	})
}

// addIdleViewer subscribes a node to a track, and takes no event.
func (n *testNode) addIdleViewer(config media.ViewerConfig) {
	config.Track, config.OnReady = media.Track{Broadcast: broadcastName, Name: "video"}, func() {}
	n.loop.Call(func() { n.AddViewer(config).SetAnnounced(publication) })
}

func TestBackfillOverASlowPeerLinkDoesNotDelayLiveFrames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := buildRoute(t, transporttest.NewLink, 1, 250_000)
		shape := trackShape{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: 100 * time.Millisecond}
		r.nodes[0].loop.Call(func() { r.tracks["video"] = shape })
		r.nodes[1].addIdleViewer(media.ViewerConfig{})
		time.Sleep(12100 * time.Millisecond) // The newest group has had one frame.
		getReception := r.subscribeTrack("video", shape, livePreferences)
		time.Sleep(1200 * time.Millisecond)
		r.nodes[2].addIdleViewer(media.ViewerConfig{HasStart: true})
		for second := 1; second <= 10; second++ {
			time.Sleep(time.Second)
			require.InDelta(t, 13+10*second, getReception().frameCount, 6)
		}
	})
}

func TestSlowViewerOfAnOrderedLogGetsTheFramesThatItsRelayHasEvicted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := buildRoute(t, transporttest.NewLink, 2, 50_000)
		r.nodes[2].loop.Call(func() { r.nodes[2].SetMaxBytes(200_000) })
		shape := trackShape{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: 100 * time.Millisecond, isOrdered: true}
		getReception := r.subscribeTrack("video", shape, media.Preferences{})
		time.Sleep(12 * time.Second)
		require.Greater(t, getReception().frameCount, 45, "of 60 frames that the link can carry")
	})
}
