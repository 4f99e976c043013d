package announce_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestWatcherMatchesWholeSegments(t *testing.T) {
	r := nodetest.NewMesh(t, 1).Relays[0]
	expectedSuffixes := map[string][]string{
		"": {"a", "a-", "a/b", "a/b/c", "ab"}, "a": {"", "b", "b/c"}, "a/b": {"", "c"}, "a/b/c/d": nil, "b": nil,
	}
	requireEvents := func(watchers map[string]*nodetest.Watcher, sign string) {
		for prefix, watcher := range watchers {
			var expected []string
			for _, suffix := range expectedSuffixes[prefix] {
				expected = append(expected, sign+suffix)
			}
			require.Equal(t, expected, watcher.ReadEvents(), "prefix %q", prefix)
		}
	}
	addWatchers := func() map[string]*nodetest.Watcher {
		watchers := map[string]*nodetest.Watcher{}
		for prefix := range expectedSuffixes {
			watchers[prefix] = r.AddWatcher(prefix)
		}
		return watchers
	}
	early, scanning := addWatchers(), addWatchers()
	for _, watcher := range early {
		require.Empty(t, watcher.ReadEvents())
	}
	r.Publish(expectedSuffixes[""]...)
	late := addWatchers()
	requireEvents(early, "+")
	requireEvents(scanning, "+")
	requireEvents(late, "+")

	for _, watcher := range early {
		r.Announcer.RemoveWatcher(watcher.Watcher)
	}
	r.Unpublish(expectedSuffixes[""]...)
	requireEvents(scanning, "-")
	requireEvents(late, "-")
	for _, watcher := range early {
		require.Empty(t, watcher.ReadEvents())
	}
}

func TestSlowWatcherGetsLatestStateWithEndsFirst(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	r, wakeCount := m.Relays[0], 0
	watcher := r.AddCustomWatcher(announce.WatcherConfig{Wake: func() { wakeCount++ }})
	r.Publish("restarted", "ended", "stable")
	require.Equal(t, []string{"+restarted", "+ended", "+stable"}, watcher.ReadEvents())

	r.Publish("new")
	for range 100 {
		r.Unpublish("restarted")
		r.Publish("transient", "restarted")
		m.AdvanceTime(time.Second)
		r.Unpublish("transient")
	}
	m.AdvanceTime(timing.Lease) // The evidence of a name that has just had several publications is a round trip older.
	r.Unpublish("ended")
	m.AdvanceTime(timing.Tick - m.Now%timing.Tick)
	require.Equal(t, []string{"-restarted", "-ended", "+new", "+restarted"}, watcher.ReadEvents())
	require.Equal(t, 2, wakeCount)
}

func TestScanThatIsInterruptedByChangesDeliversEachNameOnce(t *testing.T) {
	for _, prefix := range []string{"", "events"} {
		m := nodetest.NewMesh(t, 1)
		r, names := m.Relays[0], nodetest.GenerateNames(0, 3000)
		r.Publish(names[:2000]...)
		watcher, isActive := r.AddWatcher(prefix), map[string]bool{}
		readOutput := func(limit int) {
			for _, message := range nodetest.DecodeAnnouncements(t, watcher.AppendOutput(nil, limit)) {
				require.NotEqual(t, message.Active, isActive[string(message.Suffix)])
				if isActive[string(message.Suffix)] = true; !message.Active {
					delete(isActive, string(message.Suffix))
				}
			}
		}
		for index := range 1000 {
			r.Unpublish(names[2*index])
			r.Publish(names[2000+index])
			m.AdvanceTime(nodetest.Step) // Indexes are reused after timing.Retention.
			readOutput(100)
		}
		readOutput(1 << 30)
		require.Len(t, isActive, 2000, "prefix %q", prefix)
		r.Session.Close()
		readOutput(1 << 30)
		require.Empty(t, isActive, "prefix %q", prefix)
	}
}

func TestWatchersOfPrefixesShareAnIndexThatIsBuiltInQuanta(t *testing.T) {
	const nameCount, maxQuantum = 20_000, 1000
	r := nodetest.NewMesh(t, 1).Relays[0]
	names := nodetest.GenerateNames(0, nameCount)
	r.Publish(append(names, "first/x", "second/x")...)
	first := r.AddWatcher("first")
	require.Empty(t, first.AppendOutput(nil, 1<<30))
	quantumCount := 0
	for ; r.Announcer.HasBulkWork(); quantumCount++ {
		r.Announcer.RunBulkWork()
	}
	require.Greater(t, quantumCount, nameCount/maxQuantum, "the names are indexed in quanta")
	require.Equal(t, []string{"+x"}, first.ReadEvents())

	require.Len(t, nodetest.DecodeAnnouncements(t, r.AddWatcher("second").AppendOutput(nil, 1<<30)), 1)
	require.False(t, r.Announcer.HasBulkWork())
}

