package peerquic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go/testutils/simnet"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

func TestOneByteWriteDetectsRestartedPeer(t *testing.T) {
	for _, isDialerRestarted := range []bool{false, true} {
		bubble.RunTest(t, func(t *testing.T) {
			path := startPath(t, 0, pathProperties{roundTrip: 80 * millisecond})
			options := createOptions(t, path.authority, "restarted")
			options.Socket = path.openSocket("198.51.100.1")
			restarted, survivor := startEndpoint(t, options), path.startEndpoint(t, "192.0.2.1")
			var session transport.PeerSession
			if isDialerRestarted {
				_, session = connectEndpoints(t, restarted, survivor)
			} else {
				session, _ = connectEndpoints(t, survivor, restarted)
			}
			time.Sleep(10 * time.Second)
			require.NoError(t, options.Socket.Close()) // Like a crash, this sends nothing.
			options.Socket = path.openSocket("198.51.100.1")
			startEndpoint(t, options)

			stream, err := session.OpenSendStream(t.Context())
			require.NoError(t, err)
			_, err = stream.Write([]byte{0})
			require.NoError(t, err)
			time.Sleep(81 * millisecond)
			require.ErrorIs(t, context.Cause(session.Context()), quic.ErrStatelessReset)
		})
	}
}

func TestSilentSessionSendsNothingAndEndsAfterIdleTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: 20 * millisecond})
		session, _ := connectEndpoints(t, path.startEndpoint(t, "192.0.2.1"), path.startEndpoint(t, "198.51.100.1"))
		time.Sleep(time.Second)
		expectedPackets := session.GetStatistics().PacketsSent
		time.Sleep(28 * time.Second)
		require.NoError(t, session.Context().Err())
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, context.Cause(session.Context()), quic.ErrIdleTimeout)
		require.Equal(t, expectedPackets, session.GetStatistics().PacketsSent)
	})
}

func TestBlackoutStopsAcknowledgements(t *testing.T) {
	runLink(t, 0, pathProperties{roundTrip: 80 * millisecond}, transport.PriorityMedia, func(t *testing.T, link *simulatedLink) {
		time.Sleep(2 * time.Second)
		require.Less(t, time.Since(link.sender.GetLastAcknowledgement()), 300*millisecond)
		link.setProperties(pathProperties{loss: 1})
		time.Sleep(2 * time.Second)
		require.Greater(t, time.Since(link.sender.GetLastAcknowledgement()), 1900*millisecond)
	})
}

func TestAnnouncementsOvertakeMedia(t *testing.T) {
	runLink(t, 0, pathProperties{roundTrip: 20 * millisecond, mbitPerSecond: 10}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
		for range 8 {
			media, err := link.sender.OpenSendStream(t.Context())
			require.NoError(t, err)
			media.SetPriority(transport.PriorityMedia)
			go writeUntilError(media)
		}
		time.Sleep(3 * time.Second)
		duration, _ := link.sendBurst(t, stormBytes)
		require.Less(t, duration, 600*millisecond) // A ninth of the link would take 2.6 s.
	})
}

func TestFortyThousandBroadcastsOfFourTracksFitOneLink(t *testing.T) {
	const trackCount = 160_000
	runSessionPair(t, func(t *testing.T, _ *simulatedPath, sender, receiver transport.PeerSession) {
		for range trackCount {
			subscription, err := receiver.OpenStream(t.Context())
			require.NoError(t, err)
			group, err := sender.OpenSendStream(t.Context())
			require.NoError(t, err)
			for _, stream := range []transport.SendStream{subscription, group} {
				_, err = stream.Write([]byte("header"))
				require.NoError(t, err)
			}
		}
		for range trackCount {
			_, subscriptionError := sender.AcceptStream(t.Context())
			_, groupError := receiver.AcceptReceiveStream(t.Context())
			require.NoError(t, errors.Join(subscriptionError, groupError))
		}
	})
}

func TestHundredPeersConnectInOneRoundTripAndAHalf(t *testing.T) {
	const dialerCount = 100
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: 100 * millisecond})
		gateway, startTime := path.startEndpoint(t, "198.51.100.1"), time.Now()
		for index := range dialerCount {
			dialer := path.startEndpoint(t, fmt.Sprint("192.0.2.", 1+index))
			go func() { _, _ = dialer.Dial(t.Context(), gateway.GetLocalAddress().String()) }()
		}
		for range dialerCount {
			_, err := gateway.Accept(t.Context())
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime), 160*millisecond)
	})
}

