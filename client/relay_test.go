package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	firstID  = 1<<52 + 1
	secondID = 1<<52 + 2
	relayID  = 1 << 40
)

// scriptedRelay is the far end of a Client. The test writes its messages.
type scriptedRelay struct {
	t        *testing.T
	client   *Client
	protocol string
	session  transport.Session
	dialed   chan transport.Session // The session for the next dial, which fails if there is none.
	// acceptsResumptions lets acceptRequest return a request for a publication that is not announced, instead of refusing it.
	acceptsResumptions bool
	postponed          []transport.Stream
}

// startScriptedClient starts a client with one address for each function of openers.
func startScriptedClient(t *testing.T, openers ...func(context.Context) (transport.Session, error)) (*Client, error) {
	var dialers []dialer
	for _, openSession := range openers {
		dialers = append(dialers, func(ctx context.Context, timeout time.Duration, accept acceptor) (transport.Session, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			session, err := openSession(ctx)
			if err == nil && accept != nil {
				err = accept(ctx, session)
			}
			return session, err
		})
	}
	return startClient(t.Context(), dialers, nil, nil)
}

func runWithRelay(t *testing.T, test func(t *testing.T, relay *scriptedRelay)) {
	runWithProtocol(t, transport.ProtocolV1, test)
}

func runWithProtocol(t *testing.T, protocol string, test func(t *testing.T, relay *scriptedRelay)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		relay := &scriptedRelay{t: t, protocol: protocol, dialed: make(chan transport.Session, 1)}
		relay.start()
		var err error
		relay.client, err = startScriptedClient(t, func(context.Context) (transport.Session, error) {
			select {
			case session := <-relay.dialed:
				return session, nil
			default:
				return nil, errors.New("relay is down")
			}
		})
		require.NoError(t, err)
		defer relay.client.Close()
		test(t, relay)
	})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (r *scriptedRelay) start() {
	link := transporttest.NewLink(r.t, transporttest.Options{Delay: 5 * time.Millisecond})
	r.session = link.Listener
	if r.protocol == transport.ProtocolClient {
		r.dialed <- extendedSession{link.Dialer}
	} else {
		r.dialed <- link.Dialer
	}
}

func (r *scriptedRelay) restartAfter(downtime time.Duration) {
	r.session.Close(transport.CodeClosed, "")
	advanceTime(downtime)
	r.start()
}

// acceptStream postpones subscribe streams unless isSubscribeExpected is set. A viewer resumes before it asks for announcements.
func (r *scriptedRelay) acceptStream(isSubscribeExpected bool) (stream transport.Stream, streamType uint64) {
	if isSubscribeExpected && len(r.postponed) > 0 {
		stream, r.postponed = r.postponed[0], r.postponed[1:]
		return stream, v1.StreamSubscribe
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), 5*time.Second)
	defer cancel()
	stream, err := r.session.AcceptStream(ctx)
	require.NoError(r.t, err)
	streamType, err = v1.ReadVarint(stream)
	require.NoError(r.t, err)
	if streamType == v1.StreamSubscribe && !isSubscribeExpected {
		r.postponed = append(r.postponed, stream)
		return r.acceptStream(false)
	}
	return stream, streamType
}

func acceptRequest[Message any](
	r *scriptedRelay, expectedType uint64, parse func([]byte, *Message) (int, error),
) (transport.Stream, Message) {
	stream, streamType := r.acceptStream(expectedType == v1.StreamSubscribe)
	if streamType == v1.StreamProbe || streamType == v1.StreamLeasedAnnounce && expectedType == v1.StreamAnnounce { // As a relay without leases does.
		transport.ResetStream(stream, transport.CodeCancelled)
		return acceptRequest(r, expectedType, parse)
	}
	require.Equal(r.t, expectedType, streamType)
	request, err := v1.ReadMessage(stream, parse)
	require.NoError(r.t, err)
	if subscribe, isSubscribe := any(request).(v1.Subscribe); isSubscribe && strings.HasSuffix(subscribe.Broadcast, v1.ReservedPrefix) {
		transport.ResetStream(stream, transport.CodeExternalNotFound) // The publisher serves no records.
		return acceptRequest(r, expectedType, parse)
	} else if _, isResumption := subscribe.Options.DecodeMarker(v1.MarkerResumeRequest); isResumption && !r.acceptsResumptions {
		transport.ResetStream(stream, transport.CodeNoRoute)
		return acceptRequest(r, expectedType, parse)
	}
	return stream, request
}

func (r *scriptedRelay) acceptAnnounceStream(expectedPrefix string) transport.Stream {
	stream, request := acceptRequest(r, v1.StreamAnnounce, v1.ParseAnnounceRequest)
	require.Equal(r.t, expectedPrefix, request.Prefix)
	return stream
}

// serveGroup accepts a subscription and sends it an unfinished group.
func (r *scriptedRelay) serveGroup(sequence uint64, payloads ...string) (transport.Stream, v1.Subscribe) {
	stream, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.send(stream, v1.AppendSubscribeOK(nil, v1.Options{}))
	r.sendGroup(request, sequence, payloads...)
	return stream, request
}

func (r *scriptedRelay) sendGroup(request v1.Subscribe, sequence uint64, payloads ...string) transport.SendStream {
	groupStream, err := r.session.OpenSendStream(r.t.Context())
	require.NoError(r.t, err)
	data := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: sequence})
	for _, payload := range payloads {
		data = v1.AppendFrame(data, []byte(payload))
	}
	r.send(groupStream, data)
	return groupStream
}

// send writes messages and waits until the client has handled them.
func (r *scriptedRelay) send(stream transport.SendStream, messages ...[]byte) {
	_, err := stream.Write(slices.Concat(messages...))
	require.NoError(r.t, err)
	advanceTime(50 * time.Millisecond)
}

func encodeActive(suffix string, publicationID uint64) []byte {
	return v1.AppendAnnounce(nil, true, []byte(suffix), []uint64{publicationID, relayID})
}

func encodeEnded(suffix string, hops ...uint64) []byte {
	return v1.AppendAnnounce(nil, false, []byte(suffix), hops)
}

// recorder collects what a Watch or Subscribe call delivers.
type recorder[Item any] struct {
	mutex  sync.Mutex
	items  []Item
	result chan error
}

func (r *recorder[Item]) addItems(items ...Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.items = append(r.items, items...)
}

func (r *recorder[Item]) takeItems() (items []Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	items, r.items = r.items, nil
	return items
}

func (r *scriptedRelay) startWatch(prefix string) *recorder[Event] {
	events := &recorder[Event]{result: make(chan error, 1)}
	go func() {
		events.result <- r.client.Watch(r.t.Context(), prefix, func(batch []Event) { events.addItems(batch...) })
	}()
	return events
}

func (r *scriptedRelay) startSubscribe(name string) *recorder[Frame] {
	frames := &recorder[Frame]{result: make(chan error, 1)}
	go func() {
		frames.result <- r.client.Subscribe(r.t.Context(), name, "data", func(frame Frame) { frames.addItems(frame) })
	}()
	return frames
}
