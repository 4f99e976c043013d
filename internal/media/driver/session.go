package driver

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Protocol is what a session speaks: the record encoding or an adapter. Its methods run on the loop.
type Protocol interface {
	// HandleSubscribe takes over a subscribe stream after its SUBSCRIBE. It sets the stream's handler or resets it.
	HandleSubscribe(stream *Stream, request v1.Subscribe)
	// HandleGroup does the same for a group stream after its GROUP message.
	HandleGroup(stream *Stream, header v1.Group)
	// HandleHeaderFailure is called instead if a unidirectional stream has failed before the end of its GROUP message.
	HandleHeaderFailure(err error)
	// HandleClose follows the end of the session. No handler of its streams or flows is called afterwards.
	HandleClose(cause error)
}

// SessionConfig describes the remote side of a Session.
type SessionConfig struct {
	// IsClient is set at a relay for the session of a client. When CPU time is short, the
	// flows of clients are served from the oldest to the newest, and only they are shed for that.
	IsClient bool
	// Tenant groups the sessions of clients for Loop.LimitHeldBytes.
	Tenant string
	// HeaderReader, if set, is the first reader of each unidirectional stream of AcceptGroups, in place of that of moq-lite-04.
	HeaderReader Reader
	// GetByteCounter, if set, returns the counter for the payloads that a new flow passes to the transport.
	GetByteCounter func(broadcast string) *atomic.Uint64
}

// Session gives a loop the media streams of one transport session. It needs no closing.
type Session struct {
	loop      *Loop
	config    SessionConfig
	transport transport.Session
	events    transport.EventSession // Nil if the transport only has blocking calls.

	protocol     Protocol
	priorities   PriorityScope
	backlog      backlogSlot
	heldBytes    int
	payloadBytes int            // Of its queuedPayloads.
	waitingFlows queue[*Flow]   // See Flow.AwaitPayloadSpace.
	acceptor     *groupAcceptor // Nil until AcceptGroups has run on an EventSession.
	isClosed     bool
}

// Attach returns the loop's side of session. newProtocol runs on the loop, before any
// stream of the session is handled. Attach is safe for concurrent use, and does not wait.
func (l *Loop) Attach(session transport.Session, config SessionConfig, newProtocol func(*Session) Protocol) *Session {
	if config.HeaderReader == nil {
		config.HeaderReader = GroupHeaderReader{}
	}
	s := &Session{loop: l, config: config, transport: session}
	s.events, _ = session.(transport.EventSession)
	l.Post(func() { s.protocol = newProtocol(s) })
	context.AfterFunc(session.Context(), func() { l.Post(s.handleTransportEnd) })
	return s
}

// GetProtocol returns the result of the newProtocol of Loop.Attach.
func (s *Session) GetProtocol() Protocol { return s.protocol }

// GetLoop is safe for concurrent use.
func (s *Session) GetLoop() *Loop { return s.loop }

// GetTransport is safe for concurrent use. The loop must not make calls that block on the result.
func (s *Session) GetTransport() transport.Session { return s.transport }

// Close closes the transport session. It is safe for concurrent use.
func (s *Session) Close(code transport.ErrorCode, reason string) { go s.transport.Close(code, reason) }

// IsClosed reports whether the session has ended or is aborted.
func (s *Session) IsClosed() bool { return s.isClosed }

// Abort is Close, and discards the session's further input and output at once.
func (s *Session) Abort(code transport.ErrorCode, reason string) {
	if !s.isClosed {
		s.Close(code, reason)
		s.markClosed()
	}
}

func (s *Session) markClosed() {
	s.AddHeldBytes(-s.heldBytes)
	s.isClosed = true
}

// handleTransportEnd first passes on the groups that have arrived together with a client's close. The transport does not report those.
func (s *Session) handleTransportEnd() {
	closure, hasCode := errors.AsType[*transport.Error](context.Cause(s.transport.Context()))
	if s.acceptor == nil || s.isClosed || !s.config.IsClient || !hasCode || !closure.IsRemote {
		s.handleClose()
		return
	}
	for hasMore := true; hasMore; {
		hasMore = s.acceptor.acceptBatch()
	}
	s.loop.events.pushItems(event{run: s.handleClose})
}

func (s *Session) handleClose() {
	s.markClosed()
	s.protocol.HandleClose(context.Cause(s.transport.Context()))
}

// AddSubscribe passes a subscribe stream to the Protocol, unless the session has ended. The caller
// has read its type and request, and nothing more. It is safe for concurrent use, and does not wait.
func (s *Session) AddSubscribe(incoming transport.Stream, request v1.Subscribe) {
	s.AddRequest(incoming, func(stream *Stream) { s.protocol.HandleSubscribe(stream, request) })
}

// AddRequest is AddSubscribe for any bidirectional stream. handle runs on the loop.
func (s *Session) AddRequest(incoming transport.Stream, handle func(*Stream)) {
	stream := s.adoptStream(incoming, incoming, handle)
	if s.loop.interruptWait(); s.events == nil {
		go stream.blocking.readInput(incoming, minControlReadBytes)
	}
}

// ServeGroup is AddSubscribe for a group stream. On a blocking transport it reads the stream to its end.
func (s *Session) ServeGroup(incoming transport.ReceiveStream, header v1.Group) {
	s.ServeReceiveStream(incoming, func(stream *Stream) { s.protocol.HandleGroup(stream, header) })
}