func TestWatcherExcludesEachIDOfTheHopList(t *testing.T) {
	const publisherHop = 42
	m := nodetest.NewPath(t, 3, false)
	edge := m.Relays[2]
	m.Relays[0].Publish("remote")
	require.NoError(t, edge.Session.Publish([]byte("local"), publisherHop))
	m.AdvanceTime(time.Second)
	for excluded, expected := range map[uint64][]string{
		m.Relays[0].ID: {"+local"}, m.Relays[1].ID: {"+local"}, edge.FindAnnounced("remote").ID: {"+local"},
		edge.ID: nil, publisherHop: {"+remote"}, publisherHop + 1: {"+remote", "+local"},
	} {
		require.Equal(t, expected, edge.AddCustomWatcher(announce.WatcherConfig{ExcludeHop: excluded, Wake: func() {}}).ReadEvents(), "ExcludeHop %d", excluded)
	}
}

func TestSlowWatcherGetsNoStartOnEvidenceFromBeforeItsEnd(t *testing.T) {
	for _, hasPublisherLeft := range []bool{false, true} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge := m.Relays[0], m.Relays[1]
		link, watcher := origin.GetEndpoint(edge), edge.AddWatcher("")
		origin.Publish("live")
		require.Equal(t, []string{"+live"}, watcher.ReadEvents())

		link.Disconnect()
		m.AdvanceTime(5 * time.Second)
		link.Reconnect()
		m.AdvanceTime(time.Second + nodetest.Step)
		require.EqualValues(t, 2, edge.Announcer.GetStatistics().StartCount)
		expected := []string{"+live"}
		if link.Delay = timing.Tick; hasPublisherLeft {
			origin.Unpublish("live")
			expected = nil
		}
		require.Equal(t, []string{"-live"}, watcher.ReadEvents())
		m.AdvanceTime(time.Second)
		require.Equal(t, expected, watcher.ReadEvents())
	}
}

// The ends are output at once, but a subscriber needs time to read that many.
func TestStartAfterManyEndsNeedsEvidenceFromAfterTheirDelivery(t *testing.T) {
	for _, hasPublisherLeft := range []bool{false, true} {
		m := nodetest.NewPath(t, 2, false)
		origin, edge, names := m.Relays[0], m.Relays[1], nodetest.GenerateNames(0, 2000)
		link, watcher := origin.GetEndpoint(edge), edge.AddWatcher("")
		origin.Publish(names...)
		m.AdvanceTime(time.Second)
		require.Len(t, watcher.ReadEvents(), len(names))

		for link.Disconnect(); edge.CountAnnounced() > 0; {
			m.AdvanceTime(nodetest.Step)
		}
		require.Len(t, watcher.ReadEvents(), len(names))
		link.Reconnect()
		m.AdvanceTime(350 * time.Millisecond)
		expectedCount := len(names)
		if link.Delay = timing.Tick; hasPublisherLeft {
			origin.Unpublish(names...)
			expectedCount = 0
		}
		require.Equal(t, len(names), edge.CountAnnounced())
		require.Empty(t, watcher.ReadEvents())
		m.AdvanceTime(2 * time.Second)
		require.Len(t, watcher.ReadEvents(), expectedCount)
	}
}

// Otherwise a series of such ends would delay every start for as long as the series lasts.
func TestManyEndsDelayNoStartOfAnotherName(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	cutOrigin, edge, otherOrigin, names := m.Relays[0], m.Relays[1], m.Relays[2], nodetest.GenerateNames(0, 2000)
	watcher := edge.AddWatcher("")
	cutOrigin.Publish(names...)
	m.AdvanceTime(time.Second)
	require.Len(t, watcher.ReadEvents(), len(names))

	for cutOrigin.GetEndpoint(edge).Disconnect(); edge.CountAnnounced() > 0; {
		m.AdvanceTime(nodetest.Step)
	}
	require.Len(t, watcher.ReadEvents(), len(names))
	otherOrigin.Publish("unrelated")
	require.Equal(t, []string{"+unrelated"}, watcher.ReadEvents())
}

// The newer publisher is silent and stays announced for its lease, so only the standby can give evidence.
func TestSlowWatcherGetsAStartOnEvidenceOfAStandby(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	watcher := edge.AddWatcher("")
	edge.Publish("live")
	m.AdvanceTime(time.Second)
	require.Equal(t, []string{"+live"}, watcher.ReadEvents())

	edge.Unpublish("live")
	edge.Publish("live")
	m.AdvanceTime(time.Second)
	origin.Publish("live")
	m.AdvanceTime(time.Second)
	origin.GetEndpoint(edge).IsCut = true
	m.AdvanceTime(nodetest.Step)
	require.Equal(t, []string{"-live"}, watcher.ReadEvents())
	m.AdvanceTime(timing.SlowPublisherLag + 2*timing.Tick)
	require.Equal(t, []string{"+live"}, watcher.ReadEvents())
	require.Equal(t, origin.ID, watcher.Hops["live"][1])
}

