package relay

import (
	"testing"
	"testing/synctest"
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

func TestPeerInputWaitsForLastPacketOfOverdueEndsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeDuration = 105 * time.Millisecond
		r := &Relay{node: node.New(node.Config{RelayID: 1}, 0), startTime: time.Now().Add(-6 * time.Second), busyWatcherCount: 1}
		time.AfterFunc(writeDuration, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.busyWatcherCount = 0
		})
		appliedAt := r.lockAfterOverdueEnds()
		require.InDelta(t, writeDuration+lastPacketDelay, appliedAt-r.node.GetTable().GetResumeTime(), float64(overdueEndsPollInterval))

		r.busyWatcherCount = 1
		r.mutex.Unlock()
		require.Equal(t, appliedAt, r.lockAfterOverdueEnds())
	})
}
