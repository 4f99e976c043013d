package relay_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The stream codes of moq-relay 0.17, which are in the range of WebTransport.
const (
	mockCodeInternal  = 0x52e4a40fa8db
	mockCodeCancelled = mockCodeInternal + 1
	mockCodeNotFound  = mockCodeInternal + 52
)

// mockRoute is the route that a mockExternal prefers for a name.
type mockRoute struct {
	hops  []uint64
	label string // The payload of the track "video". Other tracks are idle, and "absent" is refused.
	// subscribeDelay is the time that a SUBSCRIBE takes to the responder.
	subscribeDelay time.Duration
	refusesProbes  bool // As moq-relay 0.14 does.
	// The fields below also apply to the open subscriptions.
	isStalled, hasFailed, hasEnded, hasVanished bool
}

// mockExternal behaves like moq-relay 0.17: it announces no change of a route, and a subscription stays on the route that it began with.
type mockExternal struct {
	t             *testing.T
	socket        *faultySocket
	connection    *quic.Conn
	startTime     time.Time
	mutex         sync.Mutex
	routes        map[string]*mockRoute
	announcements *quic.Stream
	queries       map[*quic.Stream]string // The names of those that were answered and are open.
	mediaCount    int                     // Of the subscriptions so far.
}

// linkMockExternal grants streamLimit streams, or 10,000 for 0.
func linkMockExternal(t *testing.T, target *testRelay, streamLimit int64) *mockExternal {
	credentials, err := identity.GenerateDevCredentials("external")
	require.NoError(t, err)
	packetConnection := listenOnNewHost(t)
	t.Cleanup(func() { _ = packetConnection.Close() })
	socket := &faultySocket{PacketConn: packetConnection}
	connection, err := quic.Dial(t.Context(), socket, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(target.GetPeerAddress())),
		&tls.Config{Certificates: []tls.Certificate{credentials.Certificate}, InsecureSkipVerify: true, NextProtos: []string{transport.ProtocolV1}},
		&quic.Config{MaxIncomingStreams: cmp.Or(streamLimit, 10_000), KeepAlivePeriod: 250 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.CloseWithError(0, "") })
	m := &mockExternal{t: t, socket: socket, connection: connection, startTime: time.Now(), routes: map[string]*mockRoute{}, queries: map[*quic.Stream]string{}}
	exports := m.openStream(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: externalID}))
	go func() { _, _ = io.Copy(io.Discard, exports) }()
	go func() {
		for {
			stream, err := connection.AcceptStream(t.Context())
			if err != nil {
				return
			}
			go m.serveStream(stream)
		}
	}()
	waitUntil(t, "the relay requests announcements", func() bool { return readLocked(&m.mutex, func() bool { return m.announcements != nil }) })
	return m
}

func (m *mockExternal) openStream(request []byte) *quic.Stream {
	stream, err := m.connection.OpenStream()
	require.NoError(m.t, err)
	_, err = stream.Write(request)
	require.NoError(m.t, err)
	return stream
}

func (m *mockExternal) applyChange(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

// setRoute ends name if route is nil.
func (m *mockExternal) setRoute(name string, route *mockRoute) {
	m.applyChange(func() {
		if previous := m.routes[name]; previous == nil || route == nil {
			_, err := m.announcements.Write(v1.AppendAnnounce(nil, route != nil, []byte(name), cmp.Or(route, previous).hops))
			require.NoError(m.t, err)
		}
		for stream, queriedName := range m.queries {
			if route == nil && queriedName == name {
				_, _ = stream.Write(v1.AppendAnnounce(nil, false, nil, nil))
			}
		}
		m.routes[name] = route
	})
}

func (m *mockExternal) getRoute(name string) *mockRoute {
	return readLocked(&m.mutex, func() *mockRoute { return m.routes[name] })
}

func (m *mockExternal) serveStream(stream *quic.Stream) {
	code := quic.StreamErrorCode(mockCodeCancelled)
	defer func() {
		stream.CancelWrite(code)
		stream.CancelRead(code)
	}()
	switch streamType, _ := v1.ReadVarint(stream); streamType {
	case v1.StreamAnnounce:
		if request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest); err == nil && request.Prefix == "" {
			m.applyChange(func() { m.announcements = stream })
		} else {
			m.answerQuery(stream, request.Prefix)
			defer m.applyChange(func() { delete(m.queries, stream) })
		}
		_, _ = io.Copy(io.Discard, stream)
	case v1.StreamSubscribe:
		if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
			code = m.serveSubscription(stream, request)
		}
	}
}

func (m *mockExternal) answerQuery(stream *quic.Stream, name string) {
	m.applyChange(func() {
		if route := m.routes[name]; route != nil {
			m.queries[stream] = name
			_, _ = stream.Write(v1.AppendAnnounce(nil, true, nil, route.hops))
		}
	})
}

