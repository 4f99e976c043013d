package relay_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// dialSession returns a session, and the socket whose closing ends it without notice.
func dialSession(t *testing.T, address string) (transport.Session, *clientquic.Socket) {
	t.Helper()
	conn := listenOnNewHost(t)
	socket := clientquic.NewSocket(conn)
	t.Cleanup(func() { _ = socket.Close() })
	session, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: unverifiedTLS, Socket: socket})
	require.NoError(t, err)
	return session, socket
}

// testClient is a conforming client.
type testClient struct {
	*moqclient.Session
	*moqclient.Publisher
	t      *testing.T
	socket *clientquic.Socket
}

func connectClient(t *testing.T, address string) *testClient {
	t.Helper()
	session, socket := dialSession(t, address)
	publisher := moqclient.NewPublisher()
	return &testClient{moqclient.NewSession(session, moqclient.Options{Publisher: publisher}), publisher, t, socket}
}

// publishNames connects a client whose frames carry label.
func (r *testRelay) publishNames(label string, names ...string) *testClient {
	r.t.Helper()
	client := connectClient(r.t, r.GetClientAddress())
	require.NoError(r.t, client.Publish(newProducer(label), names...))
	return client
}

func newProducer(label string) moqclient.Producer {
	return func(ctx context.Context, track *moqclient.TrackWriter) error {
		for ticks := time.Tick(20 * time.Millisecond); ; {
			if err := track.WriteFrame([]byte(label)); err != nil {
				return err
			}
			track.FinishGroup()
			select {
			case <-ticks:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

const (
	active = "active"
	ended  = "ended"
)

// observer records the announcements of one announce stream.
type observer struct {
	t           *testing.T
	mutex       sync.Mutex
	events      map[string][]string
	hops        map[string][]uint64
	activeCount int
	err         error
}

func (r *testRelay) observeAll() *observer {
	return connectClient(r.t, r.GetClientAddress()).observePrefix("")
}

func (c *testClient) observePrefix(prefix string) *observer {
	o := &observer{t: c.t, events: map[string][]string{}, hops: map[string][]uint64{}}
	go func() {
		err := c.Watch(c.t.Context(), prefix, o.recordBatch)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.err = err
	}()
	return o
}

func (o *observer) recordBatch(batch []v1.Announce) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, message := range batch {
		name := string(message.Suffix)
		if message.Active {
			o.events[name], o.hops[name] = append(o.events[name], active), slices.Clone(message.Hops)
			o.activeCount++
		} else {
			o.events[name] = append(o.events[name], ended)
			o.activeCount--
		}
	}
}

func readLocked[Value any](mutex sync.Locker, getValue func() Value) Value {
	mutex.Lock()
	defer mutex.Unlock()
	return getValue()
}

func (o *observer) getEvents(name string) []string {
	return readLocked(&o.mutex, func() []string { return slices.Clone(o.events[name]) })
}

func (o *observer) listNames() (names []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for name := range o.events {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

func (o *observer) getError() error { return readLocked(&o.mutex, func() error { return o.err }) }

// waitForEvents waits until expected is the whole history of name.
func (o *observer) waitForEvents(name string, expected ...string) {
	o.t.Helper()
	waitUntilEqual(o.t, expected, func() []string { return o.getEvents(name) })
}

func (o *observer) waitForActiveCount(expected int) {
	o.t.Helper()
	waitUntilEqual(o.t, expected, func() int { return readLocked(&o.mutex, func() int { return o.activeCount }) })
}

// receiver records one subscription.
type receiver struct {
	t      *testing.T
	mutex  sync.Mutex
	frames []moqclient.Frame
	ended  chan error
}

func (c *testClient) subscribeTrack(name, trackName string) *receiver {
	c.t.Helper()
	r := &receiver{t: c.t, ended: make(chan error, 1)}
	_, err := c.Subscribe(name, trackName, moqclient.Handler{
		OnFrame: func(frame moqclient.Frame) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.frames = append(r.frames, frame)
		},
		OnEnd: func(err error) { r.ended <- err },
	})
	require.NoError(c.t, err)
	return r
}

func (r *testRelay) subscribeVideo(name string) *receiver {
	return connectClient(r.t, r.GetClientAddress()).subscribeTrack(name, "video")
}

func (r *receiver) getFrames() []moqclient.Frame {
	return readLocked(&r.mutex, func() []moqclient.Frame { return slices.Clone(r.frames) })
}

// waitForFrames waits for three more frames, the last of which carries label.
func (r *receiver) waitForFrames(label string) {
	r.t.Helper()
	initialCount := len(r.getFrames())
	waitUntil(r.t, "frames of "+label+" arrive", func() bool {
		frames := r.getFrames()
		return len(frames) >= initialCount+3 && string(frames[len(frames)-1].Payload) == label
	})
}

func (r *receiver) waitForEnd() error {
	r.t.Helper()
	select {
	case err := <-r.ended:
		return err
	case <-time.After(waitTimeout):
		require.FailNow(r.t, "the subscription did not end")
		return nil
	}
}

// describeError returns the kind and code of the *transport.Error in err.
func describeError(err error) string {
	transportError, isTransportError := errors.AsType[*transport.Error](err)
	switch {
	case !isTransportError:
		return fmt.Sprint(err)
	case transportError.IsSession:
		return describeClose(transportError.Code)
	}
	return describeReset(transportError.Code)
}

func describeClose(code transport.ErrorCode) string { return fmt.Sprintf("close with code %d", code) }
func describeReset(code transport.ErrorCode) string { return fmt.Sprintf("reset with code %d", code) }

func waitForClose(t *testing.T, ctx context.Context, expected transport.ErrorCode) { //nolint:revive // t is first in tests.
	t.Helper()
	waitUntilEqual(t, describeClose(expected), func() string { return describeError(context.Cause(ctx)) })
}

// scriptedStream is a stream on which a test writes wire messages.
type scriptedStream struct {
	transport.Stream
	t *testing.T
}

func openScriptedStream(t *testing.T, session transport.Session, header []byte) scriptedStream {
	t.Helper()
	stream, err := session.OpenStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(waitTimeout)))
	scripted := scriptedStream{stream, t}
	scripted.writeBytes(header)
	return scripted
}

func acceptScriptedStream(t *testing.T, session transport.Session, expectedType uint64) scriptedStream {
	t.Helper()
	stream, err := session.AcceptStream(t.Context())
	require.NoError(t, err)
	actualType, err := v1.ReadVarint(stream)
	require.NoError(t, err)
	require.Equal(t, expectedType, actualType)
	return scriptedStream{stream, t}
}

// acceptAnnounceRequest returns the relay's next announce stream, after its request.
func acceptAnnounceRequest(t *testing.T, session transport.Session) (scriptedStream, v1.AnnounceRequest) {
	t.Helper()
	stream := acceptScriptedStream(t, session, v1.StreamAnnounce)
	request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest)
	require.NoError(t, err)
	return stream, request
}

func (s scriptedStream) writeBytes(data []byte) {
	s.t.Helper()
	_, err := s.Write(data)
	require.NoError(s.t, err)
}

func (s scriptedStream) writeActive(name string, hops ...uint64) {
	s.writeBytes(v1.AppendAnnounce(nil, true, []byte(name), hops))
}

func (s scriptedStream) writeEnded(name string, hops ...uint64) {
	s.writeBytes(v1.AppendAnnounce(nil, false, []byte(name), hops))
}

func (s scriptedStream) readError() string {
	_, err := s.Read(make([]byte, 1))
	return describeError(err)
}
