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

func TestMoveOfPublishRepeatsNoLineBehindTheSecondRelease(t *testing.T) {
	edge := newRelay("edge")
	edge.executablePath = testsupport.BuildRelease(t, testsupport.SecondRelease)
	t.Parallel()
	edge.startProcess(t)
	first, fallback := startRelay(t, "first", "--peer", edge.peerAddress), startRelay(t, "fallback", "--peer", edge.peerAddress)
	edge.waitForLinks(t, 2)
	pipeline := startLinePipeline(t, edge.clientAddress, first.clientAddress, fallback.clientAddress)
	require.NoError(t, first.Signal(syscall.SIGTERM))
	for range 150 {
		pipeline.writeLines(t, 1)
		time.Sleep(20 * time.Millisecond)
	}
	pipeline.closeInput(t, 0)
	lastLine := fmt.Sprintf("%099d\n", pipeline.inputCount)
	require.Eventually(t, func() bool { return strings.Contains(pipeline.output.String(), lastLine) }, setupTimeout, pollInterval)
	var violation error
	if lineCount := strings.Count(pipeline.output.String(), "\n"); lineCount > pipeline.inputCount {
		violation = fmt.Errorf("subscribe has printed %d lines for %d", lineCount, pipeline.inputCount)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
