//go:build linux

package faults_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// lateInput is an input of `publish` whose last lineCount lines are written endDelay after SIGTERM to its only relay.
type lateInput struct {
	peerDelay, endDelay time.Duration
	lineCount           int
}

// checkDelivery returns an error if `publish` succeeds although its viewer lacks a line.
func (input lateInput) checkDelivery(t *testing.T) error {
	t.Helper()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, netem.Properties{Delay: input.peerDelay, MbitPerSecond: 1}).address)
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	require.NoError(t, origin.Signal(syscall.SIGTERM))
	time.Sleep(input.endDelay)
	pipeline.writeLines(t, input.lineCount)
	require.NoError(t, pipeline.input.Close())
	defer time.AfterFunc(maxEndDelay, func() { _ = pipeline.publisher.Kill() }).Stop() // It waits for a relay that has already exited.
	state, err := pipeline.publisher.Wait()
	require.NoError(t, err)
	countLines := func() int { return strings.Count(pipeline.output.String(), "\n") }
	if state.Success() && !hostStalls.WaitUntil(time.Now(), maxEndDelay, func() bool { return countLines() == pipeline.inputCount }) {
		return fmt.Errorf("publish succeeded, but the viewer has %d of %d lines", countLines(), pipeline.inputCount)
	}
	return nil
}

// The input ends in the last wait of the drain, which takes two round trips of the peer link.
func TestDrainDeliversAnInputThatEndsJustBeforeTheExit(t *testing.T) {
	t.Parallel()
	input := lateInput{peerDelay: 200 * time.Millisecond, endDelay: 2600 * time.Millisecond, lineCount: 1000}
	require.NoError(t, input.checkDelivery(t))
}

func TestDrainDeliversALateInputOverALongPath(t *testing.T) {
	t.Parallel()
	input := lateInput{peerDelay: 500 * time.Millisecond, endDelay: 4200 * time.Millisecond, lineCount: 1}
	require.NoError(t, input.checkDelivery(t))
}
