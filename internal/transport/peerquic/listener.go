package peerquic

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// maxPendingCount bounds each of the listener's three lists.
const maxPendingCount = 512

var errHandshakeEvicted = errors.New("too many handshakes are in progress")

// listener is the state of incoming sessions before Accept returns them.
type listener struct {
	// firstDatagrams wait for their TLS work, of which an iteration does one.
	firstDatagrams []udploop.Message
	handshakes     []*session // Oldest first.
	unaccepted     []*session
	hasSession     condition
}

// Accept returns the next session that a peer dialed. It logs and skips refused
// peers, and fails only when ctx is done or the endpoint is closed.
func (e *Endpoint) Accept(ctx context.Context) (transport.PeerSession, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for l := &e.listener; !e.isClosed; {
		if len(l.unaccepted) > 0 {
			s := l.unaccepted[0]
			l.unaccepted = slices.Delete(l.unaccepted, 0, 1)
			return s, nil
		}
		if err := e.waitLocked(ctx, &l.hasSession); err != nil {
			return nil, err
		}
	}
	return nil, net.ErrClosed
}

// findHandshake returns the session that an Initial packet with the dialer's choice of connectionID belongs to, or nil.
func (l *listener) findHandshake(connectionID []byte) *session {
	for _, s := range l.handshakes {
		if bytes.Equal(s.firstDestinationID, connectionID) {
			return s
		}
	}
	return nil
}

func (e *Endpoint) handleFirstDatagramLocked(now time.Duration, header *quic.Header, datagram []byte, path udploop.Path) {
	l := &e.listener
	if s := l.findHandshake(header.DestinationID); s != nil {
		s.handleDatagramLocked(now, datagram, path)
	} else if s := e.sessions.findSession(header.SourceID); s != nil && s.isDialer && !s.connection.IsEstablished() {
		s.connection.Abort(errOwnAddress)
		s.activateLocked()
	} else if len(l.firstDatagrams) < maxPendingCount && len(datagram) <= 2*quic.MaxDatagramBytes {
		l.firstDatagrams = append(l.firstDatagrams, udploop.Message{Path: path, Data: bytes.Clone(datagram)})
	}
}

func (e *Endpoint) startNextHandshakeLocked(now time.Duration) {
	l := &e.listener
	if len(l.firstDatagrams) == 0 || e.isClosed {
		return
	}
	first := l.firstDatagrams[0]
	l.firstDatagrams = slices.Delete(l.firstDatagrams, 0, 1)
	header, _ := quic.ParseHeader(first.Data)
	if s := l.findHandshake(header.DestinationID); s != nil {
		s.handleDatagramLocked(now, first.Data, first.Path)
		return
	}
	connection := quic.Accept(now, &e.config, first.Data, first.Remote)
	if connection == nil {
		return
	}
	if len(l.handshakes) == maxPendingCount {
		oldest := l.handshakes[0]
		oldest.connection.Abort(errHandshakeEvicted)
		oldest.activateLocked()
		oldest.publishStateLocked()
	}
	s := e.addSessionLocked(connection, false)
	s.localHost, s.firstDestinationID = first.Local, bytes.Clone(header.DestinationID)
	l.handshakes = append(l.handshakes, s)
}

// finishIncomingHandshakeLocked is called once s is established, or has ended before that.
func (e *Endpoint) finishIncomingHandshakeLocked(s *session) {
	l := &e.listener
	l.handshakes = slices.DeleteFunc(l.handshakes, func(other *session) bool { return other == s })
	failure, isFailure := errors.AsType[*quic.TransportError](s.connection.GetError())
	switch {
	case s.identityError != nil:
		e.logRefusalLocked(s, s.identityError)
		s.closeLocked(transport.CodeDuplicate, s.identityError.Error())
	case isFailure && failure.IsAlert() && !failure.IsRemote:
		e.logRefusalLocked(s, failure)
	case !s.connection.IsEstablished():
	case len(l.unaccepted) == maxPendingCount:
		s.closeLocked(transport.CodeLimitExceeded, "too many sessions wait to be accepted")
	default:
		l.unaccepted = append(l.unaccepted, s)
		l.hasSession.notifyAll()
	}
}

func (e *Endpoint) logRefusalLocked(s *session, err error) {
	if address := s.connection.GetRemoteAddress(); e.logLimiter.Allow() {
		go e.logger.Warn("refused a peer", "address", address.String(), "error", err)
	}
}
