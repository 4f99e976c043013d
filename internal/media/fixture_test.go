package media

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	testStep      = 50 * time.Millisecond
	maxRoundCount = 10_000
)

var testTrack = Track{Broadcast: "live/a", Name: "video"}

// testMesh joins nodes by links without delay, in virtual time.
type testMesh struct {
	testing.TB
	now       timing.Time
	nodes     []*testNode
	ends      []*linkEnd
	viewers   []*testViewer
	sources   []*testSource
	lastLogID LogID
}

// testNode implements Router.
type testNode struct {
	*Node
	mesh         *testMesh
	defaultRoute Route
	routes       map[uint64]Route // By publication ID.
	publications []Publication
}

func (n *testNode) FindNextHop(_ string, publication Publication) Route {
	if route, isFound := n.routes[publication.ID]; isFound {
		return route
	}
	return n.defaultRoute
}

func (n *testNode) ListPublications(string) []Publication { return n.publications }

// linkEnd is one side of a link.
type linkEnd struct {
	*Session
	remote       *linkEnd
	ready        []SubscriptionID
	isBlocked    bool // It sends nothing.
	holdsRecords bool // It sends only messages.
	isCongested  bool // Its link, and not its node, is the cause of holdsRecords.
	rejectCode   uint64
	dropsLocate  bool                  // It sends no QueryLocate, which an adapter would not answer.
	editMessage  func(Message) Message // Of those that it sends. It may be nil.
}

func (m *testMesh) addNode(config Config) *testNode {
	n := &testNode{mesh: m, routes: map[uint64]Route{}}
	config.Router, config.ForwardsMaxLatency = n, config.RelayID == 0
	n.Node, m.nodes = NewNode(config, m.now), append(m.nodes, n)
	return n
}

func (m *testMesh) addRelay() *testNode { return m.addNode(Config{RelayID: uint64(len(m.nodes) + 1)}) }

// linkTo returns this node's side of a new link.
func (n *testNode) linkTo(other *testNode) *linkEnd {
	addEnd := func(owner *testNode) *linkEnd {
		e := &linkEnd{}
		e.Session = owner.AddSession(SessionConfig{
			IsSearchable: n.isRelay() && other.isRelay(), OnDeliveryReady: func(id SubscriptionID) { e.ready = append(e.ready, id) },
			IsLinkCongested: func(SubscriptionID) bool { return e.isCongested },
		})
		n.mesh.ends = append(n.mesh.ends, e)
		return e
	}
	local, remote := addEnd(n), addEnd(other)
	local.remote, remote.remote = remote, local
	return local
}

// routeThrough makes a new link to next the default route.
func (n *testNode) routeThrough(next *testNode) *linkEnd {
	e := n.linkTo(next)
	n.defaultRoute = Route{Session: e.Session}
	n.HandleAllRoutesChange()
	return e
}

func (e *linkEnd) closeLink(isInterrupted bool) {
	e.Close(isInterrupted)
	e.remote.Close(isInterrupted)
}

func (e *linkEnd) transferOutput(tb testing.TB) (hasOutput bool) {
	if e.isBlocked {
		return false
	}
	for message := e.TakeMessage(); message != nil; message = e.TakeMessage() {
		if e.editMessage != nil {
			message = e.editMessage(message)
		}
		if query, isQuery := message.(Query); isQuery && query.Kind == QueryLocate && e.dropsLocate {
			continue
		}
		if hasOutput = true; e.remote.rejectCode != 0 {
			e.remote.RejectMessage(message, e.remote.rejectCode)
		} else {
			require.NoError(tb, e.remote.HandleMessage(message))
		}
	}
	for ; len(e.ready) > 0 && !e.holdsRecords; e.ready = e.ready[1:] {
		if delivery, isFound := e.TakeDelivery(e.ready[0]); isFound {
			require.NoError(tb, e.remote.HandleRecord(delivery.Subscription, delivery.Record))
			return true
		}
	}
	return hasOutput
}

func (m *testMesh) runUntilIdle() {
	for roundCount, isBusy := 0, true; isBusy; roundCount++ {
		if isBusy = false; roundCount == maxRoundCount {
			m.Fatalf("the mesh is not idle after %d rounds at %v", roundCount, m.now)
		}
		for _, n := range m.nodes {
			n.Advance(m.now)
			n.Run()
		}
		for _, s := range m.sources {
			s.serveDemand()
		}
		for _, e := range m.ends {
			isBusy = e.transferOutput(m) || isBusy
		}
		for _, v := range m.viewers {
			v.takeEvents()
		}
		isBusy = isBusy || slices.ContainsFunc(m.nodes, func(n *testNode) bool { return n.GetDeadline() <= m.now })
	}
}

func (m *testMesh) advanceTime(duration time.Duration) {
	m.runUntilIdle()
	for range duration / testStep {
		m.now += testStep
		m.runUntilIdle()
	}
}

