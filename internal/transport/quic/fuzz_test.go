package quic

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// FuzzDatagram checks that a datagram without the keys gets no larger answer, and leaves a connection intact.
func FuzzDatagram(f *testing.F) {
	f.Add(takeDatagrams(newConnectionPair(f, 0).dialer, 0)[0])
	f.Add(bytes.Repeat([]byte{fixedBit}, 60))
	f.Add(bytes.Repeat([]byte{0xff}, MaxDatagramBytes))
	pairs := []*connectionPair{connectPair(f, time.Millisecond), connectClient(f, time.Millisecond)}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		for _, p := range pairs {
			if header, isValid := p.listenerConfig.ParseHeader(datagram); isValid {
				require.False(t, p.listenerConfig.GetRoutingKey(&header) == p.listener.GetRoutingKey() && header.packetType == packetInitial)
				require.Less(t, len(p.listenerConfig.AppendStatelessResponse(nil, &header, len(datagram))), len(datagram))
				if header.CanStartConnection(len(datagram)) {
					require.Nil(t, header.VerifyRetryToken(0, dialerAddress))
					require.Less(t, len(AppendRetry(nil, 0, &header, dialerAddress, 0)), len(datagram))
					require.Less(t, len(AppendRefusal(nil, &header, string(datagram))), len(datagram))
					if connection := Accept(0, p.listenerConfig, bytes.Clone(datagram), dialerAddress); connection != nil {
						connection.Abort(net.ErrClosed)
					}
				}
			}
			require.False(t, p.listener.HandleStatelessReset(datagram))
			p.listener.HandleDatagram(p.now, bytes.Clone(datagram), dialerAddress)
			require.NoError(t, p.listener.GetError())
		}
	})
}

// FuzzInitialFrames sends frames with the Initial keys, which anyone can derive, to either side of a handshake.
func FuzzInitialFrames(f *testing.F) {
	f.Add([]byte{frameCrypto, 0, 4, 2, 0, 0, 0}, true)
	f.Add([]byte{frameAck, 0, 0, 0, 0, framePing}, false)
	f.Add([]byte{frameTransportClose, 1, 0, 0}, false)
	f.Fuzz(func(t *testing.T, payload []byte, isForDialer bool) {
		p := newConnectionPair(t, time.Millisecond)
		p.advanceTime(time.Millisecond)
		sender, receiver := p.dialer, p.listener
		if isForDialer {
			sender, receiver = receiver, sender
		}
		level := &sender.handshake.initial
		packet := level.writeKeys.sealPacket(sender.appendLongHeader(nil, level, len(payload)), payload, level.sent.packets.end)
		receiver.HandleDatagram(p.now, packet, receiver.GetRemoteAddress())
		p.advanceTime(2 * HandshakeTimeout)
		require.True(t, receiver.IsEstablished() || receiver.IsFinished(p.now))
	})
}

// FuzzFrames sends an authenticated peer's arbitrary frames to a connection with data in flight.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{frameStream | streamLengthBit | streamFinBit, 2, 2, 0, 0}, []byte{frameAck, 5, 0, 1, 0, 0, 0})
	f.Add([]byte{frameStream | streamOffsetBit, 0, 9, 1}, []byte{frameResetStream, 0, 0, 10, frameStopSending, 0, 0})
	f.Add(append([]byte{frameNewConnectionID, 5, 3, 1}, make([]byte, 17)...), []byte{frameRetireConnectionID, 1, framePathChallenge, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{frameMaxStreamData, 0, 1, frameMaxData, 1, frameMaxUniStreams, 1}, []byte{frameApplicationClose, 0, 1, 'x'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := connectPair(t, time.Millisecond)
		_, stream := p.openStream(t, transport.PriorityAnnounce)
		p.dialer.Abort(net.ErrClosed)
		p.listener.SetMessagePrefix([]byte{0}, func(data []byte) { require.Zero(t, data[0]) })
		for _, payload := range [][]byte{first, second} {
			_, _ = stream.Queue(make([]byte, 3000)), p.listener.SendMessage([]byte{0})
			p.advanceTime(time.Millisecond)
			p.injectFrames(payload)
			stream.Discard(getUnreadBytes(stream))
			if accepted := p.listener.AcceptStream(Unidirectional); accepted != nil {
				accepted.CancelRead(transport.CodeCancelled)
			}
			flow := p.listener.streams.flow
			require.LessOrEqual(t, flow.consumedBytes, flow.receivedBytes)
			require.GreaterOrEqual(t, p.listener.recovery.bytesInFlight, 0)
		}
		p.advanceTime(2 * IdleTimeout)
		require.True(t, p.listener.IsFinished(p.now))
	})
}

func FuzzParameters(f *testing.F) {
	f.Add(newConnectionPair(f, 0).dialer.encodeParameters())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parameters, err := parseParameters(encoded, false); err == nil {
			require.Contains(t, []int{0, resetTokenBytes}, len(parameters.resetToken))
			require.True(t, parameters.idleTimeout >= 0 && parameters.maxAckDelay >= 0 && parameters.maxAckDelay < time.Minute)
		}
	})
}

// transfer is a stream of FuzzTransfer, and what has become of it.
type transfer struct {
	output, input    *Stream
	expected, actual []byte
	isCancelled      bool
	readError        error
}

