package litedriver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	linkDelay = 10 * time.Millisecond
	testRun   = 4
	testLogID = 77 << 20
)

var (
	testTrack       = media.Track{Broadcast: "live/a", Name: "video"}
	testPublication = media.Publication{ID: 1<<52 + 1, Origin: 1}
)

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func runCases[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, Case)) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { run(t, testCase) }) })
	}
}

// testNode is a relay or a client that knows one publication. Its fields belong to its loop.
type testNode struct {
	t        *testing.T
	loop     *driver.Loop
	node     *media.Node
	adapter  *lite.Adapter
	viewers  []*media.Viewer
	state    lite.State
	served   media.Publication
	nextHop  *media.Session
	firstHop *media.Session // That of testPublication after a move.
}

func newTestNode(t *testing.T) *testNode {
	n := &testNode{t: t, loop: driver.NewLoop(), state: lite.StateAnnounced, served: testPublication}
	n.node = media.NewNode(media.Config{Router: n, RelayID: 2}, 0)
	n.adapter = lite.NewAdapter(n.node)
	n.loop.SetMachine(n.node)
	t.Cleanup(n.loop.Close)
	return n
}

func (*testNode) ListPublications(string) []media.Publication { return nil }

func (n *testNode) FindNextHop(_ string, publication media.Publication) media.Route {
	if n.firstHop != nil && publication == testPublication {
		return media.Route{Session: n.firstHop}
	}
	return media.Route{Session: n.nextHop}
}

func (n *testNode) FindServed(string) lite.Served {
	if n.served.ID == 0 { // With a run, it would look like a move to a publication with the ID 0.
		return lite.Served{}
	}
	return lite.Served{Publication: n.served, HopID: n.served.ID, Run: testRun}
}

func (n *testNode) FindPublication(string, uint64) (media.Publication, lite.State) {
	return testPublication, n.state
}

// setState also tells the viewers that the publication is no longer announced.
func (n *testNode) setState(state lite.State, served media.Publication) {
	n.loop.Call(func() {
		n.state, n.served = state, served
		for _, viewer := range n.viewers {
			viewer.SetAnnounced(media.Publication{})
		}
		n.node.HandleRouteChange(testTrack.Broadcast)
		n.adapter.HandleRouteChange(testTrack.Broadcast)
	})
}

func (n *testNode) endPublication() { n.setState(lite.StateLeft, media.Publication{}) }

// attachSession serves session, and makes it the next hop if isNextHop is set.
func (n *testNode) attachSession(session transport.Session, config Config, isNextHop bool) (protocol Protocol) {
	config.Directory = n
	attached := n.loop.Attach(session, driver.SessionConfig{}, func(s *driver.Session) driver.Protocol {
		if protocol = New(n.adapter, s, config); isNextHop {
			n.nextHop = protocol.GetNeighbor()
			n.node.HandleRouteChange(testTrack.Broadcast)
		}
		return protocol
	})
	n.loop.Call(attached.AcceptGroups)
	go acceptRequests(session, func() {}, attached.AddSubscribe)
	return protocol
}

// acceptRequests answers each stream other than a subscription with FIN, after awaitScript has returned.
func acceptRequests(session transport.Session, awaitScript func(), handleSubscribe func(transport.Stream, v1.Subscribe)) {
	for {
		stream, err := session.AcceptStream(context.Background())
		if err != nil {
			return
		}
		if streamType, _ := v1.ReadVarint(stream); streamType != v1.StreamSubscribe {
			awaitScript()
			_ = stream.Close()
		} else if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
			handleSubscribe(stream, request)
		}
	}
}

func newLink(t *testing.T) *transporttest.Link {
	return transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
}

func configureRemote(remote lite.Remote) Config { return Config{Config: lite.Config{Remote: remote}} }

// testWriter is a log that a node writes itself, from group 0.
type testWriter struct {
	*testNode
	source *media.Source
	writer *media.Writer
}

func (n *testNode) startLog(origin *media.Session) *testWriter {
	w := &testWriter{testNode: n}
	n.loop.Call(func() {
		w.source = n.node.AddSource(media.SourceConfig{Broadcast: testTrack.Broadcast})
		w.source.AddPublication(testPublication, origin)
		w.writer = w.source.StartLog(testTrack.Name, media.WriterConfig{Header: media.LogHeader{ID: testLogID, HasConsecutiveGroups: true}})
	})
	return w
}

func (w *testWriter) writeGroups(groupCount, frameCount int) {
	w.loop.Call(func() {
		for range groupCount {
			for range frameCount {
				_ = w.writer.AppendObject(&media.Object{Payload: []byte("frame")})
			}
			w.writer.FinishGroup()
		}
	})
}

func (w *testWriter) endLog(reason media.EndReason) { w.loop.Call(func() { w.writer.End(reason, 0) }) }

func (w *testWriter) getResult() (result media.Result) {
	w.loop.Call(func() { result = w.writer.GetResult() })
	return result
}

// outcome is the last event of a log.
type outcome struct {
	result media.Result // media.ResultPending for a refusal.
	reason media.EndReason
	code   transport.ErrorCode
}

