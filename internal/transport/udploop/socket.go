// Package udploop runs an event loop on one UDP socket: it waits for datagrams, for a
// deadline or for another goroutine, and moves datagrams in batches.
package udploop

import (
	"net"
	"net/netip"
	"time"
)

const (
	// receiveBatchSize is the most messages that one Receive returns.
	receiveBatchSize = 16
	// maxMessageBytes is the largest UDP payload over IPv4.
	maxMessageBytes = 65507
	// socketBufferBytes is requested for each direction. The kernel lowers it to its limit.
	socketBufferBytes = 7 << 20
)

// Path is the pair of addresses of a datagram.
type Path struct {
	Remote netip.AddrPort
	// Local is valid only on a socket with a wildcard address. A reply must come from it.
	Local netip.Addr
	// Socket, if not nil, sends the datagram instead of the argument of Batch.SendTo.
	Socket Socket
}

// Message is one or more datagrams on one path. Each but the last has SegmentBytes.
type Message struct {
	Path
	Data         []byte
	SegmentBytes int
	// Wait is how long the message has waited for Receive, or less. It is 0 unless that is routine, or SetTimestamping has enabled it.
	Wait time.Duration
}

// Socket is a UDP socket with its event loop. Only Send, Interrupt, RunIteration and Close are safe for concurrent use.
type Socket interface {
	// Run calls iterate, and again whenever datagrams arrive, Interrupt is called, or the deadline that it returned
	// is reached. Other goroutines run in between. Run returns once iterate returns isDone.
	Run(iterate func() (deadline time.Time, isDone bool))
	// HasWoken reports whether Run has woken up since the last Receive. If not, Run will do so for any input that is not routine.
	HasWoken() bool
	// Receive never blocks. The messages are valid until its next call. If hasMore is set,
	// the caller must call it again without waiting.
	Receive() (messages []Message, hasMore bool)
	// SeparateRoutineInput must precede Run. If it returns true, a datagram whose first two bits are 0 and whose length is a multiple
	// of lengthUnit causes no call of iterate. Receive returns it in the next iteration, before the others.
	SeparateRoutineInput(lengthUnit uint32) bool
	// EnableMuting must precede Run, and follow any SeparateRoutineInput. It reports whether SetMuted may be called.
	EnableMuting() bool
	// SetMuted sets whether datagrams arrive without a call of iterate. Those that are waiting cause one when that ends.
	SetMuted(isMuted bool)
	// SetTimestamping sets whether all messages have a Wait. It must not be called during Receive.
	SetTimestamping(isEnabled bool)
	// Send treats every error as the loss of the affected datagrams.
	Send(messages []Message)
	// Interrupt never blocks.
	Interrupt()
	// RunIteration is Interrupt for a caller that holds no lock. If the loop is waiting,
	// it may call iterate up to twice on the caller's goroutine, which saves a goroutine switch.
	RunIteration()
	// Close must follow the return of Run.
	Close() error
}

// NewSocket takes over connection. It closes that if it fails.
func NewSocket(connection net.PacketConn) (Socket, error) {
	udp, isUDP := connection.(*net.UDPConn)
	if !isUDP {
		return newPortableSocket(connection), nil
	}
	return newSystemSocket(udp)
}

// UnmapAddress returns address as the Remote of a received message has it.
func UnmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
