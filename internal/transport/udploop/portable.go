package udploop

import (
	"bytes"
	"errors"
	"net"
	"runtime"
	"slices"
	"time"
)

const portableQueueLength = 256

// portableSocket works with any net.PacketConn, at the cost of a goroutine hand-off and a system call per datagram.
type portableSocket struct {
	connection     net.PacketConn
	queue          chan Message
	wakeUp, closed chan struct{}
	messages       []Message
}

func newPortableSocket(connection net.PacketConn) *portableSocket {
	s := &portableSocket{
		connection: connection,
		queue:      make(chan Message, portableQueueLength), wakeUp: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	go s.readDatagrams()
	return s
}

func (s *portableSocket) readDatagrams() {
	for buffer := make([]byte, maxMessageBytes); ; {
		byteCount, source, err := s.connection.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		address, _ := source.(*net.UDPAddr)
		select { // Any other error concerns one datagram, which is left empty.
		case s.queue <- Message{Path: Path{Remote: UnmapAddress(address.AddrPort())}, Data: bytes.Clone(buffer[:max(byteCount, 0)]), SegmentBytes: max(byteCount, 1)}:
			s.Interrupt()
		case <-s.closed:
			return
		}
	}
}

func (s *portableSocket) Run(iterate func() (deadline time.Time, isDone bool)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.wakeUp:
		case <-timer.C:
		}
		runtime.Gosched()
		deadline, isDone := iterate()
		if isDone {
			return
		}
		timer.Reset(time.Until(deadline))
	}
}

func (*portableSocket) HasWoken() bool { return true }

func (s *portableSocket) Receive() (messages []Message, hasMore bool) {
	for s.messages = s.messages[:0]; len(s.queue) > 0 && len(s.messages) < receiveBatchSize; {
		s.messages = append(s.messages, <-s.queue)
	}
	return s.messages, len(s.messages) == receiveBatchSize
}

func (*portableSocket) SeparateRoutineInput(uint32) bool { return false }
func (*portableSocket) EnableMuting() bool               { return false }
func (*portableSocket) SetTimestamping(bool)             {}
func (*portableSocket) SetMuted(bool)                    {}

func (s *portableSocket) Send(messages []Message) {
	for _, message := range messages {
		for datagram := range slices.Chunk(message.Data, message.SegmentBytes) {
			_, _ = s.connection.WriteTo(datagram, net.UDPAddrFromAddrPort(message.Remote))
		}
	}
}

func (s *portableSocket) Interrupt() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

func (s *portableSocket) RunIteration() { s.Interrupt() }

func (s *portableSocket) Close() error {
	close(s.closed)
	return s.connection.Close()
}
