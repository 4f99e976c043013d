package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// streamHandler is the part of serving a session that differs between peers and clients.
type streamHandler interface {
	// handleAnnounceRequest and handleSubscribe take over the stream. While they
	// block, it counts against pendingHeaders.
	handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest)
	handleSubscribe(stream transport.Stream, request v1.Subscribe)
	// readClientRequest serves a further type of bidirectional stream, or reports false.
	readClientRequest(stream transport.Stream, streamType uint64) (isKnown bool, err error)
	getVersion() v1.Version
	receiveStreamHandler
}

type receiveStreamHandler interface {
	// readReceiveStream reads the header of a unidirectional stream after its type.
	// It returns the function that reads the rest, or nil to refuse the stream.
	readReceiveStream(stream transport.ReceiveStream, streamType uint64) (readBody func())
}

// endpoint is the remote side of a session, a peer or a client. The core knows
// it as the owner of a link or of a publisher.
type endpoint struct {
	relay   *Relay
	session transport.Session
	version v1.Version // v1.Lite04 for a peer.
	// media is nil for a peer until its capabilities have arrived, and for a client until it needs one.
	media *mediaSession
	// owningClient is nil for a peer.
	owningClient *client
	// peerName is empty for a client.
	peerName string
	// pendingHeaders is a semaphore for the streams whose header has not arrived.
	// While it is full no stream is accepted, which bounds their goroutines.
	pendingHeaders chan struct{}
	// pendingGroups is the same for a client's groups, which must not wait for the admission of its requests.
	pendingGroups chan struct{}
	// requestTurns is nil for a peer, whose requests never wait for those of clients.
	requestTurns chan struct{}
	// activeCount is the number of Active messages on a client's announce stream. It is guarded by Relay.mutex.
	activeCount uint64
}

func (e *endpoint) getVersion() v1.Version { return e.version }

func (*endpoint) readClientRequest(transport.Stream, uint64) (isKnown bool, err error) {
	return false, nil
}

// acceptStreams serves bidirectional streams until the session ends.
func (e *endpoint) acceptStreams(handler streamHandler, first transport.Stream) {
	e.acceptStreamsFrom(e.session.AcceptStream, func(stream transport.Stream) { serveLiteRequest(handler, stream) }, first)
}

func (e *endpoint) acceptStreamsFrom(accept func(context.Context) (transport.Stream, error), serveRequest func(transport.Stream), first transport.Stream) {
	acceptEach(e, accept, e.pendingHeaders, e.requestTurns, first, func(stream transport.Stream) func() {
		serveRequest(stream)
		return nil
	})
}

func serveLiteRequest(handler streamHandler, stream transport.Stream) {
	streamType, err := v1.ReadVarint(stream)
	serveTypedRequest(handler, stream, streamType, err)
}

// serveTypedRequest takes the results of reading the type of stream.
func serveTypedRequest(handler streamHandler, stream transport.Stream, streamType uint64, typeErr error) {
	if typeErr != nil {
		transport.ResetStream(stream, transport.CodeCancelled)
	} else if err := readRequest(handler, stream, streamType); err != nil {
		transport.ResetStream(stream, getErrorCode(err))
	}
}

// acceptReceiveStreams serves unidirectional streams until the session ends.
func (e *endpoint) acceptReceiveStreams(handler receiveStreamHandler) {
	e.acceptReceiveStreamsUntil(e.session.Context(), handler)
}

func (e *endpoint) acceptReceiveStreamsUntil(ctx context.Context, handler receiveStreamHandler) {
	accept := func(context.Context) (transport.ReceiveStream, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return e.session.AcceptReceiveStream(ctx)
	}
	acceptEach(e, accept, cmp.Or(e.pendingGroups, e.pendingHeaders), nil, nil, func(stream transport.ReceiveStream) (readBody func()) {
		if streamType, err := v1.ReadVarint(stream); err == nil {
			readBody = handler.readReceiveStream(stream, streamType)
		} else {
			e.reportHeaderFailure(err)
		}
		if readBody == nil {
			stream.CancelRead(transport.CodeCancelled)
		}
		return readBody
	})
}

