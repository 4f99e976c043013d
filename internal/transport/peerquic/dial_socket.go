package peerquic

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// probeDuration is the last part of a handshake's timeout, and the longest round trip that a mesh supports.
const probeDuration = 2 * time.Second

// dialFromAnyPort dials from the listening port, by which the peer recognizes this relay. A stale NAT entry or one broken
// member of a link aggregate drops only that 5-tuple, so after a timeout it dials from a new port, if a probe has shown that to work.
func (e *Endpoint) dialFromAnyPort(ctx context.Context, address netip.AddrPort) (*session, error) {
	probed := make(chan *net.UDPConn, 1)
	probeTimer := time.AfterFunc(quic.HandshakeTimeout-probeDuration, func() { probed <- e.probeFromNewPort(address) })
	s, err := e.runHandshake(ctx, address, nil)
	if probeTimer.Stop() {
		return s, err
	}
	if !errors.Is(err, quic.ErrHandshakeTimeout) {
		go func() {
			if connection := <-probed; connection != nil {
				_ = connection.Close()
			}
		}()
		return s, err
	}
	connection := <-probed
	if connection == nil {
		return nil, err
	}
	socket, err := udploop.NewSocket(connection)
	if err != nil {
		return nil, err
	}
	return e.runHandshake(ctx, address, &dialSocket{Socket: socket})
}

// probeFromNewPort returns a new socket that has had an answer from address, or nil.
func (e *Endpoint) probeFromNewPort(address netip.AddrPort) *net.UDPConn {
	localAddress := *e.localAddress.(*net.UDPAddr)
	localAddress.Port = 0
	connection, err := net.ListenUDP("udp", &localAddress)
	if err != nil {
		return nil
	}
	_, writeErr := connection.WriteToUDPAddrPort(quic.BuildVersionProbe(), address)
	if errors.Join(writeErr, connection.SetReadDeadline(time.Now().Add(probeDuration))) == nil {
		if _, source, err := connection.ReadFromUDPAddrPort(make([]byte, quic.MaxDatagramBytes)); err == nil && source.Port() == address.Port() {
			_ = connection.SetReadDeadline(time.Time{}) // It has just succeeded.
			return connection
		}
	}
	_ = connection.Close()
	return nil
}

// dialSocket carries one session. The endpoint's loop sends on it, and a goroutine of its own receives.
type dialSocket struct {
	udploop.Socket
	mutex    sync.Mutex // Guards isClosed, and is held during Send.
	isClosed bool
}

func (d *dialSocket) Send(messages []udploop.Message) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isClosed {
		d.Socket.Send(messages)
	}
}

// serveSession passes datagrams to s. It closes the socket once s is removed or the endpoint's loop has ended.
func (d *dialSocket) serveSession(s *session) {
	d.Run(func() (deadline time.Time, isDone bool) {
		messages, hasMore := d.Receive()
		s.endpoint.mutex.Lock()
		defer s.endpoint.mutex.Unlock()
		now := s.endpoint.readClock()
		for _, message := range messages {
			for datagram := range slices.Chunk(message.Data, message.SegmentBytes) {
				s.handleDatagramLocked(now, datagram, message.Path)
			}
		}
		if !hasMore {
			deadline = time.Now().Add(maxWaitDuration)
		}
		return deadline, s.isRemoved
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	_ = d.Close() // Its session has ended, so nobody could act on an error.
}