// serveSubscription returns the code with which to reset stream.
func (m *mockExternal) serveSubscription(stream *quic.Stream, request v1.Subscribe) quic.StreamErrorCode {
	name, isProbe := strings.CutSuffix(request.Broadcast, "/"+v1.ReservedPrefix)
	route, isProofTrack := m.getRoute(name), strings.HasPrefix(request.Track, v1.ReservedPrefix)
	if route == nil || request.Track == "absent" || isProbe && route.refusesProbes || isProofTrack && !slices.Contains(route.hops, meshMarker) {
		return mockCodeNotFound
	}
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, stream)
		cancel()
	}()
	_, _ = stream.Write(v1.AppendSubscribeOK(nil, v1.Options{}))
	if isProbe { // A route covers the names below it, which the publisher refuses.
		if m.copyRoute(route).hasVanished {
			<-ctx.Done()
		}
		wait.Sleep(ctx, 5*time.Millisecond)
		return mockCodeInternal
	}
	if isProofTrack {
		m.writeTableTrack(ctx, request, route)
		return mockCodeCancelled
	}
	m.applyChange(func() { m.mediaCount++ })
	if request.Track == "starved" { // It is complete, and FIN waits for a group of which only the stream type is sent.
		if group, err := m.connection.OpenUniStreamSync(ctx); err == nil {
			_, _ = group.Write([]byte{v1.StreamGroup})
			<-group.Context().Done()
			_ = stream.Close()
		}
	}
	for wait.Sleep(ctx, 50*time.Millisecond) && !m.copyRoute(route).hasFailed {
		if request.Track != "video" {
			continue
		}
		if group, err := m.connection.OpenUniStreamSync(ctx); err == nil {
			header := v1.Group{SubscribeID: request.ID, Sequence: uint64(time.Since(m.startTime) / (50 * time.Millisecond))}
			_, _ = group.Write(v1.AppendFrame(v1.AppendGroup([]byte{v1.StreamGroup}, header), []byte(m.copyRoute(route).label)))
			_ = group.Close()
		}
	}
	return mockCodeInternal
}

func (m *mockExternal) copyRoute(route *mockRoute) mockRoute {
	return readLocked(&m.mutex, func() mockRoute { return *route })
}

// writeTableTrack answers as the relay after meshMarker, whose evidence is always new. It lists all names with the hops of route.
func (m *mockExternal) writeTableTrack(ctx context.Context, request v1.Subscribe, route *mockRoute) {
	wait.Sleep(ctx, m.copyRoute(route).subscribeDelay)
	group, err := m.connection.OpenUniStreamSync(ctx)
	if err != nil {
		return
	}
	defer group.CancelWrite(mockCodeCancelled)
	_, _ = group.Write(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID}))
	markerIndex := slices.Index(route.hops, meshMarker)
	chain := slices.Concat(route.hops[1:markerIndex], route.hops[markerIndex+1:markerIndex+2])
	for arrivalTime := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, 250*time.Millisecond) {
		version := 1<<60 + 1<<30 + 2*uint64(time.Since(m.startTime).Microseconds())
		values := append([]uint64{0, uint64(time.Since(arrivalTime).Microseconds()), 0, 0, version}, chain...)
		if state := m.copyRoute(route); state.isStalled {
			continue
		} else if state.hasEnded {
			values = []uint64{2}
		}
		names := []string{request.Broadcast}
		m.applyChange(func() {
			for name, other := range m.routes {
				if other != nil && slices.Equal(other.hops, route.hops) {
					names = append(names, name)
				}
			}
		})
		_, _ = group.Write(appendTableFrame(nil, route.hops[0], names, values))
	}
}

// appendTableFrame appends a frame with one report, which consists of values.
func appendTableFrame(output []byte, publication uint64, names []string, values []uint64) []byte {
	var keys, report []byte
	for _, name := range names {
		sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(name), publication))
		keys = append(keys, sum[:8]...)
	}
	for _, value := range values {
		report = v1.AppendVarint(report, value)
	}
	return v1.AppendFrame(output, v1.AppendFrame(v1.AppendFrame(nil, keys), report))
}

// newMeshRoute returns a route of externalPublication over a chain of mesh relays.
func newMeshRoute(chain ...uint64) *mockRoute {
	last := len(chain) - 1
	return &mockRoute{label: "mesh", hops: slices.Concat([]uint64{externalPublication}, chain[:last], []uint64{meshMarker, chain[last], externalID})}
}

// newForeignRoute returns the route of a publisher at the external relay, whose ID is below externalPublication.
func newForeignRoute(label string) *mockRoute {
	return &mockRoute{label: label, hops: []uint64{9, externalID}}
}
