//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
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
		require.Equal(t, expected, recorder.getCounts())
	})
}

func TestRestartedOriginAdmitsAsManyNamesAsItsPreviousProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		otherTenantCount int
		linkDelay        time.Duration
	}{
		"beyond the share":                      {5, 0},
		"in a full table that arrives too late": {7, 100 * time.Millisecond},
	} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			const nameCount = 3000
			other := startRelay(t, "other", "--max-broadcasts", "10000")
			path := startPath(t, other.peerAddress, netem.Properties{Delay: testCase.linkDelay})
			origin := startRelay(t, "origin", "--max-broadcasts", "10000", "--peer", path.address)
			recorder := recordWatch(t, dialClient(t, other.clientAddress), "live")
			require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, generateNames("live", nameCount)...))
			recorder.waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
			time.Sleep(maxEndDelay)
			for tenant := range testCase.otherTenantCount {
				dialConformingPublisher(t, other.clientAddress)(true, generateNames(fmt.Sprint("tenant", tenant), 1000))
			}
			time.Sleep(maxStartDelay)

			origin.stopProcess(t, syscall.SIGKILL)
			origin.startProcess(t)
			time.Sleep(10 * time.Second)
			require.Equal(t, eventCounts{nameCount, 0}, recorder.getCounts())
		})
	}
}
