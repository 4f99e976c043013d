package quicloop

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/testsupport/fuzzscript"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

const (
	maxScriptDialerCount = 24
	// maxIterationCount bounds the consecutive iterations without input whose deadline has already expired.
	maxIterationCount = 1000
)

// unreachableAddress is a forged source: no dialer receives what is sent to it.
var unreachableAddress = netip.MustParseAddrPort("198.51.100.7:1")

// errorCounter counts the panics that the loop has recovered and logged.
type errorCounter struct {
	slog.Handler
	count *atomic.Int64
}

func (errorCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c errorCounter) Handle(context.Context, slog.Record) error {
	c.count.Add(1)
	return nil
}

// scriptedNetwork is the socket of an endpoint for clients. script controls the dialers, their path and the admission.
type scriptedNetwork struct {
	udploop.Socket
	t        *testing.T
	script   fuzzscript.Script
	endpoint *Endpoint
	dialers  []*quic.Connection // The port of each is its index plus 1.
	input    []udploop.Message
	accepted []*ClientConn
	// pendingCount is the admitted dials without a result, and creditBytes what unreachableAddress may still be sent.
	pendingCount, creditBytes int
}

// FuzzListener checks that each admitted dial has one result, and that nothing remains once all dialers are silent.
func FuzzListener(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0, 2, 0, 0, 8, 0, 2, 0, 0, 8, 2, 0, 0, 8, 14, 0, 1}, 4))
	fuzzscript.AddRandomSeeds(f, 20, 150)
	var panicCount atomic.Int64
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(errorCounter{slog.DiscardHandler, &panicCount}))
	var dialerConfig *quic.Config
	f.Fuzz(func(t *testing.T, script []byte) {
		if dialerConfig == nil {
			dialerConfig = &quic.Config{TLS: createOptions(t, nil).Config.TLS}
		}
		bubble.RunTest(t, func(t *testing.T) {
			n, l := &scriptedNetwork{t: t, script: script[:min(len(script), 512)]}, NewLoop()
			e := newEndpoint(l, Options{Config: quic.Config{TLS: dialerConfig.TLS, Clients: quic.NewClientProfile(0, 1)}, AdmitDial: n.admitDial})
			e.socket = &socket{Socket: n, endpoint: e}
			n.endpoint, l.mainSocket, l.sockets, l.endpoints = e, n, []*socket{e.socket}, []*Endpoint{e}
			for len(n.script) > 0 {
				n.runStep(dialerConfig)
			}
			for _, dialer := range n.dialers {
				dialer.Abort(net.ErrClosed)
			}
			n.runLoopFor(2*quic.IdleTimeout + time.Minute)
			require.Zero(t, panicCount.Swap(0), "recovered panics")
			require.Zero(t, n.pendingCount, "dials without a result")
			require.Zero(t, len(e.conns)+len(l.conns.list), "connections")
			require.Zero(t, len(e.listener.dials)+len(e.listener.waiting)+len(e.listener.handshakes)+e.listener.tlsJobCount, "dials and TLS jobs")
		})
	})
}

func (n *scriptedNetwork) admitDial(dial IncomingDial) Admission {
	switch decision := n.script.TakeIndex(8); {
	case decision == 7:
		return Admission{Refusal: "the relay is busy"}
	case decision > 4 && !dial.IsValidated:
		return Admission{NeedsRetry: true}
	}
	require.False(n.t, dial.IsValidated && dial.Source == unreachableAddress, "a forged source is validated")
	n.pendingCount++
	hasResult := false
	return Admission{HandleResult: func(conn *Conn) {
		require.False(n.t, hasResult, "a dial has two results")
		if n.pendingCount, hasResult = n.pendingCount-1, true; conn != nil && conn.IsEstablished() {
			n.accepted = append(n.accepted, conn.WrapAsClient())
		}
	}}
}

func (*scriptedNetwork) Interrupt() {}

func (*scriptedNetwork) HasWoken() bool { return true }

func (n *scriptedNetwork) Receive() (messages []udploop.Message, hasMore bool) {
	messages, n.input = n.input, nil
	return messages, false
}

