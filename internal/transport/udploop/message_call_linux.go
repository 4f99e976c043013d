package udploop

import (
	"encoding/binary"
	"net/netip"
	"syscall"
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
	control [64]byte // A segment size and a local address.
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

func (c *messageCall) prepareReceive(index int, buffer []byte) {
	c.setHeader(index, buffer, c.fields[index].control[:])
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

func (c *messageCall) parseMessage(index int) Message {
	header, fields := &c.headers[index], &c.fields[index]
	message := Message{Path{Remote: fields.address.ParseAddress()}, unsafe.Slice(fields.vector.Base, header.byteCount), receiveSlotBytes}
	for control := fields.control[:header.Controllen]; len(control) > 0; {
		item, body, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return message
		case item.Level == unix.SOL_UDP && item.Type == unix.UDP_GRO:
			message.SegmentBytes = int(binary.NativeEndian.Uint32(body))
		case item.Level == unix.IPPROTO_IP && item.Type == unix.IP_PKTINFO && len(body) >= unix.SizeofInet4Pktinfo:
			message.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&body[0])).Spec_dst)
		case item.Level == unix.IPPROTO_IPV6 && item.Type == unix.IPV6_PKTINFO && len(body) >= unix.SizeofInet6Pktinfo:
			message.Local = netip.AddrFrom16([16]byte(body)).Unmap()
		}
		control = remainder
	}
	return message
}
