package cpuload

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongRunQueueIsAShortageUntilItEnds(t *testing.T) {
	var monitor Monitor
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range 100 * runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for !isStopped.Load() {
				for start := time.Now(); time.Since(start) < time.Millisecond; {
					isStopped.Load()
				}
				runtime.Gosched()
			}
		})
	}
	defer isStopped.Store(true)
	require.Eventually(t, monitor.IsShortOfCPU, 30*time.Second, 10*time.Millisecond)
	isStopped.Store(true)
	workers.Wait()
	require.Eventually(t, func() bool { return !monitor.IsShortOfCPU() }, 30*time.Second, 10*time.Millisecond)
}

func TestSinglePauseIsNoShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := Monitor{queryTime: time.Now(), dueTime: time.Now()}
		time.Sleep(2 * time.Second)
		require.False(t, monitor.IsShortOfCPU())
		monitor.recordProbe(time.Now())
		require.False(t, monitor.IsShortOfCPU())
		time.Sleep(probeInterval + ShortageDelay)
		require.True(t, monitor.IsShortOfCPU())
	})
}

func TestProbesStopWithoutQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		require.Zero(t, monitor.GetSchedulingDelay())
		time.Sleep(2 * idleTimeout)
		synctest.Wait()
		require.Zero(t, monitor.dueTime)
	})
}
