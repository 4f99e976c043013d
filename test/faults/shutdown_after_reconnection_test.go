//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func TestShutdownAfterAReconnectionSucceedsIfASuccessorFollows(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	publisher := dialClient(t, relay.clientAddress)
	require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("first")), "live/a"))
	relay.stopProcess(t, syscall.SIGTERM)
	relay.startProcess(t)
	startSubscriptionWithFrame(t, dialClient(t, relay.clientAddress), "live/a")
	result := make(chan error, 1)
	go func() { result <- publisher.Shutdown(t.Context()) }()
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, dialClient(t, relay.clientAddress).Publish(newPeriodicProducer([]byte("successor")), "live/a"))
	violation := <-result
	if violation != nil {
		require.ErrorIs(t, violation, client.ErrFramesMissing)
	}
	require.NoError(t, violation)
}

// finishInputAfterRestart returns when the viewer has every line, and the input of publish is closed.
func (p *linePipeline) finishInputAfterRestart(t *testing.T, origin *relayProcess) {
	t.Helper()
	origin.stopProcess(t, syscall.SIGTERM)
	origin.startProcess(t)
	p.writeLines(t, 1)
	p.waitForEveryLine(t)
	require.NoError(t, p.input.Close())
}

func TestPublishSucceedsIfItsRestartedRelayCrashesAfterTheLastLine(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	pipeline := startLinePipeline(t, relay.clientAddress, relay.clientAddress)
	pipeline.finishInputAfterRestart(t, relay)
	time.Sleep(time.Second)
	relay.stopProcess(t, syscall.SIGKILL)
	state, err := pipeline.publisher.Wait()
	require.NoError(t, err)
	var violation error
	if !state.Success() {
		violation = fmt.Errorf("publish exited with %d although every line has arrived", state.ExitCode())
	}
	require.NoError(t, violation)
}

func TestShutdownAfterAReconnectionEndsItsNameInTimeDespiteACut(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	path := startMultiFlowPath(t, relay.clientAddress, netem.Properties{})
	pipeline := startLinePipeline(t, relay.clientAddress, path.address)
	pipeline.finishInputAfterRestart(t, relay)
	shutdownTime := time.Now()
	events := recordWatch(t, dialClient(t, relay.clientAddress), "live")
	time.Sleep(2 * time.Second)
	path.setProperties(netem.Properties{IsCut: true})
	if len(events.listEvents()) > 0 { // Otherwise the name ended before Watch started.
		events.waitForCounts(t, eventCounts{1, 1}, setupTimeout)
	}
	var violation error
	if endDelay := hostStalls.MeasureRunTime(shutdownTime, time.Now()); endDelay > maxEndDelay {
		violation = fmt.Errorf("live/log ended %v after the last line, expected at most %v", endDelay, maxEndDelay)
	}
	require.NoError(t, violation)
}
