//go:build linux

package netem

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEvents = 64 // Sockets read between two deliveries.
	// bufferBytesPerPort decides how many ports share a socket, given the buffer that the kernel grants.
	bufferBytesPerPort = 64 << 10
)

// port is one end of a link, with the packets that entered there.
type port struct {
	End
	socket   *socket // Nil if IsRemote.
	opposite *port
	queue    queue
	// nextInSlot links the ports of one slot of the wheel, which holds a port while its queue has packets.
	nextInSlot *port
}

// socket serves one port with a fixed address, or many that differ in their IP address.
type socket struct {
	descriptor int
	address    netip.AddrPort
	ports      []*port
	// maxPortCount is 0 for a fixed address. Otherwise ports[i] has the address formatSharedIP(i).
	maxPortCount int
	dropCount    uint32
}

// shard holds some links, which one worker at a time serves.
type shard struct {
	epollDescriptor int
	// servedTick is the last tick whose packets have all been read, and dueTick the first with packets to deliver.
	servedTick, dueTick atomic.Int64

	mutex        sync.Mutex // Guards the fields below, and the ports.
	sockets      []*socket
	sharedSocket *socket // The one that takes new ports.
	wheel        wheel
	pool         packetPool
	random       *rand.Rand
	lateness     Histogram
}

func newShard(seed, index uint64) (*shard, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return &shard{epollDescriptor: descriptor, random: rand.New(rand.NewPCG(seed, index))}, nil
}

func (s *shard) addSocket(address netip.AddrPort) (*socket, error) {
	descriptor, bound, err := openSocket(address)
	if err != nil {
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(s.sockets))}
	s.sockets = append(s.sockets, &socket{descriptor: descriptor, address: bound})
	if err := unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return nil, fmt.Errorf("add descriptor %d to epoll instance: %w", descriptor, err)
	}
	return s.sockets[event.Fd], nil
}

// assignSocket sets added.socket and, if its port is 0, added.Socket.
func (s *shard) assignSocket(added *port) (err error) {
	if added.Socket.Port() != 0 {
		added.socket, err = s.addSocket(added.Socket)
		return err
	}
	if s.sharedSocket == nil || len(s.sharedSocket.ports) == s.sharedSocket.maxPortCount {
		if s.sharedSocket, err = s.addSocket(netip.AddrPortFrom(netip.IPv4Unspecified(), 0)); err != nil {
			return err
		}
		bufferBytes, _ := unix.GetsockoptInt(s.sharedSocket.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		s.sharedSocket.maxPortCount = max(bufferBytes/bufferBytesPerPort, 1)
	}
	added.socket = s.sharedSocket
	added.Socket = netip.AddrPortFrom(formatSharedIP(len(added.socket.ports)), added.socket.address.Port())
	return nil
}

// formatSharedIP returns an address in 127.1.0.0/16. A shared socket owns its UDP port on every address.
func formatSharedIP(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)})
}

// findPort returns the port to which a packet for destination belongs, or nil.
func (s *socket) findPort(destination [4]byte) *port {
	if s.maxPortCount == 0 {
		return s.ports[0]
	}
	if index := int(destination[2])<<8 | int(destination[3]); index < len(s.ports) && formatSharedIP(index).As4() == destination {
		return s.ports[index]
	}
	return nil
}

func (s *shard) addLink(link Link) (ports [2]*port, err error) {
	for index, end := range link.Ends {
		added := &port{End: end, queue: queue{properties: link.Properties}}
		if ports[index] = added; !end.IsRemote {
			if err := s.assignSocket(added); err != nil {
				return ports, err
			}
			added.socket.ports = append(added.socket.ports, added)
		}
	}
	ports[0].opposite, ports[1].opposite = ports[1], ports[0]
	return ports, nil
}

func (s *shard) closeDescriptors() {
	for _, closed := range s.sockets {
		_ = unix.Close(closed.descriptor)
	}
	_ = unix.Close(s.epollDescriptor)
}

// serveTick reads a batch from each ready socket and delivers what is due, unless
// another worker does or did so. If packets remain to be read, tick stays unserved.
func (s *shard) serveTick(tick int64, buffers *worker) (hasReceived, hasBacklog bool) {
	if s.servedTick.Load() >= tick || !s.mutex.TryLock() {
		return false, false
	}
	defer s.mutex.Unlock()
	s.servedTick.Store(tick)
	result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epollDescriptor), uintptr(unsafe.Pointer(&buffers.events)), maxEvents, 0, 0, 0)
	ready := buffers.events[:max(int(result), 0)]
	hasBacklog = len(ready) == maxEvents
	for _, event := range ready {
		hasBacklog = s.receivePackets(s.sockets[event.Fd], &buffers.receiver) || hasBacklog
	}
	now := getMonotonicTime()
	s.wheel.visitDuePorts(now, func(entry *port) { now = s.flushQueue(entry, now, &buffers.sender) })
	if s.dueTick.Store(s.wheel.findDueTick()); hasBacklog {
		s.servedTick.Store(tick - 1)
	}
	return len(ready) > 0, hasBacklog
}

// receivePackets queues one batch from source, and reports whether more may be ready.
func (s *shard) receivePackets(source *socket, buffers *receiver) bool {
	count := buffers.receiveBatch(source.descriptor)
	// In this order, a preemption between the two readings makes packets late, not early.
	wallTime := time.Duration(time.Now().UnixNano())
	now := getMonotonicTime()
	for index := range count {
		received := buffers.getDatagram(index)
		entry := source.findPort(received.destination)
		if entry == nil {
			continue
		}
		if received.dropCount > source.dropCount {
			entry.queue.counters.ReceiveDrops += uint64(received.dropCount - source.dropCount)
			source.dropCount = received.dropCount
		}
		switch {
		case entry.opposite.IsRemote && received.source == entry.opposite.Socket:
			entry = entry.opposite
		case received.source.Addr().IsLoopback():
			entry.Relay = received.source
		default:
			continue
		}
		arrivalTime, wasEmpty := now-max(wallTime-received.wallTime, 0), entry.queue.head == nil
		for payload := received.payload; len(payload) > 0; {
			segment := payload[:min(received.segmentBytes, len(payload))]
			payload = payload[len(segment):]
			if entry.IsRemote { // The other emulator has applied the properties.
				entry.queue.pushPacket(segment, arrivalTime, &s.pool)
			} else {
				entry.queue.offerPacket(segment, arrivalTime, s.random, &s.pool)
			}
		}
		if wasEmpty {
			s.wheel.insertPort(entry)
		}
	}
	return count == receiveBatchSize
}

// flushQueue sends the packets of entry that are due at now, and returns the time afterwards.
func (s *shard) flushQueue(entry *port, now time.Duration, buffers *sender) time.Duration {
	exit, destination := entry.opposite, entry.opposite.Relay
	if exit.IsRemote {
		exit, destination = entry, exit.Socket
	}
	var storage [maxSegments]*packet
	for sendTime := now; ; {
		batch := entry.queue.popBatch(storage[:0], now)
		switch {
		case len(batch) == 0:
			return sendTime
		case entry.queue.properties.IsCut:
			entry.queue.counters.LostPackets += uint64(len(batch))
		case !buffers.sendBatch(exit.socket.descriptor, exit.Socket.Addr(), destination, batch):
			entry.queue.counters.SendDrops += uint64(len(batch))
		}
		sendTime = getMonotonicTime()
		for _, sent := range batch {
			s.lateness.addSample(sendTime - sent.dueTime)
			s.pool.releasePacket(sent)
		}
	}
}
