package udpsocket

import (
	"encoding/binary"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

const (
	// maxMessageBytes holds any coalesced message. Only pages that were filled are resident.
	maxMessageBytes = 64 << 10
	maxControlBytes = 128
)

// messageCall is a sendmsg or recvmsg call that is made without notifying the Go
// scheduler, which is safe because the socket is non-blocking. An ordinary system
// call wakes the runtime's monitor thread, which nearly doubles the cost of a lone packet.
type messageCall struct {
	number    uintptr
	header    unix.Msghdr
	vector    unix.Iovec
	address   udploop.SocketAddress
	byteCount int
	errno     syscall.Errno
	// attempt is attemptCall, bound once so that a call allocates nothing.
	attempt func(descriptor uintptr) (isDone bool)
}

func (c *messageCall) initializeCall(number uintptr) {
	c.number, c.attempt = number, c.attemptCall
	c.header.Name, c.header.Iov = (*byte)(unsafe.Pointer(&c.address)), &c.vector
	c.header.SetIovlen(1)
}

func (c *messageCall) setBuffers(payload, control []byte) {
	c.vector.Base, c.header.Control = unsafe.SliceData(payload), unsafe.SliceData(control)
	c.vector.SetLen(len(payload))
	c.header.SetControllen(len(control))
	c.header.Namelen = unix.SizeofSockaddrInet6
}

func (c *messageCall) attemptCall(descriptor uintptr) bool {
	byteCount, _, errno := unix.RawSyscall(c.number, descriptor, uintptr(unsafe.Pointer(&c.header)), 0)
	c.byteCount, c.errno = int(byteCount), errno
	return errno != unix.EAGAIN
}

// systemSocket reads with UDP generic receive offload: the kernel hands over a
// run of packets from one sender as one message, which is split here.
type systemSocket struct {
	connection *net.UDPConn
	rawSocket  syscall.RawConn

	sendMutex sync.Mutex
	send      messageCall // Guarded by sendMutex.

	receive       messageCall
	messageBuffer []byte
	controlBuffer []byte
	// unreadBytes is the part of the last message that has not been returned yet.
	unreadBytes   []byte
	segmentBytes  int
	senderAddress *net.UDPAddr
}

func newSystemSocket(connection *net.UDPConn) *systemSocket {
	rawSocket, _ := connection.SyscallConn() // It fails only for a nil connection.
	// Where the option is refused, each message holds one packet.
	_ = rawSocket.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1) })
	socket := &systemSocket{
		connection: connection, rawSocket: rawSocket,
		messageBuffer: make([]byte, maxMessageBytes), controlBuffer: make([]byte, maxControlBytes),
	}
	socket.send.initializeCall(unix.SYS_SENDMSG)
	socket.receive.initializeCall(unix.SYS_RECVMSG)
	return socket
}

func (s *systemSocket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (byteCount, controlByteCount int, err error) {
	if address.Zone != "" { // The standard library resolves interface names.
		return s.connection.WriteMsgUDP(packets, control, address)
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.send.setBuffers(packets, control)
	s.send.address.SetAddress(address.AddrPort())
	if err := s.rawSocket.Write(s.send.attempt); err != nil {
		return 0, 0, err
	}
	if s.send.errno != 0 {
		return 0, 0, os.NewSyscallError("sendmsg", s.send.errno)
	}
	return s.send.byteCount, len(control), nil
}

// receiveMessage skips empty messages.
func (s *systemSocket) receiveMessage() error {
	for len(s.unreadBytes) == 0 {
		s.receive.setBuffers(s.messageBuffer, s.controlBuffer[:maxControlBytes])
		if err := s.rawSocket.Read(s.receive.attempt); err != nil {
			return err
		}
		if s.receive.errno != 0 {
			return os.NewSyscallError("recvmsg", s.receive.errno)
		}
		s.unreadBytes, s.controlBuffer = s.messageBuffer[:s.receive.byteCount], s.controlBuffer[:s.receive.header.Controllen]
		s.segmentBytes, s.senderAddress = parseSegmentBytes(s.controlBuffer, len(s.unreadBytes)), net.UDPAddrFromAddrPort(s.receive.address.ParseAddress())
	}
	return nil
}

func (s *systemSocket) ReadBatch(packets []ipv4.Message, _ int) (int, error) {
	if err := s.receiveMessage(); err != nil {
		return 0, err
	}
	packetCount := 0
	for ; packetCount < len(packets) && len(s.unreadBytes) > 0; packetCount++ {
		packet, packetBytes := &packets[packetCount], min(s.segmentBytes, len(s.unreadBytes))
		packet.N, packet.NN = copy(packet.Buffers[0], s.unreadBytes[:packetBytes]), copy(packet.OOB, s.controlBuffer)
		packet.Addr = s.senderAddress
		s.unreadBytes = s.unreadBytes[packetBytes:]
	}
	return packetCount, nil
}

// parseSegmentBytes returns the size of each packet but the last in a
// received message of messageBytes, from its control messages.
func parseSegmentBytes(control []byte, messageBytes int) int {
	for len(control) > 0 {
		header, body, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO {
			return int(binary.NativeEndian.Uint32(body))
		}
		control = remainder
	}
	return messageBytes
}
