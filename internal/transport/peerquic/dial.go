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
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// IsOwnAddress reports whether a dial failed with err because it led to this endpoint itself, and to no address that is silent.
func IsOwnAddress(err error) bool {
	return errors.Is(err, quicloop.ErrOwnAddress) && !errors.Is(err, quic.ErrHandshakeTimeout)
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
func (e *Endpoint) runHandshake(ctx context.Context, address netip.AddrPort, socket udploop.Socket) (*session, error) {
	conn, err := e.DialFrom(ctx, address, socket)
	if err != nil {
		return nil, err
	}
	if delay := e.getEarlierDialDelay(address, conn.GetMinRoundTrip()); delay > 0 && !wait.Sleep(ctx, delay) {
		conn.Close(transport.CodeCancelled, "the dial was cancelled")
		return nil, ctx.Err()
	}
	s, err := e.identifyPeer(conn)
	if err != nil {
		select { // The listener closes first, so that it too completes the handshake and reports the cause.
		case <-conn.Context().Done():
		case <-ctx.Done():
		case <-time.After(quic.HandshakeTimeout):
		}
		conn.Close(transport.CodeDuplicate, err.Error())
	}
	return s, err
}

// getEarlierDialDelay returns when the session is due that the peer at address began to dial at least a quarter of a round trip
// earlier. The peer uses that one already, and would lose a round trip if the caller replaced it.
func (e *Endpoint) getEarlierDialDelay(address netip.AddrPort, roundTrip time.Duration) (delay time.Duration) {
	const schedulingDelay = 10 * time.Millisecond
	for _, acceptTime := range e.ListAcceptTimes(address) {
		if age := time.Since(acceptTime); age > roundTrip*3/4 {
			delay = max(delay, roundTrip*5/4+schedulingDelay-age)
		}
	}
	return delay
}
