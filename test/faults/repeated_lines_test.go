//go:build linux

package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// movePublishBehindThePreviousRelease drains the relay of publish during the group after firstGroupCount others.
// It returns an error if subscribe repeats a line.
func movePublishBehindThePreviousRelease(t *testing.T, releasePath string, firstGroupCount int) error {
	edge := newRelay("edge")
	edge.executablePath = releasePath
	edge.startProcess(t)
	first, fallback := startRelay(t, "first", "--peer", edge.peerAddress), startRelay(t, "fallback", "--peer", edge.peerAddress)
	edge.waitForLinks(t, 2)
	pipeline := startLinePipeline(t, edge.clientAddress, first.clientAddress, fallback.clientAddress)
	for range firstGroupCount {
		time.Sleep(1100 * time.Millisecond)
		pipeline.writeLines(t, 1)
		pipeline.waitForEveryLine(t)
	}
	require.NoError(t, first.Signal(syscall.SIGTERM))
	for range 150 {
		pipeline.writeLines(t, 1)
		time.Sleep(20 * time.Millisecond)
	}
	pipeline.closeInput(t, 0)
	require.Eventually(t, func() bool {
		return len(slices.Compact(slices.Sorted(strings.Lines(pipeline.output.String())))) == pipeline.inputCount
	}, setupTimeout, pollInterval)
	if lineCount := strings.Count(pipeline.output.String(), "\n"); lineCount > pipeline.inputCount {
		return fmt.Errorf("subscribe has printed %d lines for %d", lineCount, pipeline.inputCount)
	}
	return nil
}

func TestMoveOfPublishRepeatsNoLineBehindThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		require.NoError(t, movePublishBehindThePreviousRelease(t, releasePath, 1))
	})
}

func TestMoveOfPublishInItsFirstGroupRepeatsNoLineBehindThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		require.NoError(t, movePublishBehindThePreviousRelease(t, releasePath, 0))
	})
}
