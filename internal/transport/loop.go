package transport

import "errors"

// MaxMessageBytes is the size limit of a message, including its prefix.
const MaxMessageBytes = 64 << 10

// LoopSession is the non-blocking interface of a peer session, for the handler of
// its endpoint's event loop. No method blocks or runs a callback, so each may be called
// from any goroutine and under any mutex. Callbacks run on the loop goroutine, with no
// transport lock held, and are followed by a call of the handler.
type LoopSession interface {
	// PollStream takes over the unread bytes of stream, which belongs to this session and must not
	// be read again. onReadable is called when bytes or an error have arrived, including those
	// that arrived before this call. It is not repeated for bytes that are left unread.
	PollStream(stream ReceiveStream, onReadable func()) PolledStream
	// QueueStream takes over the writing of stream, which belongs to this session and keeps its
	// priority. onWritable, if not nil, is called when GetUnsentBytes falls below lowWatermarkBytes.
	QueueStream(stream SendStream, lowWatermarkBytes int, onWritable func()) QueuedStream
	// SendMessage copies data, and sends it as a unidirectional stream of its own with PriorityControl.
	// Messages are reliable but unordered. It fails if the peer grants no stream.
	SendMessage(data []byte) error
	// CancelMessages resets the messages that the peer has not acknowledged.
	CancelMessages()
	// SetMessagePrefix passes each incoming unidirectional stream that starts with prefix to onMessage,
	// whole and with the prefix. data is valid during that call. Streams that are reset or exceed
	// MaxMessageBytes are discarded. It is called at most once, before AcceptReceiveStream.
	SetMessagePrefix(prefix []byte, onMessage func(data []byte))
}

// PolledStream is the receiving half of a stream. Peek and Discard belong to the loop goroutine.
type PolledStream interface {
	// Peek returns all unread bytes, which are valid until Discard or until the handler returns.
	// err is not nil if no more will arrive: io.EOF, a reset, or the end of the session.
	Peek() (data []byte, err error)
	// Discard consumes the first byteCount unread bytes, which renews the sender's flow control credit.
	Discard(byteCount int)
	// GetReceivedBytes returns the bytes that were discarded or are unread.
	GetReceivedBytes() uint64
}

// QueuedStream is the sending half of a stream.
type QueuedStream interface {
	// Queue copies data. It has no size limit: the caller applies one with GetUnsentBytes.
	Queue(data []byte) error
	// GetUnsentBytes returns the queued bytes that wait for the congestion window or for flow control credit.
	GetUnsentBytes() int
}

// ErrNoStreamCredit means that the remote side allows no further stream now.
var ErrNoStreamCredit = errors.New("the remote side's stream limit is reached")

// EventSession is the non-blocking interface of a session for an event loop other than that of its endpoint.
// All methods are safe for concurrent use.
type EventSession interface {
	// OpenEventStream fails with ErrNoStreamCredit where Session.OpenStream would block.
	OpenEventStream(isBidirectional bool, priority Priority, observer StreamObserver) (EventStream, error)
	// ObserveStream takes over stream, a Stream, SendStream or ReceiveStream of this session.
	// It does not report the input that has arrived already.
	ObserveStream(stream any, observer StreamObserver) EventStream
	// TakeReceiveStreams fills streams with incoming unidirectional streams, and returns their number.
	// If that is below len(streams), it calls onIncoming once, as it would a StreamObserver, when another has arrived.
	TakeReceiveStreams(streams []ReceiveStream, onIncoming func()) int
}

// StreamObserver is called under a transport lock, so it must neither block nor call the transport.
// The observers of different sessions can be called at the same time.
type StreamObserver interface {
	// NotifyReadable follows new bytes or a read error.
	NotifyReadable()
	// NotifyWritable follows a write error, and the transmission that EventStream.Send has promised to report.
	NotifyWritable()
}

// EventStream is a stream of an EventSession.
type EventStream interface {
	// Receive consumes at most maxBytes and appends them to buffer. err is not nil once no more bytes follow.
	Receive(buffer []byte, maxBytes int) (extended []byte, err error)
	// QueueFrame copies prefix, and keeps payload, which must never change, by reference. Send follows it, and reports any error.
	QueueFrame(prefix, payload []byte)
	// Send copies data, and sends FIN after it if isLast. If isPending, NotifyWritable follows once at most about one
	// packet of the stream is unsent. That is so if needsNotification is set or the session has a backlog of streams.
	Send(data []byte, isLast, needsNotification bool) (isPending bool, err error)
	CancelRead(code ErrorCode)
	CancelWrite(code ErrorCode)
}

// ControlStream is a stream of a client that never blocks, for messages. It reports to a StreamObserver.
type ControlStream interface {
	// Receive is that of EventStream.
	Receive(buffer []byte, maxBytes int) (extended []byte, err error)
	// QueueOutput copies data, which is not empty. If isTracked, NotifyWritable follows once all output so far has been sent, or has failed.
	QueueOutput(data []byte, isTracked bool) error
	CancelRead(code ErrorCode)
	CancelWrite(code ErrorCode)
}

// MaxTryWriteBytes is the most that a TryWriter takes at once.
const MaxTryWriteBytes = 1400

// TryWriter is implemented by a SendStream whose Close never blocks, and which can often take a small write without blocking.
type TryWriter interface {
	// TryWrite copies all of data, or reports false and does nothing.
	TryWrite(data []byte) bool
}

// ErrDatagramTooLarge means that a datagram exceeds DatagramSession.GetMaxDatagramPayload.
var ErrDatagramTooLarge = errors.New("the datagram does not fit a packet of the session")

// DatagramSession is a session with unreliable datagrams. No method blocks, and all are safe for concurrent use.
type DatagramSession interface {
	// GetMaxDatagramPayload returns the limit of SendDatagram in bytes. It is 0 if the remote side takes no datagrams.
	GetMaxDatagramPayload() int
	// SendDatagram copies header and payload into one datagram. That is subject to congestion control,
	// and precedes the streams with PriorityMedia. The oldest unsent datagrams beyond 256 KiB are dropped.
	SendDatagram(header, payload []byte) error
	// SetDatagramHandler passes each further datagram to onDatagram, on the goroutine of the session's event
	// loop and with no transport lock held. onDatagram must not block. data is valid during that call.
	SetDatagramHandler(onDatagram func(data []byte))
}
