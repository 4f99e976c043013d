package peerquic

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// startBlockingProxy forwards between listener and its last sender, and drops the datagrams of blocked.
func startBlockingProxy(t *testing.T, listener, blocked net.Addr, lastDialer *atomic.Pointer[net.UDPAddr]) (address string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			switch byteCount, sender, err := socket.ReadFrom(buffer); {
			case err != nil:
				return
			case sender.String() == listener.String():
				_, _ = socket.WriteTo(buffer[:byteCount], lastDialer.Load())
			case sender.String() != blocked.String():
				lastDialer.Store(sender.(*net.UDPAddr))
				_, _ = socket.WriteTo(buffer[:byteCount], listener)
			}
		}
	}()
	return socket.LocalAddr().String()
}

func TestDialPassesADeadFiveTupleAndReleasesItsPort(t *testing.T) {
	t.Parallel()
	authority := createAuthority(t)
	dialer, listener := startEndpoint(t, createOptions(t, authority, "a")), startEndpoint(t, createOptions(t, authority, "b"))
	var dialAddress atomic.Pointer[net.UDPAddr]
	defer time.AfterFunc(quic.HandshakeTimeout-probeDuration/2, func() { // Another socket asks for the port between the probe and the dial.
		if socket, err := net.ListenUDP("udp", dialAddress.Load()); err == nil {
			context.AfterFunc(t.Context(), func() { socket.Close() })
		}
	}).Stop()
	dialed, err := dialer.Dial(t.Context(), startBlockingProxy(t, listener.GetLocalAddress(), dialer.GetLocalAddress(), &dialAddress))
	require.NoError(t, err)
	accepted, err := listener.Accept(t.Context())
	require.NoError(t, err)

	const expectedBytes = 4 << 20
	output, err := dialed.OpenSendStream(t.Context())
	require.NoError(t, err)
	_, err = output.Write(make([]byte, expectedBytes))
	require.NoError(t, err)
	require.NoError(t, output.Close())
	input, err := accepted.AcceptReceiveStream(t.Context())
	require.NoError(t, err)
	actualBytes, err := io.Copy(io.Discard, input)
	require.NoError(t, err)
	require.EqualValues(t, expectedBytes, actualBytes)

	require.NoError(t, dialer.Close())
	require.ErrorContains(t, waitForCause(t, accepted), shutdownReason)
	require.Eventually(t, func() bool { // The dialer has released the port.
		socket, err := net.ListenUDP("udp", dialAddress.Load())
		return err == nil && socket.Close() == nil
	}, 10*time.Second, time.Millisecond)
}
