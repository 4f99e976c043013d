//go:build linux

package faults_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// The start reaches the draining relay last, so that assigns the highest publication ID.
func TestStartThatReachesTheDrainingRelayLateCausesNoGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 150 * time.Millisecond})
		draining := startRelay(t, "draining", "--peer", edge.peerAddress, "--drain-timeout", "20s")
		recorder := recordWatch(t, dialClient(t, edge.clientAddress), "")
		path := startPath(t, draining.clientAddress, netem.Properties{})
		publisher := dialClient(t, path.address, next.clientAddress)
		require.NoError(t, publisher.Publish(nil, "earlier"))
		recordWatch(t, publisher, "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout) // Its leases prevent an idle timeout.

		path.setDirection(towardsRelay, netem.Properties{Delay: 1500 * time.Millisecond})
		require.NoError(t, publisher.Publish(nil, "x"))
		time.Sleep(100 * time.Millisecond)
		path.setProperties(netem.Properties{}) // Later packets wait behind the delayed ones.
		require.NoError(t, draining.Signal(syscall.SIGTERM))
		_, err := draining.Wait()
		require.NoError(t, err)
		time.Sleep(time.Second)
		events := slices.DeleteFunc(recorder.listEvents(), func(event recordedEvent) bool { return event.Name != "x" })
		require.Len(t, events, 1, "the name has started once, and never ended")
	})
}
