//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestNameWithAStandbyMovesInAFullTable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fallback := startRelay(t, "fallback", "--max-broadcasts", "1000")
		draining := startRelay(t, "draining", "--max-broadcasts", "1000", "--peer", fallback.peerAddress)
		recorder := recordWatch(t, dialClient(t, fallback.clientAddress), "live")
		for index := range 2 {
			require.NoError(t, dialClient(t, draining.clientAddress, fallback.clientAddress).Publish(nil, "live"))
			recorder.waitForCounts(t, eventCounts{index + 1, index}, setupTimeout)
		}
		for tenant := range 30 {
			dialConformingPublisher(t, fallback.clientAddress)(true, generateNames(fmt.Sprint("tenant", tenant), 100))
		}
		time.Sleep(maxStartDelay)
		expected := recorder.getCounts()

		draining.stopProcess(t, syscall.SIGTERM)
		time.Sleep(10 * time.Second)
		var violation error
		if actual := recorder.getCounts(); actual != expected {
			violation = fmt.Errorf("the watcher has the counts %v after the drain, expected %v", actual, expected)
		}
		testsupport.ExpectFailure(t, violation)
	})
}
