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

// A Watch and a standby have only one relay, which restarts. The winner is there too and returns before or after the standby, or it is at the neighbor.
func TestWatchSeesNoRestartWhenAStandbyReturnsToItsRelay(t *testing.T) {
	for _, winnerState := range []string{"first", "second", "remote"} {
		runVirtualSubtest(t, fmt.Sprint("winner ", winnerState), func(t *testing.T) {
			neighbor, names := startRelay(t, "neighbor"), generateNames("live", 10)
			shared := startRelay(t, "shared", "--peer", startPath(t, neighbor.peerAddress, netem.Properties{Delay: 50 * time.Millisecond}).address)
			shared.waitForLinks(t, 1)
			properties := netem.Properties{Delay: time.Millisecond}
			standbyPath, winnerPath := startPath(t, shared.clientAddress, properties), startPath(t, shared.clientAddress, properties)
			if winnerState == "remote" {
				winnerPath = startPath(t, neighbor.clientAddress, properties)
			}
			require.NoError(t, dialClient(t, standbyPath.address).Publish(nil, names...))
			time.Sleep(time.Second)
			require.NoError(t, dialClient(t, winnerPath.address).Publish(nil, names...))
			time.Sleep(5 * time.Second)
			recorder := recordWatch(t, dialClient(t, shared.clientAddress), "")
			recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

			delayedPath := map[string]*emulatedPath{"first": standbyPath, "second": winnerPath}[winnerState]
			if delayedPath != nil {
				delayedPath.setProperties(netem.Properties{Delay: 75 * time.Millisecond})
			}
			shared.stopProcess(t, syscall.SIGKILL)
			shared.startProcess(t)
			time.Sleep(2 * maxEndDelay)
			require.Equal(t, eventCounts{len(names), 0}, recorder.getCounts())
		})
	}
}

// The Watch and the standby reach their fallback just after it has started, and before the winner's publication does.
func TestWatchSeesNoRestartWhenAStandbyMovesToARestartedFallback(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		originPath := startPath(t, origin.peerAddress, netem.Properties{Delay: 150 * time.Millisecond})
		first, fallback := startRelay(t, "first", "--peer", origin.peerAddress), startRelay(t, "fallback", "--peer", originPath.address)
		origin.waitForLinks(t, 2)
		require.NoError(t, dialClient(t, first.clientAddress, fallback.clientAddress).Publish(nil, "live"))
		time.Sleep(time.Second)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, "live"))
		time.Sleep(maxEndDelay)
		recorder := recordWatch(t, dialClient(t, first.clientAddress, fallback.clientAddress), "")
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)

		first.stopProcess(t, syscall.SIGKILL)
		fallback.stopProcess(t, syscall.SIGKILL)
		time.Sleep(2500 * time.Millisecond)
		fallback.startProcess(t)
		time.Sleep(2 * maxEndDelay)
		violation = recorder.checkNoEnd()
	})
	testsupport.ExpectIntermittentFailure(t, violation)
}

// The relay of the Watch crashes together with its publisher.
func TestSuccessorStartsInTimeInAWatchThatFailsOver(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := startRelay(t, "next")
		first := startRelay(t, "first", "--peer", next.peerAddress)
		time.Sleep(2 * maxEndDelay)
		require.NoError(t, dialClient(t, first.clientAddress).Publish(nil, "live"))
		recorder := recordWatch(t, dialClient(t, first.clientAddress, next.clientAddress), "")
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		time.Sleep(maxEndDelay)

		first.stopProcess(t, syscall.SIGKILL)
		require.NoError(t, dialClient(t, next.clientAddress).Publish(nil, "live"))
		recorder.waitForCounts(t, eventCounts{2, 1}, 4*time.Second) // The client needs up to 3 s to notice the crash.
	})
}