func (n *scriptedNetwork) Send(messages []udploop.Message) {
	for _, message := range messages {
		if message.Remote == unreachableAddress {
			n.creditBytes -= len(message.Data)
			require.GreaterOrEqual(n.t, n.creditBytes, 0, "the output exceeds the anti-amplification limit")
			continue
		}
		for datagram := range slices.Chunk(message.Data, message.SegmentBytes) {
			if !n.script.TakeBool(16) {
				n.dialers[message.Remote.Port()-1].HandleDatagram(n.endpoint.loop.readClock(), bytes.Clone(datagram), getTestAddress(0))
			}
		}
	}
}

func (n *scriptedNetwork) runStep(dialerConfig *quic.Config) {
	switch step := n.script.TakeIndex(16); {
	case step < 2 && len(n.dialers) < maxScriptDialerCount:
		n.dialers = append(n.dialers, quic.Dial(n.endpoint.loop.readClock(), dialerConfig, getTestAddress(0)))
	case len(n.dialers) == 0:
	case step < 8:
		n.collectDatagrams(n.script.TakeIndex(len(n.dialers)))
	case step < 12:
		n.runLoopFor(0)
	case step == 12:
		n.runLoopFor(time.Duration(n.script.TakeNumber(14)) * time.Millisecond)
	case step == 13 && n.script.TakeBool(2):
		fuzzscript.TakeElement(&n.script, n.dialers...).Close(&transport.Error{})
	case step == 13: // The loop gets no CPU time.
		time.Sleep(time.Duration(n.script.TakeNumber(14)) * time.Millisecond)
	case step == 14 && len(n.accepted) > 0:
		n.callConnection(fuzzscript.TakeElement(&n.script, n.accepted...))
	case step == 15:
		n.endpoint.SetResetKey(quic.ResetKey{byte(n.script.TakeIndex(2))})
	}
}

func (n *scriptedNetwork) callConnection(conn *ClientConn) {
	switch call := n.script.TakeIndex(4); {
	case call == 0:
		conn.Close(transport.CodeClosed, "closed")
	case call == 1 && conn.http3 == nil:
		conn.StartHTTP3(1024)
	case call == 2:
		conn.Abort("aborted")
	default:
		conn.sendPing()
	}
}

// collectDatagrams loses, repeats, changes or redirects some of the output of a dialer.
func (n *scriptedNetwork) collectDatagrams(index int) {
	dialer, now := n.dialers[index], n.endpoint.loop.readClock()
	for dialer.HandleTimeout(now); ; {
		datagram, _ := dialer.WriteDatagram(now, make([]byte, 0, quic.MaxDatagramBytes))
		if len(datagram) == 0 {
			return
		}
		source, copyCount := getTestAddress(uint16(index+1)), 1
		switch n.script.TakeIndex(16) {
		case 11:
			copyCount = n.script.TakeIndex(2 * maxDatagramsPerDial)
		case 12:
			source = getTestAddress(uint16(n.script.TakeIndex(len(n.dialers)) + 1))
		case 13:
			n.creditBytes, source = n.creditBytes+3*len(datagram), unreachableAddress
		case 14:
			copy(datagram[min(int(n.script.TakeNumber(11)), len(datagram)):], n.script.TakeBytes(2))
		case 15: // A forged copy from another address arrives first.
			n.creditBytes += 3 * len(datagram)
			n.queueDatagram(datagram, unreachableAddress)
		}
		for range copyCount {
			n.queueDatagram(datagram, source)
		}
	}
}

func (n *scriptedNetwork) queueDatagram(datagram []byte, source netip.AddrPort) {
	n.input = append(n.input, udploop.Message{Path: udploop.Path{Remote: source}, Data: bytes.Clone(datagram), SegmentBytes: len(datagram)})
}

func (n *scriptedNetwork) runLoopFor(duration time.Duration) {
	l, endTime := n.endpoint.loop, time.Now().Add(duration)
	for busyCount := 0; ; busyCount++ {
		require.Less(n.t, busyCount, maxIterationCount, "the loop does not become idle")
		deadline, _ := l.runIteration()
		if synctest.Wait(); !l.isWaiting.Load() || !deadline.After(time.Now()) { // A TLS job that has ended clears isWaiting.
			continue
		}
		if time.Sleep(min(time.Until(deadline), time.Until(endTime))); deadline.After(endTime) {
			return
		}
		busyCount = 0
	}
}
