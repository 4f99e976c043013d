package clientquic

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// closeLinger is how long the remote side has to receive a WebTransport session's
// close code, which travels on a stream that closing the connection would discard.
const closeLinger = time.Second

type webTransportSession struct {
	connection
	session *webtransport.Session
}

// NewWebTransportSession returns the adapter of session, the only session on
// conn. It closes conn after the session has ended.
func NewWebTransportSession(conn *quic.Conn, session *webtransport.Session) Session {
	return newWebTransportSession(conn, session)
}

func newWebTransportSession(conn *quic.Conn, session *webtransport.Session) *webTransportSession {
	adapter := &webTransportSession{session: session}
	adapter.initialize(conn, session.SendDatagram)
	context.AfterFunc(session.Context(), func() {
		adapter.cancelWithCloseError()
		if cause, hasCode := errors.AsType[*transport.Error](context.Cause(adapter.ctx)); hasCode && !cause.IsRemote {
			select {
			case <-adapter.Done():
			case <-time.After(closeLinger):
			}
		}
		CloseHTTP3Connection(conn)
	})
	return adapter
}

// CloseHTTP3Connection closes conn without an error.
func CloseHTTP3Connection(conn *quic.Conn) {
	_ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "") // Always returns nil.
}

// cancelWithCloseError requires that the session has ended. The library's
// context has no cause, but opening a stream returns the close error.
func (s *webTransportSession) cancelWithCloseError() {
	_, err := s.session.OpenUniStream()
	if isCloseWithoutCapsule(err) {
		err = &transport.Error{Code: transport.CodeCancelled, IsSession: true, IsRemote: true}
	}
	s.cancel(translateError(err))
}

// isCloseWithoutCapsule reports whether the remote side ended the CONNECT stream with FIN or
// H3_NO_ERROR, which means code 0. The library keeps only the text of that stream's read error.
func isCloseWithoutCapsule(err error) bool {
	cause, isMatch := errors.AsType[*http3.Error](err)
	if !isMatch {
		return false
	}
	readError, _, _ := strings.Cut(cause.ErrorMessage, ":")
	return readError == io.EOF.Error() || readError == http3.ErrCodeNoError.String()
}

// webTransportStream reports the end of its connection as that of its session, since an HTTP/3 code is not the application's.
type webTransportStream struct {
	*webtransport.Stream
	sessionContext context.Context
}

func (s webTransportStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Stream.Read(buffer)
	_, isConnectionClosed := errors.AsType[*quic.ApplicationError](err)
	if isConnectionClosed || isCloseWithoutCapsule(err) {
		<-s.sessionContext.Done()
		err = context.Cause(s.sessionContext)
	}
	return byteCount, err
}

func (s *webTransportSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.session.OpenStreamSync(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	return wrapStream[webtransport.StreamErrorCode](webTransportStream{inner, s.ctx}), nil
}

func (s *webTransportSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	inner, err := s.session.OpenUniStreamSync(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	return sendStream[webtransport.StreamErrorCode]{inner}, nil
}

func (s *webTransportSession) AcceptStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.session.AcceptStream(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	return wrapStream[webtransport.StreamErrorCode](webTransportStream{inner, s.ctx}), nil
}

func (s *webTransportSession) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	inner, err := s.session.AcceptUniStream(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	return receiveStream[webtransport.StreamErrorCode]{inner}, nil
}

func (s *webTransportSession) Close(code transport.ErrorCode, reason string) {
	_ = s.session.CloseWithError(webtransport.SessionErrorCode(code), reason) // Always returns nil.
	s.cancelWithCloseError()
}

// dialedWebTransportSession lets a client program exit as soon as Close returns.
type dialedWebTransportSession struct{ *webTransportSession }

func (s dialedWebTransportSession) Close(code transport.ErrorCode, reason string) {
	s.webTransportSession.Close(code, reason)
	<-s.Done()
}
