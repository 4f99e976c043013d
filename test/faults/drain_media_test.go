//go:build linux

package faults_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// The other route carries half of the media's 1.6 Mbit/s, like a link in slow start.
func TestDrainingTransitRelayDeliversWhileTheOtherRouteIsBehind(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		transit := startRelay(t, "transit", "--peer", origin.peerAddress)
		slowPath := startPath(t, origin.peerAddress, netem.Properties{Delay: 50 * time.Millisecond, MbitPerSecond: 0.8})
		edge := startRelay(t, "edge", "--peer", transit.peerAddress, "--peer", slowPath.address, "--backup-peer", "origin")
		edge.waitForLinks(t, 2)
		transit.waitForLinks(t, 2)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(newPeriodicProducer(make([]byte, 4000)), "live/a"))
		var frameCount atomic.Int64
		viewer := dialClient(t, edge.clientAddress)
		go func() { _ = viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) { frameCount.Add(1) }) }()
		require.Eventually(t, func() bool { return frameCount.Load() >= 50 }, setupTimeout, pollInterval)

		frameCount.Store(0)
		transit.stopProcess(t, syscall.SIGTERM)
		require.Greater(t, frameCount.Load(), int64(125), "frames during the drain, at 50 a second")
	})
}
