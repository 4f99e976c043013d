package quic

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const heartbeatInterval = 250 * time.Millisecond

func TestHandshakeSurvivesTheLossOfAnyDatagrams(t *testing.T) {
	for lossPattern := range 1 << 8 {
		p := newConnectionPair(t, 20*time.Millisecond)
		remainingPattern := lossPattern
		p.listDelays = func(bool) []time.Duration {
			isLost := remainingPattern&1 != 0
			if remainingPattern >>= 1; isLost {
				return nil
			}
			return []time.Duration{0}
		}
		p.advanceTime(HandshakeTimeout - time.Second)
		require.True(t, p.dialer.isConfirmed && p.listener.isConfirmed, "loss pattern %08b", lossPattern)
	}
}

func TestListenerSendsAtMostThreeTimesItsInputToAnUnvalidatedAddress(t *testing.T) {
	p := newConnectionPair(t, time.Millisecond)
	p.advanceTime(0)
	p.dialer.Abort(ErrHandshakeTimeout)
	p.advanceTime(2 * IdleTimeout)
	statistics := p.listener.GetStatistics()
	require.Greater(t, statistics.BytesSent, 2*statistics.BytesReceived)
	require.LessOrEqual(t, statistics.BytesSent, 3*statistics.BytesReceived)
	require.ErrorIs(t, p.listener.GetError(), ErrHandshakeTimeout)
}

func TestReplayFromAnotherAddressDoesNotMoveTheConnection(t *testing.T) {
	p, otherAddress := connectPair(t, time.Millisecond), netip.MustParseAddrPort("192.0.2.3:3")
	require.NoError(t, p.dialer.SendMessage([]byte("heartbeat")))
	replayed := takeDatagrams(p.dialer, p.now)[0]
	p.listener.HandleDatagram(p.now, replayed, otherAddress)
	challenge, destination := p.listener.WriteDatagram(p.now, make([]byte, 0, MaxDatagramBytes))
	require.Equal(t, otherAddress, destination)
	require.LessOrEqual(t, len(challenge), 3*len(replayed))
	p.advanceTime(time.Second)
	require.Equal(t, dialerAddress, p.listener.GetRemoteAddress())
}

func TestQuietLinkSendsOnlyItsHeartbeats(t *testing.T) {
	const heartbeatCount, delay = 100, time.Millisecond
	p := connectPair(t, delay)
	before := p.dialer.GetStatistics().PacketsSent
	for range heartbeatCount {
		require.NoError(t, p.dialer.SendMessage([]byte("heartbeat")))
		p.advanceTime(100 * time.Millisecond)
		require.NoError(t, p.listener.SendMessage([]byte("heartbeat")))
		p.advanceTime(heartbeatInterval - 100*time.Millisecond)
		require.Less(t, p.now-p.dialer.GetLastAcknowledgement(), heartbeatInterval)
	}
	require.EqualValues(t, heartbeatCount, p.dialer.GetStatistics().PacketsSent-before)
	require.InDelta(t, 2*delay, p.dialer.GetStatistics().SmoothedRoundTrip, float64(20*time.Microsecond))
}

func TestLostPacketsOfQuietLinkAreCounted(t *testing.T) {
	p := connectPair(t, 50*time.Millisecond)
	for lostCount := range 5 { // One copy, both copies, and then probes too.
		before := p.dialer.GetStatistics().PacketsLost
		p.dropNextDatagrams(lostCount)
		require.NoError(t, p.dialer.SendMessage([]byte("heartbeat")))
		p.advanceTime(5 * time.Second)
		require.EqualValues(t, lostCount, p.dialer.GetStatistics().PacketsLost-before)
	}
}

func TestLostUrgentDataIsRepaired(t *testing.T) {
	const delay = 50 * time.Millisecond
	p := connectPair(t, delay)
	output, input := p.openStream(t, transport.PriorityControl)
	for _, step := range []struct {
		name                 string
		byteCount, lostCount int
		maxDuration          time.Duration
	}{
		{"one copy is lost", 10, 1, delay},
		{"both copies of a burst's first packet are lost", 3000, 2, 3 * delay},
		{"both copies of a lone packet are lost after that", 10, 2, 3*delay + 100*time.Millisecond},
	} {
		p.dropNextDatagrams(step.lostCount)
		require.NoError(t, output.Queue(make([]byte, step.byteCount)))
		p.advanceTime(step.maxDuration)
		require.Equal(t, step.byteCount, getUnreadBytes(input), step.name)
		input.Discard(step.byteCount)
		p.advanceTime(time.Second)
	}
}

func TestUnreadStreamsBlockNoHigherPriority(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	for _, priority := range []transport.Priority{transport.PriorityMedia, transport.PriorityAnnounce, transport.PriorityControl} {
		output, input := p.openStream(t, priority)
		for range 3 { // This renews the connection's credit.
			require.NoError(t, output.Queue(make([]byte, creditStepBytes)))
			p.advanceTime(time.Second)
			require.Equal(t, creditStepBytes, getUnreadBytes(input), "priority %d", priority)
			input.Discard(creditStepBytes)
		}
		var unread []*Stream
		for range connectionWindow / streamWindow {
			output, _ = p.openStream(t, priority)
			unread = append(unread, output)
		}
		for _, output := range unread {
			require.NoError(t, output.Queue(make([]byte, streamWindow)))
		}
		p.advanceTime(5 * time.Second)
		require.Positive(t, unread[0].GetUnsentBytes())
	}
}

