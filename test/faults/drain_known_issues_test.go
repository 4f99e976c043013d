//go:build linux

package faults_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestStandbyAtADrainingRelayStartsInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		draining := startRelay(t, "draining", "--peer", edge.peerAddress)
		recorder, primary := recordWatch(t, dialClient(t, edge.clientAddress), ""), dialClient(t, edge.clientAddress)
		require.NoError(t, dialClient(t, draining.clientAddress).Publish(nil, "x"))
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

func TestDrainingOriginPassesAnEndToThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		edge := newRelay("edge")
		edge.executablePath = releasePath
		edge.startProcess(t)
		origin := startRelay(t, "origin", "--peer", startPath(t, edge.peerAddress, netem.Properties{Delay: 70 * time.Millisecond}).address)
		publisher, viewer := dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(newPeriodicProducer([]byte("frame")), "other"))
		require.NoError(t, publisher.Publish(nil, "x"))
		go func() { _ = viewer.Subscribe(t.Context(), "other", "video", func(client.Frame) {}) }()
		recorder := recordWatch(t, viewer, "x")
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)

		require.NoError(t, origin.Signal(syscall.SIGTERM))
		time.Sleep(2 * time.Second)
		publisher.Close()
		time.Sleep(time.Second)
		var violation error
		if counts := recorder.getCounts(); counts.endCount == 0 {
			violation = fmt.Errorf("the counts are %+v 1 s after the publisher has left, expected an end", counts)
		}
		require.NoError(t, violation)
	})
}

// The table takes 10 s on the link to the next relay, whose lease reports wait behind it.
func TestWatchThatADrainMovesToASlowLinkEndsNothing(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		origin, names := startRelay(t, "origin"), generateNames("live", 400)
		for index := range names {
			names[index] += strings.Repeat("x", 500) // The stream would compress a common prefix.
		}
		draining := startRelay(t, "draining", "--peer", origin.peerAddress)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, names...))
		slowPath := startPath(t, origin.clientAddress, netem.Properties{Delay: 40 * time.Millisecond, MbitPerSecond: 0.16})
		recorder := recordWatch(t, dialClient(t, draining.clientAddress, slowPath.address), "")
		recorder.waitForCounts(t, eventCounts{startCount: len(names)}, setupTimeout)

		draining.stopProcess(t, syscall.SIGTERM)
		violation = recorder.checkNoEnd()
	})
	testsupport.ExpectIntermittentFailure(t, violation)
}
