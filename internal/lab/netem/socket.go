//go:build linux

package netem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	socketBufferBytes = 4 << 20 // The kernel caps it at net.core.rmem_max and wmem_max.
	maxSegments       = 44      // Full packets that fit one 64 KiB UDP_SEGMENT send.
	receiveBatchSize  = 32
)

// openSocket returns a non-blocking UDP socket and the address to which it is bound.
func openSocket(address netip.AddrPort) (int, netip.AddrPort, error) {
	if !address.Addr().Is4() {
		return 0, address, fmt.Errorf("address %s is not IPv4", address)
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, address, fmt.Errorf("open UDP socket: %w", err)
	}
	if address.Addr().IsUnspecified() {
		// Linux before 5.7 refuses this without privileges. Packets from other hosts are discarded in any case.
		_ = unix.BindToDevice(descriptor, "lo")
	}
	setupErr := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1),
		// Without fragmentation, the relays' MTU discovery sees the real path between hosts.
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}),
	)
	bound, err := unix.Getsockname(descriptor)
	if err = errors.Join(setupErr, err); err != nil {
		_ = unix.Close(descriptor)
		return 0, address, fmt.Errorf("set up UDP socket %s: %w", address, err)
	}
	return descriptor, netip.AddrPortFrom(address.Addr(), uint16(bound.(*unix.SockaddrInet4).Port)), nil
}

func getPortBytes(address *unix.RawSockaddrInet4) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

// datagram is the result of one receive: one packet, or several of segmentBytes each.
type datagram struct {
	payload      []byte
	segmentBytes int
	source       netip.AddrPort
	destination  [4]byte
	wallTime     time.Duration // The kernel's arrival time, from the Unix epoch.
	dropCount    uint32        // The socket's buffer overflows so far; 0 if there were none.
}

// receiver holds the buffers of recvmmsg.
type receiver struct {
	headers [receiveBatchSize]struct {
		unix.Msghdr
		length uint32
	}
	vectors  [receiveBatchSize]unix.Iovec
	sources  [receiveBatchSize]unix.RawSockaddrInet4
	controls [receiveBatchSize][128]byte
	payloads [receiveBatchSize][1<<16 + 1600]byte // The odd size spreads the first bytes of the buffers over the cache's sets.
	// readyCount is the number of headers, from the last, that the kernel has not overwritten.
	readyCount int
}

// receiveBatch reads what is ready, and returns the count of datagrams for getDatagram.
func (r *receiver) receiveBatch(descriptor int) int {
	for index := range receiveBatchSize - r.readyCount {
		r.vectors[index].Base = &r.payloads[index][0]
		r.vectors[index].SetLen(len(r.payloads[index]))
		header := &r.headers[index].Msghdr
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&r.sources[index])), unix.SizeofSockaddrInet4
		header.Iov, header.Iovlen = &r.vectors[index], 1
		header.Control = &r.controls[index][0]
		header.SetControllen(len(r.controls[index]))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.headers)), receiveBatchSize, 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	r.readyCount = receiveBatchSize - int(count)
	return int(count)
}

func (r *receiver) getDatagram(index int) datagram {
	header, source := &r.headers[index], &r.sources[index]
	result := datagram{
		payload:      r.payloads[index][:header.length],
		segmentBytes: int(header.length),
		source:       netip.AddrPortFrom(netip.AddrFrom4(source.Addr), binary.BigEndian.Uint16(getPortBytes(source))),
	}
	for control := r.controls[index][:header.Controllen]; len(control) > 0; {
		message, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch {
		case message.Level == unix.SOL_IP && message.Type == unix.IP_PKTINFO:
			result.destination = (*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Addr
		case message.Level == unix.SOL_UDP && message.Type == unix.UDP_GRO:
			result.segmentBytes = int(binary.NativeEndian.Uint32(data))
		case message.Level == unix.SOL_SOCKET && message.Type == unix.SO_TIMESTAMPNS:
			result.wallTime = time.Duration((*unix.Timespec)(unsafe.Pointer(&data[0])).Nano())
		case message.Level == unix.SOL_SOCKET && message.Type == unix.SO_RXQ_OVFL:
			result.dropCount = binary.NativeEndian.Uint32(data)
		}
		control = remainder
	}
	return result
}

// sender holds the buffers of sendmsg.
type sender struct {
	destination unix.RawSockaddrInet4
	vectors     [maxSegments]unix.Iovec
	control     struct {
		sourceHeader  unix.Cmsghdr
		source        unix.Inet4Pktinfo
		segmentHeader unix.Cmsghdr
		segmentBytes  uint16
	}
}

// sendBatch sends the result of queue.popBatch in one call, and reports whether the kernel accepted it.
func (s *sender) sendBatch(descriptor int, source netip.Addr, destination netip.AddrPort, batch []*packet) bool {
	s.destination = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: destination.Addr().As4()}
	binary.BigEndian.PutUint16(getPortBytes(&s.destination), destination.Port())
	for index, segment := range batch {
		s.vectors[index].Base = &segment.payload[0]
		s.vectors[index].SetLen(segment.length)
	}
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&s.destination)), Namelen: unix.SizeofSockaddrInet4, Iov: &s.vectors[0]}
	header.SetIovlen(len(batch))
	control := &s.control
	control.sourceHeader.Level, control.sourceHeader.Type, control.source.Spec_dst = unix.SOL_IP, unix.IP_PKTINFO, source.As4()
	control.sourceHeader.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	header.Control = (*byte)(unsafe.Pointer(control))
	header.SetControllen(unix.CmsgSpace(unix.SizeofInet4Pktinfo))
	if len(batch) > 1 {
		control.segmentHeader.Level, control.segmentHeader.Type, control.segmentBytes = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(batch[0].length)
		control.segmentHeader.SetLen(unix.CmsgLen(2))
		header.SetControllen(unix.CmsgSpace(unix.SizeofInet4Pktinfo) + unix.CmsgSpace(2))
	}
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0
}
