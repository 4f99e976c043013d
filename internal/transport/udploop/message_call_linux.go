package udploop

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receiveSlotBytes holds any message that the kernel has coalesced.
const receiveSlotBytes = 64 << 10

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// messageFields are what a messageHeader points to.
type messageFields struct {
	vector  unix.Iovec
	control [96]byte // A local address, a segment size and a timestamp.
	address SocketAddress
}

// messageCall holds the arguments of recvmmsg or sendmmsg.
type messageCall struct {
	headers []messageHeader
	fields  []messageFields
}

func newMessageCall(messageCount int) messageCall {
	return messageCall{make([]messageHeader, messageCount), make([]messageFields, messageCount)}
}

func (c *messageCall) invokeCall(number, descriptor uintptr, messageCount int) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&c.headers[0])), uintptr(messageCount), 0, 0, 0)
	return max(int(count), 0), errno
}

func (c *messageCall) setHeader(index int, data, control []byte) {
	header, fields := &c.headers[index], &c.fields[index]
	fields.vector.Base = unsafe.SliceData(data)
	fields.vector.SetLen(len(data))
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&fields.address)), unix.SizeofSockaddrInet6
	header.Iov, header.Control = &fields.vector, unsafe.SliceData(control)
	header.SetIovlen(1)
	header.SetControllen(len(control))
}

func newReceiveCall(messageCount, slotBytes int) messageCall {
	c, buffer := newMessageCall(messageCount), make([]byte, messageCount*slotBytes) // Only pages that were filled are resident.
	for index := range messageCount {
		c.setHeader(index, buffer[index*slotBytes:][:slotBytes], c.fields[index].control[:])
	}
	return c
}

func (c *messageCall) prepareSend(index int, message Message) {
	fields := &c.fields[index]
	fields.address.SetAddress(message.Remote)
	control := fields.control[:0]
	if len(message.Data) > message.SegmentBytes {
		control = appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(message.SegmentBytes))
	}
	if message.Local.Is4() {
		control = appendControl(control, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: message.Local.As4()})
	} else if message.Local.Is6() {
		control = appendControl(control, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: message.Local.As16()})
	}
	c.setHeader(index, message.Data, control)
}

func appendControl[Value any](control []byte, level, controlType int32, value Value) []byte {
	offset, valueBytes := len(control), int(unsafe.Sizeof(value))
	control = control[:offset+unix.CmsgSpace(valueBytes)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[offset]))
	header.Level, header.Type = level, controlType
	header.SetLen(unix.CmsgLen(valueBytes))
	*(*Value)(unsafe.Pointer(&control[offset+unix.CmsgLen(0)])) = value
	return control
}

// takeMessage parses a received message, and prepares its slot for the next call. arrivalTime is zero without SO_TIMESTAMPNS.
func (c *messageCall) takeMessage(index int) (message Message, arrivalTime time.Time) {
	header, fields := &c.headers[index], &c.fields[index]
	message = Message{Path: Path{Remote: fields.address.ParseAddress()}, Data: unsafe.Slice(fields.vector.Base, header.byteCount), SegmentBytes: receiveSlotBytes}
	control := fields.control[:header.Controllen]
	header.Namelen = unix.SizeofSockaddrInet6
	for header.SetControllen(len(fields.control)); len(control) > 0; {
		item, body, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return message, arrivalTime
		case item.Level == unix.SOL_SOCKET && item.Type == unix.SCM_TIMESTAMPNS && len(body) >= int(unsafe.Sizeof(unix.Timespec{})):
			arrivalTime = time.Unix((*unix.Timespec)(unsafe.Pointer(&body[0])).Unix())
		case item.Level == unix.SOL_UDP && item.Type == unix.UDP_GRO:
			message.SegmentBytes = int(binary.NativeEndian.Uint32(body))
		case item.Level == unix.IPPROTO_IP && item.Type == unix.IP_PKTINFO && len(body) >= unix.SizeofInet4Pktinfo:
			message.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&body[0])).Spec_dst)
		case item.Level == unix.IPPROTO_IPV6 && item.Type == unix.IPV6_PKTINFO && len(body) >= unix.SizeofInet6Pktinfo:
			message.Local = netip.AddrFrom16([16]byte(body)).Unmap()
		}
		control = remainder
	}
	return message, arrivalTime
}
