//go:build linux

package faults_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// The first publisher stays at its relay, so nothing states the end of its track.
func TestViewerFollowsANameThatIsPublishedElsewhereAfterItsOriginHasStopped(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hub := startRelay(t, "hub")
		startOrigin := func(name string) *relayProcess {
			return startRelay(t, name, "--peer", startPath(t, hub.peerAddress, netem.Properties{Delay: 40 * time.Millisecond}).address)
		}
		publishLabel := func(origin *relayProcess, label string) {
			require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(ctx context.Context, track client.TrackWriter) error {
				for ; wait.Sleep(ctx, 100*time.Millisecond); track.FinishGroup() {
					if err := track.WriteFrame([]byte(label)); err != nil {
						return err
					}
				}
				return ctx.Err()
			}, "live/x"))
		}
		first, second := startOrigin("first"), startOrigin("second")
		viewer := dialClient(t, startRelay(t, "edge", "--peer", hub.peerAddress).clientAddress)
		var lastLabel atomic.Value
		go func() {
			_ = viewer.Subscribe(t.Context(), "live/x", "data", func(frame client.Frame) { lastLabel.Store(string(frame.Payload)) })
		}()
		publishLabel(first, "first")
		require.Eventually(t, func() bool { return lastLabel.Load() == "first" }, setupTimeout, pollInterval)
		first.stopProcess(t, syscall.SIGTERM)
		publishLabel(second, "second")
		require.True(t, hostStalls.WaitUntil(time.Now(), maxEndDelay, func() bool { return lastLabel.Load() == "second" }))
	})
}
