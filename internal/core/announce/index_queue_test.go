package announce_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestWatcherQueuesATableInLessThanTwoBytesPerName(t *testing.T) {
	const nameCount, watcherCount = 20_000, 20
	names := nodetest.GenerateNames(0, nameCount)
	var watcher *nodetest.Watcher
	measureTable := func(watcherCount int) int {
		r := nodetest.NewMesh(t, 1).Relays[0]
		for range watcherCount {
			watcher = r.AddWatcher("")
		}
		return testsupport.MeasureAllocatedBytes(func() { r.Publish(names...) })
	}
	baseBytes := measureTable(0)
	require.Less(t, (measureTable(watcherCount)-baseBytes)/watcherCount, 2*nameCount)
	for index, event := range watcher.ReadEvents()[:nameCount] {
		require.Equal(t, "+"+names[index], event)
	}
}
