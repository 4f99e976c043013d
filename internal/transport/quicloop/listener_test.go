package quicloop

import (
	"crypto/tls"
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
	return newBacklogWithOptions(t, createOptions(t, func(*Conn) {}))
}

func newBacklogWithOptions(t *testing.T, options Options) backlog {
	e := newEndpoint(NewLoop(), options)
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
	b.handleDatagramLocked(0, 0, datagram, udploop.Path{Remote: getTestAddress(port)})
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

// newClientBacklog returns a backlog for clients, and the count of the dials that it has admitted.
func newClientBacklog(t *testing.T) (b backlog, admittedCount *int) {
	admittedCount = new(int)
	return newBacklogWithOptions(t, Options{
		Config: quic.Config{TLS: &tls.Config{MinVersion: tls.VersionTLS13}, Clients: quic.NewClientProfile(0, 1)},
		AdmitDial: func(IncomingDial) Admission {
			*admittedCount++
			return Admission{HandleResult: func(*Conn) {}}
		},
	}), admittedCount
}

func TestForgedDialsOfOneAddressNeitherFillTheBacklogNorCostMuch(t *testing.T) {
	listener, admittedCount := newClientBacklog(t)
	forged := newBacklog(t).startDial(9)
	for index := range uint32(10_000) {
		binary.BigEndian.PutUint32(forged[6:], index) // The destination ID.
		listener.receiveDatagram(1, forged)
		require.LessOrEqual(t, len(listener.listener.waiting), maxUnvalidatedBacklog)
		if index%1000 == 999 {
			require.Empty(t, listener.startHandshakes())
		}
	}
	require.Equal(t, unvalidatedFailureLimit.BurstCount, *admittedCount)
}

func TestFloodsOfDialsLeaveOtherHostsTheirHandshakes(t *testing.T) {
	const floodInterval, floodCount = time.Second / 20_000, 200_000
	for name, getSource := range map[string]func(index uint32) netip.AddrPort{
		"the ports of one host": func(index uint32) netip.AddrPort { return getTestAddress(uint16(index % 1000)) },
		"forged hosts": func(index uint32) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, 10<<24+index))), 1)
		},
	} {
		var limiter dialLimiter
		answeredCount, dialCount := 0, 0
		for index := range uint32(floodCount) {
			dial := IncomingDial{Time: time.Duration(index) * floodInterval, Source: getSource(index)}
			if isPassed, _ := limiter.screenDial(&dial, false); isPassed {
				limiter.countFailure(dial.Time, dial.Source, false)
			}
			if index%100 == 0 {
				dial.Source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(dialCount >> 8), byte(dialCount)}), 1)
				isPassed, needsRetry := limiter.screenDial(&dial, false)
				if dial.IsValidated = true; needsRetry {
					isPassed, _ = limiter.screenDial(&dial, false)
				}
				if dialCount++; isPassed {
					answeredCount++
				}
			}
		}
		require.Greater(t, answeredCount, dialCount*98/100, name) // One host in 512 shares the bucket of the flood.
	}
}

func TestFailedDialsFromManyPortsLeaveOtherHostsTheirHandshakes(t *testing.T) {
	const floodInterval, floodCount, portCount = time.Second / 4000, 40_000, 190
	var limiter dialLimiter
	passedCount := 0
	for index := range floodCount {
		now := time.Duration(index) * floodInterval
		for range 2 {
			limiter.countFailure(now, getTestAddress(uint16(index%portCount)), true)
		}
		dial := IncomingDial{Time: now, Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(index >> 8), byte(index)}), 1), IsValidated: true}
		if isPassed, _ := limiter.screenDial(&dial, false); isPassed {
			passedCount++
		}
	}
	require.Greater(t, passedCount, floodCount*99/100)
}

func TestDialsThatSelectOneShardAreSentToTheOthers(t *testing.T) {
	const shardCount, dialCount = 4, 2000
	var endpoints []*Endpoint
	for range shardCount {
		b, _ := newClientBacklog(t)
		endpoints = append(endpoints, b.Endpoint)
	}
	JoinShards(endpoints)
	for index := range dialCount {
		e := endpoints[0]
		if e.decideAdmissionLocked(IncomingDial{Time: time.Duration(index) * time.Second, Source: getTestAddress(1)}).NeedsRetry {
			e = endpoints[e.selectRetryShardLocked()]
		}
		e.connCount.Add(1)
	}
	for _, e := range endpoints {
		require.LessOrEqual(t, e.CountConnections(), dialCount/shardCount*5/4+minShardExcess+1)
	}
	endpoints[0].connCount.Add(dialCount)
	require.Zero(t, endpoints[0].decideAdmissionLocked(IncomingDial{Source: getTestAddress(1), IsValidated: true}), "a replayed token")
}
