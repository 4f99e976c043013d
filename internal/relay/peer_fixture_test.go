package relay_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var peerProtocols = map[string]string{"v1": transport.ProtocolV1, "v2": transport.ProtocolV2}

func dialPeerSession(t *testing.T, name, protocol string, target *testRelay) transport.PeerSession {
	t.Helper()
	credentials, err := identity.GenerateDevCredentials(name)
	require.NoError(t, err)
	endpoint, err := peerquic.Listen(peerquic.Options{Socket: listenOnNewHost(t), Credentials: identity.NewStore(credentials), Protocol: protocol})
	require.NoError(t, err)
	t.Cleanup(func() { _ = endpoint.Close() })
	session, err := endpoint.Dial(t.Context(), target.GetPeerAddress())
	require.NoError(t, err)
	return session
}

type scriptedPeerOptions struct {
	protocol string
	// wallClock determines the peer's publication IDs. It is the current time if zero.
	wallClock time.Time
	// neverReads leaves the relay's announce stream unread.
	neverReads bool
	// beforeFirstRound, if not nil, runs on the linked peer before its core has sent anything.
	beforeFirstRound func(*scriptedPeer)
}

// channelMutex lets virtual time advance while a goroutine waits for it.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// scriptedPeer is a peer named "p". A core of its own supplies its heartbeats
// and stamps, and the test adds raw bytes to its announce stream.
type scriptedPeer struct {
	t       *testing.T
	id      uint64
	session transport.PeerSession
	options scriptedPeerOptions

	mutex             channelMutex
	startTime         time.Time
	node              *node.Node
	link              *link.Link
	publisher         *publisher.Session
	control, announce transport.SendStream
	controlInput      []byte
	receivedAnnounce  []byte
	announceOffset    int

	dropsStamps atomic.Bool
}

func startScriptedPeer(t *testing.T, target *testRelay, options scriptedPeerOptions) *scriptedPeer {
	t.Helper()
	p := &scriptedPeer{t: t, id: identity.DeriveRelayID("p"), session: dialPeerSession(t, "p", options.protocol, target), options: options, startTime: time.Now()}
	p.mutex = make(channelMutex, 1)
	if options.wallClock.IsZero() {
		options.wallClock = p.startTime
	}
	p.node = node.New(node.Config{RelayID: p.id, Seed: rand.Uint64(), WallClockAtZero: options.wallClock, OnRouteChange: func(string) {}}, 0)
	p.session.SetMessagePrefix(link.MessagePrefix, func([]byte) {}) // The peer uses none of the relay's stamps.
	p.publisher = p.node.Table.Publishers.OpenSession(relay.NewEchoSessionConfig())
	controlInput, announceInput := p.openStreams()
	p.link = p.node.AddLink(link.Config{
		PeerID: identity.DeriveRelayID(target.settings.Name), IsV1: options.protocol == transport.ProtocolV1, Transport: p,
	})
	if options.beforeFirstRound != nil {
		p.runInCore(func() { options.beforeFirstRound(p) })
	}
	go p.readStream(controlInput, func(data []byte) {
		p.controlInput = append(p.controlInput, data...)
		p.link.HandleControlReadable()
	})
	if !options.neverReads {
		go p.readStream(announceInput, p.addAnnounceInput)
	}
	go func() {
		for ticks := time.Tick(10 * time.Millisecond); p.session.Context().Err() == nil; <-ticks {
			p.runInCore(func() {
				p.publisher.HandlePingAnswer(time.Since(p.startTime))
				p.publisher.HandleEcho()
			})
		}
	}()
	return p
}

func (p *scriptedPeer) openSendStream(header []byte) transport.SendStream {
	stream, err := p.session.OpenSendStream(p.t.Context())
	require.NoError(p.t, err)
	_, err = stream.Write(header)
	require.NoError(p.t, err)
	return stream
}

func (p *scriptedPeer) acceptReceiveStream(expectedType uint64) transport.ReceiveStream {
	stream, err := p.session.AcceptReceiveStream(p.t.Context())
	require.NoError(p.t, err)
	actualType, err := v1.ReadVarint(stream)
	require.NoError(p.t, err)
	require.Equal(p.t, expectedType, actualType)
	return stream
}

