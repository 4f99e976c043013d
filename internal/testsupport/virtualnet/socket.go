package virtualnet

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// latency is the one-way delay between any two sockets. Congestion control needs a round trip above 0.
const latency = 50 * time.Microsecond

var (
	hostCount atomic.Uint32
	// ports maps a netip.AddrPort to its *port. No two bubbles share a host, so no packet leaves its bubble.
	ports sync.Map
)

// AllocateHost returns a loopback IP address that this process has not used. It depends on
// the process ID, so that a relay on a real network also keeps its ports while it restarts.
func AllocateHost() string {
	index := uint32(os.Getpid()%128)<<16 + hostCount.Add(1)
	return fmt.Sprintf("127.%d.%d.%d", 64+index/(250*256), index/250%256, 1+index%250)
}

type port struct{ shards []*socket }

type packet struct {
	data        []byte
	source      *net.UDPAddr
	arrivalTime time.Time
}

// socket has an unbounded queue, and one reader at a time.
type socket struct {
	address *net.UDPAddr
	port    *port
	change  chan struct{} // Wakes the reader.

	mutex    sync.Mutex // Guards the fields below.
	queue    []packet
	deadline time.Time
	isClosed bool
}

// Listen returns a virtual socket at address, an IPv4 HOST:PORT.
func Listen(address string) (net.PacketConn, error) {
	shards, err := ListenShards(address, 1)
	if err != nil {
		return nil, err
	}
	return shards[0], nil
}

// ListenShards returns count sockets that share address as those of a relay's client port do. The port is free once one is closed.
func ListenShards(address string, count int) (shards []net.PacketConn, err error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	bound := &port{}
	for range count {
		shard := &socket{address: net.UDPAddrFromAddrPort(parsed), port: bound, change: make(chan struct{}, 1)}
		bound.shards, shards = append(bound.shards, shard), append(shards, shard)
	}
	if _, isInUse := ports.LoadOrStore(parsed, bound); isInUse {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	return shards, nil
}

// selectShard uses the first byte of the destination connection ID.
func (p *port) selectShard(data []byte) *socket {
	const longHeaderBit, longHeaderIDOffset = 0x80, 6
	if len(data) <= longHeaderIDOffset {
		return p.shards[0]
	} else if data[0]&longHeaderBit != 0 {
		return p.shards[int(data[longHeaderIDOffset])%len(p.shards)]
	}
	return p.shards[int(data[1])%len(p.shards)]
}

func (s *socket) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	select {
	case s.change <- struct{}{}:
	default:
	}
}

func (s *socket) WriteTo(data []byte, address net.Addr) (int, error) {
	s.mutex.Lock()
	isClosed := s.isClosed
	s.mutex.Unlock()
	if isClosed {
		return 0, net.ErrClosed
	}
	destination := address.(*net.UDPAddr).AddrPort()
	if bound, exists := ports.Load(netip.AddrPortFrom(destination.Addr().Unmap(), destination.Port())); exists {
		receiver := bound.(*port).selectShard(data)
		receiver.applyChange(func() {
			receiver.queue = append(receiver.queue, packet{bytes.Clone(data), s.address, time.Now().Add(latency)})
		})
	}
	return len(data), nil
}

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		next, deadline, err := s.takePacket()
		if err != nil {
			return 0, nil, err
		} else if next != nil {
			time.Sleep(time.Until(next.arrivalTime))
			return copy(buffer, next.data), next.source, nil
		}
		var expiry <-chan time.Time
		if !deadline.IsZero() {
			expiry = time.After(time.Until(deadline))
		}
		select {
		case <-s.change:
		case <-expiry:
		}
	}
}

// takePacket returns a nil packet if the queue is empty.
func (s *socket) takePacket() (next *packet, deadline time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed:
		err = net.ErrClosed
	case !s.deadline.IsZero() && !time.Now().Before(s.deadline):
		err = os.ErrDeadlineExceeded
	case len(s.queue) > 0:
		next, s.queue = &s.queue[0], s.queue[1:]
	}
	return next, s.deadline, err
}

func (s *socket) Close() error {
	ports.CompareAndDelete(s.address.AddrPort(), s.port)
	s.applyChange(func() { s.isClosed, s.queue = true, nil })
	return nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.applyChange(func() { s.deadline = deadline })
	return nil
}

func (s *socket) LocalAddr() net.Addr                  { return s.address }
func (s *socket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
func (*socket) SetWriteDeadline(time.Time) error       { return nil }

// SetReadBuffer and SetWriteBuffer keep quic-go from warning.
func (*socket) SetReadBuffer(int) error  { return nil }
func (*socket) SetWriteBuffer(int) error { return nil }
