//go:build linux

package faults_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestBroadcastsStartAndEndOnceAcrossARelayOfEachRelease(t *testing.T) {
	for _, release := range []string{testsupport.FirstRelease, testsupport.SecondRelease} {
		transit := newRelay("transit")
		transit.executablePath = testsupport.BuildRelease(t, release) // Before the parallel tests, whose relays the compiler would starve.
		t.Run(release, func(t *testing.T) {
			t.Parallel()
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
}
