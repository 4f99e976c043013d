//go:build interop

package moqrelay

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// link is a UDP proxy between a dialer and an acceptor, with delay, loss, cuts and a rate limit.
type link struct {
	socket            *net.UDPConn
	acceptor          *relay
	acceptorAddress   atomic.Pointer[net.UDPAddr]
	isCut             atomic.Bool
	hasDeliveredReply atomic.Bool
}

type delayedPacket struct {
	data        []byte
	destination *net.UDPAddr
	dueTime     time.Time
}

func startLink(t *testing.T, options meshOptions) *link {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	require.NoError(t, socket.SetReadBuffer(8<<20))
	t.Cleanup(func() { _ = socket.Close() })
	l := &link{socket: socket}
	go l.readPackets(options, l.startQueue(), l.startQueue())
	return l
}

// maxQueueDelay is the length of the queue in front of a link with a limited rate.
const maxQueueDelay = 200 * time.Millisecond

// packetQueue is one direction of a link.
type packetQueue struct {
	packets  chan delayedPacket
	idleTime time.Time // When the last packet has been sent.
}

func (l *link) startQueue() *packetQueue {
	q := &packetQueue{packets: make(chan delayedPacket, 1<<14)}
	go func() {
		for packet := range q.packets {
			time.Sleep(time.Until(packet.dueTime))
			_, _ = l.socket.WriteToUDP(packet.data, packet.destination)
		}
	}()
	return q
}

func (q *packetQueue) sendPacket(options meshOptions, data []byte, destination *net.UDPAddr) {
	delay := max(0, time.Until(q.idleTime))
	if delay > maxQueueDelay {
		return
	}
	if options.bitsPerSecond != 0 {
		delay += 8 * time.Second * time.Duration(len(data)) / time.Duration(options.bitsPerSecond)
	}
	q.idleTime = time.Now().Add(delay)
	q.packets <- delayedPacket{slices.Clone(data), destination, q.idleTime.Add(options.oneWayDelay)}
}

func (l *link) getAddress() string { return l.socket.LocalAddr().String() }

func (l *link) readPackets(options meshOptions, toAcceptor, toDialer *packetQueue) {
	defer close(toAcceptor.packets)
	defer close(toDialer.packets)
	var dialerAddress *net.UDPAddr
	for buffer := make([]byte, 1<<16); ; {
		byteCount, source, err := l.socket.ReadFromUDP(buffer)
		if err != nil {
			return
		}
		destination := l.acceptorAddress.Load()
		if destination == nil || l.isCut.Load() || rand.Float64() < options.lossRate {
			continue
		}
		if source.Port == destination.Port {
			l.hasDeliveredReply.Store(true)
			toDialer.sendPacket(options, buffer[:byteCount], dialerAddress)
		} else {
			dialerAddress = source
			toAcceptor.sendPacket(options, buffer[:byteCount], destination)
		}
	}
}