// acceptEach starts a goroutine for first, unless it is nil, and for each accepted
// stream. It calls readHeader, and then the function that readHeader returns, if any.
func acceptEach[Stream transport.ReceiveStream](
	e *endpoint, accept func(context.Context) (Stream, error), pendingHeaders, turns chan struct{}, first Stream,
	readHeader func(Stream) func(),
) {
	ctx := e.session.Context()
	serveStream := func(stream Stream) {
		_ = stream.SetReadDeadline(time.Now().Add(e.relay.stallTimeout))
		readBody := readHeader(stream)
		<-pendingHeaders
		if readBody != nil {
			clearReadDeadline(stream)
			readBody()
		}
	}
	var err error
	stream := first
	if any(stream) == nil {
		stream, err = accept(ctx)
	}
	for yielder := (driver.Yielder{Turns: turns}); err == nil; stream, err = accept(ctx) {
		select {
		case pendingHeaders <- struct{}{}:
			go serveStream(stream)
			yielder.CountStream()
		case <-ctx.Done():
			return
		}
	}
}

// readRequest reads the first message of a bidirectional stream and dispatches it.
func readRequest(handler streamHandler, stream transport.Stream, streamType uint64) error {
	switch streamType {
	case v1.StreamAnnounce:
		request, err := v1.ReadMessage(stream, handler.getVersion().ParseAnnounceRequest)
		if err != nil {
			return err
		}
		clearReadDeadline(stream)
		handler.handleAnnounceRequest(stream, request)
	case v1.StreamSubscribe:
		request, err := v1.ReadMessage(stream, handler.getVersion().ParseSubscribe)
		if err != nil {
			return err
		}
		clearReadDeadline(stream)
		handler.handleSubscribe(stream, request)
	case v1.StreamGoaway: // The relay follows no redirection.
		stream.CancelRead(transport.CodeCancelled)
		return stream.Close()
	default:
		if isKnown, err := handler.readClientRequest(stream, streamType); isKnown {
			return err
		}
		transport.ResetStream(stream, transport.CodeCancelled)
	}
	return nil
}

// readGroupHeader returns the function that forwards a group stream, or nil if its header is invalid.
func (e *endpoint) readGroupHeader(stream transport.ReceiveStream) (header v1.Group, readBody func()) {
	header, err := v1.ReadMessage(stream, e.version.ParseGroup)
	if err != nil {
		e.reportHeaderFailure(err)
		return header, nil
	}
	return header, func() { e.media.ServeGroup(stream, header) }
}

func (e *endpoint) reportHeaderFailure(err error) {
	e.relay.mutex.Lock()
	defer e.relay.mutex.Unlock()
	if e.media != nil {
		e.media.ReportHeaderFailure(err)
	}
}

func (e *endpoint) closeWithError(err error) {
	e.session.Close(getErrorCode(err), err.Error())
}

func clearReadDeadline(stream transport.ReceiveStream) {
	_ = stream.SetReadDeadline(time.Time{}) // It fails only on a stream whose reads fail too.
}

var (
	errStalled         = link.ErrStalled
	errDuplicateActive = errors.New("duplicate Active")
)

// getErrorCode returns the code that tells the remote side about err.
func getErrorCode(err error) transport.ErrorCode {
	switch {
	case errors.Is(err, errStalled):
		return transport.CodeReaderTooSlow
	case errors.Is(err, errDuplicateActive):
		return transport.CodeDuplicate
	case errors.Is(err, v1.ErrNameLimit):
		return transport.CodeLimitExceeded
	case errors.Is(err, v1.ErrMalformed), errors.Is(err, field.ErrMalformed), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, errMessageTooLarge):
		return transport.CodeDecodingFailed
	case isTimeout(err):
		return transport.CodeTimeout
	}
	return transport.CodeProtocolViolation
}

func isTimeout(err error) bool {
	var timeout interface{ Timeout() bool }
	return errors.As(err, &timeout) && timeout.Timeout()
}
