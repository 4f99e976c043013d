//go:build linux

package faults_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// starveProcess lets the relay run for 3 ms in each 200 ms, as beside 60 busy processes on its core.
// Its callers must not be parallel, because the relay needs a free core in each turn.
func (r *relayProcess) starveProcess(t *testing.T, duration time.Duration) {
	const turnDuration, pauseDuration = 3 * time.Millisecond, 200 * time.Millisecond
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(turnDuration) {
		r.pauseProcess(t, pauseDuration)
	}
}

func TestStarvedRelayKeepsTheNamesOfManyPublishers(t *testing.T) {
	relay := newRelay("origin")
	relay.environment = []string{"GOMAXPROCS=1"}
	relay.startProcess(t)
	recorder, names := recordAnnouncements(t, dialSession(t, relay.clientAddress, nil)), generateNames("live", 250)
	for _, name := range names {
		dialConformingPublisher(t, relay.clientAddress)(true, []string{name})
	}
	recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

	relay.starveProcess(t, 2*maxEndDelay)
	require.Zero(t, recorder.getCounts().endCount, "ends of live names")
}

func TestStarvedRelayEndsManyNamesInTime(t *testing.T) {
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
