package forward

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newExecutor(trackCount int64) *executor {
	e := &executor{trackCount: new(atomic.Int64), processorCount: 1}
	e.trackCount.Store(trackCount)
	return e
}

func TestBlockedTasksDelayNoOtherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, release := newExecutor(0), make(chan struct{})
		defer close(release)
		var startedCount atomic.Int64
		for index := range costPerYield {
			e.submitTask(func() {
				startedCount.Add(1)
				if index%3 == 0 {
					<-release
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, costPerYield, startedCount.Load())
	})
}

func TestNoQueueWaitsForTheBacklogOfAnother(t *testing.T) {
	for singleIndex := range 3 {
		e := newExecutor(0)
		e.isWorkerStarting = true // The test is the worker.
		hasRun := false
		for index, submit := range []func(func()){
			e.submitTask,
			func(run func()) { e.submitWrite(taskFunc(run), &downstream{isRelay: true}, 0, false) },
			func(run func()) { e.submitWrite(taskFunc(run), &downstream{}, 0, false) },
		} {
			if index == singleIndex {
				submit(func() { hasRun = true })
				continue
			}
			for range 3000 {
				submit(func() {})
			}
		}
		for range 3 {
			e.takeTaskLocked().task.runTask()
		}
		require.True(t, hasRun, "singleIndex is %d", singleIndex)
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

func TestStandbyWorkerReplacesBlockedWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 300
		e, release := newExecutor(0), make(chan struct{})
		defer close(release)
		e.processorCount = 2 * processorsPerWorker
		var startedCount atomic.Int64
		for index := range taskCount {
			e.submitTask(func() {
				if startedCount.Add(1); index%3 == 0 {
					<-release
				}
			})
		}
		time.Sleep(taskCount * standbyInterval)
		require.EqualValues(t, taskCount, startedCount.Load())
	})
}
