//go:build linux

package faults_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// The newest of three publishers leaves, the second goes silent, and the subscriber's relay drains.
func TestStandbyStartsInTimeAfterAFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hub := startRelay(t, "hub")
		draining := startRelay(t, "draining", "--peer", startPath(t, hub.peerAddress, netem.Properties{Delay: 100 * time.Millisecond}).address)
		recorder, names := recordWatch(t, dialClient(t, draining.clientAddress, hub.clientAddress), ""), []string{"live"}
		silentPath := startPath(t, hub.clientAddress, netem.Properties{})
		var announceNewest announceFunc
		for index, address := range []string{hub.clientAddress, silentPath.address, draining.clientAddress} {
			announceNewest = dialConformingPublisher(t, address)
			announceNewest(true, names)
			recorder.waitForCounts(t, eventCounts{index + 1, index}, setupTimeout)
		}
		announceNewest(false, names)
		silentPath.setProperties(netem.Properties{Loss: 1})
		draining.stopProcess(t, syscall.SIGTERM)

		var events []recordedEvent
		require.Eventually(t, func() bool {
			events = recorder.listEvents()
			return events[len(events)-1].Event == events[0].Event
		}, setupTimeout, pollInterval, "the standby starts")
		require.LessOrEqual(t, events[len(events)-1].time.Sub(events[len(events)-2].time), maxStartDelay)
	})
}
