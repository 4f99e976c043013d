package records

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

const linkDelay, frameInterval = 20 * time.Millisecond, 100 * time.Millisecond

// endlessShape has no frameCount, so its track is never completed.
var endlessShape = trackShape{groupFrameCount: 10, interval: frameInterval}

// mesh is a publisher, its origin and further nodes, whose links and routes the test sets.
type mesh struct {
	t                 *testing.T
	publisher, origin *meshNode
	relayCount        uint64

	// The fields below belong to the publisher's loop.
	source               *media.Source
	logCount, frameCount int
	isPaused             bool
}

type meshNode struct {
	*testNode
	t        *testing.T
	isRelay  bool
	sessions map[*meshNode]*media.Session
}

func runOnMesh(t *testing.T, test func(*testing.T, *mesh)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{t: t}
		m.publisher, m.origin = m.addClient(), m.addRelay()
		test(t, m)
	})
}

func (m *mesh) addNode(relayID uint64) *meshNode {
	return &meshNode{newTestNode(m.t, relayID), m.t, relayID != 0, map[*meshNode]*media.Session{}}
}

func (m *mesh) addClient() *meshNode { return m.addNode(0) }

func (m *mesh) addRelay() *meshNode {
	m.relayCount++
	return m.addNode(m.relayCount)
}

func connectNodes(upstream, downstream *meshNode, delay time.Duration, bytesPerSecond int) *transporttest.Link {
	config, newLink := Config{IsPeer: upstream.isRelay && downstream.isRelay}, transporttest.NewLink
	if config.IsPeer {
		newLink = transporttest.NewPeerLink
	}
	link := newLink(upstream.t, transporttest.Options{Delay: delay, BitsPerSecond: 8 * bytesPerSecond})
	upstream.sessions[downstream] = upstream.attachSession(link.Listener, config)
	downstream.sessions[upstream] = downstream.attachSession(link.Dialer, config)
	return link
}

// connectChain routes each node through the one before it, and connects the two unless they have a session.
func connectChain(nodes ...*meshNode) {
	for index, n := range nodes[1:] {
		if n.sessions[nodes[index]] == nil {
			connectNodes(nodes[index], n, linkDelay, 0)
		}
		n.setNextHop(nodes[index])
	}
}

// setNextHop takes nil for no route, as during a grace period.
func (n *meshNode) setNextHop(nextHop *meshNode) {
	n.loop.Call(func() {
		n.upstream = n.sessions[nextHop]
		n.HandleRouteChange(broadcastName)
	})
}

func (n *meshNode) readStatistics() (statistics media.Statistics) {
	n.loop.Call(func() { statistics = n.GetStatistics() })
	return statistics
}

// publishBroadcast calls handleDemand on the publisher's loop.
func (m *mesh) publishBroadcast(handleDemand func(trackName string)) {
	connectChain(m.publisher, m.origin)
	m.publisher.loop.Call(func() {
		m.source = m.publisher.AddSource(media.SourceConfig{Broadcast: broadcastName, OnReady: m.publisher.loop.NewTask(func() {
			for demand, isFound := m.source.TakeDemand(); isFound; demand, isFound = m.source.TakeDemand() {
				handleDemand(demand.TrackName)
			}
		}).Schedule})
		m.source.AddPublication(publication, m.publisher.sessions[m.origin])
	})
}

func (m *mesh) startLog(trackName string) *media.Writer {
	m.logCount++
	return m.source.StartLog(trackName, media.WriterConfig{Header: media.LogHeader{ID: media.LogID(m.logCount), HasConsecutiveGroups: true}})
}

// writeFrames writes count frames that start with consecutive numbers.
func (m *mesh) writeFrames(writer *media.Writer, shape trackShape, count int) {
	for range count {
		if m.frameCount%shape.groupFrameCount == 0 {
			writer.FinishGroup()
		}
		payload := make([]byte, max(shape.frameBytes, 8))
		binary.BigEndian.PutUint64(payload, uint64(m.frameCount))
		assert.NoError(m.t, writer.AppendObject(&media.Object{Payload: payload}))
		m.frameCount++
	}
}

