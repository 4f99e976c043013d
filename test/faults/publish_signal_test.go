//go:build linux

package faults_test

import (
	"context"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/clientcli"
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

// The viewer's link has half of the rate of the lines, so it is 13 s behind at the signal.
func TestPublishSucceedsAfterASignalIfASlowViewerGetsEveryLine(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lineCount, lineInterval = 260, 100 * time.Millisecond
		relay := startRelay(t, "a")
		viewer := startCountingViewer(t, startPath(t, relay.clientAddress, netem.Properties{MbitPerSecond: 0.44}).address)
		publisher, result := dialClient(t, relay.clientAddress), make(chan error, 1)
		ctx, sendSignal := context.WithCancel(t.Context())
		defer sendSignal()
		reader, input := io.Pipe()
		defer input.Close()
		go func() {
			result <- clientcli.PublishFlags{Names: []string{"live/a"}, Track: "data"}.Publish(ctx, publisher, reader)
		}()
		for range lineCount {
			_, err := io.WriteString(input, strings.Repeat("x", 10_000)+"\n")
			require.NoError(t, err)
			time.Sleep(lineInterval)
		}
		sendSignal()
		err := <-result
		viewer.waitForFrames(t, lineCount)
		if err != nil {
			require.ErrorIs(t, err, client.ErrDeliveryUnknown)
		}
		testsupport.ExpectFailure(t, err)
	})
}
