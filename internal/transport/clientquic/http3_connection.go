package clientquic

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/quic-go/quicvarint"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// The first varint of a WebTransport stream, which the session ID follows (draft-ietf-webtrans-http3).
const (
	bidirectionalStreamType  = 0x41
	unidirectionalStreamType = 0x54
)

// maxDispatchedStreams bounds the goroutines for the streams of each kind that the session has not taken.
// HTTP/3's control and QPACK streams can occupy three of them.
const maxDispatchedStreams = 32

// HTTP3Connection is the relay's side of an HTTP/3 connection and, after Upgrade, of its only WebTransport
// session. It replaces the server of webtransport-go, which starts a goroutine for each stream that
// the client opens, so that one packet can claim hundreds of megabytes. See journal/client-limits.md.
type HTTP3Connection struct {
	rawSession
	sessionStreams        dispatcher[*quic.Stream]
	sessionReceiveStreams dispatcher[*quic.ReceiveStream]
	openStreams           streamSet
	isUpgraded            atomic.Bool
	isBrowser             bool // Only a browser must send an Origin header.
	connectStream         atomic.Pointer[http3.Stream]
}

// dispatcher passes on the WebTransport streams of one kind.
type dispatcher[Stream any] struct {
	semaphore chan struct{}
	output    chan incomingStream[Stream]
}

type incomingStream[Stream any] struct {
	stream    Stream
	sessionID uint64
}

type peekableStream interface {
	io.Reader
	quicvarint.Peeker
}

// NewHTTP3Connection returns the connection that owns conn.
func NewHTTP3Connection(conn *quic.Conn) *HTTP3Connection {
	c := &HTTP3Connection{sessionStreams: newDispatcher[*quic.Stream](), sessionReceiveStreams: newDispatcher[*quic.ReceiveStream]()}
	c.initializeSession(conn, func(payload []byte) error { return c.connectStream.Load().SendDatagram(payload) }, translateConnectionError)
	return c
}

func newDispatcher[Stream any]() dispatcher[Stream] {
	return dispatcher[Stream]{make(chan struct{}, maxDispatchedStreams), make(chan incomingStream[Stream])}
}

// Serve passes the connection's requests to server, which webtransport.ConfigureHTTP3Server has configured.
// It returns when the session or the connection has ended.
func (c *HTTP3Connection) Serve(server *http3.Server) error {
	inner, err := server.NewRawServerConn(c.conn)
	if err != nil {
		CloseHTTP3Connection(c.conn)
		return err
	}
	go dispatchStreams(c.ctx, c.sessionReceiveStreams, c.takeReceiveStream, unidirectionalStreamType, inner.HandleUnidirectionalStream)
	dispatchStreams(c.ctx, c.sessionStreams, c.takeStream, bidirectionalStreamType, inner.HandleRequestStream)
	return nil
}

func dispatchStreams[Stream peekableStream](
	ctx context.Context, d dispatcher[Stream], take func(context.Context) (Stream, error), webTransportType uint64, handleHTTP3 func(Stream),
) {
	for stream, err := take(ctx); err == nil; stream, err = take(ctx) {
		select {
		case d.semaphore <- struct{}{}:
		case <-ctx.Done():
			return
		}
		go func() {
			defer func() { <-d.semaphore }()
			if streamType, err := quicvarint.Peek(stream); err == nil && streamType != webTransportType {
				handleHTTP3(stream)
				return
			}
			reader := quicvarint.NewReader(stream)
			_, typeErr := quicvarint.Read(reader)
			sessionID, err := quicvarint.Read(reader)
			if errors.Join(typeErr, err) != nil {
				rejectStream(stream, quic.StreamErrorCode(http3.ErrCodeRequestIncomplete))
				return
			}
			select {
			case d.output <- incomingStream[Stream]{stream, sessionID}:
			case <-ctx.Done():
			}
		}()
	}
}

func rejectStream(stream any, code quic.StreamErrorCode) {
	if bidirectional, isMatch := stream.(*quic.Stream); isMatch {
		bidirectional.CancelWrite(code)
	}
	stream.(interface{ CancelRead(quic.StreamErrorCode) }).CancelRead(code)
}

func acceptSessionStream[Stream any](ctx context.Context, c *HTTP3Connection, d dispatcher[Stream]) (none Stream, _ error) {
	for {
		select {
		case next := <-d.output:
			if next.sessionID == c.getSessionID() {
				return next.stream, nil
			}
			rejectStream(next.stream, webtransport.WTBufferedStreamRejectedErrorCode)
		case <-ctx.Done():
			return none, c.getStreamOwner().translateError(ctx.Err())
		case <-c.ctx.Done():
			return none, context.Cause(c.ctx)
		}
	}
}

// AcceptStream implements transport.Session.
func (c *HTTP3Connection) AcceptStream(ctx context.Context) (transport.Stream, error) {
	inner, err := acceptSessionStream(ctx, c, c.sessionStreams)
	if err != nil {
		return nil, err
	}
	return stream[quic.StreamErrorCode]{c.wrapSendHalf(inner), c.wrapReceiveHalf(inner)}, nil
}

// AcceptReceiveStream implements transport.Session.
func (c *HTTP3Connection) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	inner, err := acceptSessionStream(ctx, c, c.sessionReceiveStreams)
	if err != nil {
		return nil, err
	}
	return c.wrapReceiveHalf(inner), nil
}

// OpenStream implements transport.Session.
func (c *HTTP3Connection) OpenStream(ctx context.Context) (transport.Stream, error) {
	inner, err := openSessionStream(ctx, c.getStreamOwner(), c.getSessionID(), c.conn.OpenStreamSync, bidirectionalStreamType)
	if err != nil {
		return nil, err
	}
	return stream[quic.StreamErrorCode]{c.wrapSendHalf(inner), c.wrapReceiveHalf(inner)}, nil
}

// OpenSendStream implements transport.Session.
func (c *HTTP3Connection) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	return c.getStreamOwner().openGroupStream(ctx, c.getSessionID(), &c.openStreams)
}

func (c webTransportOwner) openGroupStream(ctx context.Context, sessionID uint64, openStreams *streamSet) (transport.SendStream, error) {
	inner, err := openSessionStream(ctx, c, sessionID, c.conn.OpenUniStreamSync, unidirectionalStreamType)
	if err != nil {
		return nil, err
	}
	openStreams.addHalf(sendHalf{inner})
	return c.newGroupStream(inner, c), nil
}

func openSessionStream[Stream interface {
	io.Writer
	SetReliableBoundary()
}](ctx context.Context, c webTransportOwner, sessionID uint64, open func(context.Context) (Stream, error), streamType uint64) (Stream, error) {
	stream, err := open(ctx)
	if err == nil {
		// quic-go buffers so short a write. A reset delivers it, so that the client can attribute the stream.
		_, err = stream.Write(quicvarint.Append(quicvarint.Append(make([]byte, 0, 8), streamType), sessionID))
		stream.SetReliableBoundary()
	}
	return stream, c.translateError(err)
}

// GetBacklog implements Session.
func (c *HTTP3Connection) GetBacklog() (streamCount int, unreadBytes int64) {
	const goroutineStreams = 8 // A goroutine takes as much memory as so many streams.
	streamCount, unreadBytes = c.rawSession.GetBacklog()
	return streamCount + goroutineStreams*(len(c.sessionStreams.semaphore)+len(c.sessionReceiveStreams.semaphore)), unreadBytes
}
