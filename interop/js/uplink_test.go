//go:build interop && linux

package js

import (
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// startSlowUplink returns an address from which one client of kind reaches target at mbitPerSecond.
func startSlowUplink(t *testing.T, kind clientKind, target *relay, mbitPerSecond float64) string {
	if kind.transport == "websocket" {
		return startSlowTCPUplink(t, target, mbitPerSecond)
	}
	address := netip.MustParseAddrPort(target.clientAddress)
	emulator, err := netem.Start(netem.Config{ShardCount: 1, Links: []netem.Link{{
		Ends:       [2]netem.End{{Relay: netip.AddrPortFrom(address.Addr(), 1)}, {Relay: address}},
		Properties: netem.Properties{MbitPerSecond: mbitPerSecond, Delay: 20 * time.Millisecond},
	}}})
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	return emulator.GetAddresses()[0][0].String()
}

// startSlowTCPUplink limits the segment size and the receive buffer, so that the queue is in the client and has a realistic size.
func startSlowTCPUplink(t *testing.T, target *relay, mbitPerSecond float64) string {
	const segmentBytes = 1400
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes))
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 6*segmentBytes))
		})
	}}
	config.SetMultipathTCP(false) // It does not support TCP_MAXSEG.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", target.clientAddress)
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(downstream, upstream) }()
		for limiter := rate.NewLimiter(rate.Limit(mbitPerSecond*1e6/8), 2*segmentBytes); err == nil && limiter.WaitN(t.Context(), segmentBytes) == nil; {
			_, err = io.CopyN(upstream, downstream, segmentBytes)
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forwardConnection(downstream)
		}
	}()
	return listener.Addr().String()
}