// publishShape writes numbered frames while there is demand. After the last one, each log is completed at once.
func (m *mesh) publishShape(shape trackShape) {
	m.publishBroadcast(func(trackName string) {
		writer, loop := m.startLog(trackName), m.publisher.loop
		isComplete := func() bool { return shape.frameCount > 0 && m.frameCount == shape.frameCount }
		var timer *driver.Timer
		timer = loop.NewTimer(func() {
			if shape.interval == 0 {
				m.writeFrames(writer, shape, shape.frameCount-m.frameCount)
			} else if !m.isPaused && !isComplete() {
				m.writeFrames(writer, shape, 1)
			}
			switch {
			case isComplete():
				writer.End(media.EndCompleted, 0)
			case !writer.HasDemand():
				writer.End(media.EndStopped, 0)
			default:
				timer.SetDeadline(loop.GetTime() + shape.interval)
			}
		})
		if timer.SetDeadline(loop.GetTime()); shape.frameCount > 0 {
			timer.SetDeadline(loop.GetTime() + shape.interval)
		}
	})
}

// requireEveryFrame pauses the publisher, and checks that r has each frame from firstNumber once, from one open log.
func (m *mesh) requireEveryFrame(r *recorder, firstNumber int) {
	m.t.Helper()
	m.publisher.loop.Call(func() { m.isPaused = true })
	time.Sleep(3 * time.Second)
	require.Empty(m.t, r.listEvents(media.EventResult, media.EventRefusal))
	actual := r.listSortedNumbers()
	var frameCount, logCount int
	m.publisher.loop.Call(func() { frameCount, logCount, m.isPaused = m.frameCount, m.logCount, false })
	require.NotEmpty(m.t, actual)
	require.Equal(m.t, listNumbers(firstNumber, frameCount), actual)
	require.Equal(m.t, 1, logCount)
}

func listNumbers(start, end int) (numbers []int) {
	for number := start; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// recorder stores the events of a viewer.
type recorder struct {
	*meshNode
	viewer *media.Viewer
	events []media.Event
}

func (n *meshNode) startRecorder(trackName string) *recorder {
	r := &recorder{meshNode: n}
	takeEvents := n.loop.NewTask(func() {
		for event, isFound := r.viewer.TakeEvent(); isFound; event, isFound = r.viewer.TakeEvent() {
			r.events = append(r.events, event)
		}
	})
	n.loop.Call(func() {
		track := media.Track{Broadcast: broadcastName, Name: trackName}
		r.viewer = n.AddViewer(media.ViewerConfig{Track: track, Preferences: livePreferences, OnReady: takeEvents.Schedule})
		r.viewer.SetAnnounced(publication)
	})
	return r
}

// startViewer connects relays as a chain, and subscribes a new client of the last one.
func (m *mesh) startViewer(relays ...*meshNode) *recorder {
	client := m.addClient()
	connectChain(append(slices.Clone(relays), client)...)
	return client.startRecorder("data")
}

func (r *recorder) closeViewer() { r.loop.Call(r.viewer.Close) }

func (r *recorder) endAnnouncement() {
	r.loop.Call(func() { r.viewer.SetAnnounced(media.Publication{}) })
}

func (r *recorder) listEvents(kinds ...media.EventKind) (events []media.Event) {
	r.loop.Call(func() { events = slices.Clone(r.events) })
	return slices.DeleteFunc(events, func(event media.Event) bool { return !slices.Contains(kinds, event.Kind) })
}

func (r *recorder) countFrames() int { return len(r.listEvents(media.EventObject)) }

func (r *recorder) listSortedNumbers() (numbers []int) {
	for _, event := range r.listEvents(media.EventObject) {
		numbers = append(numbers, int(binary.BigEndian.Uint64(event.Object.Payload)))
	}
	slices.Sort(numbers)
	return numbers
}

func (r *recorder) requireResult(expected media.Result) media.Event {
	r.t.Helper()
	results := r.listEvents(media.EventResult, media.EventRefusal)
	require.Len(r.t, results, 1, "after %d frames", r.countFrames())
	require.Equal(r.t, expected, results[0].Result, "after %d frames", r.countFrames())
	return results[0]
}

// requireIncompleteDelivery checks the result of the first log.
func (r *recorder) requireIncompleteDelivery() {
	r.t.Helper()
	results := r.listEvents(media.EventResult)
	require.NotEmpty(r.t, results, "after %d frames", r.countFrames())
	require.GreaterOrEqual(r.t, results[0].Result, media.ResultUnknown, "after %d frames", r.countFrames())
}

func (r *recorder) requireCompletion(expectedFrameCount int) {
	r.t.Helper()
	require.Equal(r.t, media.EndCompleted, r.requireResult(media.ResultComplete).Reason)
	require.Equal(r.t, listNumbers(0, expectedFrameCount), r.listSortedNumbers())
}
