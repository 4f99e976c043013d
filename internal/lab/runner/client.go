//go:build linux

package runner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/udpsocket"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// redialDelay separates two attempts of a session or a subscription.
const redialDelay = 50 * time.Millisecond

// errSilentLeave is the cancellation cause after which a client sends no further packet.
var errSilentLeave = errors.New("client left silently")

// client is a sequence of sessions with one process of a relay, from one socket.
type client struct {
	publisher *moqclient.Publisher // Nil for none.
	// serveSession returns when the session fails or ctx ends.
	serveSession func(ctx context.Context, session *moqclient.Session)
	// handleDialError is optional.
	handleDialError func(err error)
}

// runClient keeps c connected to target until ctx ends.
func (r *run) runClient(ctx context.Context, target *instance, c client) {
	select {
	case <-target.listening:
	case <-ctx.Done():
		return
	}
	if err := c.keepConnected(ctx, target.spec.ClientAddress, r.issuer.clientTLS); err != nil {
		r.cancel(err)
	}
}

// keepConnected returns nil when ctx ends.
func (c client) keepConnected(ctx context.Context, address netip.AddrPort, clientTLS *tls.Config) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address.Addr(), 0)))
	if err != nil {
		return fmt.Errorf("open client socket: %w", err)
	}
	socket := clientquic.NewSocket(udpsocket.Wrap(conn))
	defer socket.Close()
	for isRunning := ctx.Err() == nil; isRunning; isRunning = wait.Sleep(ctx, redialDelay) {
		connection, err := clientquic.Dial(ctx, address.String(), clientquic.DialOptions{TLS: clientTLS, Socket: socket})
		if err != nil {
			if c.handleDialError != nil {
				c.handleDialError(err)
			}
			continue
		}
		session := moqclient.NewSession(connection, moqclient.Options{Publisher: c.publisher})
		c.serveSession(ctx, session)
		if !errors.Is(context.Cause(ctx), errSilentLeave) {
			session.Close()
		}
	}
	return nil
}
