package quic

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const offsetFrame = frameStream | streamOffsetBit | streamLengthBit

// sendToClient queues byteCount of media on a new stream of the listener.
func (p *connectionPair) sendToClient(t testing.TB, byteCount int) *Stream {
	output := requireValue(p.listener.OpenStream(Unidirectional))
	output.SetPriority(transport.PriorityMedia)
	require.NoError(t, output.QueueShared(make([]byte, byteCount)))
	return output
}

func TestLimitsAreSmallUntilTheyAreRaised(t *testing.T) {
	p := newClientPair(t, time.Millisecond).completeHandshake(t)
	for p.dialer.CanOpenStream(Bidirectional) {
		output := requireValue(p.dialer.OpenStream(Bidirectional))
		output.SetPriority(transport.PriorityControl)
		require.NoError(t, output.Queue(zeroBytes))
	}
	p.advanceTime(5 * time.Second)
	streamCount, unreadBytes := p.listener.GetBacklog()
	assert.Equal(t, 16, streamCount)
	assert.EqualValues(t, 64<<10, unreadBytes)

	p.listener.RaiseLimits(authenticatedLimits)
	p.advanceTime(time.Second)
	_, unreadBytes = p.listener.GetBacklog()
	assert.EqualValues(t, 16*len(zeroBytes), unreadBytes)
	assert.True(t, p.dialer.CanOpenStream(Bidirectional))
}

func TestDiscardedInputTakesNoMemory(t *testing.T) {
	p := newClientPair(t, time.Millisecond).completeHandshake(t)
	require.NoError(t, requireValue(p.dialer.OpenStream(Bidirectional)).Queue(make([]byte, 10_000)))
	p.advanceTime(time.Second)
	_, unreadBytes := p.listener.GetBacklog()
	require.EqualValues(t, 10_000, unreadBytes)
	p.listener.DiscardInput(transport.CodeLimitExceeded)
	_, unreadBytes = p.listener.GetBacklog()
	assert.Zero(t, unreadBytes)
}

func TestWholeStreamLimitIsAvailableAfterSomeStreamsHaveEnded(t *testing.T) {
	p := newClientPair(t, time.Millisecond).completeHandshake(t)
	requireValue(p.dialer.OpenStream(Unidirectional)).Finish()
	p.advanceTime(time.Second)
	p.listener.AcceptStream(Unidirectional)
	for range unauthenticatedLimits.StreamCount {
		require.NoError(t, requireValue(p.dialer.OpenStream(Unidirectional)).Queue([]byte{0}))
		p.advanceTime(time.Second)
	}
	assert.False(t, p.dialer.CanOpenStream(Unidirectional))
}

// Each flood is of a kind for which quic-go, quinn or quiche has had an advisory. The client acknowledges nothing.
func TestFloodsOfAnUnauthenticatedClientTakeLittleMemory(t *testing.T) {
	for name, buildFrames := range map[string]func(index int64) []int64{
		"PING":                 func(int64) []int64 { return []int64{framePing} },
		"PATH_CHALLENGE":       func(index int64) []int64 { return []int64{framePathChallenge, 1<<40 + index} },
		"RETIRE_CONNECTION_ID": func(index int64) []int64 { return []int64{frameRetireConnectionID, index} },
		"NEW_CONNECTION_ID": func(index int64) []int64 {
			return []int64{frameNewConnectionID, index + 9, index + 9, 8, 1 << 40, 1 << 40, 1 << 40}
		},
		"DATAGRAM":         func(int64) []int64 { return []int64{frameDatagram, 1 << 40} },
		"CRYPTO fragments": func(index int64) []int64 { return []int64{frameCrypto, maxCryptoBytes - 1 - 2*index, 1, 0} },
		"STREAM fragments": func(index int64) []int64 { return []int64{offsetFrame, index % 32 * 2, 2000 - index/32*2, 1, 0} },
	} {
		for _, hasOutput := range []bool{false, true} {
			p := newClientPair(t, time.Millisecond).completeHandshake(t)
			heapBytes := measureHeapBytes()
			for index := range int64(10_000) {
				if p.injectFrames(appendVarints(nil, buildFrames(index)...)); hasOutput {
					takeDatagrams(p.listener, p.now)
				}
			}
			assert.Less(t, measureHeapBytes()-heapBytes, 128<<10, name)
		}
	}
}