func TestSlowWatcherKeepsItsEndsWhileOthersOfItsPrefixRead(t *testing.T) {
	r := nodetest.NewMesh(t, 1).Relays[0]
	fast, slow, removed := r.AddWatcher(""), r.AddWatcher(""), r.AddWatcher("")
	names := nodetest.GenerateNames(0, 2000) // Several chunks of encoded ends.
	r.Publish(names...)
	for _, watcher := range []*nodetest.Watcher{fast, slow, removed} {
		require.Len(t, watcher.ReadEvents(), len(names))
	}
	var expected []string
	for index, name := range names {
		r.Unpublish(name)
		require.Equal(t, []string{"-" + name}, fast.ReadEvents())
		if expected = append(expected, "-"+name); index == 10 {
			r.Announcer.RemoveWatcher(removed.Watcher)
		}
	}
	require.Equal(t, expected, slow.ReadEvents())
}

func TestTwinRepeatsTheStartOnlyForAWatcherThatAsks(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	first := addContender(m, 0)
	twin := m.Relays[0].AddScriptedOrigin(11, first.ID, "x")
	advanceWithStamps(m, time.Second, first)
	require.True(t, first.IsAnnounced())
	plain := m.Relays[0].AddWatcher("")
	repeating := m.Relays[0].AddCustomWatcher(announce.WatcherConfig{RepeatsStarts: true, Wake: func() {}})
	require.Len(t, plain.ReadEvents(), 1)
	require.NotEmpty(t, repeating.AppendOutput(nil, 1024))

	advanceWithStamps(m, 2*timing.Lease, twin)
	require.True(t, repeating.HasStarted(twin.Index))
	require.Empty(t, plain.ReadEvents())
	var message v1.Announce
	output := repeating.AppendOutput(nil, 1024)
	byteCount, err := v1.ParseAnnounce(output, &message)
	require.NoError(t, err)
	require.Len(t, output, byteCount)
	require.True(t, message.Active)
}

func TestOneStartAllocatesLittleForBlockedWatchersOfALargeTable(t *testing.T) {
	const nameCount, watcherCount, maxBytesPerWatcher = 100_000, 1000, 1024
	r := nodetest.NewMesh(t, 1).Relays[0]
	r.Publish(nodetest.GenerateNames(0, nameCount)...)
	var watcher *nodetest.Watcher
	for range watcherCount {
		watcher = r.AddWatcher("")
	}
	require.Less(t, testsupport.MeasureAllocatedBytes(func() { r.Publish("new") })/watcherCount, maxBytesPerWatcher)
	require.Equal(t, "+new", watcher.ReadEvents()[0])
}

// Between two reads, more names start than one read outputs, and more than are sorted at once.
func TestScanCompletesWhileNamesStartFasterThanTheWatcherReads(t *testing.T) {
	const permanentCount, batchSize, batchCount, maxReadBytes = 1500, 400, 100, 12 << 10
	for _, prefix := range []string{"", "events"} {
		m := nodetest.NewMesh(t, 1)
		r, permanentNames := m.Relays[0], nodetest.GenerateNames(0, permanentCount)
		r.Publish(permanentNames...)
		watcher := r.AddWatcher(prefix)
		for batchIndex := range batchCount {
			batch := nodetest.GenerateNames(permanentCount+batchIndex*batchSize, batchSize)
			r.Publish(batch...)
			watcher.AppendOutput(nil, maxReadBytes)
			m.AdvanceTime(2 * timing.Tick)
			r.Unpublish(batch...)
			watcher.AppendEnds(nil, 1<<30)
		}
		for _, name := range permanentNames {
			require.True(t, watcher.HasStarted(r.FindAnnounced(name).Index), "prefix %q, name %q", prefix, name)
		}
	}
}

func TestStartIsOutputWhileTakeoversOutpaceTheWatcher(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	r, names := m.Relays[0], nodetest.GenerateNames(0, 20)
	r.Publish(names...)
	watcher := r.AddWatcher("")
	require.Len(t, watcher.ReadEvents(), len(names))
	r.Publish("new")
	for range 20 {
		r.AddPublisher().Publish(names...)
		m.AdvanceTime(time.Second)
		m.AdvanceUntil(time.Second, "output, which can wait for evidence from after an end", func() bool { return len(watcher.AppendOutput(nil, 500)) > 0 })
	}
	var violation error
	if !watcher.HasStarted(r.FindAnnounced("new").Index) {
		violation = errors.New("the start is still queued after 20 reads")
	}
	require.NoError(t, violation)
}
