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
)

// The other route carries half of the media's 1.6 Mbit/s, like a link in slow start.
func TestDrainingTransitRelayDeliversWhileTheOtherRouteIsBehind(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	transit := startRelay(t, "transit", "--peer", origin.peerAddress)
	slowPath := startPath(t, origin.peerAddress, netem.Properties{Delay: 50 * time.Millisecond, MbitPerSecond: 0.8})
	edge := startRelay(t, "edge", "--peer", transit.peerAddress, "--peer", slowPath.address, "--backup-peer", "origin")
	edge.waitForLinks(t, 2)
	transit.waitForLinks(t, 2)
	var writtenCount, frameCount atomic.Int64
	require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(ctx context.Context, track client.TrackWriter) error {
		return newPeriodicProducer(make([]byte, 4000))(ctx, countingWriter{track, &writtenCount})
	}, "live/a"))
	viewer := dialClient(t, edge.clientAddress)
	go func() { _ = viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) { frameCount.Add(1) }) }()
	require.Eventually(t, func() bool { return frameCount.Load() >= 50 }, setupTimeout, pollInterval)

	frameCount.Store(0)
	writtenCount.Store(0)
	startTime := time.Now()
	transit.stopProcess(t, syscall.SIGTERM)
	if transit.WaitForLog(t, `msg=drained peer_subscriptions=(\d+)`)[0] == "0" {
		// A pause of the publisher or the transit relay has let the other route catch up, so the edge has left.
		// TestOldRouteDeliversUntilTheNewOneHasCaughtUp requires in virtual time that it stays until then.
		return
	}
	// At 50 frames a second, these two limits require over 125 frames.
	require.Greater(t, time.Since(startTime), 3800*time.Millisecond, "duration of the drain")
	require.Greater(t, frameCount.Load(), 2*writtenCount.Load()/3, "frames during the drain, of %d", writtenCount.Load())
}

type countingWriter struct {
	client.TrackWriter
	frameCount *atomic.Int64
}

func (w countingWriter) WriteFrame(payload []byte) error {
	w.frameCount.Add(1)
	return w.TrackWriter.WriteFrame(payload)
}