func TestAcknowledgementOfASkippedNumberClosesTheConnection(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	output := p.sendToClient(t, 1<<20)
	for p.listener.GetError() == nil && output.GetUnsentBytes() > 0 {
		p.now += time.Millisecond
		takeDatagrams(p.listener, p.now)
		largest := p.listener.application.sent.packets.end - 1
		p.injectFrames(appendVarints(nil, frameAck, largest, 0, 0, largest))
	}
	assert.ErrorContains(t, p.listener.GetError(), "one was never sent")
	assert.Less(t, p.listener.GetStatistics().BytesSent, uint64(200_000))
}

func TestReportedDelayCannotShortenAClientsRoundTrip(t *testing.T) {
	const delay = 10 * time.Millisecond
	p := connectClient(t, delay)
	p.listener.SendPing()
	takeDatagrams(p.listener, p.now)
	sendTime := p.now
	p.now += 2 * delay
	p.injectFrames(appendVarints(nil, frameAck, p.listener.application.sent.packets.end-1, 19_000>>ackDelayExponent, 0, 0))
	assert.Equal(t, 2*delay, p.listener.GetMinRoundTrip())
	assert.Equal(t, sendTime, p.listener.GetAcknowledgedSendTime())
}

func TestClientIDsSelectTheShardAndTheConnectionButShareNothing(t *testing.T) {
	config := newClientConfig()
	key := config.Clients.allocateKey()
	var values [clientIDBytes]map[byte]bool
	for index := range values {
		values[index] = map[byte]bool{}
	}
	for sequence := range int64(5000) {
		id := config.Clients.encryptID(key, sequence)
		require.EqualValues(t, 2, id[0]%5)
		header, _ := config.ParseHeader(append([]byte{fixedBit}, id...))
		require.Equal(t, key, config.GetRoutingKey(&header))
		for index, value := range id {
			values[index][value] = true
		}
	}
	assert.Len(t, values[0], 256/5)
	for _, distinct := range values[1:] {
		assert.Greater(t, len(distinct), 240)
	}
}

func TestHandshakeWaitsForItsTLSJobAndTimesOut(t *testing.T) {
	p := newClientPair(t, 0)
	datagrams := takeDatagrams(p.dialer, 0)
	p.listener = Accept(0, p.listenerConfig, datagrams[0], dialerAddress)
	require.Nil(t, p.listener.TakeTLSJob(), "half a ClientHello has started TLS")
	p.listener.HandleDatagram(0, datagrams[1], dialerAddress)
	job := p.listener.TakeTLSJob()
	require.Nil(t, p.listener.handshake.private.writeKeys.aead)
	p.listener.HandleTimeout(clientHandshakeTimeout)
	job.Run(context.Background())
	p.listener.FinishTLSJob(clientHandshakeTimeout, job)
	assert.ErrorIs(t, p.listener.GetError(), ErrHandshakeTimeout)
	assert.Empty(t, takeDatagrams(p.listener, clientHandshakeTimeout))
}

func TestRefusalReachesTheDialerWithItsReason(t *testing.T) {
	p := newClientPair(t, 0)
	header, _ := p.listenerConfig.ParseHeader(takeDatagrams(p.dialer, 0)[0])
	p.dialer.HandleDatagram(0, AppendRefusal(nil, &header, "busy"), listenerAddress)
	assert.Equal(t, &TransportError{Code: codeConnectionRefused, Reason: "busy", IsRemote: true}, p.dialer.GetError())
}

func TestSilentClientIsKeptAliveWhileItAnswers(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	p.advanceTime(5 * IdleTimeout)
	require.NoError(t, p.listener.GetError())
	p.dialer.Abort(ErrIdleTimeout)
	p.advanceTime(2 * IdleTimeout)
	assert.ErrorIs(t, p.listener.GetError(), ErrIdleTimeout)
}

func TestClientsTransferAdaptsToABottleneck(t *testing.T) {
	const packetInterval, maxQueueDelay = time.Millisecond, 50 * time.Millisecond // 9.6 Mbit/s.
	p := connectClient(t, 25*time.Millisecond)
	var freeTime time.Duration
	p.listDelays = func(isForDialer bool) []time.Duration {
		switch {
		case !isForDialer:
			return []time.Duration{0}
		case freeTime > p.now+maxQueueDelay:
			return nil
		}
		freeTime = max(freeTime, p.now) + packetInterval
		return []time.Duration{freeTime - p.now}
	}
	p.sendToClient(t, 7<<20)
	p.advanceTime(5 * time.Second)
	statistics := p.listener.GetStatistics()
	assert.Greater(t, getUnreadBytes(p.dialer.AcceptStream(Unidirectional)), 5_000_000)
	assert.Less(t, statistics.PacketsLost, statistics.PacketsSent/50)
}