// testSource is a publisher that starts a log for each demand. The embedded Writer is the newest.
type testSource struct {
	*Writer
	source      *Source
	node        *testNode
	link        *linkEnd
	publication Publication
	header      LogHeader
	logCount    int
}

func (m *testMesh) addPublisher(origin *testNode, publicationID uint64) *testSource {
	s := &testSource{node: m.addNode(Config{}), header: LogHeader{HasConsecutiveGroups: true}}
	s.source, m.sources = s.node.AddSource(SourceConfig{Broadcast: testTrack.Broadcast}), append(m.sources, s)
	s.moveTo(origin, publicationID)
	return s
}

func (s *testSource) moveTo(origin *testNode, publicationID uint64) {
	s.link, s.publication = s.node.routeThrough(origin), Publication{publicationID, origin.config.RelayID}
	origin.routes[publicationID], origin.publications = Route{Session: s.link.remote.Session}, append(origin.publications, s.publication)
	s.source.AddPublication(s.publication, s.link.Session)
}

func (s *testSource) serveDemand() {
	if demand, isFound := s.source.TakeDemand(); isFound {
		s.node.mesh.lastLogID++
		s.header.ID = s.node.mesh.lastLogID
		s.Writer = s.source.StartLog(demand.TrackName, WriterConfig{Header: s.header})
		s.logCount++
	}
}

// writeGroups writes groups of two objects, one group per testStep.
func (s *testSource) writeGroups(groupCount, payloadBytes int) {
	for range groupCount {
		s.writeObjects(2, payloadBytes)
		s.FinishGroup()
		s.node.mesh.advanceTime(testStep)
	}
}

func (s *testSource) writeObjects(objectCount, payloadBytes int) {
	for range objectCount {
		require.NoError(s.node.mesh, s.AppendObject(&Object{Payload: make([]byte, payloadBytes)}))
		s.node.mesh.runUntilIdle()
	}
}

// completeAndExit completes the log, and closes the session once the origin has acknowledged it.
func (s *testSource) completeAndExit(origin *testNode) {
	s.End(EndCompleted, 0)
	s.source.Close()
	s.node.mesh.runUntilIdle()
	require.Equal(s.node.mesh, ResultComplete, s.GetResult())
	s.link.closeLink(false)
	origin.routes[s.publication.ID] = Route{HasEnded: true}
}

type testViewer struct {
	*Viewer
	link      *linkEnd
	events    []Event
	isStalled bool
}

func (m *testMesh) addViewer(edge *testNode, publication Publication, config ViewerConfig) *testViewer {
	client := m.addNode(Config{})
	config.Track, config.ID = testTrack, uint64(len(m.viewers))*1001
	v := &testViewer{Viewer: client.AddViewer(config), link: client.routeThrough(edge)}
	v.SetAnnounced(publication)
	m.viewers = append(m.viewers, v)
	m.runUntilIdle()
	return v
}

func (v *testViewer) takeEvents() {
	for !v.isStalled {
		event, isFound := v.TakeEvent()
		if !isFound {
			return
		}
		v.events = append(v.events, event)
	}
}

func (v *testViewer) listEvents(kind EventKind) []Event {
	return slices.DeleteFunc(slices.Clone(v.events), func(event Event) bool { return event.Kind != kind })
}

// reception summarizes a viewer's events.
type reception struct {
	objectCount int
	results     []Result
}

func (v *testViewer) getReception() reception {
	summary := reception{objectCount: len(v.listEvents(EventObject))}
	for _, event := range v.listEvents(EventResult) {
		summary.results = append(summary.results, event.Result)
	}
	return summary
}

func makeReception(objectCount int, results ...Result) reception {
	return reception{objectCount, results}
}

// testPath is a publisher, its origin, an edge and a viewer whose query has started a log.
type testPath struct {
	*testMesh
	origin, edge *testNode
	peerLink     *linkEnd // The edge's side.
	publisher    *testSource
	viewer       *testViewer
}

func newTestPath(tb testing.TB, config ViewerConfig) *testPath {
	p := newIdlePath(tb)
	p.viewer = p.addEdgeViewer(config)
	return p
}

func newIdlePath(tb testing.TB) *testPath {
	p := &testPath{testMesh: &testMesh{TB: tb}}
	p.origin, p.edge = p.addRelay(), p.addRelay()
	p.peerLink, p.publisher = p.edge.routeThrough(p.origin), p.addPublisher(p.origin, 1)
	return p
}

// addLoop returns another event loop of the relay n, which has n as its route. Like a pipe, their link takes every record at once.
func (n *testNode) addLoop() *testNode {
	loop := n.mesh.addNode(Config{RelayID: n.config.RelayID})
	link := loop.routeThrough(n)
	for _, e := range []*linkEnd{link, link.remote} {
		e.config.IsSearchable, e.config.SharesPayloads, e.node.searchableSessions = false, true, removeElement(e.node.searchableSessions, e.Session)
	}
	return loop
}

func (p *testPath) addEdgeViewer(config ViewerConfig) *testViewer {
	return p.addViewer(p.edge, p.publisher.publication, config)
}
