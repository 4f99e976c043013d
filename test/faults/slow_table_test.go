//go:build linux

package faults_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// The names take 20 s on the path to the next relay.
func TestTableThatTakesLongerThanALeaseDoesNotRestartAtAMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := startRelay(t, "next")
		first := startRelay(t, "first", "--peer", next.peerAddress)
		names := generateNames(strings.Repeat("x", 220), 5000)
		publisher := dialClient(t, next.clientAddress)
		require.NoError(t, publisher.Publish(nil, names...))
		slowPath := startPath(t, next.clientAddress, netem.Properties{Delay: 10 * time.Millisecond, MbitPerSecond: 0.5})
		recorder := recordWatch(t, dialClient(t, first.clientAddress, slowPath.address), "")
		recorder.waitForCounts(t, eventCounts{startCount: len(names)}, setupTimeout)

		first.stopProcess(t, syscall.SIGTERM)
		time.Sleep(maxEndDelay)
		publisher.Unpublish(names[0], names[len(names)-1])
		time.Sleep(maxEndDelay)
		require.Equal(t, eventCounts{startCount: len(names), endCount: 2}, recorder.getCounts())
	})
}
