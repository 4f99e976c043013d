package clientlisten

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/memoryguard"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

const (
	maxPendingHeaders = 64
	// maxRequestRatePerCore, per second, applies to the requests beyond each session's freeRequestLimit.
	maxRequestRatePerCore = 20_000
)

var freeRequestLimit = quicloop.RateLimit{Interval: time.Second / 4, BurstCount: 16}

// Transport is the relay's side of a session.
type Transport interface {
	transport.ClientSession
	// Done is closed once the connection is closed, at most a second after the session has ended.
	Done() <-chan struct{}
	// GetBacklog returns the streams that wait to be accepted, and the received data that has not been read.
	GetBacklog() (streamCount int, unreadBytes int64)
	// ObserveControlStream takes over stream, on which no call may be in progress. It does not report the input that has arrived already.
	ObserveControlStream(stream transport.ReceiveStream, observer transport.StreamObserver) transport.ControlStream
}

// Session is an authenticated session.
type Session struct {
	Transport
	// Conn is the same session if an event loop serves it, and otherwise nil.
	Conn           *quicloop.ClientConn
	IsWebTransport bool
	// RequestsTimestamps is set if the URL of WebTransport or WebSocket has timestamps=1.
	RequestsTimestamps bool
	// Setup is the result of Options.ReadSetup, or nil if that was not called.
	Setup any
	// Quota is closed when the session ends.
	Quota *quota.Session
	// PendingHeaders and PendingGroups are semaphores for the accepted requests and groups whose header has not been handled.
	PendingHeaders, PendingGroups chan struct{}
	// LargeWriteCount is the number of large outputs of announcements that are being written.
	LargeWriteCount atomic.Int32

	isOverRate   bool
	freeRequests quicloop.TokenBucket
	startTime    time.Time
	host         string // See identifyHost.
	memoryGuard  *memoryguard.Guard
	// predecessorChecks has a *sync.Once for each quota.Resource.
	predecessorChecks sync.Map
	credentialIndex   int // In Listener.sessionsByCredential.
	listener          *Listener
	tcp               *tcpMonitor // Nil unless the session is a WebSocket.
}

// AcceptStream takes one caller at a time. It applies the limits of admitRequest.
func (s *Session) AcceptStream(ctx context.Context) (transport.Stream, error) {
	return s.admitRequest(ctx, s.Transport.AcceptStream)
}

// PollRequest is AcceptStream for a session with a Conn, but blocks only while a limit applies. Without a
// request it returns io.EOF, and calls onIncoming as quicloop.Conn.PollIncomingStream does.
func (s *Session) PollRequest(ctx context.Context, onIncoming func()) (transport.Stream, error) {
	return s.admitRequest(ctx, func(context.Context) (transport.Stream, error) {
		if stream := s.Conn.PollIncomingStream(quic.Bidirectional, onIncoming); stream != nil {
			return stream, nil
		}
		return nil, io.EOF
	})
}

// admitRequest returns no request while memory is exhausted, since a backlog of them could claim the rest.
// On an event loop, a request beyond freeRequestLimit makes the next one wait for the relay's rate.
func (s *Session) admitRequest(ctx context.Context, accept func(context.Context) (transport.Stream, error)) (transport.Stream, error) {
	if s.isOverRate {
		if err := s.listener.requestRate.Wait(ctx); err != nil {
			return nil, err
		}
	}
	s.isOverRate = false // After an error of accept, the next caller may already be running.
	stream, err := accept(ctx)
	if err == nil {
		s.isOverRate = s.Conn != nil && !s.freeRequests.TakeToken(time.Since(s.startTime), freeRequestLimit)
		s.memoryGuard.WaitForMemory(s.Context())
	}
	return stream, err
}

// identifyHost returns the IPv4 address or the IPv6 prefix of remoteAddress, which has the form IP:PORT.
func identifyHost(remoteAddress string) string {
	address := netip.MustParseAddrPort(remoteAddress).Addr().Unmap()
	if address.Is4() {
		return address.String()
	}
	return transport.GetHostPrefix(address).String()
}

// reserveSession counts a new session of credential, which is empty for an anonymous client, unless authenticationErr
// is non-nil or a limit is reached. After a nil error the caller calls deliverSession or closes the result.
func (l *Listener) reserveSession(remoteAddress, credential string, authenticationErr error) (*quota.Session, error) {
	if err := l.checkCordon(remoteAddress); err != nil {
		return nil, err
	}
	if authenticationErr != nil {
		l.recordRefusal(remoteAddress, quota.ReasonUnauthorized, authenticationErr)
		return nil, authenticationErr
	}
	if credential == "" && !l.options.IsDev { // All clients of a development relay are on one host.
		credential = "host " + identifyHost(remoteAddress)
	}
	account, refusal := l.openAccount(credential, identifyHost(remoteAddress))
	if refusal != nil {
		l.recordRefusal(remoteAddress, refusal.Reason, refusal)
		return nil, refusal
	}
	return account, nil
}

func (l *Listener) recordRefusal(remoteAddress string, reason quota.Reason, err error) {
	if l.options.Ledger.CountRefusal(reason) {
		l.options.Logger.Warn("client refused", "address", remoteAddress, "reason", reason, "error", err)
	}
}

func isLimitError(err error) bool {
	_, isRefusal := errors.AsType[*quota.Refusal](err)
	return isRefusal
}

// deliverSession blocks until Accept has taken session, it has ended, or the listener has stopped.
func (l *Listener) deliverSession(session *Session, grant auth.Grant) {
	session.PendingHeaders, session.memoryGuard = make(chan struct{}, maxPendingHeaders), l.memoryGuard
	session.PendingGroups = make(chan struct{}, maxPendingHeaders)
	session.listener, session.host = l, identifyHost(session.GetRemoteAddress().String())
	l.mutex.Lock()
	l.sessions[session], session.startTime = struct{}{}, time.Now()
	l.sessionsByCredential.addSession(session)
	l.mutex.Unlock()
	if session.Conn != nil {
		l.loopSessionCount.Add(1)
	}
	context.AfterFunc(session.Context(), func() {
		if session.Conn != nil {
			l.loopSessionCount.Add(-1)
		}
		session.Quota.Close()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.sessions, session)
		l.sessionsByCredential.removeSession(session)
	})
	if session.Quota.IsExcess() {
		go l.confirmAccount(session)
	}
	grant.ScheduleExpiry(session.Context(), func() { session.Close(transport.CodeUnauthorized, "the credentials have expired") })
	select {
	case l.accepted <- acceptedSession{session, grant}:
	case <-session.Context().Done():
	case <-l.acceptContext.Done():
		closeForShutdown(session)
	}
}