var (
	unverifiedCompletion = outcome{result: media.ResultUnverified, reason: media.EndCompleted}
	unverifiedDeparture  = outcome{result: media.ResultUnverified, reason: media.EndLeft}
	exactCompletion      = outcome{result: media.ResultComplete, reason: media.EndCompleted}
)

// testViewer records the events of a media.Viewer.
type testViewer struct {
	*testNode
	viewer   *media.Viewer
	frames   []string // The position of each, and a question mark if it may be repeated.
	outcomes []outcome
}

func (n *testNode) startViewer() *testViewer {
	v := &testViewer{testNode: n}
	n.loop.Call(func() {
		v.viewer = n.node.AddViewer(media.ViewerConfig{Track: testTrack, OnReady: n.loop.NewTask(v.takeEvents).Schedule})
		v.viewer.SetAnnounced(testPublication)
		n.viewers = append(n.viewers, v.viewer)
	})
	return v
}

func (v *testViewer) takeEvents() {
	for event, isFound := v.viewer.TakeEvent(); isFound; event, isFound = v.viewer.TakeEvent() {
		switch {
		case event.Kind == media.EventObject && event.MayBeRepeated:
			v.frames = append(v.frames, fmt.Sprint(event.Range.Start, "?"))
		case event.Kind == media.EventObject:
			v.frames = append(v.frames, event.Range.Start.String())
		case event.Kind == media.EventResult, event.Kind == media.EventRefusal:
			v.outcomes = append(v.outcomes, outcome{event.Result, event.Reason, transport.ErrorCode(event.Code)})
		}
	}
}

// requireHistory takes the frames in ascending order, separated by spaces.
func (v *testViewer) requireHistory(expectedFrames string, expectedOutcomes ...outcome) {
	v.t.Helper()
	frames, outcomes := v.getHistory()
	require.Equal(v.t, expectedFrames, strings.Join(frames, " "))
	require.Equal(v.t, expectedOutcomes, outcomes)
}

func (v *testViewer) getHistory() (frames []string, outcomes []outcome) {
	v.loop.Call(func() { frames, outcomes = slices.Sorted(slices.Values(v.frames)), slices.Clone(v.outcomes) })
	return frames, outcomes
}

// scriptedSubscription is the far end of a subscription of a node.
type scriptedSubscription struct {
	v1.Subscribe
	transport.Stream
	source *scriptedSource
}

// scriptedSource is the next hop of a node. It refuses tunnels, as a foreign publisher does.
type scriptedSource struct {
	*transporttest.Link
	t           *testing.T
	requests    chan scriptedSubscription
	protocol    Protocol
	scriptMutex chan struct{} // While it is full, no probe is answered.
}

func (n *testNode) routeToScriptedSource(config Config) *scriptedSource {
	s := &scriptedSource{Link: newLink(n.t), t: n.t, requests: make(chan scriptedSubscription, 1000), scriptMutex: make(chan struct{}, 1)}
	s.protocol = n.attachSession(s.Listener, config, true)
	awaitScript := func() {
		select {
		case s.scriptMutex <- struct{}{}:
			<-s.scriptMutex
		case <-s.Dialer.Context().Done():
		}
	}
	go acceptRequests(s.Dialer, awaitScript, func(stream transport.Stream, request v1.Subscribe) {
		if request.Broadcast == testTrack.Broadcast {
			s.requests <- scriptedSubscription{request, stream, s}
		} else {
			transport.ResetStream(stream, transport.CodeExternalNotFound)
		}
	})
	return s
}

func (s *scriptedSource) blockScript(duration time.Duration) {
	s.scriptMutex <- struct{}{}
	time.AfterFunc(duration, func() { <-s.scriptMutex })
}

func (s *scriptedSource) takeRequest() (request scriptedSubscription) {
	s.t.Helper()
	select {
	case request = <-s.requests:
	case <-time.After(5 * time.Second):
		require.FailNow(s.t, "no SUBSCRIBE has arrived within 5 s")
	}
	return request
}

func (s *scriptedSource) acceptRequest() scriptedSubscription {
	s.t.Helper()
	request := s.takeRequest()
	writeBytes(s.t, request, v1.AppendSubscribeOK(nil, v1.Options{}))
	return request
}

func writeBytes(t *testing.T, stream io.Writer, data []byte) {
	t.Helper()
	_, err := stream.Write(data)
	require.NoError(t, err)
}

const wholeFrame, partialFrame = "\x05frame", "\x05fr"

func (s scriptedSubscription) openGroup(sequence uint64, frames string) transport.SendStream {
	stream, err := s.source.Dialer.OpenSendStream(s.source.t.Context())
	require.NoError(s.source.t, err)
	writeBytes(s.source.t, stream, append(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: s.ID, Sequence: sequence}), frames...))
	advanceTime(100 * time.Millisecond)
	return stream
}

// sendGroups sends a group of one frame every 100 ms.
func (s scriptedSubscription) sendGroups(sequences ...uint64) {
	for _, sequence := range sequences {
		_ = s.openGroup(sequence, wholeFrame).Close() // The node may have stopped the stream.
	}
	advanceTime(2 * linkDelay)
}

