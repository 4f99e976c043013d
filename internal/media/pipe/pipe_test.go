package pipe

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
)

// testNode routes through upstream.
type testNode struct {
	*Node
	upstream *testNode
}

func (n *testNode) FindNextHop(string, media.Publication) media.Route {
	return media.Route{Session: n.OpenSession(n.upstream.Node)}
}

func (*testNode) ListPublications(string) []media.Publication { return nil }

func newTestNode(t *testing.T, upstream *testNode) *testNode {
	n := &testNode{upstream: upstream}
	n.Node = NewNode(media.NewNode(media.Config{Router: n, RelayID: 1}, 0), driver.NewLoop())
	n.loop.SetMachine(n.node)
	t.Cleanup(n.loop.Close)
	return n
}

func (n *testNode) readStatistics() (statistics media.Statistics) {
	n.loop.Call(func() { statistics = n.node.GetStatistics() })
	return statistics
}

func TestViewerOfAnotherLoopGetsTheWritersOwnObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		track, publication := media.Track{Broadcast: "live/a", Name: "video"}, media.Publication{ID: 7, Origin: 1}
		first, expected := newTestNode(t, nil), &media.Object{Payload: []byte("frame")}
		second := newTestNode(t, first)
		first.loop.Call(func() {
			source := first.node.AddSource(media.SourceConfig{Broadcast: track.Broadcast})
			source.AddPublication(publication, nil)
			assert.NoError(t, source.StartLog(track.Name, media.WriterConfig{Header: media.LogHeader{ID: 1}}).AppendObject(expected))
		})
		var viewer *media.Viewer
		second.loop.Call(func() {
			viewer = second.node.AddViewer(media.ViewerConfig{Track: track})
			viewer.SetAnnounced(publication)
		})
		synctest.Wait()
		var actual media.Event
		second.loop.Call(func() {
			viewer.TakeEvent() // The start of the log.
			actual, _ = viewer.TakeEvent()
		})
		require.Same(t, expected, actual.Object)
		require.Equal(t, first.readStatistics().CachedBytes, second.readStatistics().SharedBytes)
		require.Zero(t, first.readStatistics().SharedBytes)

		second.loop.Call(viewer.Close)
		time.Sleep(2 * media.Retention)
		require.Zero(t, second.readStatistics())
		require.Zero(t, first.readStatistics().SubscriptionCount)
	})
}
