package qmux

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// acceptingUpgrader starts the server's session with Accept.
type acceptingUpgrader struct {
	pipeUpgrader
	session *Session
}

func (u *acceptingUpgrader) RoundTrip(request *http.Request) (response *http.Response, err error) {
	u.session, err = Accept(u, request, Config{
		IsServer: true, StreamWindowBytes: 1 << 30, ConnectionWindowBytes: 4 << 20, MaxIncomingStreams: 1 << 15, IdleTimeout: testConfig.IdleTimeout,
	})
	response = u.Result()
	response.Body = u.clientPipe
	return response, err
}

// acceptScriptedClient returns a session with large windows. answerPing decides on each pong, unless it is nil.
func acceptScriptedClient(t *testing.T, clientParameters parameters, answerPing func(context.Context, []byte) bool) (*Session, *scriptedClient) {
	upgrader := &acceptingUpgrader{pipeUpgrader: pipeUpgrader{ResponseRecorder: httptest.NewRecorder()}}
	upgrader.serverPipe, upgrader.clientPipe = net.Pipe()
	conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{ //nolint:bodyclose // The body is the connection.
		HTTPClient: &http.Client{Transport: upgrader}, Subprotocols: Subprotocols, OnPingReceived: answerPing,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = conn.CloseNow() // Fails if the session has closed it.
		time.Sleep(time.Minute)
	})
	client := &scriptedClient{t: t, conn: conn, pipe: upgrader.clientPipe}
	client.sendFrames(frame{frameType: typeParameters, data: encodeParameters(clientParameters)})
	return upgrader.session, client
}

// handleFrames returns when the connection has closed.
func (c *scriptedClient) handleFrames(handleFrame func(frame)) {
	for {
		_, message, err := c.conn.Read(context.Background())
		for err == nil && len(message) > 0 {
			var incoming frame
			incoming, message, err = parseFrame(message)
			handleFrame(incoming)
		}
		if err != nil {
			return
		}
	}
}

func TestPingsDoNotCloseACongestedSession(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := acceptScriptedClient(t, unlimitedParameters, nil)
		client.readFrame()
		go func() { _ = client.conn.Ping(t.Context()) }() // The client reads no pong.
		session.sendProbe()
		time.Sleep(testConfig.IdleTimeout / 2)
		require.NoError(t, context.Cause(session.Context()))
	})
}

func TestOmittedPongsDoNotStopLaterPings(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var pingCount atomic.Int64
		session, client := acceptScriptedClient(t, unlimitedParameters, func(context.Context, []byte) bool { return pingCount.Add(1)%2 == 0 })
		go client.handleFrames(func(frame) {})
		for range 100 {
			_, err := session.Ping(t.Context())
			require.NoError(t, err)
		}
	})
}

// The client leaves while its TCP buffer holds 6 s of frames, which its close follows.
func TestLeaseOfAClientThatHasLeftRunsFromItsLastQueuedFrame(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const maxEndDelay = 5 * time.Second
		leaveTime := time.Now().Add(time.Second)
		session, client := acceptScriptedClient(t, unlimitedParameters, func(context.Context, []byte) bool { return time.Now().Before(leaveTime) })
		go client.handleFrames(func(frame) {})
		var aliveTime time.Time
		for time.Since(leaveTime) < 6*time.Second {
			session.sendProbe()
			client.sendFrames(buildStreamFrame(2, 5000))
			time.Sleep(100 * time.Millisecond)
			aliveTime = session.GetPinger().PollAliveTime()
		}
		arrivalTime := time.Now()
		require.True(t, aliveTime.After(leaveTime), "a live client with this queue must keep its lease")
		for range maxEndDelay / timing.Tick {
			time.Sleep(timing.Tick)
			require.LessOrEqual(t, session.GetPinger().PollAliveTime().Sub(arrivalTime)+timing.Lease, maxEndDelay)
		}
	})
}

