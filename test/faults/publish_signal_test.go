//go:build linux

package faults_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func requireFailureAfterSignal(t *testing.T, publisher testsupport.Process, expectedMessage string) {
	t.Helper()
	require.NoError(t, publisher.Signal(syscall.SIGTERM))
	state, err := publisher.Wait()
	require.NoError(t, err)
	require.Equal(t, 1, state.ExitCode())
	publisher.WaitForLog(t, expectedMessage)
}

func TestPublishFailsAfterASignalIfLinesAreUnacknowledged(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	path := startPath(t, relay.clientAddress, netem.Properties{})
	pipeline := startLinePipeline(t, relay.clientAddress, path.address)
	path.setProperties(netem.Properties{IsCut: true})
	pipeline.writeLines(t, 2)
	requireFailureAfterSignal(t, pipeline.publisher, "incomplete delivery")
}

func TestPublishFailsAfterASignalIfALineIsUnsent(t *testing.T) {
	t.Parallel()
	publish := exec.Command(binaryPath, "publish", "live/log", "--dev", "--relay", startRelay(t, "a").clientAddress)
	input, err := publish.StdinPipe()
	require.NoError(t, err)
	publisher := testsupport.StartProcess(t, publish, nil)
	_, err = input.Write([]byte(strings.Repeat("x", 1<<20) + "\n")) // It exceeds the buffer of the pipe, so the command is reading.
	require.NoError(t, err)
	requireFailureAfterSignal(t, publisher, "error:")
}
