package peerquic

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

const (
	floodHost      = "192.0.2.99"
	floodRoundTrip = 300 * time.Millisecond
)

// startHandshakeFlood begins 2,500 handshakes a second with target until the test ends, and completes none.
func (p *simulatedPath) startHandshakeFlood(t *testing.T, target *Endpoint, protocol string, answersRetry bool) {
	socket, address := p.openSocket(floodHost), target.GetLocalAddress().(*net.UDPAddr)
	t.Cleanup(func() { socket.Close() })
	config := &quic.Config{TLS: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}}}
	go func() {
		dials := map[quic.RoutingKey]*quic.Connection{}
		sendInitial := func(dial *quic.Connection) {
			datagram, _ := dial.WriteDatagram(0, make([]byte, 0, quic.MaxDatagramBytes))
			_, _ = socket.WriteTo(datagram, address)
		}
		for buffer := make([]byte, quic.MaxDatagramBytes); t.Context().Err() == nil; {
			dial := quic.Dial(0, config, netip.AddrPort{})
			dials[dial.GetRoutingKey()] = dial
			sendInitial(dial)
			_ = socket.SetReadDeadline(time.Now().Add(400 * time.Microsecond))
			for byteCount, _, err := socket.ReadFrom(buffer); err == nil; byteCount, _, err = socket.ReadFrom(buffer) {
				const retryTypeBits = 0xf0
				if header, _ := (&quic.Config{}).ParseHeader(buffer[:byteCount]); answersRetry && buffer[0] >= retryTypeBits && t.Context().Err() == nil {
					dial := dials[quic.ParseRoutingKey(header.DestinationID)]
					dial.HandleDatagram(0, buffer[:byteCount], netip.AddrPort{})
					sendInitial(dial)
				}
			}
		}
		for _, dial := range dials {
			dial.Abort(net.ErrClosed)
		}
	}()
	t.Cleanup(synctest.Wait)
	time.Sleep(2 * floodRoundTrip)
}

func TestLinkFormsDuringAHandshakeFlood(t *testing.T) {
	for name, answersRetry := range map[string]bool{"forged source": false, "real source": true} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				path := startPath(t, 0, pathProperties{roundTrip: floodRoundTrip})
				listener := path.startEndpoint(t, "198.51.100.1")
				path.startHandshakeFlood(t, listener, transport.ProtocolV2, answersRetry)
				ctx, cancel := context.WithTimeout(t.Context(), 3*floodRoundTrip)
				defer cancel()
				_, err := path.startEndpoint(t, "192.0.2.1").Dial(ctx, listener.GetLocalAddress().String())
				require.NoError(t, err)
				_, err = listener.Accept(ctx)
				require.NoError(t, err)
			})
		})
	}
}

func TestLibraryPeerLinksDuringAHandshakeFlood(t *testing.T) {
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		own := path.startEndpoint(t, ownHost)
		path.startHandshakeFlood(t, own, transport.ProtocolV2, false)
		path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library")).connectEndpoint(t, own, isLibraryDialer)
	})
}

func TestFailedHandshakesAreBounded(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: floodRoundTrip})
		listener := path.startEndpoint(t, "198.51.100.1")
		path.startHandshakeFlood(t, listener, "unknown protocol", true)
		require.Less(t, listener.CountConnections(), 100)
	})
}

func TestResetIsSentDuringAFloodAndAfterARenewal(t *testing.T) {
	for _, trigger := range []string{"flood", "renewal"} {
		t.Run(trigger, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				path := startPath(t, 0, pathProperties{roundTrip: 80 * millisecond})
				options := createOptions(t, path.authority, "restarted")
				options.Socket = path.openSocket("198.51.100.1")
				session, _ := connectEndpoints(t, path.startEndpoint(t, "192.0.2.1"), startEndpoint(t, options))
				if trigger == "renewal" {
					require.NoError(t, options.Credentials.ReplaceCredentials(createOptions(t, path.authority, "restarted").Credentials.GetCredentials()))
				}
				time.Sleep(time.Second)
				require.NoError(t, options.Socket.Close())
				options.Socket = path.openSocket("198.51.100.1")
				startEndpoint(t, options)
				if trigger == "flood" {
					socket := path.openSocket(floodHost)
					for range 3000 {
						_, _ = socket.WriteTo(make([]byte, 50), options.Socket.LocalAddr())
					}
					require.NoError(t, socket.Close())
				}
				require.NoError(t, session.SendMessage([]byte{0}))
				time.Sleep(90 * millisecond)
				require.ErrorIs(t, context.Cause(session.Context()), quic.ErrStatelessReset)
			})
		})
	}
}
