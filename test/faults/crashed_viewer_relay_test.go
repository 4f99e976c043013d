//go:build linux

package faults_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The track exceeds its cache, so the origin waits for the crashed relay's subscription.
func TestShutdownSucceedsAfterAViewerHasLeftItsCrashedRelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		edge, fallback := startRelay(t, "edge", "--peer", origin.peerAddress), startRelay(t, "fallback", "--peer", origin.peerAddress)
		publisher, viewer := dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress, fallback.clientAddress)
		require.NoError(t, publisher.Publish(newPeriodicProducer(make([]byte, 60_000)), "live"))
		var frameCount atomic.Int64
		go func() { _ = viewer.Subscribe(t.Context(), "live", "data", func(client.Frame) { frameCount.Add(1) }) }()
		time.Sleep(8 * time.Second)
		edge.stopProcess(t, syscall.SIGKILL)
		time.Sleep(7 * time.Second)
		require.Greater(t, frameCount.Load(), int64(700), "the viewer has not failed over")
		testsupport.ExpectFailure(t, publisher.Shutdown(t.Context()))
	})
}
