//go:build linux

package faults_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// The restarted relay is on the fastest path again before the slower one has taken over, and knows nothing of the publication.
func TestTransitRelayThatHasJustStartedPassesLastFrames(t *testing.T) {
	t.Parallel()
	origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
	transit := startRelay(t, "transit", "--peer", origin.peerAddress, "--peer", edge.peerAddress)
	slowPath := startPath(t, origin.peerAddress, netem.Properties{Delay: 50 * time.Millisecond})
	startRelay(t, "slower", "--peer", slowPath.address, "--peer", edge.peerAddress)
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	pipeline.finishInputDuringRestart(t, transit, syscall.SIGKILL)
	pipeline.waitForEveryLine(t)
}
