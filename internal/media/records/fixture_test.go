package records

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

const broadcastName = "room/show"

var publication = media.Publication{ID: 7, Origin: 1}

// testNode is a node on its own loop, with one route.
type testNode struct {
	*media.Node
	loop     *driver.Loop
	upstream *media.Session
}

func (n *testNode) FindNextHop(string, media.Publication) media.Route {
	return media.Route{Session: n.upstream}
}
func (*testNode) ListPublications(string) []media.Publication { return nil }

func newTestNode(t *testing.T, relayID uint64) *testNode {
	n := &testNode{loop: driver.NewLoop()}
	n.Node = media.NewNode(media.Config{Router: n, RelayID: relayID, ForwardsMaxLatency: relayID == 0}, 0)
	n.loop.SetMachine(n.Node)
	t.Cleanup(n.loop.Close)
	return n
}

func (n *testNode) attachSession(session transport.Session, config Config) (neighbor *media.Session) {
	n.loop.Attach(session, driver.SessionConfig{}, func(attached *driver.Session) driver.Protocol {
		protocol := New(attached, n.Node, config)
		neighbor = protocol.GetNeighbor()
		return protocol
	}).AcceptGroups()
	n.loop.Call(func() {})
	return neighbor
}

// route is a publisher, two relays and a viewer.
type route struct {
	t      *testing.T
	nodes  [4]*testNode
	links  [3]*transporttest.Link
	source *media.Source
	tracks map[string]trackShape // By name. It belongs to the publisher's loop.
}

// trackShape describes a track that is completed after its last frame.
type trackShape struct {
	frameCount, groupFrameCount, frameBytes int
	interval                                time.Duration
	isOrdered                               bool
}

// runForEachLink runs test on routes whose first, second or third link carries bytesPerSecond.
func runForEachLink(t *testing.T, bytesPerSecond int, test routeTest) {
	runWithPeerLink(t, transporttest.NewPeerLink, bytesPerSecond, test)
}

type (
	routeTest   func(t *testing.T, r *route, linkIndex int)
	linkFactory func(testing.TB, transporttest.Options) *transporttest.Link
)

func runWithPeerLink(t *testing.T, newPeerLink linkFactory, bytesPerSecond int, test routeTest) {
	t.Parallel()
	for linkIndex, name := range []string{"publisher", "peer", "viewer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, buildRoute(t, newPeerLink, linkIndex, bytesPerSecond), linkIndex) })
		})
	}
}

func buildRoute(t *testing.T, newPeerLink linkFactory, slowIndex, bytesPerSecond int) *route {
	r := &route{t: t, tracks: map[string]trackShape{}}
	for index := range r.nodes {
		r.nodes[index] = newTestNode(t, uint64(index%3))
	}
	var origin *media.Session
	for index := range r.links {
		options, newLink := transporttest.Options{Delay: 5 * time.Millisecond}, transporttest.NewLink
		config := Config{IsPeer: index == 1}
		if index == slowIndex {
			options.BitsPerSecond = 8 * bytesPerSecond
		}
		if config.IsPeer {
			newLink = newPeerLink
		}
		r.links[index] = newLink(t, options)
		if downstream := r.nodes[index].attachSession(r.links[index].Listener, config); index == 0 {
			origin = downstream
		}
		r.nodes[index+1].upstream = r.nodes[index+1].attachSession(r.links[index].Dialer, config)
	}
	publisher := r.nodes[0]
	publisher.loop.Call(func() {
		r.source = publisher.AddSource(media.SourceConfig{Broadcast: broadcastName, OnReady: publisher.loop.NewTask(r.startLogs).Schedule})
		r.source.AddPublication(publication, origin)
	})
	return r
}

func (r *route) startLogs() {
	for demand, isFound := r.source.TakeDemand(); isFound; demand, isFound = r.source.TakeDemand() {
		header := media.LogHeader{ID: 1, HasConsecutiveGroups: true}
		header.Properties.IsOrdered = r.tracks[demand.TrackName].isOrdered
		writer := r.source.StartLog(demand.TrackName, media.WriterConfig{Header: header})
		shape, loop, frameCount := r.tracks[demand.TrackName], r.nodes[0].loop, 0
		var timer *driver.Timer
		timer = loop.NewTimer(func() {
			assert.NoError(r.t, writer.AppendObject(&media.Object{Payload: make([]byte, shape.frameBytes)}))
			if frameCount++; frameCount%shape.groupFrameCount == 0 {
				writer.FinishGroup()
			}
			if frameCount == shape.frameCount {
				writer.End(media.EndCompleted, 0)
			} else {
				timer.SetDeadline(loop.GetTime() + shape.interval)
			}
		})
		timer.SetDeadline(loop.GetTime())
	}
}

// reception is what a viewer has seen.
type reception struct {
	frameCount int
	result     media.Result
}

// subscribeTrack defines a track and subscribes the viewer to it.
func (r *route) subscribeTrack(name string, shape trackShape, preferences media.Preferences) (getReception func() reception) {
	r.nodes[0].loop.Call(func() { r.tracks[name] = shape })
	var viewer *media.Viewer
	var current reception
	n := r.nodes[3]
	takeEvents := n.loop.NewTask(func() {
		for event, isFound := viewer.TakeEvent(); isFound; event, isFound = viewer.TakeEvent() {
			if current.result = event.Result; event.Kind == media.EventObject {
				current.frameCount++
			}
		}
	})
	n.loop.Call(func() {
		track := media.Track{Broadcast: broadcastName, Name: name}
		viewer = n.AddViewer(media.ViewerConfig{Track: track, Preferences: preferences, OnReady: takeEvents.Schedule})
		viewer.SetAnnounced(publication)
	})
	return func() (result reception) {
		n.loop.Call(func() { result = current })
		return result
	}
}
