package udploop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyLoopSharesOneCoreWithBusyGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket, _ := openSocket(t, "udp", "127.0.0.1")
	var turnCount atomic.Int64
	go func() {
		for t.Context().Err() == nil {
			for startTime := time.Now(); time.Since(startTime) < 5*time.Millisecond; {
				continue
			}
			turnCount.Add(1)
			runtime.Gosched()
		}
	}()
	iterationCount := 0
	socket.Run(func() (time.Time, bool) {
		iterationCount++
		return time.Time{}, turnCount.Load() >= 20
	})
	require.Greater(t, iterationCount, 200)
}

func TestRunIterationServesAHandlerThatItsOutputHasLeftDue(t *testing.T) {
	socket, _ := openSocket(t, "udp4", "127.0.0.1")
	server, iterationCount := socket.(*systemSocket), 0
	server.iterate = func() (deadline time.Time, isDone bool) { // As while Run waits.
		iterationCount++
		return time.Now().Add(time.Duration(iterationCount-1) * time.Hour), false
	}
	server.RunIteration()
	require.Equal(t, 2, iterationCount)
	require.False(t, server.HasWoken())
}
