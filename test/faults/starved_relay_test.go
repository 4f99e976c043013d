//go:build linux

package faults_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The edge runs for 3 ms in each 200 ms, as beside 60 busy processes on its core.
func TestStarvedRelayEndsManyNamesInTime(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", origin.peerAddress)
	recorder, names := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil)), generateNames(strings.Repeat("x", 140), 20_000)
	dialConformingPublisher(t, origin.clientAddress)(true, names)
	recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

	origin.stopProcess(t, syscall.SIGKILL)
	for killTime := time.Now(); time.Since(killTime) < maxEndDelay; time.Sleep(3 * time.Millisecond) {
		edge.pauseProcess(t, 200*time.Millisecond)
	}
	var violation error
	if staleCount := len(names) - recorder.getCounts().endCount; staleCount > 0 {
		violation = fmt.Errorf("%d of %d names had not ended after %v", staleCount, len(names), maxEndDelay)
	}
	recorder.waitForCounts(t, eventCounts{len(names), len(names)}, setupTimeout)
	testsupport.ExpectIntermittentFailure(t, violation)
}