// rebindingSocket sends from another port once isRebound is set, as behind a NAT.
type rebindingSocket struct {
	*simnet.SimConn
	path           *simulatedPath
	reboundAddress *net.UDPAddr
	isRebound      atomic.Bool
}

func (s *rebindingSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	if !s.isRebound.Load() {
		return s.SimConn.WriteTo(packet, address)
	}
	return len(packet), s.path.SendPacket(simnet.Packet{From: s.reboundAddress, To: address, Data: append([]byte(nil), packet...)})
}

func TestAddressChangeKeepsCongestionController(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: 150 * millisecond})
		socket := &rebindingSocket{SimConn: path.openSocket("198.51.100.1"), path: path, reboundAddress: &net.UDPAddr{IP: net.IP{198, 51, 100, 1}, Port: 5000}}
		path.AddNode(socket.reboundAddress, socket.SimConn)
		options := createOptions(t, path.authority, "rebinding")
		options.Socket = socket
		dialed, accepted := connectEndpoints(t, startEndpoint(t, options), path.startEndpoint(t, "192.0.2.1"))
		socket.isRebound.Store(true)
		for range 4 {
			transferBytes(t, dialed, accepted, []byte("heartbeat"))
			time.Sleep(time.Second)
		}
		require.Equal(t, socket.reboundAddress.String(), accepted.GetRemoteAddress().String())

		startTime := time.Now()
		transferBytes(t, accepted, dialed, make([]byte, stormBytes))
		require.Less(t, time.Since(startTime), 90*millisecond) // Reno needs four round trips.
	})
}

// transferBytes sends payload on a new stream and waits until it has been read.
func transferBytes(t testing.TB, sender, receiver transport.PeerSession, payload []byte) {
	sendStream, err := sender.OpenSendStream(t.Context())
	require.NoError(t, err)
	sendStream.SetPriority(transport.PriorityAnnounce)
	go func() {
		_, _ = sendStream.Write(payload)
		_ = sendStream.Close()
	}()
	receiveStream, err := receiver.AcceptReceiveStream(t.Context())
	require.NoError(t, err)
	byteCount, err := io.Copy(io.Discard, receiveStream)
	require.NoError(t, err)
	require.EqualValues(t, len(payload), byteCount)
}

func TestDeadlinesInterruptBlockedCallsAndLoseNoData(t *testing.T) {
	runSessionPair(t, func(t *testing.T, _ *simulatedPath, sender, receiver transport.PeerSession) {
		output, err := sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		require.NoError(t, output.SetWriteDeadline(time.Now().Add(5*time.Second)))
		writtenBytes, err := output.Write(make([]byte, 10<<20)) // It exceeds the stream's window.
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		input, err := receiver.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { _ = input.SetReadDeadline(time.Now()) })
		readBytes, err := io.Copy(io.Discard, input)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.EqualValues(t, writtenBytes, readBytes)
	})
}

func TestAbandonedHandshakesAreBoundedAndDoNotBlockAPeer(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: 20 * millisecond})
		listener, dialer, socket := path.startEndpoint(t, "198.51.100.1"), path.startEndpoint(t, "192.0.2.1"), path.openSocket("192.0.2.2")
		go func() {
			for _, _, err := socket.ReadFrom(nil); err == nil; {
				_, _, err = socket.ReadFrom(nil)
			}
		}()
		defer socket.Close()
		tlsConfig, err := buildTLSConfig(dialer.credentials, transport.ProtocolV2)
		require.NoError(t, err)
		for range quicloop.MaxPendingCount + 50 {
			abandoned := quic.Dial(0, &quic.Config{TLS: tlsConfig}, netip.AddrPort{})
			datagram, _ := abandoned.WriteDatagram(0, make([]byte, 0, quic.MaxDatagramBytes))
			abandoned.Abort(net.ErrClosed)
			_, err := socket.WriteTo(datagram, listener.GetLocalAddress())
			require.NoError(t, err)
		}
		connectEndpoints(t, dialer, listener)
		countSessions := func() int {
			synctest.Wait()
			return listener.CountConnections()
		}
		require.Equal(t, quicloop.MaxPendingCount, countSessions())
		time.Sleep(quic.IdleTimeout - time.Second)
		connectEndpoints(t, dialer, listener)
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, countSessions())
	})
}
