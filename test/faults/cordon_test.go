//go:build linux

package faults_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestShortCutEndsNoNameAtACordonedRelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "relay")
		path := startPath(t, relay.clientAddress, netem.Properties{})
		require.NoError(t, dialClient(t, path.address).Publish(nil, "x"))
		recorder := recordWatch(t, dialClient(t, relay.clientAddress), "")
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
		require.NoError(t, relay.Signal(syscall.SIGUSR1))
		path.setProperties(netem.Properties{IsCut: true})
		time.Sleep(2500 * time.Millisecond)
		path.setProperties(netem.Properties{})
		time.Sleep(2 * maxEndDelay)
		testsupport.ExpectIntermittentFailure(t, recorder.checkNoEnd())
	})
}
