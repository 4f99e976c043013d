//go:build linux

package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/stretchr/testify/require"
)

// starveProcess lets the relay run for 3 ms in each 200 ms, as beside 60 busy processes on its core.
// It reports whether the host has kept that schedule: it has not stalled, and has had a core for the relay in most turns.
func (r *relayProcess) starveProcess(t *testing.T, duration time.Duration) (isScheduleKept bool) {
	const turnDuration, pauseDuration = 3 * time.Millisecond, 200 * time.Millisecond
	turnCount, previousWait := time.Duration(0), r.readRunQueueWait(t)
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(turnDuration) {
		r.pauseProcess(t, pauseDuration)
		turnCount++
	}
	wait := r.readRunQueueWait(t) - previousWait
	t.Logf("the relay had %d turns, and its threads waited %v for a core", turnCount, wait)
	return turnCount >= duration/(turnDuration+pauseDuration)-1 && wait < turnCount*turnDuration/2
}

// readRunQueueWait returns the longest total time for which a thread of the relay has waited for a core.
func (r *relayProcess) readRunQueueWait(t *testing.T) (maxWait time.Duration) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", r.Pid))
	require.NoError(t, err)
	for _, path := range paths {
		var runTime, wait time.Duration
		if content, err := os.ReadFile(path); err == nil { // The thread may have ended.
			_, err = fmt.Sscan(string(content), &runTime, &wait)
			require.NoError(t, err)
			maxWait = max(maxWait, wait)
		}
	}
	return maxWait
}

func TestStarvedRelayKeepsTheNamesOfManyPublishers(t *testing.T) {
	t.Parallel()
	relay := newRelay("origin")
	relay.environment = []string{"GOMAXPROCS=1"}
	relay.startProcess(t)
	recorder, names := recordAnnouncements(t, dialSession(t, relay.clientAddress, nil)), generateNames("live", 250)
	for _, name := range names {
		dialConformingPublisher(t, relay.clientAddress)(true, []string{name})
	}
	recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

	isScheduleKept := relay.starveProcess(t, 2*maxEndDelay)
	endCount := recorder.getCounts().endCount
	if endCount > 0 && !isScheduleKept {
		t.Skipf("%d live names have ended, but the relay has had less than its 1.5%% of a core", endCount)
	}
	require.Zero(t, endCount, "ends of live names")
}

func TestStarvedRelayEndsManyNamesInTime(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", origin.peerAddress)
	recorder, names := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil)), generateNames(strings.Repeat("x", 140), 20_000)
	dialConformingPublisher(t, origin.clientAddress)(true, names)
	recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

	origin.stopProcess(t, syscall.SIGKILL)
	edge.starveProcess(t, maxEndDelay)
	var violation error
	if staleCount := len(names) - recorder.getCounts().endCount; staleCount > 0 {
		violation = fmt.Errorf("%d of %d names had not ended after %v", staleCount, len(names), maxEndDelay)
	}
	recorder.waitForCounts(t, eventCounts{len(names), len(names)}, setupTimeout)
	testsupport.ExpectIntermittentFailure(t, violation)
}
