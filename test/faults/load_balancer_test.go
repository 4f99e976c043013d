//go:build linux

package faults_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientPassesAStoppedBackendOfItsOnlyAddress(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		runVirtualSubtest(t, signal.String(), func(t *testing.T) {
			working := startRelay(t, "working")
			stopped := startRelay(t, "stopped", "--peer", working.peerAddress)
			var flowCount atomic.Int32
			address := startLoadBalancer(t, func() string {
				if flowCount.Add(1) <= 6 {
					return stopped.clientAddress
				}
				return working.clientAddress
			})
			recorder := recordWatch(t, dialClient(t, working.clientAddress), "x")
			publisher := dialClient(t, address)
			require.NoError(t, publisher.Publish(nil, "x"))
			recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
			laterStart := recordWatch(t, dialClient(t, working.clientAddress), "y")
			stopped.stopProcess(t, signal)
			require.NoError(t, publisher.Publish(nil, "y"))
			// A silent relay is noticed within 3 s. Five handshakes in turn would take 15 s more.
			laterStart.waitForCounts(t, eventCounts{startCount: 1}, 2*maxStartDelay)
			time.Sleep(maxEndDelay) // The lease at the stopped relay has then expired.
			require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
		})
	}
}