func (p *scriptedPeer) openStreams() (controlInput, announceInput io.Reader) {
	t := p.t
	openScriptedStream(t, p.session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{
		ID: 7, Broadcast: link.ControlBroadcast, Track: link.ControlTrack,
	}))
	announcements := openScriptedStream(t, p.session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: p.id}))
	require.NoError(t, announcements.SetReadDeadline(time.Time{}))

	subscription, request := acceptSubscription(t, p.session)
	subscription.writeBytes(v1.AppendSubscribeOK(nil, v1.Options{}))
	p.control = p.openSendStream(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID}))
	p.announce, _ = acceptAnnounceRequest(t, p.session)

	controlInput = p.acceptReceiveStream(v1.StreamGroup)
	group, err := v1.ReadMessage(controlInput, v1.ParseGroup)
	require.NoError(t, err)
	require.Equal(t, v1.Group{SubscribeID: 7}, group)
	return controlInput, announcements
}

func acceptSubscription(t *testing.T, session transport.Session) (scriptedStream, v1.Subscribe) {
	stream := acceptScriptedStream(t, session, v1.StreamSubscribe)
	request, err := v1.ReadMessage(stream, v1.ParseSubscribe)
	require.NoError(t, err)
	return stream, request
}

func (p *scriptedPeer) readStream(stream io.Reader, handle func([]byte)) {
	buffer := make([]byte, 64<<10)
	for byteCount, err := stream.Read(buffer); err == nil; byteCount, err = stream.Read(buffer) {
		p.runInCore(func() { handle(buffer[:byteCount]) })
	}
}

func (p *scriptedPeer) addAnnounceInput(data []byte) {
	p.receivedAnnounce = append(p.receivedAnnounce, data...)
	p.link.HandleAnnounceReadable()
}

// runInCore calls action and runs the core until it is idle.
func (p *scriptedPeer) runInCore(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.node.Advance(time.Since(p.startTime))
	action()
	for now := p.node.Table.GetTime(); p.node.Run() <= now; now = p.node.Table.GetTime() {
		p.node.Advance(time.Since(p.startTime))
	}
}

// The methods below implement link.Transport. Writes fail only after the session has ended.

func (p *scriptedPeer) PeekControl() []byte              { return p.controlInput }
func (p *scriptedPeer) DiscardControl(byteCount int)     { p.controlInput = p.controlInput[byteCount:] }
func (p *scriptedPeer) PeekAnnounce() []byte             { return p.receivedAnnounce[p.announceOffset:] }
func (p *scriptedPeer) DiscardAnnounce(byteCount int)    { p.announceOffset += byteCount }
func (p *scriptedPeer) GetReceivedAnnounceBytes() uint64 { return uint64(len(p.receivedAnnounce)) }
func (p *scriptedPeer) SendControl(data []byte)          { _, _ = p.control.Write(data) }
func (p *scriptedPeer) SendAnnounce(data []byte)         { _, _ = p.announce.Write(data) }
func (p *scriptedPeer) GetAnnounceCredit() int           { return 64 << 10 }
func (p *scriptedPeer) GetMinRoundTrip() time.Duration   { return 0 }
func (p *scriptedPeer) Close(cause error) {
	p.session.Close(transport.CodeDecodingFailed, cause.Error())
}

func (*scriptedPeer) SetRoutine(bool)               {}
func (p *scriptedPeer) GetInputWait() time.Duration { return p.session.GetInputWait() }
func (p *scriptedPeer) CancelMessages()             { p.session.CancelMessages() }

func (p *scriptedPeer) SendMessage(data []byte) {
	if !p.dropsStamps.Load() {
		_ = p.session.SendMessage(data)
	}
}

func (p *scriptedPeer) GetLastAcknowledgement() time.Duration {
	return p.session.GetLastAcknowledgement().Sub(p.startTime)
}

func (p *scriptedPeer) publishName(name string) {
	p.runInCore(func() { require.NoError(p.t, p.publisher.Publish([]byte(name), 0)) })
}

func (p *scriptedPeer) writeAnnounceBytes(data []byte) {
	p.runInCore(func() { _, _ = p.announce.Write(data) })
}

// writeV1Announce writes a message that the peer's core knows nothing about.
func (p *scriptedPeer) writeV1Announce(isActive bool, name string, hops ...uint64) {
	p.writeAnnounceBytes(v1.AppendAnnounce(nil, isActive, []byte(name), hops))
}

// decodeV1Input returns the messages that the relay has sent, and fails if one is not valid v1.
func (p *scriptedPeer) decodeV1Input() (messages []v1.Announce) {
	for data := readLocked(p.mutex, func() []byte { return slices.Clone(p.receivedAnnounce) }); len(data) > 0; {
		var message v1.Announce
		byteCount, err := v1.ParseAnnounce(data, &message)
		require.NoError(p.t, err)
		messages = append(messages, v1.Announce{Active: message.Active, Suffix: message.Suffix, Hops: message.Hops})
		data = data[byteCount:]
	}
	return messages
}
