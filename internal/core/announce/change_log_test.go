package announce_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func prependToEach(prefix string, names []string) (results []string) {
	for _, name := range names {
		results = append(results, prefix+name)
	}
	return results
}

// Each watcher has an encoder of its own, as in moq-lite-06, and the starts of two prefixes alternate.
func TestChangesTouchNoWatcherBeforeItsTurn(t *testing.T) {
	const nameCount, watcherCount, maxBytesPerWatcher = 4000, 100, 256
	var watched, names []string
	for _, name := range nodetest.GenerateNames(0, nameCount) {
		watched, names = append(watched, name), append(names, "watched/"+name, name)
	}
	measureChanges := func(watcherCount int) (byteCount int) {
		r := nodetest.NewMesh(t, 1).Relays[0]
		var watchers []*nodetest.Watcher
		for index := range watcherCount {
			encoder := announce.V1Encoder{SuffixPrefix: strings.Repeat("x", index)}
			watchers = append(watchers, r.AddCustomWatcher(announce.WatcherConfig{Prefix: "watched", Encoder: encoder, Wake: func() {}}))
			require.Empty(t, watchers[index].ReadEvents())
		}
		byteCount = testsupport.MeasureAllocatedBytes(func() { r.Publish(names...) })
		require.Equal(t, prependToEach("+", watched), watchers[0].ReadEvents())
		for _, w := range watchers {
			w.AppendOutput(nil, 1<<30)
		}
		byteCount += testsupport.MeasureAllocatedBytes(func() { r.Unpublish(names...) })
		require.Equal(t, prependToEach("-", watched), watchers[0].ReadEvents())
		return byteCount
	}
	require.Less(t, measureChanges(1+watcherCount)-measureChanges(1), watcherCount*maxBytesPerWatcher+nameCount*64)
}

func TestLogsOfAStalledWatcherAreBoundedByTheTable(t *testing.T) {
	const batchSize, batchCount = 500, 100
	m := nodetest.NewMesh(t, 1)
	r, first := m.Relays[0], nodetest.GenerateNames(0, batchSize)
	fast, stalled, removed := r.AddWatcher(""), r.AddWatcher(""), r.AddWatcher("")
	r.Publish(first...)
	for _, w := range []*nodetest.Watcher{fast, stalled, removed} {
		require.Len(t, w.ReadEvents(), batchSize)
	}
	names := first
	for index := range batchCount {
		r.Unpublish(names...)
		names = nodetest.GenerateNames((index+1)*batchSize, batchSize)
		r.Publish(names...)
		m.AdvanceTime(timing.Tick) // The table reuses its indexes after timing.Retention.
		require.Len(t, fast.ReadEvents(), 2*batchSize)
	}
	require.Less(t, stalled.CountHeldBytes(), 128<<10)
	events := stalled.ReadEvents()
	m.AdvanceTime(time.Second)
	require.Equal(t, append(prependToEach("-", first), prependToEach("+", names)...), append(events, stalled.ReadEvents()...))
	require.True(t, r.Announcer.HasEndsDueBy(timing.Infinity))
	r.Announcer.RemoveWatcher(removed.Watcher)
	require.False(t, r.Announcer.HasEndsDueBy(timing.Infinity))
}

func TestStalledWatcherLearnsOfEachOriginThatABroadcastHasLeft(t *testing.T) {
	m, names := nodetest.NewPath(t, 3, false), nodetest.GenerateNames(0, 300)
	m.AdvanceTime(timing.Lease)
	moveCounts := map[uint64]int{}
	watcher := m.Relays[1].AddCustomWatcher(announce.WatcherConfig{
		RepeatsStarts: true, Wake: func() {}, HandleMove: func(previousOriginID uint64, _ *claims.Publication) { moveCounts[previousOriginID]++ },
	})
	p := m.Relays[0].AddAuthenticatedPublisher("alice", 7)
	p.Publish(names...)
	require.Len(t, watcher.ReadEvents(), len(names))
	const moveCount = 20
	for index := range moveCount {
		next := m.Relays[1+index%2].AddAuthenticatedPublisher("alice", 7)
		next.Publish(names...)
		m.AdvanceTime(time.Second)
		p.Session.Close()
		p = next
	}
	require.ElementsMatch(t, prependToEach("+", names), watcher.ReadEvents())
	require.Equal(t, len(names), moveCounts[m.Relays[0].ID])
	require.GreaterOrEqual(t, moveCounts[m.Relays[1].ID], len(names))
	require.Less(t, moveCounts[m.Relays[1].ID], len(names)*moveCount/2, "repeated moves are dropped")
}

func TestStalledWatchersShareTheChargeForTheNamesOfTheirEnds(t *testing.T) {
	const nameCount, paddingBytes = 200, 900
	r, names := nodetest.NewMesh(t, 1).Relays[0], prependToEach(strings.Repeat("x", paddingBytes), nodetest.GenerateNames(0, nameCount))
	watchers := []*nodetest.Watcher{r.AddWatcher(""), r.AddWatcher("")}
	r.Publish(names...)
	for _, w := range watchers {
		require.Len(t, w.ReadEvents(), nameCount)
	}
	r.Unpublish(names...)
	for index, w := range watchers {
		require.InEpsilon(t, nameCount*paddingBytes/(len(watchers)-index), w.CountHeldBytes(), 0.25)
		require.Len(t, w.ReadEvents(), nameCount)
		require.Less(t, w.CountHeldBytes(), 4*nameCount)
	}
}
