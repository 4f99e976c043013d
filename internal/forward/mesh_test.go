package forward

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	broadcastName     = "live/a"
	trackName         = "data"
	firstPublication  = 1<<52 + 1
	secondPublication = 1<<52 + 2
	frameInterval     = 100 * time.Millisecond
	groupFrameCount   = 10
	linkDelay         = 20 * time.Millisecond
)

// runInVirtualTime runs test, and then lets the teardown timers expire.
func runInVirtualTime(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		test(t)
	})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// node is a Forwarder whose one route, for all names, is set by the test.
type node struct {
	*Forwarder
	t       testing.TB
	isRelay bool
	// omitsPublicationID makes a relay name no publication in SUBSCRIBE, and ignore the one that a peer names.
	omitsPublicationID bool

	routeMutex   sync.Mutex
	route        Route
	hiddenRoute  Route
	watchedNames map[string]bool
	sessions     map[*node]*Session
}

func newNode(t testing.TB, isRelay bool) *node {
	n := &node{t: t, isRelay: isRelay, watchedNames: map[string]bool{}, sessions: map[*node]*Session{}}
	n.Forwarder = New(n)
	return n
}

func newRelay(t *testing.T) *node { return newNode(t, true) }

func newPublisher(t *testing.T, produce Producer) *node {
	n := newNode(t, false)
	n.setRoute(Route{State: RouteActive, Producer: produce})
	return n
}

func (n *node) WatchRoute(name string) {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	if n.watchedNames[name] {
		n.t.Errorf("%q is watched twice", name)
	}
	n.watchedNames[name] = true
}

func (n *node) UnwatchRoute(name string) {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	delete(n.watchedNames, name)
}

func (n *node) ResolveRoute(string) Route {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	return n.route
}

func (n *node) ResolveHiddenRoute(_ string, publicationID uint64) Route {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	if n.hiddenRoute.State != RouteAbsent && n.hiddenRoute.PublicationID != publicationID {
		return Route{}
	}
	return n.hiddenRoute
}

func (n *node) setRoute(route Route) { n.setRoutes(route, Route{}) }

func (n *node) setRoutes(shown, hidden Route) {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	n.route, n.hiddenRoute = shown, hidden
	for name := range n.watchedNames {
		n.HandleRouteChange(name)
	}
}

// endPublication tells the nodes that the publisher has left.
func endPublication(nodes ...*node) {
	for _, n := range nodes {
		n.setRoutes(Route{}, Route{HasPublisherLeft: true})
	}
}

func (n *node) routeThrough(nextHop *node, publicationID uint64) {
	n.setRoute(n.getRouteThrough(nextHop, publicationID))
}

func (n *node) getRouteThrough(nextHop *node, publicationID uint64) Route {
	return Route{State: RouteActive, PublicationID: publicationID, Upstream: n.sessions[nextHop]}
}

func (n *node) getSessionConfig(remote *node) SessionConfig {
	return SessionConfig{IsRelay: remote.isRelay, IsPeer: remote.isRelay && n.isRelay && !n.omitsPublicationID}
}

func (n *node) enterGrace() {
	n.setRoute(Route{State: RouteGrace, PublicationID: firstPublication})
}

func (n *node) requireIdle() {
	n.routeMutex.Lock()
	defer n.routeMutex.Unlock()
	require.Empty(n.t, n.watchedNames)
	require.Zero(n.t, n.cachedBytes.Load())
	require.Zero(n.t, n.overheadBytes.Load())
	require.Zero(n.t, n.CountPeerSubscriptions())
	for _, session := range n.sessions {
		require.Zero(n.t, session.CountSubscriptions())
		require.Empty(n.t, session.upstreams)
	}
}

func (n *node) serveSession(connection transport.Session, config SessionConfig) *Session {
	session := NewSession(connection, config)
	go session.AcceptGroups()
	go func() {
		for {
			stream, err := connection.AcceptStream(context.Background())
			if err != nil {
				return
			}
			go func() {
				_, _ = v1.ReadVarint(stream)
				if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
					n.HandleSubscribe(session, stream, request, v1.JoinPath(config.Root, request.Broadcast))
				}
			}()
		}
	}()
	return session
}

func connectWithOptions(upstream, downstream *node, options transporttest.Options) *transporttest.Link {
	link := transporttest.NewLink(upstream.t, options)
	upstream.sessions[downstream] = upstream.serveSession(link.Listener, upstream.getSessionConfig(downstream))
	downstream.sessions[upstream] = downstream.serveSession(link.Dialer, downstream.getSessionConfig(upstream))
	return link
}

func connectNodes(upstream, downstream *node) *transporttest.Link {
	return connectWithOptions(upstream, downstream, transporttest.Options{Delay: linkDelay})
}