// ServeReceiveStream is ServeGroup for any unidirectional stream. handle runs on the loop.
func (s *Session) ServeReceiveStream(incoming transport.ReceiveStream, handle func(*Stream)) {
	stream := s.adoptStream(incoming, nil, handle)
	if s.events == nil {
		stream.blocking.readInput(incoming, minGroupReadBytes)
	}
}

// ReportHeaderFailure replaces ServeGroup for a stream whose header could not be read. It is safe for concurrent use.
func (s *Session) ReportHeaderFailure(err error) {
	s.loop.Post(func() {
		if !s.isClosed {
			s.protocol.HandleHeaderFailure(err)
		}
	})
}

// adoptStream calls handle on the loop, before any signal of the stream. output is nil for a unidirectional stream.
func (s *Session) adoptStream(input transport.ReceiveStream, output transport.SendStream, handle func(*Stream)) *Stream {
	stream := &Stream{session: s, isOpened: true, isIncomingGroup: output == nil, signals: signalReadable}
	stream.output.isClosed = output == nil
	if s.events != nil {
		stream.events = s.events.ObserveStream(input, (*streamObserver)(stream))
	} else {
		stream.blocking = &blockingStream{stream: stream, receiver: input, sender: output}
	}
	s.loop.postInput(func() {
		if !s.isClosed {
			handle(stream)
		}
		stream.handleSignals()
	})
	return stream
}

// AcceptGroups passes all further unidirectional streams to the Protocol. A caller that has streams of
// its own accepts them itself and calls ServeGroup. It is safe for concurrent use, and does not wait.
func (s *Session) AcceptGroups() {
	if s.events != nil {
		a := &groupAcceptor{session: s}
		acceptGroups := a.acceptGroups
		a.requestCall = func() { s.loop.postInput(acceptGroups) }
		a.requestCall()
		return
	}
	go func() {
		for yielder := (Yielder{}); ; yielder.CountStream() {
			incoming, err := s.transport.AcceptReceiveStream(context.Background())
			if err != nil {
				return
			}
			stream := s.adoptStream(incoming, nil, func(stream *Stream) { stream.reader = s.config.HeaderReader })
			go stream.blocking.readInput(incoming, minGroupReadBytes)
		}
	}()
}

// groupAcceptor accepts the unidirectional streams of a transport.EventSession.
type groupAcceptor struct {
	session     *Session
	requestCall func()
}

func (a *groupAcceptor) acceptGroups() {
	if a.session.acceptor = a; a.acceptBatch() {
		a.session.loop.Post(a.acceptGroups)
	}
}

// acceptBatch reports whether further streams may be waiting.
func (a *groupAcceptor) acceptBatch() bool {
	s, batch := a.session, a.session.loop.acceptedStreams[:]
	count := s.events.TakeReceiveStreams(batch, a.requestCall)
	for _, incoming := range batch[:count] {
		stream := &Stream{session: s, isOpened: true, isIncomingGroup: true, signals: signalReadable, reader: s.config.HeaderReader}
		stream.output.isClosed = true
		stream.events = s.events.ObserveStream(incoming, (*streamObserver)(stream))
		s.loop.events.pushItems(event{stream: stream})
	}
	clear(batch[:count])
	return count == len(batch)
}

// GroupHeaderReader reads a unidirectional stream of moq-lite up to the end of its GROUP message.
type GroupHeaderReader struct{ Version v1.Version }

// HandleReadable implements Reader.
func (r GroupHeaderReader) HandleReadable(stream *Stream) {
	data, readErr := stream.Peek()
	var header v1.Group
	var headerBytes int
	streamType, typeBytes, err := v1.ParseVarint(data)
	if err == nil {
		headerBytes, err = r.Version.ParseGroup(data[typeBytes:], &header)
	}
	switch {
	case streamType == v1.StreamSetup && r.Version > v1.Lite04:
		stream.session.Abort(transport.CodeDecodingFailed, v1.ErrSecondSetup.Error())
	case streamType != v1.StreamGroup:
		stream.Reset(transport.CodeCancelled)
	case err == nil:
		stream.Discard(typeBytes + headerBytes)
		stream.reader = nil
		stream.session.protocol.HandleGroup(stream, header)
	case readErr != nil || !errors.Is(err, v1.ErrIncomplete):
		stream.Reset(transport.CodeDecodingFailed)
		stream.session.protocol.HandleHeaderFailure(cmp.Or(readErr, err))
	}
}

// OpenStream returns a bidirectional stream, which is opened at its first write and once the remote side has granted it.
// Its output precedes that of all flows.
func (s *Session) OpenStream(priority transport.Priority, reader Reader) *Stream {
	stream := s.newOutgoingStream(priority)
	stream.reader, stream.input.isClosed = reader, false
	return stream
}

// OpenSendStream is OpenStream for a unidirectional stream.
func (s *Session) OpenSendStream(priority transport.Priority) *Stream {
	return s.newOutgoingStream(priority)
}

func (s *Session) newOutgoingStream(priority transport.Priority) *Stream {
	stream := &Stream{session: s}
	stream.output.priority, stream.input.isClosed = priority, true
	return stream
}
