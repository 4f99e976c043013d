package clientquic

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"

	"github.com/relaymesh/relaymesh/internal/transport/udpsocket"
)

// A load balancer or a NAT binds each source port to one backend, so the retransmissions of a handshake never
// leave a dead one. While a handshake has no answer, the client therefore probes the address from further ports.
// A probe elicits a Version Negotiation packet, which costs a relay no state and no cryptography.

// PortProbeInterval is the time between the probes of two source ports.
const PortProbeInterval = 150 * time.Millisecond

// OpenSocket returns a socket on a new source port. Tests in virtual time replace it.
var OpenSocket = func() (net.PacketConn, error) { return net.ListenUDP("udp", nil) }

// socketDialer runs a handshake from socket.
type socketDialer func(ctx context.Context, socket net.PacketConn) (*quic.Conn, error)

// dialFromNewSocket returns a connection whose socket closes with it. If no packet
// arrives within probeDelay, the handshake restarts once, from a port that gets an answer.
func dialFromNewSocket(ctx context.Context, address *net.UDPAddr, probeDelay time.Duration, dial socketDialer) (*quic.Conn, error) {
	firstSocket, err := OpenSocket()
	if err != nil {
		return nil, err
	}
	if probeDelay == 0 {
		return dialFromSocket(ctx, wrapSocket(firstSocket, func() {}), dial)
	}
	firstContext, cancelFirst := context.WithCancel(ctx)
	defer cancelFirst()
	probeContext, stopProbes := context.WithCancel(ctx)
	answered := make(chan net.PacketConn, 1)
	go func() {
		socket := findAnsweredSocket(probeContext, address, probeDelay)
		if answered <- socket; socket != nil {
			cancelFirst()
		}
	}()
	conn, err := dialFromSocket(firstContext, wrapSocket(firstSocket, sync.OnceFunc(stopProbes)), dial)
	stopProbes()
	if socket := <-answered; socket != nil && errors.Is(err, context.Canceled) {
		return dialFromSocket(ctx, wrapSocket(socket, func() {}), dial)
	} else if socket != nil {
		socket.Close()
	}
	return conn, err
}

// wrapSocket returns the socket for quic-go. It calls onInput after each read.
func wrapSocket(socket net.PacketConn, onInput func()) net.PacketConn {
	if system, isSystem := socket.(*net.UDPConn); isSystem {
		return observedSocket{udpsocket.Wrap(system), onInput}
	}
	return observedPacketConn{socket, onInput}
}

type observedPacketConn struct {
	net.PacketConn
	onInput func()
}

func (c observedPacketConn) ReadFrom(packet []byte) (int, net.Addr, error) {
	defer c.onInput()
	return c.PacketConn.ReadFrom(packet)
}

type observedSocket struct {
	*udpsocket.Socket
	onInput func()
}

func (s observedSocket) ReadBatch(packets []ipv4.Message, flags int) (int, error) {
	defer s.onInput()
	return s.Socket.ReadBatch(packets, flags)
}

// dialFromSocket takes over socket.
func dialFromSocket(ctx context.Context, socket net.PacketConn, dial socketDialer) (*quic.Conn, error) {
	conn, err := dial(ctx, socket)
	if err != nil {
		socket.Close()
		return nil, err
	}
	context.AfterFunc(conn.Context(), func() { socket.Close() })
	return conn, nil
}

// findAnsweredSocket returns the first socket on which address answers a probe, or nil once ctx is done.
func findAnsweredSocket(ctx context.Context, address *net.UDPAddr, delay time.Duration) net.PacketConn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for answered := make(chan net.PacketConn); ; delay = PortProbeInterval {
		select {
		case <-time.After(delay):
			go probeFromNewSocket(ctx, address, answered)
		case socket := <-answered:
			return socket
		case <-ctx.Done():
			return nil
		}
	}
}

// probeFromNewSocket passes its socket to answered, or closes it when ctx is done. A local error counts as no answer.
func probeFromNewSocket(ctx context.Context, address *net.UDPAddr, answered chan<- net.PacketConn) {
	socket, err := OpenSocket()
	if err != nil {
		return
	}
	keepSocket := context.AfterFunc(ctx, func() { socket.Close() })
	packet := encodeVersionProbe()
	if _, err = socket.WriteTo(packet, address); err == nil {
		_, _, err = socket.ReadFrom(packet)
	}
	if err == nil && keepSocket() {
		select {
		case answered <- socket:
		case <-ctx.Done():
			socket.Close()
		}
	}
}

// encodeVersionProbe returns a long header packet of a reserved version (RFC 9000, sections 6.3 and 15).
func encodeVersionProbe() []byte {
	const connectionIDBytes = 8
	packet := make([]byte, PacketBytes)
	headerBytes := copy(packet, []byte{0xc0, 0x0a, 0x0a, 0x0a, 0x0a, connectionIDBytes})
	rand.Read(packet[headerBytes:][:connectionIDBytes])
	return packet
}
