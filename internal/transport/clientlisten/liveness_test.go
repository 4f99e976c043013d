package clientlisten

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

func pingClient(ctx context.Context, session transport.ClientSession) error {
	_, err := session.Ping(ctx)
	return err
}

// lossyConn discards incoming packets while dropCount is positive, and outgoing ones while isMuted.
type lossyConn struct {
	net.PacketConn
	dropCount atomic.Int64
	isMuted   atomic.Bool
}

func (c *lossyConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		byteCount, address, err := c.PacketConn.ReadFrom(buffer)
		if err != nil || c.dropCount.Add(-1) < 0 {
			return byteCount, address, err
		}
	}
}

func (c *lossyConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	if c.isMuted.Load() {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, address)
}

func TestPingSurvivesLossAndFailsWhileTheClientIsSilent(t *testing.T) {
	dialWithScheme := func(scheme string) func(*fixture, net.PacketConn) error {
		return func(f *fixture, conn net.PacketConn) error {
			_, err := clientquic.Dial(f.ctx, scheme+f.address, clientquic.DialOptions{
				TLS: f.clientTLS, Socket: clientquic.NewSocket(conn), KeepAlivePeriod: time.Hour, IdleTimeout: testTimeout,
			})
			return err
		}
	}
	for name, dialClient := range map[string]func(*fixture, net.PacketConn) error{
		kindRawQUIC:      dialWithScheme("moql://"),
		kindWebTransport: dialWithScheme("https://"),
		"raw QUIC without datagrams": func(f *fixture, conn net.PacketConn) error {
			f.clientTLS.NextProtos = []string{transport.ProtocolV1}
			_, err := quic.Dial(f.ctx, conn, f.listener.GetAddress(), f.clientTLS, nil)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			conn := &lossyConn{PacketConn: listenUDP(t)}
			require.NoError(t, dialClient(f, conn))
			server, _, err := f.listener.Accept(f.ctx)
			require.NoError(t, err)
			for range 10 {
				require.NoError(t, pingClient(f.ctx, server))
			}
			conn.dropCount.Store(3)
			require.NoError(t, pingClient(f.ctx, server))

			conn.isMuted.Store(true)
			for err == nil && f.ctx.Err() == nil { // A packet in flight may still answer one call.
				ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
				err = pingClient(ctx, server)
				cancel()
			}
			require.ErrorIs(t, err, context.DeadlineExceeded)
			conn.isMuted.Store(false)
			require.NoError(t, pingClient(f.ctx, server))
		})
	}
}

// holdingConn keeps outgoing packets while isHolding, as the socket buffer of a paused relay does.
type holdingConn struct {
	net.PacketConn
	isHolding   atomic.Bool
	heldPackets chan []byte
}

func (c *holdingConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	if !c.isHolding.Load() {
		return c.PacketConn.WriteTo(packet, address)
	}
	select {
	case c.heldPackets <- slices.Clone(packet):
	default:
	}
	return len(packet), nil
}

func TestPingIgnoresPacketsThatWaitedSinceBeforeTheCall(t *testing.T) {
	t.Parallel()
	// They arrive before Ping's first measurement, or early in a later interval.
	for _, releaseDelay := range []time.Duration{20 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(releaseDelay.String(), func(t *testing.T) { testHeldPackets(t, releaseDelay) })
	}
}

