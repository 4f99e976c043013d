package peerquic

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// probeDuration is the last part of a handshake's timeout, and the longest round trip that a mesh supports.
const probeDuration = 2 * time.Second

var errPortClosed = errors.New("the handshake timed out, and the host reports that nothing listens on the port")

// IsPortClosed reports whether a dial failed with err because no address has a listener, and none is silent.
func IsPortClosed(err error) bool {
	return errors.Is(err, errPortClosed) && !errors.Is(err, quic.ErrHandshakeTimeout)
}

// dialFromAnyPort dials from the listening port, by which the peer recognizes this relay. A stale NAT entry or one broken
// member of a link aggregate drops only that 5-tuple, so after a timeout it dials from a new port, if a probe has shown that to work.
func (e *Endpoint) dialFromAnyPort(ctx context.Context, address netip.AddrPort) (*session, error) {
	probeContext, closeProbe := context.WithCancel(context.Background())
	defer closeProbe()
	var probe *net.UDPConn
	probeResult := make(chan error, 1)
	defer time.AfterFunc(quic.HandshakeTimeout-probeDuration, func() {
		var err error
		probe, err = e.probeFromNewPort(probeContext, address)
		probeResult <- err
	}).Stop()
	s, err := e.runHandshake(ctx, address, nil)
	if !errors.Is(err, quic.ErrHandshakeTimeout) || len(probeResult) == 0 {
		return s, err
	}
	if probeErr := <-probeResult; errors.Is(probeErr, syscall.ECONNREFUSED) {
		return nil, errPortClosed
	} else if probeErr != nil {
		return nil, err
	}
	probe.Close() // It is connected, and the session's socket must not be.
	connection, err := net.ListenUDP("udp", probe.LocalAddr().(*net.UDPAddr))
	if err != nil {
		return nil, err
	}
	socket, err := udploop.NewSocket(connection)
	if err != nil {
		return nil, err
	}
	return e.runHandshake(ctx, address, socket)
}

// probeFromNewPort returns a socket that has had an answer from address. It keeps its port from other sockets until ctx ends.
func (e *Endpoint) probeFromNewPort(ctx context.Context, address netip.AddrPort) (*net.UDPConn, error) {
	localAddress := *e.localAddress.(*net.UDPAddr)
	localAddress.Port = 0
	connection, err := net.DialUDP("udp", &localAddress, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	_, writeErr := connection.Write(quic.BuildVersionProbe())
	if err := errors.Join(writeErr, connection.SetReadDeadline(time.Now().Add(probeDuration))); err != nil {
		return nil, err
	}
	_, err = connection.Read(make([]byte, quic.MaxDatagramBytes))
	return connection, err
}
