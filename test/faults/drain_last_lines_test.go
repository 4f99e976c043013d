//go:build linux

package faults_test

import (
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

func (input lateInput) finishInput(t *testing.T) (*relayProcess, *linePipeline) {
	t.Helper()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, netem.Properties{Delay: input.peerDelay, MbitPerSecond: 1}).address)
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	require.NoError(t, origin.Signal(syscall.SIGTERM))
	time.Sleep(input.endDelay)
	pipeline.writeLines(t, input.lineCount)
	require.NoError(t, pipeline.input.Close())
	return origin, pipeline
}

// requireDelivery restarts the relay, so every line must arrive, and both commands report that, whichever process takes the lines.
func (input lateInput) requireDelivery(t *testing.T) {
	t.Helper()
	origin, pipeline := input.finishInput(t)
	_, err := origin.Wait()
	require.NoError(t, err)
	origin.startProcess(t)
	require.Zero(t, waitForExitCode(t, pipeline.publisher.Process), "exit code of publish")
	pipeline.waitForEveryLine(t)
	pipeline.viewer.WaitForLog(t, "result=complete") // It keeps running, for the next publisher.
}

// The input ends in the last wait of the drain, which takes two round trips of the peer link.
func TestDrainDeliversAnInputThatEndsJustBeforeTheExit(t *testing.T) {
	t.Parallel()
	input := lateInput{peerDelay: 200 * time.Millisecond, endDelay: 2600 * time.Millisecond, lineCount: 1000}
	input.requireDelivery(t)
}

func TestDrainDeliversALateInputOverALongPath(t *testing.T) {
	t.Parallel()
	input := lateInput{peerDelay: 500 * time.Millisecond, endDelay: 4200 * time.Millisecond, lineCount: 1}
	input.requireDelivery(t)
}

// Whether the lines precede the exit depends on the timing. Either way, publish must end by itself with a true status.
func TestPublishDoesNotSucceedFalselyIfItsDrainedRelayStaysDown(t *testing.T) {
	t.Parallel()
	for _, input := range []lateInput{{200 * time.Millisecond, 2600 * time.Millisecond, 1000}, {500 * time.Millisecond, 4200 * time.Millisecond, 1}} {
		t.Run(input.endDelay.String(), func(t *testing.T) {
			t.Parallel()
			_, pipeline := input.finishInput(t)
			if exitCode := waitForExitCode(t, pipeline.publisher.Process); exitCode == 0 {
				pipeline.waitForEveryLine(t)
			} else {
				require.Equal(t, 1, exitCode)
			}
		})
	}
}
