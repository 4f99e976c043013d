//go:build linux

package faults_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The backlog takes 10 s on the origin's link, so it outlasts the default duration of a drain.
func TestDrainingOriginDeliversItsBacklogThroughThePreviousRelease(t *testing.T) {
	const frameCount = 250
	releasePath := testsupport.BuildRelease(t)
	t.Parallel()
	origin := startRelay(t, "origin")
	transit := newRelay("transit", "--peer", startPath(t, origin.peerAddress, slowLink).address)
	transit.executablePath = releasePath
	transit.startProcess(t)
	edge, publisher := startRelay(t, "edge", "--peer", transit.peerAddress), dialClient(t, origin.clientAddress)
	waitForResult := startBurstTransfer(t, publisher, dialClient(t, edge.clientAddress), frameCount)
	require.NoError(t, publisher.Shutdown(t.Context()))
	origin.stopProcess(t, syscall.SIGTERM)
	receivedCount, err := waitForResult()
	require.NoError(t, err)
	require.EqualValues(t, frameCount, receivedCount)
}
