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
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// processStartDuration is that of a service manager on a busy host.
const processStartDuration = 2 * time.Second

// requireContinuation drains and restarts origin, whose publisher holds the only name of recorder. That name must not end.
// The restart takes processStartDuration, and its new links and sessions need the rest of the lease.
func requireContinuation(t *testing.T, origin *relayProcess, recorder *eventRecorder) {
	t.Helper()
	recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	drainTime := time.Now()
	origin.stopProcess(t, syscall.SIGTERM)
	time.Sleep(processStartDuration)
	origin.startProcess(t)
	time.Sleep(maxEndDelay) // The lease of the previous process has then expired.
	require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts(), "the drain began at %v; events: %v", drainTime, recorder.listEvents())
}

func TestViewersThatLeaveDuringADrainCauseNoGapForAPublisherThatStays(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		origin := startRelay(t, "origin", "--peer", startPath(t, edge.peerAddress, netem.Properties{Delay: 20 * time.Millisecond}).address)
		origin.waitForLinks(t, 1)
		publisher, viewer := dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress)
		defer publisher.Close()
		names := generateNames("live", 8)
		var cancelSubscriptions []context.CancelFunc
		for _, name := range names {
			require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("frame")), name))
			ctx, cancel := context.WithCancel(t.Context())
			cancelSubscriptions = append(cancelSubscriptions, cancel)
			var hasFrame atomic.Bool
			go func() { _ = viewer.Subscribe(ctx, name, "video", func(client.Frame) { hasFrame.Store(true) }) }()
			require.Eventually(t, hasFrame.Load, setupTimeout, pollInterval)
		}
		recorder := recordWatch(t, viewer, names[0])
		for index, cancel := range cancelSubscriptions {
			time.AfterFunc(time.Second+time.Duration(index)*500*time.Millisecond, cancel)
		}
		requireContinuation(t, origin, recorder)
	})
}

func TestDrainAndRestartBehindALongLinkCauseNoGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		origin := startRelay(t, "origin", "--peer", startPath(t, edge.peerAddress, netem.Properties{Delay: 250 * time.Millisecond}).address)
		edge.waitForLinks(t, 1)
		publisher := dialClient(t, origin.clientAddress)
		defer publisher.Close() // After the exit of its relay, Close would wait for 15 s.
		require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("frame")), "x"))
		viewer := dialClient(t, edge.clientAddress)
		go func() { _ = viewer.Subscribe(t.Context(), "x", "video", func(client.Frame) {}) }()
		requireContinuation(t, origin, recordWatch(t, viewer, ""))
	})
}

func TestDrainDoesNotLeaveAClientAtAnIsolatedRelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		path := startPath(t, origin.peerAddress, netem.Properties{})
		draining, isolated := startRelay(t, "draining", "--peer", origin.peerAddress), startRelay(t, "isolated", "--peer", path.address)
		origin.waitForLinks(t, 2)
		path.setProperties(netem.Properties{IsCut: true})
		require.Eventually(t, func() bool {
			status, err := isolated.getStatusSource().GetStatus(t.Context())
			return err == nil && status.State == admin.StateIsolated
		}, setupTimeout, pollInterval)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, "x"))
		recordWatch(t, dialClient(t, isolated.clientAddress, origin.clientAddress), "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
		recorder := recordWatch(t, dialClient(t, draining.clientAddress, isolated.clientAddress, origin.clientAddress), "")
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)

		require.NoError(t, draining.Signal(syscall.SIGTERM))
		time.Sleep(maxEndDelay + time.Second)
		require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
	})
}

func TestDrainAndRestartCauseNoGapForADistantPublisher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		properties := netem.Properties{Delay: 150 * time.Millisecond}
		edge := startRelay(t, "edge")
		origin := startRelay(t, "origin", "--peer", startPath(t, edge.peerAddress, properties).address)
		publisher := dialClient(t, startMultiFlowPath(t, origin.clientAddress, properties).address)
		require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("frame")), "x"))
		defer publisher.Close()
		viewer := dialClient(t, edge.clientAddress)
		startSubscriptionWithFrame(t, viewer, "x")
		requireContinuation(t, origin, recordWatch(t, viewer, ""))
	})
}
