//go:build linux

package faults_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPublisherAndWatchThatFailOverAfterACrashSeeNoRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := startRelay(t, "next")
		origin := startRelay(t, "origin", "--peer", next.peerAddress)
		origin.waitForLinks(t, 1)
		require.NoError(t, dialClient(t, origin.clientAddress, next.clientAddress).Publish(nil, "x"))
		recorders := []*eventRecorder{
			recordWatch(t, dialClient(t, origin.clientAddress, next.clientAddress), ""),
			recordAnnouncements(t, dialSession(t, next.clientAddress, nil)),
		}
		for _, recorder := range recorders {
			recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
		}
		origin.stopProcess(t, syscall.SIGKILL)
		origin.startProcess(t)
		time.Sleep(maxEndDelay)
		for _, recorder := range recorders {
			require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
		}
	})
}

func TestStandbyThatLeavesADrainingRelayStaysOneAndStartsInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		draining := startRelay(t, "draining", "--peer", edge.peerAddress)
		draining.waitForLinks(t, 1)
		recorder, primary := recordWatch(t, dialClient(t, edge.clientAddress), ""), dialClient(t, edge.clientAddress)
		require.NoError(t, dialClient(t, draining.clientAddress, edge.clientAddress).Publish(nil, "x"))
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
		require.NoError(t, primary.Publish(nil, "x"))
		recorder.waitForCounts(t, eventCounts{startCount: 2, endCount: 1}, setupTimeout)

		require.NoError(t, draining.Signal(syscall.SIGTERM))
		time.Sleep(400 * time.Millisecond)
		primary.Close()
		time.Sleep(maxStartDelay)
		require.Equal(t, eventCounts{startCount: 3, endCount: 2}, recorder.getCounts())
	})
}
