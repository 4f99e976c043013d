package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSessionWithManyLargeOutputsGetsNoMoreTurnsThanAnother(t *testing.T) {
	const busyWatcherCount = 1000
	var busy, quiet tablePacer
	turns, served := make(chan struct{}, 1), make(chan *tablePacer, busyWatcherCount+1)
	turns <- struct{}{}
	startWatchers := func(pacer *tablePacer, watcherCount int) {
		for range watcherCount {
			go func() {
				pacer.waitForTurn(turns)
				served <- pacer
			}()
		}
		for pacer.mutex.TryLock() { // A watcher holds it while it waits for turns.
			pacer.mutex.Unlock()
			time.Sleep(time.Millisecond)
		}
	}
	startWatchers(&busy, busyWatcherCount)
	startWatchers(&quiet, 1)
	require.Never(t, func() bool { return len(served) > 0 }, 100*time.Millisecond, time.Millisecond, "a watcher has passed without a turn")
	<-turns
	for busyCount := 0; <-served != &quiet; busyCount++ {
		require.Less(t, busyCount, busyWatcherCount-1, "the quiet session has waited for all watchers of the busy one")
	}
}
