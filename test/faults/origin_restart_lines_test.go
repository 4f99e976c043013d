//go:build linux

package faults_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// restartOriginOfTwoViewers returns when a viewer at the origin has a frame from its new process.
// The pipeline's viewer is behind a long link, which is cut for cutDuration from the origin's exit.
func restartOriginOfTwoViewers(t *testing.T, cutDuration time.Duration) *linePipeline {
	t.Helper()
	edge := startRelay(t, "edge")
	longLink := netem.Properties{Delay: 200 * time.Millisecond}
	path := startPath(t, edge.peerAddress, longLink)
	origin := startRelay(t, "origin", "--peer", path.address)
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	nearViewer := dialClient(t, origin.clientAddress)
	var frameCount atomic.Int64
	go func() {
		_ = nearViewer.Subscribe(t.Context(), "live/log", "data", func(client.Frame) { frameCount.Add(1) })
	}()
	require.Eventually(t, func() bool { return frameCount.Load() > 0 }, setupTimeout, pollInterval)
	origin.stopProcess(t, syscall.SIGTERM)
	if cutDuration > 0 {
		path.setProperties(netem.Properties{IsCut: true})
		repair := time.AfterFunc(cutDuration, func() { path.setProperties(longLink) })
		t.Cleanup(func() { repair.Stop() })
	}
	origin.startProcess(t)
	previousCount := frameCount.Load()
	pipeline.writeLines(t, 10)
	require.Eventually(t, func() bool { return frameCount.Load() > previousCount }, setupTimeout, pollInterval)
	return pipeline
}

func TestInputThatEndsJustAfterARestartOfTheOriginReachesADistantViewer(t *testing.T) {
	t.Parallel()
	pipeline := restartOriginOfTwoViewers(t, 0)
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
}

func TestPublishSucceedsIfItIsInterruptedJustAfterARestartOfTheOrigin(t *testing.T) {
	t.Parallel()
	pipeline := restartOriginOfTwoViewers(t, 0)
	require.NoError(t, pipeline.publisher.Signal(syscall.SIGINT))
	state, err := pipeline.publisher.Wait()
	require.NoError(t, err)
	require.Zero(t, state.ExitCode())
}

// checkLinesAfterRetention returns an error if the viewer lacks a line once the origin has discarded the ended track.
func (p *linePipeline) checkLinesAfterRetention() error {
	time.Sleep(timing.Retention)
	if lineCount := strings.Count(p.output.String(), "\n"); lineCount < p.inputCount {
		return fmt.Errorf("the viewer has %d of %d lines", lineCount, p.inputCount)
	}
	return nil
}

func TestInputThatEndsBeforeARestartedOriginHasItsLinkReachesADistantViewer(t *testing.T) {
	t.Parallel()
	pipeline := restartOriginOfTwoViewers(t, 6*time.Second)
	pipeline.closeInput(t, 0)
	require.NoError(t, pipeline.checkLinesAfterRetention())
}
