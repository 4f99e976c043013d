package client

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// startRelayWithTimeouts connects a client that has the timeouts of Dial. After silenceRelay the relay sends no packet.
func startRelayWithTimeouts(t *testing.T) (relay *scriptedRelay, silenceRelay func()) {
	network := &simnet.Simnet{Router: &simnet.PerfectRouter{}}
	t.Cleanup(func() { _ = network.Close() })
	addEndpoint := func(port int) net.PacketConn {
		return network.NewEndpoint(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, simnet.NodeBiDiLinkSettings{Latency: time.Millisecond})
	}
	endpoint, socket := &quic.Transport{Conn: addEndpoint(1)}, clientquic.NewSocket(addEndpoint(2))
	t.Cleanup(func() {
		_ = socket.Close()
		_ = endpoint.Conn.Close()
	})
	credentials, err := identity.GenerateDevCredentials("relay")
	require.NoError(t, err)
	tlsConfig := &tls.Config{
		Certificates: []tls.Certificate{credentials.Certificate}, InsecureSkipVerify: true, NextProtos: []string{transport.ProtocolV1},
	}
	listener, err := endpoint.Listen(tlsConfig, &quic.Config{EnableDatagrams: true})
	require.NoError(t, err)
	options := newDialOptions(tlsConfig)
	options.Socket = socket
	client, err := startClient(t.Context(), []dialer{newDialer(listener.Addr().String(), func() clientquic.DialOptions { return options })}, nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	connection, err := listener.Accept(t.Context())
	require.NoError(t, err)
	return &scriptedRelay{t: t, client: client, session: clientquic.NewSession(connection)}, func() { _ = endpoint.Close() }
}

func TestWatchEndsBroadcastsWithinFiveSecondsOfTheRelaysLastPacket(t *testing.T) {
	for phase := time.Duration(0); phase < 2*keepAlivePeriod; phase += keepAlivePeriod / 10 {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { advanceTime(time.Minute) })
			relay, silenceRelay := startRelayWithTimeouts(t)
			events := relay.startWatch("")
			stream := relay.acceptAnnounceStream("")
			advanceTime(2*time.Second + phase)
			for _, name := range []string{"a", "b"} { // Two packets postpone the next keep-alive.
				_, err := stream.Write(encodeActive(name, firstID))
				require.NoError(t, err)
				advanceTime(5 * time.Millisecond)
			}
			silenceRelay()
			advanceTime(idleTimeout + reconnectGrace - 10*time.Millisecond)
			require.Len(t, events.takeItems(), 2, "phase %v", phase)
			advanceTime(5*time.Second - idleTimeout - reconnectGrace + 10*time.Millisecond)
			require.ElementsMatch(t, []Event{{"a", false, firstID}, {"b", false, firstID}}, events.takeItems(), "phase %v", phase)
		})
	}
}

func TestHeldStartDoesNotOutliveASilentRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		relay, silenceRelay := startRelayWithTimeouts(t)
		events := relay.startWatch("")
		stream := relay.acceptAnnounceStream("")
		endTime := time.Now()
		relay.client.mutex.Lock()
		for v := range relay.client.views { // As if an earlier session had reported the end.
			v.lostEnds.setValue(publicationKey{name: "left"}, lostEnd{&moqclient.Session{}, endTime, firstID}, endTime)
		}
		relay.client.mutex.Unlock()
		relay.send(stream, encodeActive("left", firstID))
		advanceTime(time.Until(endTime.Add(staleLimit - 10*time.Millisecond)))
		silenceRelay()
		advanceTime(time.Minute)
		require.Empty(t, events.takeItems())
	})
}

// The client's own first probe follows the relay's last packet by 1 s.
func TestSilenceOfAPublishersRelayCountsFromItsFirstMissingPing(t *testing.T) {
	const probeDelay = 2 * keepAlivePeriod
	for name, testCase := range map[string]struct {
		expectsPings              bool
		pingPeriod, expectedStart time.Duration
	}{
		"a ping per tick":          {true, timing.Tick, timing.Tick},
		"a relay that skips ticks": {true, 3 * timing.Tick, 3 * timing.Tick},
		"a probe before the ping":  {true, 6 * timing.Tick, probeDelay},
		"no pings are expected":    {false, timing.Tick, probeDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var timer silenceTimer
			var activity clientquic.Activity
			for range 3 {
				time.Sleep(testCase.pingPeriod)
				activity.ReceivedCount++
				timer.update(activity, testCase.expectsPings)
			}
			time.Sleep(probeDelay)
			require.Equal(t, idleTimeout, timer.update(activity, testCase.expectsPings), name)
			activity.SentCount++
			require.Equal(t, testCase.expectedStart+idleTimeout-probeDelay, timer.update(activity, testCase.expectsPings), name)
		})
	}
}
