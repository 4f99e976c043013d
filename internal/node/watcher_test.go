package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node"
	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (m *mesh) addWatcher(index int, prefix string) *node.Watcher {
	return m.nodes[index].AddWatcher(node.WatcherConfig{Prefix: prefix, Wake: func() {}})
}

// readEvents returns the watcher's output as "+suffix" and "-suffix".
func readEvents(tb testing.TB, watcher *node.Watcher) []string {
	var events []string
	var message v1.Announce
	for output := watcher.AppendOutput(nil, 100); len(output) > 0; output = watcher.AppendOutput(nil, 100) {
		for len(output) > 0 {
			byteCount, err := v1.ParseAnnounce(output, &message)
			require.NoError(tb, err)
			output = output[byteCount:]
			events = append(events, map[bool]string{true: "+", false: "-"}[message.Active]+string(message.Suffix))
		}
	}
	return events
}

func TestWatcherMatchesWholeSegments(t *testing.T) {
	m := newMesh(t, 1)
	expectedSuffixes := map[string][]string{
		"": {"a", "a/b", "a/b/c", "ab"}, "a": {"", "b", "b/c"}, "a/b": {"", "c"}, "a/b/c/d": nil, "b": nil,
	}
	requireEvents := func(watchers map[string]*node.Watcher, sign string) {
		for prefix, watcher := range watchers {
			var expected []string
			for _, suffix := range expectedSuffixes[prefix] {
				expected = append(expected, sign+suffix)
			}
			require.Equal(t, expected, readEvents(t, watcher), "prefix %q", prefix)
		}
	}
	addWatchers := func() map[string]*node.Watcher {
		watchers := map[string]*node.Watcher{}
		for prefix := range expectedSuffixes {
			watchers[prefix] = m.addWatcher(0, prefix)
		}
		return watchers
	}
	early := addWatchers()
	for _, watcher := range early {
		require.Empty(t, readEvents(t, watcher))
	}
	m.publish(0, expectedSuffixes[""]...)
	copiedFromQueue := addWatchers()
	requireEvents(early, "+")
	copiedFromActive := addWatchers()
	requireEvents(copiedFromQueue, "+")
	requireEvents(copiedFromActive, "+")

	for _, watcher := range early {
		m.nodes[0].RemoveWatcher(watcher)
	}
	m.unpublish(0, expectedSuffixes[""]...)
	requireEvents(copiedFromQueue, "-")
	requireEvents(copiedFromActive, "-")
	for _, watcher := range early {
		require.Empty(t, readEvents(t, watcher))
	}
}

func TestSlowWatcherGetsLatestStateWithEndsFirst(t *testing.T) {
	m := newMesh(t, 1)
	wakeCount := 0
	watcher := m.nodes[0].AddWatcher(node.WatcherConfig{Wake: func() { wakeCount++ }})
	m.publish(0, "restarted", "ended", "stable")
	require.Equal(t, []string{"+restarted", "+ended", "+stable"}, readEvents(t, watcher))

	m.publish(0, "new")
	for range 100 {
		m.publish(0, "transient", "restarted")
		m.advanceTime(time.Second)
		m.unpublish(0, "transient")
	}
	m.unpublish(0, "ended")
	require.Equal(t, []string{"-restarted", "-ended", "+new", "+restarted"}, readEvents(t, watcher))
	require.Equal(t, 2, wakeCount)
}

func TestWatcherExcludesChainsWithItsHop(t *testing.T) {
	m := newMesh(t, 2)
	m.addLink(0, 1, false)
	m.advanceTime(time.Second)
	watcher := m.nodes[1].AddWatcher(node.WatcherConfig{ExcludeHop: getRelayID(0), Wake: func() {}})
	m.publish(0, "excluded")
	m.publish(1, "local")
	require.Equal(t, []string{"+excluded", "+local"}, readEvents(t, m.addWatcher(1, "")))
	require.Equal(t, []string{"+local"}, readEvents(t, watcher))
	m.unpublish(0, "excluded")
	require.Empty(t, readEvents(t, watcher))
}

func TestSlowWatcherGetsNoStartOnProofFromBeforeItsEnd(t *testing.T) {
	for _, hasPublisherLeft := range []bool{false, true} {
		m := newMesh(t, 2)
		first := m.addLink(0, 1, false)
		watcher := m.addWatcher(1, "")
		m.publish(0, "live")
		m.advanceTime(time.Second)
		require.Equal(t, []string{"+live"}, readEvents(t, watcher))

		m.nodes[0].RemoveLink(first.sender)
		m.nodes[1].RemoveLink(first.receiver)
		m.advanceTime(5 * time.Second)
		m.addLink(0, 1, false)
		m.advanceTime(time.Second)
		require.Equal(t, 1, m.nodes[1].GetTable().GetStatistics().ShownCount)
		m.now += time.Millisecond
		m.nodes[1].Advance(m.now)
		expected := []string{"+live"}
		if hasPublisherLeft {
			m.publishers[0].Unpublish([]byte("live")) // Its end is still in flight.
			expected = nil
		}
		require.Equal(t, []string{"-live"}, readEvents(t, watcher))
		m.advanceTime(time.Second)
		require.Equal(t, expected, readEvents(t, watcher))
	}
}

func TestSlowWatcherGetsStartOfOtherPublicationOnProofOfStandby(t *testing.T) {
	m := newMesh(t, 2)
	link := m.addLink(0, 1, false)
	watcher := m.addWatcher(1, "")
	m.publish(1, "live")
	m.advanceTime(time.Second)
	require.Equal(t, []string{"+live"}, readEvents(t, watcher))

	m.publish(0, "live")
	m.advanceTime(time.Second)
	m.nodes[0].RemoveLink(link.sender)
	m.nodes[1].RemoveLink(link.receiver) // The newer publication stays shown for the grace period, without proofs.
	m.advanceTime(routing.TickInterval)
	require.Equal(t, []string{"-live"}, readEvents(t, watcher))
	m.advanceTime(routing.TickInterval)
	require.Equal(t, routing.RouteGrace, m.nodes[1].GetTable().Resolve([]byte("live")).State)
	require.Equal(t, []string{"+live"}, readEvents(t, watcher))
}

func TestSlowWatcherKeepsItsEndsWhileOthersOfItsPrefixRead(t *testing.T) {
	m := newMesh(t, 1)
	fast, slow, removed := m.addWatcher(0, ""), m.addWatcher(0, ""), m.addWatcher(0, "")
	names := generateNames(0, 2000) // Several chunks of encoded ends.
	m.publish(0, names...)
	for _, watcher := range []*node.Watcher{fast, slow, removed} {
		require.Len(t, readEvents(t, watcher), len(names))
	}
	var expected []string
	for index, name := range names {
		m.unpublish(0, name)
		require.Equal(t, []string{"-" + name}, readEvents(t, fast))
		if expected = append(expected, "-"+name); index == 10 {
			m.nodes[0].RemoveWatcher(removed)
		}
	}
	require.Equal(t, expected, readEvents(t, slow))
}
