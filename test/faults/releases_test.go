//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestBroadcastsStartAndEndOnceAcrossARelayOfThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		transit := newRelay("transit")
		transit.executablePath = releasePath
		transit.startProcess(t)
		properties := netem.Properties{Delay: 20 * time.Millisecond}
		origin := startRelay(t, "origin", "--peer", startPath(t, transit.peerAddress, properties).address)
		edge := startRelay(t, "edge", "--peer", startPath(t, transit.peerAddress, properties).address)
		transit.waitForLinks(t, 2)
		recorders := []*eventRecorder{
			recordWatch(t, dialClient(t, edge.clientAddress), ""),
			recordAnnouncements(t, dialSession(t, edge.clientAddress, nil)),
		}
		publisher, names := dialClient(t, origin.clientAddress), generateNames("live", 10)
		expectEvents := func(expected eventCounts, maxDelay time.Duration, cause func()) {
			causeTime := time.Now()
			cause()
			for _, recorder := range recorders {
				assert.Less(t, recorder.waitForCounts(t, expected, setupTimeout).Sub(causeTime), maxDelay)
			}
		}
		expectEvents(eventCounts{10, 0}, maxStartDelay, func() { require.NoError(t, publisher.Publish(nil, names...)) })
		transit.pauseProcess(t, 500*time.Millisecond)
		expectEvents(eventCounts{10, 4}, maxEndDelay, func() { publisher.Unpublish(names[:4]...) })
		expectEvents(eventCounts{10, 10}, maxEndDelay, func() { origin.stopProcess(t, syscall.SIGKILL) })
	})
}

// Both names return with the same evidence. The end of one waits for the publisher's next retransmission.
func TestNameThatEndsDuringAnOutageDoesNotReturnFromThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		origin := newRelay("origin")
		origin.executablePath = releasePath
		origin.startProcess(t)
		edge := startRelay(t, "edge", "--peer", origin.peerAddress)
		recorder := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
		properties := netem.Properties{Delay: 20 * time.Millisecond}
		path := startPath(t, origin.clientAddress, properties)
		announce := dialConformingPublisher(t, path.address)
		announce(true, []string{"ended", "live"})
		recorder.waitForCounts(t, eventCounts{2, 0}, setupTimeout)

		path.setProperties(netem.Properties{Loss: 1})
		time.Sleep(time.Second)
		announce(false, []string{"ended"})
		time.Sleep(5 * time.Second)
		path.setProperties(properties)
		returnTime := time.Now()
		time.Sleep(maxEndDelay)
		var violation error
		for _, event := range recorder.listEvents() {
			t.Logf("%q is active: %v, %v after the outage", event.Name, event.IsActive, event.time.Sub(returnTime))
			if event.Name == "ended" && event.IsActive && event.time.After(returnTime) {
				violation = fmt.Errorf("the ended name started again %v after the outage", event.time.Sub(returnTime))
			}
		}
		require.NoError(t, violation)
	})
}