// buildRoute connects nodes in a line, and routes each through the one before it.
func buildRoute(nodes ...*node) (links []*transporttest.Link) {
	for index, n := range nodes[1:] {
		links = append(links, connectNodes(nodes[index], n))
		n.routeThrough(nodes[index], firstPublication)
	}
	return links
}

// counterSource produces frames that start with consecutive numbers.
type counterSource struct {
	firstNumber uint64
	frameBytes  int
	startCount  atomic.Int64
	frameCount  atomic.Int64
	isPaused    atomic.Bool
}

func (s *counterSource) produceFrames(ctx context.Context, track *TrackWriter) error {
	s.startCount.Add(1)
	for number := s.firstNumber; ctx.Err() == nil; time.Sleep(frameInterval) {
		if s.isPaused.Load() {
			continue
		}
		if number%groupFrameCount == 0 {
			track.FinishGroup()
		}
		payload := make([]byte, max(s.frameBytes, 8))
		binary.BigEndian.PutUint64(payload, number)
		if err := track.WriteFrame(payload); err != nil {
			return err
		}
		s.frameCount.Add(1)
		number++
	}
	return nil
}

// recorder is a local subscriber.
type recorder struct {
	*Subscription
	mutex   sync.Mutex
	frames  []Frame
	results []error
}

func (n *node) startRecorder() *recorder {
	r := &recorder{}
	var err error
	r.Subscription, err = n.Subscribe(broadcastName, trackName, Handler{
		OnFrame: func(frame Frame) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.frames = append(r.frames, frame)
		},
		OnEnd: func(err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.results = append(r.results, err)
		},
	})
	require.NoError(n.t, err)
	return r
}

func (r *recorder) getResults() []error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.results)
}

func (r *recorder) getFrames() []Frame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.frames)
}

func (r *recorder) getSortedNumbers() (numbers []uint64) {
	for _, frame := range r.getFrames() {
		numbers = append(numbers, binary.BigEndian.Uint64(frame.Payload))
	}
	slices.Sort(numbers)
	return numbers
}

// requireEveryFrame pauses source and checks that the recorders got each frame from firstNumber once, on one subscription.
func requireEveryFrame(t *testing.T, source *counterSource, firstNumber uint64, recorders ...*recorder) {
	t.Helper()
	source.isPaused.Store(true)
	advanceTime(3 * time.Second)
	var expected []uint64
	for number := firstNumber; number < source.firstNumber+uint64(source.frameCount.Load()); number++ {
		expected = append(expected, number)
	}
	require.NotEmpty(t, expected)
	for _, r := range recorders {
		require.Empty(t, r.getResults())
		require.Equal(t, expected, r.getSortedNumbers())
	}
	require.EqualValues(t, 1, source.startCount.Load())
	source.isPaused.Store(false)
}

func requireResetCode(t *testing.T, expected transport.ErrorCode, err error) {
	t.Helper()
	var reset *transport.Error
	require.ErrorAs(t, err, &reset)
	require.Equal(t, expected, reset.Code)
}

// connectScriptedClient returns the far end of a session with n, on which the test writes messages itself.
func (n *node) connectScriptedClient(config SessionConfig, options transporttest.Options) (local *Session, remote transport.Session) {
	options.Delay = linkDelay
	link := transporttest.NewLink(n.t, options)
	return n.serveSession(link.Listener, config), link.Dialer
}

func sendSubscribe(t *testing.T, session transport.Session, id uint64, options v1.Options) transport.Stream {
	stream, err := session.OpenStream(t.Context())
	require.NoError(t, err)
	request := v1.Subscribe{ID: id, Broadcast: broadcastName, Track: trackName, Options: options}
	_, err = stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
	require.NoError(t, err)
	return stream
}

func acceptGroup(t *testing.T, session transport.Session) (transport.ReceiveStream, v1.Group, error) {
	stream, err := session.AcceptReceiveStream(t.Context())
	require.NoError(t, err)
	if _, err = v1.ReadVarint(stream); err != nil {
		return stream, v1.Group{}, err
	}
	header, err := v1.ReadMessage(stream, v1.ParseGroup)
	return stream, header, err
}

func acceptSubscribe(t *testing.T, session transport.Session) (transport.Stream, v1.Subscribe) {
	stream, err := session.AcceptStream(t.Context())
	require.NoError(t, err)
	_, err = v1.ReadVarint(stream)
	require.NoError(t, err)
	request, err := v1.ReadMessage(stream, v1.ParseSubscribe)
	require.NoError(t, err)
	return stream, request
}

func sendGroup(t *testing.T, session transport.Session, header v1.Group, encodedFrames string) transport.SendStream {
	stream, err := session.OpenSendStream(t.Context())
	require.NoError(t, err)
	writeBytes(t, stream, append(v1.AppendGroup([]byte{v1.StreamGroup}, header), encodedFrames...))
	return stream
}

func writeBytes(t *testing.T, stream transport.SendStream, data []byte) {
	_, err := stream.Write(data)
	require.NoError(t, err)
}
