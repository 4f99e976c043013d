//go:build interop

package moqrelay

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

// The first viewer leaves, although the others share its tunnel.
func TestViewersAtAnExternalRelayShareOneCopyFromTheOrigin(t *testing.T) {
	t.Parallel()
	const viewerCount, frameBytes = 8, 5000
	m := startMesh(t, lan, "a-O-c")
	source := m.dialClient("a")
	var isComplete atomic.Bool
	var frameCount atomic.Int64
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) (err error) {
		for ticks := time.Tick(20 * time.Millisecond); err == nil && !isComplete.Load(); <-ticks {
			err = track.WriteFrame(make([]byte, frameBytes))
			track.FinishGroup()
			frameCount.Add(1)
		}
		return err
	}, "x"))
	first := m.startGroupViewer("O")
	first.waitForFurtherGroups(100) // A log younger than 2 s is sent from its start to each new receiver.
	viewers := []*groupViewer{m.startGroupViewer("c")}
	for range viewerCount {
		viewers = append(viewers, m.startGroupViewer("O"))
	}
	first.cancel()
	viewers[0].waitForFurtherGroups(200)
	isComplete.Store(true)
	for _, viewer := range viewers {
		require.NoError(t, <-viewer.result)
		require.Zero(t, viewer.countMissingGroups())
		_, reports := viewer.getHistory()
		require.Equal(t, []client.Result{client.ResultComplete}, reports)
	}
	peers, err := m.relays["a"].admin.ListPeers(t.Context())
	require.NoError(t, err)
	copyCount := float64(peers[0].Sent.QUICBytes) / float64(frameCount.Load()*frameBytes)
	t.Logf("the origin's link has carried %.2f copies", copyCount)
	require.Less(t, copyCount, 1.5)
}

// The name ends before any viewer can follow its referral.
func TestShortBroadcastReachesEveryViewerBehindAnExternalRelay(t *testing.T) {
	t.Parallel()
	const viewerCount = 4
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "a-B")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var frameCount atomic.Int64
	results := make(chan error, viewerCount)
	for range viewerCount {
		viewer, _ := m.dialClientThroughLink("B")
		go func() { results <- viewer.Subscribe(ctx, "x", "data", func(client.Frame) { frameCount.Add(1) }) }()
	}
	time.Sleep(time.Second) // The viewers follow the name.
	source := m.dialClient("a")
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) error {
		time.AfterFunc(100*time.Millisecond, func() { source.Unpublish("x") })
		return track.WriteFrame([]byte("frame"))
	}, "x"))
	for range viewerCount {
		require.NoError(t, <-results)
	}
	require.EqualValues(t, viewerCount, frameCount.Load())
}
