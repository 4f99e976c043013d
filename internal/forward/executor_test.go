package forward

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newExecutor(trackCount int64) *executor {
	e := &executor{trackCount: new(atomic.Int64)}
	e.trackCount.Store(trackCount)
	return e
}

func TestBlockedTasksDelayNoOtherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, release := newExecutor(0), make(chan struct{})
		defer close(release)
		var startedCount atomic.Int64
		for index := range 10 * tasksPerYield {
			e.submitTask(func() {
				startedCount.Add(1)
				if index%3 == 0 {
					<-release
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, 10*tasksPerYield, startedCount.Load())
	})
}

func TestWritesAndOtherTasksDoNotWaitForEachOthersBacklog(t *testing.T) {
	for _, isWriteBacklog := range []bool{false, true} {
		e := newExecutor(0)
		e.isWorkerStarting = true // The test is the worker.
		submitToBacklog, submitSingle := e.submitTask, e.submitWrite
		if isWriteBacklog {
			submitToBacklog, submitSingle = submitSingle, submitToBacklog
		}
		for range 3000 {
			submitToBacklog(func() {})
		}
		hasRun := false
		submitSingle(func() { hasRun = true })
		e.takeTaskLocked()()
		e.takeTaskLocked()()
		require.True(t, hasRun, "isWriteBacklog is %t", isWriteBacklog)
	}
}

func TestBatchIntervalGrowsWithTrackCount(t *testing.T) {
	for trackCount, expectedDelay := range map[int64]time.Duration{
		minBatchedTracks - 1: 0, 500: 4 * time.Millisecond, 40_000: maxBatchInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			e := newExecutor(trackCount)
			measureDelay := func() time.Duration {
				submitTime, delay := time.Now(), make(chan time.Duration)
				e.submitTask(func() { delay <- time.Since(submitTime) })
				defer synctest.Wait()
				return <-delay
			}
			require.Zero(t, measureDelay(), "first task of %d tracks", trackCount)
			require.Equal(t, expectedDelay, measureDelay(), "next task of %d tracks", trackCount)
			time.Sleep(maxBatchInterval)
			require.Zero(t, measureDelay(), "task after an idle interval of %d tracks", trackCount)
		})
	}
}