func (s scriptedSubscription) sendFIN() { require.NoError(s.source.t, s.Close()) }

// startScriptedTrack returns a node's viewer, and its accepted subscription to a plain source.
func startScriptedTrack(t *testing.T, config Config) (*testViewer, scriptedSubscription) {
	n := newTestNode(t)
	source := n.routeToScriptedSource(config)
	return n.startViewer(), source.acceptRequest()
}

// scriptedViewer is one subscription to a node.
type scriptedViewer struct {
	transport.Stream
	t      *testing.T
	link   *transporttest.Link
	mutex  sync.Mutex
	groups map[uint64]string // The content of those that have ended with FIN.
}

func (n *testNode) connectScriptedViewer(remote lite.Remote) *scriptedViewer {
	v := &scriptedViewer{t: n.t, link: newLink(n.t), groups: map[uint64]string{}}
	n.attachSession(v.link.Listener, configureRemote(remote), false)
	go func() {
		for {
			stream, err := v.link.Dialer.AcceptReceiveStream(context.Background())
			if err != nil {
				return
			}
			go v.readGroup(stream)
		}
	}()
	return v
}

func (n *testNode) subscribeAs(remote lite.Remote, options v1.Options) *scriptedViewer {
	v := n.connectScriptedViewer(remote)
	v.sendSubscribe(options)
	return v
}

func (v *scriptedViewer) sendSubscribe(options v1.Options) {
	var err error
	v.Stream, err = v.link.Dialer.OpenStream(v.t.Context())
	require.NoError(v.t, err)
	require.NoError(v.t, v.SetReadDeadline(time.Now().Add(time.Minute)))
	request := v1.Subscribe{Broadcast: testTrack.Broadcast, Track: testTrack.Name, Options: options}
	writeBytes(v.t, v, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
}

func (v *scriptedViewer) readGroup(stream transport.ReceiveStream) {
	_, typeErr := v1.ReadVarint(stream)
	header, headerErr := v1.ReadMessage(stream, v1.ParseGroup)
	if content, err := io.ReadAll(stream); errors.Join(typeErr, headerErr, err) == nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.groups[header.Sequence] += string(content)
	}
}

func (v *scriptedViewer) requireGroups(expected map[uint64]string) {
	v.t.Helper()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	require.Equal(v.t, expected, v.groups)
}

func (v *scriptedViewer) requireResponses(expectedResponses ...v1.SubscribeResponse) {
	v.t.Helper()
	for _, expected := range expectedResponses {
		actual, err := v1.ReadSubscribeResponse(v)
		require.NoError(v.t, err)
		require.Equal(v.t, expected, actual)
	}
}

func (v *scriptedViewer) requireResponsesAndFIN(expectedResponses ...v1.SubscribeResponse) {
	v.t.Helper()
	v.requireResponses(expectedResponses...)
	response, err := v1.ReadSubscribeResponse(v)
	require.ErrorIs(v.t, err, io.EOF, "response %+v", response)
}

func (v *scriptedViewer) requireReset(expectedCode transport.ErrorCode) {
	v.t.Helper()
	_, err := io.ReadAll(v)
	var reset *transport.Error
	require.ErrorAs(v.t, err, &reset)
	require.Equal(v.t, expectedCode, reset.Code)
}

func newOK(startGroup, endGroup uint64) v1.SubscribeResponse {
	return v1.SubscribeResponse{Type: v1.ResponseOK, Options: v1.Options{StartGroup: startGroup, EndGroup: endGroup}}
}

func newDrop(first, last, code uint64) v1.SubscribeResponse {
	return v1.SubscribeResponse{Type: v1.ResponseDrop, Drop: v1.SubscribeDrop{FirstGroup: first, LastGroup: last, ErrorCode: code}}
}

// scriptedLink implements ExternalLink.
type scriptedLink struct {
	otherPublicationID atomic.Uint64 // It replaces that of testPublication unless it is 0.
	isStale, isFull    atomic.Bool
	generation         context.Context
}

func (l *scriptedLink) getConfig() Config {
	return Config{Config: lite.Config{Remote: lite.RemoteExternal}, ExternalLink: l}
}

func (l *scriptedLink) loseRoute() { l.otherPublicationID.Store(testPublication.ID + 1) }

func (l *scriptedLink) ReserveStream(func()) (func(), bool)     { return func() {}, !l.isFull.Load() }
func (l *scriptedLink) WatchRestart(string) context.Context     { return l.generation }
func (*scriptedLink) WaitForAnnouncements(context.Context) bool { return true }

func (l *scriptedLink) QueryPublication(context.Context, string) (uint64, error) {
	return max(l.otherPublicationID.Load(), testPublication.ID), nil
}

func (l *scriptedLink) RefreshTrack(context.Context, string, string) (isStale bool) {
	if isStale = l.isStale.Swap(false); isStale {
		time.Sleep(700 * time.Millisecond)
	}
	return isStale
}