func TestMigrationSurvivesALostChallengeAndOnlyANewHostResetsTheWindow(t *testing.T) {
	for _, address := range clientAddresses[1:] {
		p := connectClient(t, 10*time.Millisecond)
		initialWindow, oldID := p.listener.recovery.controller.GetWindow(), p.listener.ids.peerIDs[0].id
		p.sendToClient(t, 1<<20)
		p.advanceTime(time.Second)
		grownWindow := p.listener.recovery.controller.GetWindow()
		require.Greater(t, grownWindow, 2*initialWindow)

		p.dialerAddress = address
		p.injectFrames(appendVarints(nil, frameAck, 0, 0, 0, 0)) // A viewer does not repeat it.
		takeDatagrams(p.listener, p.now)
		p.advanceTime(time.Second)
		require.Equal(t, address, p.listener.GetRemoteAddress())
		assert.NotEqual(t, oldID, p.listener.ids.peerIDs[0].id)
		expected := initialWindow
		if address.Addr() == dialerAddress.Addr() {
			expected = grownWindow
		}
		assert.Equal(t, expected, p.listener.recovery.controller.GetWindow())
	}
}

func TestUnvalidatedAddressGetsAtMostThreeTimesItsInput(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	p.sendToClient(t, 1<<20)
	p.dialerAddress = clientAddresses[2]
	previousBytes, outputBytes := p.listener.GetStatistics().BytesReceived, 0
	p.injectFrames(appendVarints(nil, framePing, framePathChallenge, 1<<40))
	runUntilFinished(t, p.listener, p.now, func(datagram []byte, destination netip.AddrPort) {
		outputBytes += len(datagram) * convertBool(destination == p.dialerAddress)
	})
	assert.Positive(t, outputBytes)
	assert.LessOrEqual(t, outputBytes, 3*int(p.listener.GetStatistics().BytesReceived-previousBytes))
}

func TestHeaderIsDeliveredInSpiteOfAResetAndALoss(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		p := connectClient(t, time.Millisecond)
		p.listener.peer.hasResetStreamAt, p.dialer.hasExtensions = true, true
		output := requireValue(p.listener.OpenStream(Unidirectional))
		require.NoError(t, errors.Join(output.QueueHeader([]byte("header")), output.Queue([]byte("payload"))))
		if isSent {
			takeDatagrams(p.listener, p.now)
		}
		output.CancelWrite(transport.CodeGroupTooOld)
		takeDatagrams(p.listener, p.now)
		p.now = p.listener.GetDeadline()
		var plaintext []byte
		drainOutput(t, p.listener, p.now, func(datagram []byte, _ netip.AddrPort) {
			p.dialer.HandleDatagram(p.now, datagram, listenerAddress)
			plaintext = append(plaintext, datagram...)
		})
		assert.True(t, bytes.Contains(plaintext, []byte("header")) && !bytes.Contains(plaintext, []byte("payload")))
		p.advanceTime(time.Second)
		_, err := p.dialer.AcceptStream(Unidirectional).Peek()
		assert.Equal(t, &transport.Error{Code: transport.CodeGroupTooOld, IsRemote: true}, err)
		assert.Empty(t, p.listener.streams.streams)
	}
}

func TestDatagramsOfABurstHaveOneSize(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	p.sendToClient(t, 10_000)
	datagrams := takeDatagrams(p.listener, p.now)
	require.Len(t, datagrams, 9)
	for _, datagram := range datagrams[:8] {
		assert.Len(t, datagram, len(datagrams[0]))
	}
}

func TestOnlyExpensivePacketsAreDroppedBeforeDecryption(t *testing.T) {
	const packetCount, framesPerPacket = 300, 50
	for name, test := range map[string]struct {
		buildFrame  func(index int64) []int64
		isExpensive bool
	}{
		"streams in order":     {func(index int64) []int64 { return []int64{offsetFrame, 4 * index, 0, 0} }, false},
		"gaps between streams": {func(index int64) []int64 { return []int64{offsetFrame, 4 * (32767 - 2*index), 0, 0} }, true},
		"gaps in a stream": {func(index int64) []int64 {
			return []int64{offsetFrame, 0, 1 << 19, 1, 0, offsetFrame, 0, 2*index + 3999, 1, 0, offsetFrame, 0, 2 * index, 2, 0, 0}
		}, true},
	} {
		p := connectClient(t, time.Millisecond)
		previousCount := p.listener.GetStatistics().PacketsReceived
		for packetIndex := range int64(packetCount) {
			var payload []byte
			for index := range int64(framesPerPacket) {
				payload = appendVarints(payload, test.buildFrame(packetIndex*framesPerPacket+index)...)
			}
			p.injectFrames(payload)
		}
		assert.Equal(t, test.isExpensive, p.listener.GetStatistics().PacketsReceived-previousCount < packetCount, name)
		assert.NoError(t, p.listener.GetError(), name)
		assert.False(t, p.listener.budget.isExhausted(p.now+time.Second), name)
	}
}

