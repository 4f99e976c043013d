package quic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func connectRoutinePair(t *testing.T, delay time.Duration) *connectionPair {
	p := newConnectionPair(t, delay)
	p.listenerConfig = &Config{TLS: getTestConfig().TLS, AcceptsRoutinePackets: true}
	return p.completeHandshake(t)
}

// deliverOutput returns whether each datagram of the dialer is routine, and checks that its bit and its length agree.
func (p *connectionPair) deliverOutput(t *testing.T) (isRoutine []bool) {
	datagrams := takeDatagrams(p.dialer, p.now)
	p.now += p.delay
	for _, datagram := range datagrams {
		isRoutine = append(isRoutine, datagram[0]&fixedBit == 0)
		require.Equal(t, datagram[0]&fixedBit == 0, len(datagram)%RoutineLengthUnit == 0, "a datagram has %d bytes", len(datagram))
		p.listener.HandleDatagram(p.now, datagram, dialerAddress)
	}
	p.advanceTime(time.Second)
	require.NotEmpty(t, isRoutine)
	return isRoutine
}

func TestRoutinePacketsOfAnySizeAreMarkedAndDelivered(t *testing.T) {
	p := connectRoutinePair(t, 20*time.Millisecond)
	output, input := p.openStream(t, transport.PriorityControl)
	for byteCount := 1; byteCount < 2*MaxDatagramBytes; byteCount++ {
		require.NoError(t, output.QueueRoutine(make([]byte, byteCount)))
		require.NotContains(t, p.deliverOutput(t), false)
		require.NoError(t, output.Queue(make([]byte, byteCount)))
		require.NotContains(t, p.deliverOutput(t), true)
		data, err := input.Peek()
		require.NoError(t, err)
		require.Len(t, data, 2*byteCount)
		input.Discard(len(data))
		p.advanceTime(time.Second)
	}
}

func TestPacketWithAnythingUrgentIsNotRoutine(t *testing.T) {
	for name, addOutput := range map[string]func(p *connectionPair, output *Stream) error{
		"data":    func(_ *connectionPair, output *Stream) error { return output.Queue([]byte{0}) },
		"message": func(p *connectionPair, _ *Stream) error { return p.dialer.SendMessage([]byte{0}) },
		"prompt acknowledgement": func(p *connectionPair, _ *Stream) error {
			p.listener.SendPing()
			p.dialer.HandleDatagram(p.now, takeDatagrams(p.listener, p.now)[0], listenerAddress)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := connectRoutinePair(t, 20*time.Millisecond)
			output, _ := p.openStream(t, transport.PriorityControl)
			require.NoError(t, addOutput(p, output))
			require.NoError(t, output.QueueRoutine([]byte("heartbeat")))
			require.NoError(t, p.dialer.SendRoutineMessage([]byte("stamps")))
			require.NotContains(t, p.deliverOutput(t), true)
		})
	}
}

func TestUrgentDataRepairsALostRoutinePacketOfAShortPath(t *testing.T) {
	p := connectRoutinePair(t, time.Millisecond)
	output, input := p.openStream(t, transport.PriorityControl)
	require.NoError(t, output.QueueRoutine([]byte("heartbeat")))
	require.Len(t, takeDatagrams(p.dialer, p.now), 1)
	p.advanceTime(100 * time.Millisecond)
	require.NoError(t, output.Queue([]byte(" end")))
	p.advanceTime(4 * p.delay)
	data, err := input.Peek()
	require.NoError(t, err)
	require.Equal(t, "heartbeat end", string(data))
}

func TestRoutinePacketsNeedTheParameterOfTheirReceiver(t *testing.T) {
	p := connectRoutinePair(t, 20*time.Millisecond)
	require.NoError(t, p.listener.SendRoutineMessage([]byte("stamps")))
	require.NotZero(t, takeDatagrams(p.listener, p.now)[0][0]&fixedBit)
	require.NoError(t, p.dialer.SendRoutineMessage([]byte("stamps")))
	require.NotContains(t, p.deliverOutput(t), false)
}
