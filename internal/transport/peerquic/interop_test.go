package peerquic

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	quicgo "github.com/quic-go/quic-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

const ownHost, libraryHost = "192.0.2.1", "198.51.100.1"

var libraryConfig = &quicgo.Config{InitialPacketSize: 1232}

// libraryPeer is a relay on quic-go, with the connection IDs and the reset key of earlier releases.
type libraryPeer struct {
	*quicgo.Transport
	tlsConfig *tls.Config
}

func (p *simulatedPath) startLibraryPeer(t *testing.T, host string, options Options) libraryPeer {
	tlsConfig, err := buildTLSConfig(options.Credentials, transport.ProtocolV1)
	require.NoError(t, err)
	resetKey, err := options.Credentials.GetCredentials().DeriveSecret("peer stateless reset")
	require.NoError(t, err)
	peer := libraryPeer{&quicgo.Transport{Conn: p.openSocket(host), ConnectionIDLength: 20, StatelessResetKey: (*quicgo.StatelessResetKey)(&resetKey)}, tlsConfig}
	t.Cleanup(func() { _, _ = peer.Close(), peer.Conn.Close() })
	return peer
}

func (p libraryPeer) connectEndpoint(t *testing.T, endpoint *Endpoint, isLibraryDialer bool) (own transport.PeerSession, library *quicgo.Conn) {
	var err error
	if isLibraryDialer {
		library, err = p.Dial(t.Context(), endpoint.GetLocalAddress(), p.tlsConfig, libraryConfig)
		require.NoError(t, err)
		own, err = endpoint.Accept(t.Context())
	} else {
		listener, listenErr := p.Listen(p.tlsConfig, libraryConfig)
		require.NoError(t, listenErr)
		own, err = endpoint.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		library, err = listener.Accept(t.Context())
	}
	require.NoError(t, err)
	return own, library
}

// runWithLibrary calls test in virtual time, with quic-go as the dialer and as the listener.
func runWithLibrary(t *testing.T, properties pathProperties, test func(t *testing.T, path *simulatedPath, isLibraryDialer bool)) {
	for name, isLibraryDialer := range map[string]bool{"library dials": true, "library listens": false} {
		t.Run(name, func(t *testing.T) {
			for seed := range *runCount {
				bubble.RunTest(t, func(t *testing.T) { test(t, startPath(t, seed, properties), isLibraryDialer) })
			}
		})
	}
}

func echoStreams(session transport.Session) {
	for {
		stream, err := session.AcceptStream(context.Background())
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(stream, stream)
			_ = stream.Close()
		}()
	}
}

func requireEcho(t *testing.T, session transport.Session, byteCount int) {
	expected := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	stream, err := session.OpenStream(t.Context())
	require.NoError(t, err)
	go func() {
		_, _ = stream.Write(expected)
		_ = stream.Close()
	}()
	actual, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

// The sizes exceed the library's windows, its stream limit, and the packets before its first key update.
func TestLibraryExchangesStreamsOverLossyPath(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond, loss: 0.05}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		peer.VerifySourceAddress = func(net.Addr) bool { return true } // As a listener, it sends a Retry.
		own, connection := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		library := clientquic.NewSession(connection)
		go echoStreams(own)
		go echoStreams(library)
		for _, session := range []transport.Session{own, library} {
			requireEcho(t, session, 2_000_000)
			for range 150 {
				requireEcho(t, session, 10)
			}
		}
		path.setProperties(pathProperties{})
		own.Close(transport.CodeTimeout, "reason")
		require.Equal(t, &transport.Error{Code: transport.CodeTimeout, Reason: "reason", IsSession: true, IsRemote: true}, waitForCause(t, library))
	})
}

func TestLibraryExchangesErrorCodes(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		own, connection := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		library := clientquic.NewSession(connection)
		for _, sessions := range [][2]transport.Session{{own, library}, {library, own}} {
			request, err := sessions[0].OpenStream(t.Context())
			require.NoError(t, err)
			_, err = request.Write([]byte("request"))
			require.NoError(t, err)
			response, err := sessions[1].AcceptStream(t.Context())
			require.NoError(t, err)
			transport.ResetStream(response, transport.CodeNoRoute)
			expected := &transport.Error{Code: transport.CodeNoRoute, IsRemote: true}
			_, err = request.Write(make([]byte, 10<<20))
			require.Equal(t, expected, err)
			_, err = io.ReadAll(request)
			require.Equal(t, expected, err)
		}
		library.Close(transport.CodeDuplicate, "reason")
		require.Equal(t, &transport.Error{Code: transport.CodeDuplicate, Reason: "reason", IsSession: true, IsRemote: true}, waitForCause(t, own))
	})
}

func TestLibraryIsAcknowledgedWithinItsProbeTimeout(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		own, library := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		time.Sleep(5 * time.Second)
		stream, err := library.OpenUniStream()
		require.NoError(t, err)
		packetsBefore := library.ConnectionStats().PacketsSent
		for range 20 {
			_, err = stream.Write([]byte("heartbeat"))
			require.NoError(t, err)
			time.Sleep(250 * millisecond)
		}
		assert.EqualValues(t, 20, library.ConnectionStats().PacketsSent-packetsBefore)
		assert.InDelta(t, 10*millisecond, own.GetMinRoundTrip(), float64(millisecond))
	})
}

// A relay that restarts as another release resets the sessions of its predecessor.
func TestStatelessResetSurvivesChangeOfImplementation(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		libraryOptions, ownOptions := createOptions(t, path.authority, "library"), createOptions(t, path.authority, "own")
		peer := path.startLibraryPeer(t, libraryHost, libraryOptions)
		ownOptions.Socket = path.openSocket(ownHost)
		own, _ := peer.connectEndpoint(t, startEndpoint(t, ownOptions), isLibraryDialer)
		time.Sleep(time.Second)
		require.NoError(t, peer.Close())
		libraryOptions.Socket = path.openSocket(libraryHost)
		startEndpoint(t, libraryOptions)
		require.NoError(t, own.SendMessage([]byte{0}))
		require.ErrorIs(t, waitForCause(t, own), quic.ErrStatelessReset)
	})
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		ownOptions := createOptions(t, path.authority, "own")
		ownOptions.Socket = path.openSocket(ownHost)
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		_, library := peer.connectEndpoint(t, startEndpoint(t, ownOptions), isLibraryDialer)
		time.Sleep(time.Second)
		require.NoError(t, ownOptions.Socket.Close())
		successor := path.startLibraryPeer(t, ownHost, ownOptions)
		_, err := successor.Listen(successor.tlsConfig, nil)
		require.NoError(t, err)
		stream, err := library.OpenUniStream()
		require.NoError(t, err)
		_, err = stream.Write([]byte("heartbeat"))
		require.NoError(t, err)
		receiveWithTimeout(t, library.Context().Done())
		require.ErrorAs(t, context.Cause(library.Context()), new(*quicgo.StatelessResetError))
	})
}

func TestFallingPathMTUAffectsNeitherSide(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		own, library := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		go echoStreams(clientquic.NewSession(library))
		requireEcho(t, own, 2_000_000) // The library has had time to discover the path MTU.
		path.setProperties(pathProperties{roundTrip: 10 * millisecond, mtu: 1280})
		requireEcho(t, own, 100_000)
	})
}
