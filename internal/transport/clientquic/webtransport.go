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

// errClosedWithoutCapsule is the cause of a session that the relay has ended with FIN or H3_NO_ERROR.
var errClosedWithoutCapsule = &transport.Error{Code: transport.CodeCancelled, IsSession: true, IsRemote: true}

// webTransportSession is the client's side of a WebTransport session, the only one on its connection.
type webTransportSession struct {
	connection
	session      *webtransport.Session
	groupStreams streamSet
}

func newWebTransportSession(conn *quic.Conn, session *webtransport.Session) *webTransportSession {
	adapter := &webTransportSession{session: session}
	adapter.protocol = session.SessionState().ApplicationProtocol
	adapter.initializeConnection(conn, session.SendDatagram)
	context.AfterFunc(session.Context(), func() {
		adapter.cancelWithCloseError()
		adapter.groupStreams.resetAll()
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
	if cause, isMatch := errors.AsType[*http3.Error](err); isMatch {
		err = s.resolveConnectStreamError(cause)
	}
	s.cancel(translateError(err))
}

// resolveConnectStreamError returns the reason for a session's end without a capsule. The library
// reports every read error of the CONNECT stream as H3_DATAGRAM_ERROR, and keeps only its text.
func (s *webTransportSession) resolveConnectStreamError(cause *http3.Error) error {
	if readError, _, _ := strings.Cut(cause.ErrorMessage, ":"); readError == io.EOF.Error() || readError == http3.ErrCodeNoError.String() {
		return errClosedWithoutCapsule
	}
	CloseHTTP3Connection(s.conn) // A connection that has failed keeps its cause, such as a timeout.
	if err := context.Cause(s.conn.Context()); !isConnectionClose(err) {
		return err
	}
	return cause
}

func isConnectionClose(err error) bool {
	_, isMatch := errors.AsType[*quic.ApplicationError](err)
	return isMatch
}

// translateError reports the end of the session or its connection as the
// session's cause, since an HTTP/3 code is not the application's.
func (s *webTransportSession) translateError(err error) error {
	_, isSessionClosed := errors.AsType[*http3.Error](err)
	if isSessionClosed || isConnectionClose(err) {
		<-s.ctx.Done()
		return context.Cause(s.ctx)
	}
	return translateError(err)
}

func (s *webTransportSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.session.OpenStreamSync(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return wrapStream[webtransport.StreamErrorCode](s, inner), nil
}

// OpenSendStream bypasses the library, whose streams have no priorities, so that frames go after announcements.
func (s *webTransportSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	const sessionID = 0 // The CONNECT request is the connection's first bidirectional stream.
	return webTransportOwner{&s.connection}.openGroupStream(ctx, sessionID, &s.groupStreams)
}

func (s *webTransportSession) AcceptStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.session.AcceptStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return wrapStream[webtransport.StreamErrorCode](s, inner), nil
}

func (s *webTransportSession) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	inner, err := s.session.AcceptUniStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return receiveStream[webtransport.StreamErrorCode]{inner, s}, nil
}

func (s *webTransportSession) Close(code transport.ErrorCode, reason string) {
	_ = s.session.CloseWithError(webtransport.SessionErrorCode(code), reason) // Always returns nil.
	s.cancelWithCloseError()
	<-s.Done() // A client program may exit as soon as Close returns.
}
