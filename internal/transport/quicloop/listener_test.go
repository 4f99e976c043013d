package quicloop

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// backlog is an endpoint without a loop, whose handshakes the test starts.
type backlog struct{ *Endpoint }

func newBacklog(t *testing.T) backlog {
	e := newEndpoint(NewLoop(), createOptions(t, func(*Conn) {}))
	t.Cleanup(func() {
		for _, s := range e.conns {
			s.connection.Abort(errHandshakeEvicted)
		}
	})
	return backlog{e}
}

func getTestAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)
}

func (b backlog) startDial(port uint16) (firstDatagram []byte) {
	s := b.addConnLocked(quic.Dial(0, &b.options.Config, getTestAddress(port)))
	s.isDialer = true
	firstDatagram, _ = s.connection.WriteDatagram(0, make([]byte, 0, quic.MaxDatagramBytes))
	return firstDatagram
}

func (b backlog) receiveDatagram(port uint16, datagram []byte) {
	b.handleDatagramLocked(0, datagram, udploop.Path{Remote: getTestAddress(port)})
}

func (b backlog) startHandshakes() (ports []uint16) {
	for len(b.listener.waiting) > 0 {
		b.startHandshakesLocked(0)
	}
	for _, s := range b.listener.handshakes {
		ports = append(ports, s.connection.GetRemoteAddress().Port())
	}
	return ports
}

func TestDialerThatWasHeardLastIsServedFirst(t *testing.T) {
	listener, dialer := newBacklog(t), newBacklog(t)
	repeated := dialer.startDial(9)
	listener.receiveDatagram(1, repeated)
	listener.receiveDatagram(2, dialer.startDial(9))
	listener.receiveDatagram(3, dialer.startDial(9))
	listener.receiveDatagram(1, repeated)
	require.Equal(t, []uint16{1, 3, 2}, listener.startHandshakes())
}

func TestBusyEndpointsAnswerOneOfTwoCrossingDials(t *testing.T) {
	a, b, other := newBacklog(t), newBacklog(t), newBacklog(t)
	a.receiveDatagram(3, other.startDial(1))
	b.receiveDatagram(3, other.startDial(2))
	b.receiveDatagram(1, a.startDial(2))
	a.receiveDatagram(2, b.startDial(1))
	require.Contains(t, [][]uint16{{2, 3, 3}, {3, 1, 3}}, append(a.startHandshakes(), b.startHandshakes()...))
}

func TestRareIterationsStartSeveralHandshakes(t *testing.T) {
	listener, dialer := newBacklog(t), newBacklog(t)
	for port := range uint16(2 * maxHandshakeBatch) {
		listener.receiveDatagram(1+port, dialer.startDial(9))
	}
	listener.startHandshakesLocked(time.Millisecond)
	require.Len(t, listener.listener.handshakes, 1)
	listener.startHandshakesLocked(time.Second)
	require.Len(t, listener.listener.handshakes, 1+maxHandshakeBatch)
}

func TestForgedDialsOfOneAddressNeitherFillTheBacklogNorCostMuch(t *testing.T) {
	listener, dialer := newBacklog(t), newBacklog(t)
	listener.options.Config.Clients = quic.NewClientProfile(0, 1)
	admittedCount := 0
	listener.options.AdmitDial = func(IncomingDial) Admission {
		admittedCount++
		return Admission{HandleResult: func(*Conn) {}}
	}
	forged := dialer.startDial(9)
	for index := range uint32(10_000) {
		binary.BigEndian.PutUint32(forged[6:], index) // The destination ID.
		if listener.receiveDatagram(1, forged); index%1000 == 999 {
			require.Empty(t, listener.startHandshakes())
		}
	}
	require.Equal(t, maxTLSJobs+addressFailureLimit.BurstCount, admittedCount)
}