// FuzzTransfer uses streams and messages at random, over a path that loses, repeats and
// reorders datagrams, with frequent key updates. All data must arrive, and no state may remain.
func FuzzTransfer(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		connect, isClient := connectPair, seed >= 30 && seed%4 != 0
		if isClient {
			connect = connectClient
		}
		p := connect(t, time.Duration(1+random.IntN(30))*time.Millisecond)
		sender, receiver := p.dialer, p.listener
		if isClient && seed%4 != 1 {
			sender, receiver = receiver, sender
			sender.peer.hasResetStreamAt, receiver.hasExtensions = true, true
		}
		p.dialer.keyPhase.updateInterval, p.listener.keyPhase.updateInterval = 50, 70
		lossFraction, maxJitter := 0.3*random.Float64(), time.Duration(1+random.IntN(20_000))*time.Microsecond
		p.listDelays = func(bool) (delays []time.Duration) {
			for isDelivered := random.Float64() > lossFraction; isDelivered; isDelivered = random.IntN(20) == 0 {
				delays = append(delays, time.Duration(random.Int64N(int64(maxJitter))))
			}
			return delays
		}
		createData := func() []byte {
			data := make([]byte, random.IntN(1<<random.IntN(16)))
			_, _ = rand.NewChaCha8([32]byte{byte(random.Int())}).Read(data)
			return data
		}
		var transfers []*transfer
		unreceivedMessages := map[string]int{}
		receiver.SetMessagePrefix([]byte("m"), func(data []byte) { unreceivedMessages[string(data)]-- })
		for step := range 300 {
			if len(transfers) == 0 || step < 200 && random.IntN(10) == 0 {
				transfers = append(transfers, &transfer{output: requireValue(sender.OpenStream(Bidirectional)), expected: []byte("header")})
				require.NoError(t, transfers[len(transfers)-1].output.QueueHeader([]byte("header")))
			}
			if isClient && step < 200 && random.IntN(50) == 0 {
				p.dialerAddress = clientAddresses[random.IntN(len(clientAddresses))]
			}
			if isClient && p.listener.GetRemoteAddress() != p.dialerAddress {
				p.dialer.SendPing()
			}
			if step < 200 {
				message := append([]byte("m"), createData()...)
				require.NoError(t, sender.SendMessage(message))
				unreceivedMessages[string(message)]++
				transfers[random.IntN(len(transfers))].applyRandomAction(random, createData())
				p.advanceTime(time.Duration(random.IntN(20)) * time.Millisecond)
			} else {
				p.advanceTime(200 * time.Millisecond)
			}
			require.NoError(t, errors.Join(sender.GetError(), receiver.GetError()), "step %d", step)
			checkInvariants(t, sender)
			checkInvariants(t, receiver)
			for receiver.CanAcceptStream(Bidirectional) {
				input := receiver.AcceptStream(Bidirectional)
				transfers[input.id>>2].input = input
				input.Finish()
			}
			for _, transfer := range transfers {
				if transfer.readAvailable(); step == 200 {
					transfer.output.Finish()
				}
			}
			if step == 250 {
				p.listDelays = nil
			}
		}
		if isClient { // No keep-alive is in flight after this.
			p.dialer.SendPing()
			p.advanceTime(time.Second)
		}
		for _, transfer := range transfers {
			require.True(t, bytes.HasPrefix(transfer.expected, transfer.actual))
			require.True(t, transfer.isCancelled || transfer.readError == io.EOF && len(transfer.actual) == len(transfer.expected)) //nolint:errorlint // Peek returns it unwrapped.
		}
		for _, count := range unreceivedMessages {
			require.Zero(t, count)
		}
		for _, connection := range []*Connection{p.dialer, p.listener} {
			require.NoError(t, connection.GetError())
			require.Empty(t, connection.streams.streams)
			require.Zero(t, connection.recovery.bytesInFlight)
			require.Positive(t, connection.keyPhase.firstSent)
		}
		require.Equal(t, sender.streams.flow.sentBytes, receiver.streams.flow.consumedBytes)
	})
}

func (t *transfer) applyRandomAction(random *rand.Rand, data []byte) {
	switch action := random.IntN(40); {
	case action == 0:
		t.output.CancelWrite(transport.CodeCancelled)
		t.isCancelled = true
	case action == 1 && t.input != nil:
		t.input.CancelRead(transport.CodeCancelled)
		t.isCancelled = true
	case action == 2:
		t.output.Finish()
	case action < 10:
		t.output.SetPriority(transport.Priority(random.IntN(8)))
	case t.output.GetBorrowedBytes() > 0 && t.output.GetWriteError() == nil:
		t.expected = t.expected[:len(t.expected)-t.output.GetBorrowedBytes()]
		t.output.Reclaim()
	case []func([]byte) error{t.output.Lend, t.output.Queue, t.output.QueueShared}[action/10-1](data) == nil:
		t.expected = append(t.expected, data...)
	}
}

func (t *transfer) readAvailable() {
	if t.input != nil {
		var data []byte
		data, t.readError = t.input.Peek()
		t.actual = append(t.actual, data...)
		t.input.Discard(len(data))
	}
}