func TestStalledEndOfAFinishedStreamKeepsNoSharedArray(t *testing.T) {
	for _, lacksCredit := range []bool{false, true} {
		p := connectClient(t, time.Millisecond)
		output := p.sendToClient(t, 10_000)
		if lacksCredit {
			output.output.limit = 9900
		} else {
			p.dialer.Abort(ErrIdleTimeout)
		}
		array := weak.Make(&output.output.shared[0].data[0])
		output.Finish()
		p.advanceTime(time.Second)
		runtime.GC()
		assert.Nil(t, array.Value())
		assert.False(t, output.output.isComplete)
	}
}

func TestManyExpensiveClientsTogetherGetPartOfACore(t *testing.T) {
	const packetCost, duration = 300 * time.Microsecond, 10 * time.Second
	config := newClientConfig()
	connections := make([]*Connection, 200)
	var totalCost time.Duration
	for now, step := time.Duration(0), 0; now < duration; now, step = now+packetCost, step+1 {
		index := step % len(connections)
		if connections[index] == nil || index == 0 { // One of them keeps reconnecting.
			connections[index] = newConnection(now, config, dialerAddress, false)
		}
		if c := connections[index]; !c.budget.isExhausted(now) {
			c.inputCost, totalCost = packetCost, totalCost+packetCost
			c.chargeDatagram(now, MaxDatagramBytes)
		}
	}
	assert.Less(t, totalCost, duration/3)
}

func TestExpensiveClientsDoNotThrottleAPublisherOfTinyGroups(t *testing.T) {
	const packetCount, groupsPerPacket, groupBytes = 1000, 100, 7 // 20,000 groups a second.
	p := connectClient(t, time.Millisecond)
	p.listenerConfig.Clients.budget.repaidTime = time.Hour
	p.listener.RaiseLimits(Limits{StreamCount: packetCount * groupsPerPacket})
	for packetIndex := range int64(packetCount) {
		var payload []byte
		for index := range int64(groupsPerPacket) {
			id := 4*(packetIndex*groupsPerPacket+index) + 2
			payload = append(appendVarints(payload, frameStream|streamLengthBit|streamFinBit, id, groupBytes), zeroBytes[:groupBytes]...)
		}
		p.injectFrames(payload)
		p.now += 5 * time.Millisecond
	}
	streamCount, _ := p.listener.GetBacklog()
	assert.Equal(t, packetCount*groupsPerPacket, streamCount)
}

func TestOversizedDatagramOfAClientIsDropped(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	previousCount := p.listener.GetStatistics().PacketsReceived
	p.injectFrames(padPayload([]byte{framePing}, maxClientDatagramBytes))
	assert.Equal(t, previousCount, p.listener.GetStatistics().PacketsReceived)
}

func TestClientWithAShortIdleTimeoutIsKeptForFiveSeconds(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	p.listener.peer.idleTimeout = 2 * time.Second
	p.injectFrames([]byte{framePing})
	p.dialer.Abort(ErrIdleTimeout)
	p.advanceTime(minClientIdleTimeout - time.Millisecond)
	require.NoError(t, p.listener.GetError())
	p.advanceTime(2 * time.Second)
	assert.ErrorIs(t, p.listener.GetError(), ErrIdleTimeout)
}

func TestReceivedRangesAreBoundedAfterAnOldPacketHasRaisedTheFloorAboveItself(t *testing.T) {
	received := newPacketSpace().received
	received.recordPacket(0, 10, ackPrompt)
	received.forgetBelow(10) // The ACK frame in packet 5 causes this before that packet is recorded.
	received.recordPacket(0, 5, ackPrompt)
	for index := range int64(2 * maxReceivedRangeCount) {
		received.recordPacket(0, 12+2*index, ackPrompt)
	}
	assert.Len(t, received.numbers, maxReceivedRangeCount)
}
