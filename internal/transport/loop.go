package transport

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
