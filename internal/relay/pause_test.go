package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node"
)

func TestPeerInputWaitsForWatchersOnlyAfterLongPause(t *testing.T) {
	// measureWait returns how long after the resume the input is applied.
	measureWait := func(pauseDuration time.Duration, busyWatcherCount int) time.Duration {
		r := &Relay{node: node.New(node.Config{RelayID: 1}, 0), startTime: time.Now().Add(-pauseDuration), busyWatcherCount: busyWatcherCount}
		now := r.lockAfterOverdueEnds()
		defer r.mutex.Unlock()
		return now.Truncate(time.Microsecond) - r.node.GetTable().GetResumeTime()
	}
	require.Zero(t, measureWait(6*time.Second, 0))
	require.Zero(t, measureWait(minPauseDuration/2, 1))
	require.GreaterOrEqual(t, measureWait(6*time.Second, 1), overdueEndsTimeout)
}
