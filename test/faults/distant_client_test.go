//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// countEventsAcrossCrash returns the events of a name whose publisher has roundTrip to its relay, which crashes, and to its fallback.
func countEventsAcrossCrash(t *testing.T, roundTrip time.Duration) eventCounts {
	fallback := startRelay(t, "fallback")
	first, properties := startRelay(t, "first", "--peer", fallback.peerAddress), netem.Properties{Delay: roundTrip / 2}
	publisher := dialClient(t, startPath(t, first.clientAddress, properties).address, startPath(t, fallback.clientAddress, properties).address)
	require.NoError(t, publisher.Publish(nil, "live"))
	recorder := recordWatch(t, dialClient(t, fallback.clientAddress), "")
	time.Sleep(2 * maxEndDelay)
	require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
	first.stopProcess(t, syscall.SIGKILL)
	time.Sleep(3 * maxEndDelay)
	return recorder.getCounts()
}

func TestCrashOfItsRelayRestartsNoNameOfADistantPublisher(t *testing.T) {
	runVirtualSubtest(t, "100 ms", func(t *testing.T) {
		require.Equal(t, eventCounts{startCount: 1}, countEventsAcrossCrash(t, 100*time.Millisecond))
	})
	runVirtualSubtest(t, "740 ms", func(t *testing.T) {
		var violation error
		if counts := countEventsAcrossCrash(t, 740*time.Millisecond); counts.endCount > 0 {
			violation = fmt.Errorf("the counts are %+v, expected no end", counts)
		}
		testsupport.ExpectFailure(t, violation)
	})
}
