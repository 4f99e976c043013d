// Package udpsocket adapts a UDP socket to quic-go for a process that is idle
// between packets, and then receives a burst. journal/transport-cpu.md has the measurements.
package udpsocket

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/relaymesh/relaymesh/internal/cpuload"
)

const (
	// minYieldPacketCount is well below the 256 packets that quic-go queues per connection. Each packet
	// can wake another connection, and an end waits several times for all of them.
	minYieldPacketCount = 16
	// yieldTimePerPacket exceeds the time that a connection needs for a packet, so long rounds do not cause longer ones.
	yieldTimePerPacket = 100 * time.Microsecond
)

// Socket is a quic.OOBCapablePacketConn. Its packets must be read with ReadBatch,
// by one goroutine, as quic-go does.
type Socket struct {
	*net.UDPConn
	system            *systemSocket
	packetsSinceYield int
	// yieldDuration is the part of the last yield in which the process ran.
	yieldDuration time.Duration
}

// Wrap takes over connection.
func Wrap(connection *net.UDPConn) *Socket {
	return &Socket{UDPConn: connection, system: newSystemSocket(connection)}
}

// ReadBatch lets the connections run while it drains a backlog. On one core,
// quic-go would otherwise move the whole backlog into a connection's queue and
// drop what exceeds it. The longer the others have run, the more it reads,
// so that a quiet client's packets do not wait for seconds behind those of busy ones.
// Time without a processor does not count: a starved process would wake all of its connections at once.
func (s *Socket) ReadBatch(packets []ipv4.Message, flags int) (int, error) {
	if s.packetsSinceYield >= max(minYieldPacketCount, int(s.yieldDuration/yieldTimePerPacket)) {
		startTime, startCPUTime := time.Now(), cpuload.ReadCPUTime()
		runtime.Gosched()
		s.packetsSinceYield, s.yieldDuration = 0, min(time.Since(startTime), cpuload.ReadCPUTime()-startCPUTime)
	}
	packetCount, err := s.system.ReadBatch(packets, flags)
	s.packetsSinceYield += packetCount
	return packetCount, err
}

// WriteMsgUDP sends packets, which control may divide into segments. It is safe for concurrent use.
// An error of the kernel, such as a missing route, counts as packet loss: quic-go would close the
// connection. The exceptions are the two that quic-go handles: EMSGSIZE, and EIO for segmentation.
func (s *Socket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (byteCount, controlByteCount int, err error) {
	byteCount, controlByteCount, err = s.system.WriteMsgUDP(packets, control, address)
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno && errno != syscall.EMSGSIZE && errno != syscall.EIO {
		byteCount, controlByteCount, err = len(packets), len(control), nil
	}
	return byteCount, controlByteCount, err
}
