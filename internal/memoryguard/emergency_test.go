package memoryguard

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmergencyEndsIfFragmentationCausesIt(t *testing.T) {
	objects := make([]*[1024]byte, 64<<10)
	for index := range objects {
		objects[index] = new([1024]byte)
	}
	for index := 0; index < len(objects); index += 2 {
		objects[index] = nil
	}
	var sessionMemory atomic.Pointer[[]*[1024]byte]
	sessionMemory.Store(new(objects))
	runtime.GC()
	guard := New(int64(readUsage().usedBytes/0.8), func(int64) bool { return false }, func(float64, int64) { sessionMemory.Store(nil) })
	require.Less(t, readUsage().liveBytes, sheddingLiveShare*guard.limit)
	require.Eventually(t, guard.IsInEmergency, time.Second, minCheckInterval)

	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	group.Go(func() { guard.WatchMemory(ctx) })
	guard.WaitForMemory(ctx)
	require.NoError(t, ctx.Err())
}
