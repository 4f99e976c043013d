package driver

import "github.com/relaymesh/relaymesh/internal/transport"

// maxReadBytes is the input of one stream after which other streams have their turn.
const maxReadBytes = 64 << 10

// Reader handles the input of a stream.
type Reader interface {
	// HandleReadable is called when bytes or an error have arrived. It is not repeated for bytes that it leaves unread.
	// The driver keeps reading, so the reader must reset a stream whose next message exceeds its limit.
	HandleReadable(stream *Stream)
}

// ReaderFunc implements Reader.
type ReaderFunc func(stream *Stream)

// HandleReadable calls handle.
func (handle ReaderFunc) HandleReadable(stream *Stream) { handle(stream) }

// DiscardInput consumes all unread bytes of stream.
func DiscardInput(stream *Stream) { stream.Discard(len(stream.input.data)) }

type streamInput struct {
	data               []byte  // The unread bytes, in buffer or else in Loop.inputBuffer.
	buffer             *[]byte // Pooled. It is nil while no byte is left unread.
	err                error
	isClosed, isPaused bool
	// isNew is set while the current reader has not seen data and err.
	isNew, isInHandler bool
}

// SetReader replaces the reader, which is then called for the input that is unread.
func (s *Stream) SetReader(reader Reader) {
	s.reader = reader
	s.repeatInput()
}

// SetPaused stops or resumes the calls of the reader. Meanwhile the input waits in the transport, under flow control.
func (s *Stream) SetPaused(isPaused bool) {
	if s.input.isPaused = isPaused; !isPaused {
		s.repeatInput()
	}
}

func (s *Stream) repeatInput() {
	if s.input.isNew = len(s.input.data) > 0 || s.input.err != nil; !s.input.isInHandler {
		s.queueRead()
	}
}

// Peek returns all unread bytes, which are valid until the handler returns. err is not nil if no more
// will arrive: io.EOF after FIN, a *transport.Error after a reset, or the cause of the session's end.
func (s *Stream) Peek() (data []byte, err error) { return s.input.data, s.input.err }

// Discard consumes the first byteCount unread bytes. It does nothing after CancelRead.
func (s *Stream) Discard(byteCount int) {
	if s.input.isClosed {
		return
	}
	if s.input.data = s.input.data[byteCount:]; !s.input.isInHandler {
		s.retainInput()
	}
}

// CancelRead discards the input, and asks the remote side to stop sending. The reader is not called again.
func (s *Stream) CancelRead(code transport.ErrorCode) {
	in := &s.input
	if in.isClosed {
		return
	}
	if in.isClosed, in.data = true, nil; !in.isInHandler {
		s.retainInput()
	}
	switch {
	case in.err != nil:
	case s.events != nil:
		s.events.CancelRead(code)
	case s.blocking != nil:
		s.blocking.cancelRead(code)
	default: // Without its input it would be opened as a unidirectional stream.
		s.CancelWrite(code)
	}
}

func (s *Stream) receiveInput() (byteCount int) {
	in, l := &s.input, s.session.loop
	if in.isClosed || in.isPaused || s.reader == nil || !s.isOpened {
		return 0
	}
	if in.err == nil {
		if s.events != nil {
			l.inputBuffer, in.err = s.events.Receive(l.inputBuffer[:0], maxReadBytes)
		} else {
			l.inputBuffer, in.err = s.blocking.takeInput(l.inputBuffer[:0])
		}
		if byteCount = len(l.inputBuffer); in.buffer == nil {
			in.data = l.inputBuffer
		} else {
			s.reserveInput(len(in.data) + byteCount)
			in.data = append(in.data, l.inputBuffer...)
		}
		in.isNew = in.isNew || byteCount > 0 || in.err != nil
	}
	in.isInHandler = true
	for in.isNew && s.reader != nil && !in.isClosed && !in.isPaused {
		in.isNew = false
		s.reader.HandleReadable(s)
	}
	if in.isInHandler = false; in.err != nil && !in.isNew && !in.isPaused && s.reader != nil {
		in.data = nil // The reader has seen the end.
	}
	s.retainInput()
	if byteCount == maxReadBytes && in.err == nil {
		s.queueRead()
	}
	return byteCount
}

// retainInput gives the stream a buffer of its own exactly while it has unread bytes.
func (s *Stream) retainInput() {
	switch in := &s.input; {
	case len(in.data) == 0:
		s.replaceInputBuffer(nil)
		in.data = nil
	case in.buffer == nil:
		s.reserveInput(len(in.data))
	}
	s.updateHeldBytes()
}

func (s *Stream) reserveInput(capacity int) {
	if in := &s.input; in.buffer == nil || cap(in.data) < capacity {
		buffer := takeBuffer(capacity)
		in.data = append((*buffer)[:0], in.data...)
		s.replaceInputBuffer(buffer)
	}
}

func (s *Stream) replaceInputBuffer(buffer *[]byte) {
	releaseBuffer(s.input.buffer)
	s.input.buffer = buffer
}
