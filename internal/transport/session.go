// Package transport defines the session interface that QUIC, WebTransport and
// WebSocket connections share. The implementations are in its subpackages.
package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// ALPN identifiers of the two protocol versions.
const (
	ProtocolV1 = "moq-lite-04"
	ProtocolV2 = "relaymesh-3"
)

// Error is the error that an implementation returns, possibly wrapped, after a
// stream was reset or a session was closed with an application error code.
type Error struct {
	Code      ErrorCode
	Reason    string // Empty for a stream reset.
	IsSession bool   // The whole session was closed, not one stream.
	IsRemote  bool   // The other side sent the code.
}

func (e *Error) Error() string {
	action, side := "stream reset", "locally"
	if e.IsSession {
		action = "session closed"
	}
	if e.IsRemote {
		side = "by the remote side"
	}
	if e.Reason == "" {
		return fmt.Sprintf("%s %s with code %d", action, side, e.Code)
	}
	return fmt.Sprintf("%s %s with code %d: %q", action, side, e.Code, e.Reason)
}

// Priority orders the streams of one session. Lower values are sent first.
type Priority int8

// Stream priorities. A new stream has PriorityDefault.
const (
	PriorityControl  Priority = 0
	PriorityAnnounce Priority = 1
	PriorityDefault  Priority = 3
	PriorityMedia    Priority = 5
)

// SendStream is the sending half of a stream. Close sends FIN.
type SendStream interface {
	io.WriteCloser
	CancelWrite(code ErrorCode)
	SetPriority(priority Priority)
	SetWriteDeadline(deadline time.Time) error
}

// ReceiveStream is the receiving half of a stream. Read returns io.EOF after FIN.
type ReceiveStream interface {
	io.Reader
	CancelRead(code ErrorCode)
	SetReadDeadline(deadline time.Time) error
}

// Stream is a bidirectional stream.
type Stream interface {
	SendStream
	ReceiveStream
}

// Session is one connection. All methods are safe for concurrent use.
type Session interface {
	// OpenStream and OpenSendStream block until the remote side grants stream credit.
	OpenStream(ctx context.Context) (Stream, error)
	OpenSendStream(ctx context.Context) (SendStream, error)
	AcceptStream(ctx context.Context) (Stream, error)
	AcceptReceiveStream(ctx context.Context) (ReceiveStream, error)
	// GetProtocol returns the negotiated version: ProtocolV1 or ProtocolV2.
	GetProtocol() string
	GetRemoteAddress() net.Addr
	// Context is cancelled when the session ends. Its cause is an *Error if
	// either side closed the session with a code, and another error after a timeout.
	Context() context.Context
	Close(code ErrorCode, reason string)
}

// RetransmissionRoundTripCount allows for the detection of a lost packet, and for two retransmissions.
const RetransmissionRoundTripCount = 3

// ClientSession is the relay's side of a session with a publisher or subscriber.
type ClientSession interface {
	Session
	// Ping sends something that every conforming client acknowledges without
	// application involvement. It returns once the client is known to have been alive at or
	// after aliveTime, which is during the call, or once ctx is done or the session has ended.
	Ping(ctx context.Context) (aliveTime time.Time, err error)
	// WaitForRetransmissions returns once later data should no longer overtake the data that was written before the call.
	WaitForRetransmissions(ctx context.Context) error
	// GetPinger gives access to the steps of Ping, which do not block.
	GetPinger() *liveness.Pinger
}

// PeerSession is a mutually authenticated session between two relays.
type PeerSession interface {
	Session
	LoopSession
	// GetPeerName returns the relay name in the peer's certificate.
	GetPeerName() string
	// GetPeerCertificates returns the chain that the peer presented, leaf first.
	GetPeerCertificates() []*x509.Certificate
	// IsDialer reports whether this side opened the connection.
	IsDialer() bool
	// GetLastAcknowledgement returns when the peer last acknowledged a packet,
	// or when the handshake completed. It is one atomic load.
	GetLastAcknowledgement() time.Time
	// GetMinRoundTrip returns Statistics.MinRoundTrip. It takes no lock.
	GetMinRoundTrip() time.Duration
	// QueueRoutine and SendRoutineMessage are QueuedStream.Queue and SendMessage for data that the peer may leave unread until it next wakes up.
	QueueRoutine(stream QueuedStream, data []byte) error
	SendRoutineMessage(data []byte) error
	// GetInputWait returns how long the latest input had waited when it was read, or less. It is one atomic load.
	GetInputWait() time.Duration
	// GetLastInputGap returns when a packet last arrived before its predecessor, or a time before the handshake.
	GetLastInputGap() time.Time
	// GetHighestOffset returns the end of the data that has arrived on stream, which belongs to this session, in any order.
	GetHighestOffset(stream ReceiveStream) int64
	GetStatistics() Statistics
}

// Statistics are a connection's counters since its handshake.
type Statistics struct {
	SmoothedRoundTrip time.Duration
	MinRoundTrip      time.Duration
	BytesSent         uint64
	BytesReceived     uint64
	PacketsSent       uint64
	PacketsReceived   uint64
	PacketsLost       uint64
	// CongestionWindowBytes is the current limit of the data in flight.
	CongestionWindowBytes int
	// StreamLimit is the number of bidirectional streams that the remote side granted in its handshake.
	StreamLimit int64
	// IdleTimeout is the one that the remote side stated in its handshake, or 0 for none.
	IdleTimeout time.Duration
}

// ResetStream cancels both halves of stream, or its only one.
func ResetStream(stream ReceiveStream, code ErrorCode) {
	if sendStream, isBidirectional := stream.(SendStream); isBidirectional {
		sendStream.CancelWrite(code)
	}
	stream.CancelRead(code)
}
