package quicloop

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

func createOptions(t *testing.T, handleResult func(*Conn)) Options {
	authority, err := identity.CreateAuthority(time.Hour)
	require.NoError(t, err)
	keyPair, err := authority.IssueRelay("edge", nil, time.Hour)
	require.NoError(t, err)
	credentials, err := identity.ParseCredentials(authority.KeyPair.CertificatePEM, keyPair)
	require.NoError(t, err)
	return Options{
		Config: quic.Config{TLS: &tls.Config{
			MinVersion: tls.VersionTLS13, NextProtos: []string{transport.ProtocolV1}, CurvePreferences: []tls.CurveID{tls.X25519},
			Certificates: []tls.Certificate{credentials.Certificate}, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		}},
		AdmitDial: func(IncomingDial) Admission { return Admission{HandleResult: handleResult} },
	}
}

type testEndpoint struct {
	*Endpoint
	address  netip.AddrPort
	accepted chan *Conn
}

func startEndpoint(t *testing.T, loop *Loop) testEndpoint {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	accepted := make(chan *Conn, 16)
	e, err := loop.AddEndpoint(socket, createOptions(t, func(c *Conn) { accepted <- c }))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close("the test has ended")) })
	return testEndpoint{e, socket.LocalAddr().(*net.UDPAddr).AddrPort(), accepted}
}

func (e testEndpoint) connectTo(t *testing.T, listener testEndpoint) (dialed, accepted *Conn) {
	dialed, err := e.Dial(t.Context(), listener.address)
	require.NoError(t, err)
	return dialed, <-listener.accepted
}

func requireTransfer(t *testing.T, sender, receiver *Conn) {
	output, err := sender.OpenSendStream(t.Context())
	require.NoError(t, err)
	_, err = output.Write([]byte("payload"))
	require.NoError(t, err)
	require.NoError(t, output.Close())
	input, err := receiver.AcceptReceiveStream(t.Context())
	require.NoError(t, err)
	actual, err := io.ReadAll(input)
	require.NoError(t, err)
	require.Equal(t, "payload", string(actual))
}

func TestLoopServesItsOtherEndpointsAfterTheFirstIsClosed(t *testing.T) {
	shared := NewLoop()
	first, second, dialer := startEndpoint(t, shared), startEndpoint(t, shared), startEndpoint(t, NewLoop())
	toFirst, atFirst := dialer.connectTo(t, first)
	toSecond, atSecond := dialer.connectTo(t, second)
	requireTransfer(t, toFirst, atFirst)

	require.NoError(t, first.Close("first"))
	<-toFirst.Context().Done()
	require.ErrorContains(t, context.Cause(toFirst.Context()), "first")
	requireTransfer(t, toSecond, atSecond)
	require.NoError(t, second.Close("second"))
	shared.RunLoop(func() time.Time { return time.Time{} }) // It returns because the loop has ended.
}

type panickingObserver struct{}

func (*panickingObserver) NotifyWritable() {}
func (*panickingObserver) NotifyReadable() { panic("defect") }

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	listener, dialer := startEndpoint(t, NewLoop()), startEndpoint(t, NewLoop())
	toHealthy, healthy := dialer.connectTo(t, listener)
	toFaulty, faulty := dialer.connectTo(t, listener)
	request, err := faulty.OpenEventStream(true, transport.PriorityDefault, &panickingObserver{})
	require.NoError(t, err)
	_, err = request.Send([]byte{1}, false, false)
	require.NoError(t, err)
	response, err := toFaulty.AcceptStream(t.Context())
	require.NoError(t, err)
	_, err = response.Write([]byte{1})
	require.NoError(t, err)

	<-faulty.Context().Done()
	require.ErrorContains(t, context.Cause(faulty.Context()), "defect")
	requireTransfer(t, toHealthy, healthy)
}

func TestPanicInAStreamCallEndsOnlyItsConnection(t *testing.T) {
	listener, dialer := startEndpoint(t, NewLoop()), startEndpoint(t, NewLoop())
	toHealthy, healthy := dialer.connectTo(t, listener)
	_, faulty := dialer.connectTo(t, listener)
	_, err := (&stream{conn: faulty}).Write([]byte{1}) // It has no state.
	require.ErrorContains(t, err, "internal error")

	<-faulty.Context().Done()
	requireTransfer(t, toHealthy, healthy)
}

func TestTableYieldsDeadlinesLikeALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table connTable
	deadlines := map[*Conn]time.Duration{}
	for range 5000 {
		added := &Conn{}
		table.addConn(added)
		deadlines[added] = quic.Never
		switch c := table.list[random.IntN(len(table.list))]; random.IntN(5) {
		case 0, 1, 2, 3:
			table.removeConn(c)
			delete(deadlines, c)
		default:
			earliest := table.getEarliestDeadline()
			if due := table.takeDueConn(500); due != nil {
				require.Equal(t, earliest, deadlines[due])
				deadlines[due] = quic.Never
			} else {
				require.Greater(t, earliest, time.Duration(500))
			}
		}
		if len(table.list) > 0 {
			c := table.list[random.IntN(len(table.list))]
			deadlines[c] = time.Duration(random.IntN(1000))
			table.setDeadline(c.tableIndex, deadlines[c])
		}
		expected := quic.Never
		for _, deadline := range deadlines {
			expected = min(expected, deadline)
		}
		require.Equal(t, expected, table.getEarliestDeadline())
	}
	require.Len(t, table.levels, 3)
}