func testHeldPackets(t *testing.T, releaseDelay time.Duration) {
	t.Parallel()
	f := newFixture(t, nil)
	conn := &holdingConn{PacketConn: listenUDP(t), heldPackets: make(chan []byte, 64)}
	_, err := clientquic.Dial(f.ctx, f.address, clientquic.DialOptions{
		TLS: f.clientTLS, Socket: clientquic.NewSocket(conn), KeepAlivePeriod: 100 * time.Millisecond, IdleTimeout: testTimeout,
	})
	require.NoError(t, err)
	server, _, err := f.listener.Accept(f.ctx)
	require.NoError(t, err)
	require.NoError(t, pingClient(f.ctx, server))

	conn.isHolding.Store(true)
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Millisecond)
	defer cancel()
	_ = pingClient(ctx, server) // Its acknowledgement is held with the keep-alives.
	time.Sleep(2 * time.Second)
	ctx, cancel = context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	_ = pingClient(ctx, server) // Its acknowledgement yields a short round trip that began before the next call.
	heldCount := len(conn.heldPackets)
	require.Positive(t, heldCount)
	time.AfterFunc(releaseDelay, func() {
		for range heldCount {
			_, _ = conn.PacketConn.WriteTo(<-conn.heldPackets, f.listener.GetAddress())
		}
	})
	ctx, cancel = context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	require.ErrorIs(t, pingClient(ctx, server), context.DeadlineExceeded)

	conn.isHolding.Store(false)
	require.NoError(t, pingClient(f.ctx, server))
}

func TestPingReturnsTheCauseAfterClose(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		_, server, _ := f.connectPair(kind, "/")
		server.Close(transport.CodeTimeout, "")
		requireCode(t, transport.CodeTimeout, pingClient(f.ctx, server))
	})
}

func TestIdleClientNoticesRestartByStatelessReset(t *testing.T) {
	for _, scheme := range []string{"moql://", "https://"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			client, err := clientquic.Dial(f.ctx, scheme+f.address, clientquic.DialOptions{
				TLS: f.clientTLS, KeepAlivePeriod: 200 * time.Millisecond, IdleTimeout: testTimeout,
			})
			require.NoError(t, err)
			server, _, err := f.listener.Accept(f.ctx)
			require.NoError(t, err)
			for range 3 { // Lets the handshake's last packets be acknowledged.
				require.NoError(t, pingClient(f.ctx, server))
			}

			f.listener.StopAccepting()
			require.NoError(t, quicloop.AbortEndpoints(f.listener.endpoints)) // As in a crash, no close frame is sent.
			f.options.Address = f.address
			f.startListener()
			assert.ErrorContains(t, f.waitForCause(client), "stateless reset")
		})
	}
}

func TestSessionsShareOneSocket(t *testing.T) {
	f := newFixture(t, nil)
	conn := listenUDP(t)
	socket := clientquic.NewSocket(conn)
	var clients []transport.Session
	for range 20 {
		client, err := clientquic.Dial(f.ctx, f.address, clientquic.DialOptions{TLS: f.clientTLS, Socket: socket})
		require.NoError(t, err)
		server, _, err := f.listener.Accept(f.ctx)
		require.NoError(t, err)
		assert.Equal(t, conn.LocalAddr().String(), server.GetRemoteAddress().String())
		clients = append(clients, client)
	}
	require.NoError(t, socket.Close())
	for _, client := range clients {
		assert.ErrorIs(t, f.waitForCause(client), quic.ErrTransportClosed)
	}
}

// A packet that reached another shard than its session's would be answered with a stateless reset.
func TestSessionSurvivesChangesOfAddress(t *testing.T) {
	f := newFixture(t, nil)
	f.clientTLS.NextProtos = []string{transport.ProtocolV1}
	for range 20 {
		first, second := &quic.Transport{Conn: listenUDP(t)}, &quic.Transport{Conn: listenUDP(t)}
		client, err := first.Dial(f.ctx, f.listener.GetAddress(), f.clientTLS, nil)
		require.NoError(t, err)
		server, _, err := f.listener.Accept(f.ctx)
		require.NoError(t, err)
		path, err := client.AddPath(second)
		require.NoError(t, err)
		require.NoError(t, path.Probe(f.ctx))
		require.NoError(t, path.Switch())
		stream, err := client.OpenUniStream()
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		_, err = server.AcceptReceiveStream(f.ctx)
		require.NoError(t, err)
	}
}

func TestListenRefusesTheUDPPortOfAnotherListener(t *testing.T) {
	f := newFixture(t, nil)
	f.listener.StopAccepting() // Releases the TCP port.
	f.options.Address = f.address
	_, err := Listen(f.options)
	require.ErrorContains(t, err, "listen udp")
}