func TestOversizedMessageIsDiscarded(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	p.listener.SetMessagePrefix([]byte{0}, func([]byte) { assert.Fail(t, "the message was delivered") })
	output := requireValue(p.dialer.OpenStream(Unidirectional))
	require.NoError(t, output.Queue(make([]byte, 2*streamWindow)))
	p.advanceTime(time.Second)
	require.Equal(t, &transport.Error{Code: transport.CodeLimitExceeded, IsRemote: true}, output.GetWriteError())
	require.Empty(t, p.listener.streams.streams)
}

func TestInvalidFramesCloseTheConnectionWithTheirCode(t *testing.T) {
	var beyondConnectionWindow []int64
	for index := range int64(connectionWindow/streamWindow + 1) {
		beyondConnectionWindow = append(beyondConnectionWindow, offsetFrame, 4*index, streamWindow, 0)
	}
	for name, test := range map[string]struct {
		fields       []int64
		expectedCode int64
	}{
		"unknown type":                 {[]int64{0x21}, codeFrameEncoding},
		"truncated data":               {[]int64{offsetFrame, 0, 0, 50}, codeFrameEncoding},
		"negative packet number":       {[]int64{frameAck, 0, 0, 0, 1}, codeFrameEncoding},
		"unsent packet":                {[]int64{frameAck, 1000, 0, 0, 0}, codeProtocolViolation},
		"frame of a listener":          {[]int64{frameHandshakeDone}, codeProtocolViolation},
		"unissued connection ID":       {[]int64{frameRetireConnectionID, 9}, codeProtocolViolation},
		"unopened local stream":        {[]int64{offsetFrame, 1, 0, 0}, codeStreamState},
		"credit for an input stream":   {[]int64{frameMaxStreamData, 2, 0}, codeStreamState},
		"beyond the stream limit":      {[]int64{offsetFrame, 4 * MaxStreamCount, 0, 0}, codeStreamLimit},
		"beyond the stream window":     {[]int64{offsetFrame, 0, streamWindow + 1, 0}, codeFlowControl},
		"beyond the connection window": {beyondConnectionWindow, codeFlowControl},
		"changed final size":           {[]int64{offsetFrame | streamFinBit, 0, 5, 0, frameResetStream, 0, 0, 4}, codeFinalSize},
	} {
		p := connectPair(t, time.Millisecond)
		p.injectFrames(appendVarints(nil, test.fields...))
		p.advanceTime(time.Second)
		var actual *TransportError
		require.ErrorAs(t, p.dialer.GetError(), &actual, name)
		require.Equal(t, test.expectedCode, actual.Code, name)
	}
}

func TestGapsOfAStreamAreLimited(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	for offset := int64(1); offset < 10_000; offset += 2 {
		p.injectFrames(appendVarints(nil, frameStream|streamOffsetBit|streamLengthBit, 0, offset, 1, 0))
	}
	require.NoError(t, p.listener.GetError())
	require.LessOrEqual(t, len(p.listener.AcceptStream(Bidirectional).input.fragments), 165)
}

func TestSteadyTrafficAllocatesNothing(t *testing.T) {
	p := connectPair(t, 50*time.Millisecond)
	output, input := p.openStream(t, transport.PriorityControl)
	p.listener.SetMessagePrefix([]byte{0}, func([]byte) {})
	payload, buffer := make([]byte, 100), make([]byte, 0, MaxDatagramBytes)
	transferDatagrams := func(sender, receiver *Connection) {
		for datagram, _ := sender.WriteDatagram(p.now, buffer); len(datagram) > 0; datagram, _ = sender.WriteDatagram(p.now, buffer) {
			receiver.HandleDatagram(p.now, datagram, receiver.GetRemoteAddress())
		}
	}
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		_, _, _ = output.Queue(payload), p.dialer.SendMessage(payload), input.Queue(payload)
		p.now += heartbeatInterval
		transferDatagrams(p.dialer, p.listener)
		transferDatagrams(p.listener, p.dialer)
		input.Discard(len(payload))
		output.Discard(len(payload))
	}))
	require.Less(t, p.dialer.application.sent.packets.getLength()+p.dialer.application.sent.frames.getLength(), 10)
}

func TestLossOfTheDialersLastFlightCostsNoTimeOnALongPath(t *testing.T) {
	const delay = 90 * time.Millisecond
	p := newConnectionPair(t, delay)
	hasLostFlight := false
	p.listDelays = func(isForDialer bool) []time.Duration {
		if !isForDialer && p.dialer.isEstablished && !hasLostFlight {
			hasLostFlight = true
			return nil
		}
		return []time.Duration{0}
	}
	p.advanceTime(3*delay + time.Millisecond)
	require.True(t, hasLostFlight)
	require.True(t, p.listener.isEstablished)
}
