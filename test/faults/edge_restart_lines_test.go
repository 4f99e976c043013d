//go:build linux

package faults_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// finishInputDuringRestart writes the last lines, and lets publish exit, while relay is down.
func (p *linePipeline) finishInputDuringRestart(t *testing.T, relay *relayProcess, signal syscall.Signal) {
	t.Helper()
	relay.stopProcess(t, signal)
	p.writeLines(t, 10)
	p.closeInput(t, 0)
	relay.startProcess(t)
}

// The peers other than the origin are behind the edge relay, and so cannot deliver the lines.
func TestInputThatEndsDuringARestartOfTheEdgeReachesItsViewer(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", origin.peerAddress, "--peer", startRelay(t, "a").peerAddress, "--peer", startRelay(t, "b").peerAddress)
			pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
			pipeline.finishInputDuringRestart(t, edge, signal)
			pipeline.waitForEveryLine(t)
		})
	}
}

func TestRestartedEdgeReportsNoLossForAnUnreachablePublisher(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	path := startPath(t, origin.peerAddress, netem.Properties{})
	edge := startRelay(t, "edge", "--peer", startRelay(t, "transit", "--peer", path.address).peerAddress)
	completion, result := make(chan struct{}), make(chan error, 1)
	require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(ctx context.Context, track client.TrackWriter) error {
		err := track.WriteFrame([]byte("frame"))
		select {
		case <-completion:
		case <-ctx.Done():
		}
		return err
	}, "live/a"))
	viewer := dialClient(t, edge.clientAddress)
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	var hasFrame atomic.Bool
	go func() { result <- viewer.Subscribe(ctx, "live/a", "data", func(client.Frame) { hasFrame.Store(true) }) }()
	require.Eventually(t, hasFrame.Load, setupTimeout, pollInterval)
	path.setProperties(netem.Properties{IsCut: true})
	edge.stopProcess(t, syscall.SIGKILL)
	edge.startProcess(t)
	time.Sleep(maxEndDelay)
	path.setProperties(netem.Properties{})
	close(completion)
	require.NoError(t, <-result)
}

func TestInputThatEndsDuringARestartOfTheOnlyTransitRelayReachesItsViewer(t *testing.T) {
	t.Parallel()
	origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
	transit := startRelay(t, "transit", "--peer", origin.peerAddress, "--peer", edge.peerAddress)
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	pipeline.finishInputDuringRestart(t, transit, syscall.SIGKILL)
	require.NoError(t, pipeline.checkLinesAfterRetention())
}