func TestOnlyAPromptPongCountsAsAShortPacket(t *testing.T) {
	for pongDelay, expectedShortCount := range map[time.Duration]uint64{time.Millisecond: 1, 400 * time.Millisecond: 0, 2 * time.Second: 0} {
		bubble.RunTest(t, func(t *testing.T) {
			var pingCount atomic.Int64
			session, client := acceptScriptedClient(t, unlimitedParameters, func(context.Context, []byte) bool {
				if pingCount.Add(1) > 1 {
					time.Sleep(pongDelay)
				}
				return true
			})
			go client.handleFrames(func(frame) {})
			_, err := session.Ping(t.Context())
			require.NoError(t, err)
			time.Sleep(time.Second)
			previous := session.getMeasurement()
			session.sendProbe()
			client.sendFrames(buildStreamFrame(2, 5000))
			time.Sleep(time.Second)
			current := session.getMeasurement()
			require.Greater(t, current.DataPacketCount, previous.DataPacketCount, "pong delay %s", pongDelay)
			require.Equal(t, expectedShortCount, current.ShortDataPacketCount-previous.ShortDataPacketCount, "pong delay %s", pongDelay)
		})
	}
}

func TestFramesWaitWhileTheScriptOfAPublisherIsBusy(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := acceptScriptedClient(t, unlimitedParameters, nil)
		var isBusy atomic.Bool
		var receivedBytes atomic.Int64
		go client.handleFrames(func(incoming frame) {
			if receivedBytes.Add(int64(len(incoming.data))); incoming.frameType == typePingRequest && !isBusy.Load() {
				client.sendFrames(frame{frameType: typePingResponse, value: incoming.value})
			}
		})
		session.sendProbe()
		group, err := session.OpenSendStream(t.Context())
		require.NoError(t, err)
		group.SetPriority(transport.PriorityMedia)
		go func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = group.Write(make([]byte, 10_000))
			}
		}()
		measureSecond := func() int64 {
			time.Sleep(time.Second + time.Millisecond)
			return receivedBytes.Swap(0)
		}
		require.Greater(t, measureSecond(), int64(900_000))
		isBusy.Store(true)
		require.Less(t, measureSecond(), int64(64<<10))
		isBusy.Store(false)
		client.sendFrames(frame{frameType: typePingResponse})
		require.Greater(t, measureSecond(), int64(900_000))
	})
}

// The client's output resumes at the first retransmission after the outage, as that of TCP does.
func TestOutageLastsUntilTCPDeliversAgain(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const outageDuration, firstRetransmissionTimeout = 2300 * time.Millisecond, 320 * time.Millisecond
		outageTime := time.Now().Add(time.Second)
		session, client := acceptScriptedClient(t, unlimitedParameters, func(context.Context, []byte) bool {
			for timeout := firstRetransmissionTimeout; !time.Now().Before(outageTime) && time.Since(outageTime) < outageDuration; timeout *= 2 {
				time.Sleep(timeout)
			}
			return true
		})
		go client.handleFrames(func(frame) {})
		for ; time.Since(outageTime) < 2*timing.Lease; time.Sleep(timing.Tick) {
			const deliveryDelay = (1 + 2 + 4 + 8) * firstRetransmissionTimeout
			if age := time.Since(session.GetPinger().PollAliveTime()); time.Since(outageTime) > deliveryDelay+2*timing.Tick {
				require.Less(t, age, timing.PublisherTimeout)
			}
			session.sendProbe()
		}
	})
}

// A burst fills the client's TCP buffer before the first ping, so every pong waits behind it.
func TestFramesAreNoEvidenceBeforeTheFirstPong(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := acceptScriptedClient(t, unlimitedParameters, func(context.Context, []byte) bool { return false })
		go client.handleFrames(func(frame) {})
		var aliveTime time.Time
		for startTime := time.Now(); time.Since(startTime) < timing.Lease; time.Sleep(timing.Tick) {
			client.sendFrames(buildStreamFrame(2, 5000))
			aliveTime = session.GetPinger().PollAliveTime()
			session.sendProbe()
		}
		require.Zero(t, aliveTime)
	})
}
