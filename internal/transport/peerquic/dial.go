package peerquic

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/addressrace"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
	"github.com/relaymesh/relaymesh/internal/wait"
)

var errOwnAddress = errors.New("the address is this relay's own")

// IsOwnAddress reports whether a dial failed with err because it led to this endpoint itself, and to no address that is silent.
func IsOwnAddress(err error) bool {
	return errors.Is(err, errOwnAddress) && !errors.Is(err, quic.ErrHandshakeTimeout)
}

// Dial connects to the relay at address, a HOST:PORT, in one round trip. It resolves the host at each call, tries
// its addresses in parallel, and fails after 5 s without an answer. In TLS 1.3 the peer checks this relay's
// certificate after Dial has returned; if it refuses, the session ends with that cause.
func (e *Endpoint) Dial(ctx context.Context, address string) (transport.PeerSession, error) {
	s, err := addressrace.Dial(ctx, address, e.dialAddress, func(s *session) {
		s.Close(transport.CodeDuplicate, "another address answered first")
	})
	if err != nil {
		return nil, fmt.Errorf("dial peer %q: %w", address, err)
	}
	return s, nil
}

// checkAddress returns address as received datagrams have it, or why the socket cannot reach it.
func (e *Endpoint) checkAddress(address netip.AddrPort) (netip.AddrPort, error) {
	if address.Port() == 0 {
		return address, errors.New("port is 0, expected 1 to 65535")
	}
	udpAddress, _ := e.localAddress.(*net.UDPAddr)
	// A wildcard IPv6 socket reaches both families.
	if local := udploop.UnmapAddress(udpAddress.AddrPort()).Addr(); local.Is4() != address.Addr().Is4() && local != netip.IPv6Unspecified() {
		return address, fmt.Errorf("no suitable address: the socket at %s has another address family", e.localAddress)
	}
	if zone := address.Addr().Zone(); zone != "" {
		if device, err := net.InterfaceByName(zone); err == nil {
			address = netip.AddrPortFrom(address.Addr().WithZone(strconv.Itoa(device.Index)), address.Port())
		}
	}
	return address, nil
}

func (e *Endpoint) dialAddress(ctx context.Context, address netip.AddrPort) (*session, error) {
	address, err := e.checkAddress(address)
	if err != nil {
		return nil, err
	}
	if e.canBindPorts {
		return e.dialFromAnyPort(ctx, address)
	}
	return e.runHandshake(ctx, address, nil)
}

// runHandshake takes over socket. It uses the endpoint's if that is nil.
func (e *Endpoint) runHandshake(ctx context.Context, address netip.AddrPort, socket *dialSocket) (_ *session, err error) {
	connection := quic.Dial(e.readClock(), &e.config, address)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		connection.Abort(net.ErrClosed)
		if socket != nil {
			err = socket.Close()
		}
		return nil, errors.Join(net.ErrClosed, err)
	}
	s := e.addSessionLocked(connection, true)
	if socket != nil {
		s.socket = socket
		go socket.serveSession(s)
	}
	for !s.isHandshakeOver && err == nil {
		err = e.waitLocked(ctx, &s.hasNewState)
	}
	if err == nil && connection.IsEstablished() {
		err = e.awaitEarlierDialLocked(ctx, s)
	}
	switch {
	case err != nil:
		s.closeLocked(transport.CodeCancelled, "the dial was cancelled")
		return nil, err
	case s.identityError != nil:
		// The listener closes first, so that it too completes the handshake and reports the cause.
		ctx, cancel := context.WithTimeout(ctx, quic.HandshakeTimeout)
		defer cancel()
		_ = e.waitLocked(ctx, &s.hasNewState)
		s.closeLocked(transport.CodeDuplicate, s.identityError.Error())
		return nil, s.identityError
	case !connection.IsEstablished():
		return nil, connection.GetError()
	}
	return s, nil
}

// awaitEarlierDialLocked delays a dial until the session is due that the peer began to dial at least a quarter of a round trip
// earlier. The peer uses that one already, and would lose a round trip if the caller replaced it.
func (e *Endpoint) awaitEarlierDialLocked(ctx context.Context, dialed *session) error {
	const schedulingDelay = 10 * time.Millisecond
	var delay time.Duration
	now, roundTrip := e.readClock(), dialed.connection.GetMinRoundTrip()
	for _, s := range e.sessions.list {
		if age := now - s.acceptTime; !s.isDialer && age > roundTrip*3/4 && s.connection.GetRemoteAddress() == dialed.connection.GetRemoteAddress() {
			delay = max(delay, roundTrip*5/4+schedulingDelay-age)
		}
	}
	if delay > 0 {
		e.mutex.Unlock()
		defer e.mutex.Lock()
		wait.Sleep(ctx, delay)
		return ctx.Err()
	}
	return nil
}
