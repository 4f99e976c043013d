package peerquic

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

const (
	// maxPendingCount bounds the waiting datagrams, the handshakes and the unaccepted sessions.
	maxPendingCount = 512
	// maxFailedCount bounds the failed handshakes that stay to repeat their CONNECTION_CLOSE.
	maxFailedCount = 64
	// maxDatagramsPerDial bounds the waiting datagrams with one destination ID.
	maxDatagramsPerDial = 8
	// An iteration starts one handshake. Where a lack of CPU time makes iterations
	// rare, it starts another for each handshakeInterval since the last, up to maxHandshakeBatch.
	handshakeInterval = 50 * time.Millisecond
	maxHandshakeBatch = 8
)

var errHandshakeEvicted = errors.New("too many handshakes are in progress")

// listener is the state of incoming sessions before Accept returns them.
type listener struct {
	// firstDatagrams wait for their TLS work.
	firstDatagrams    []firstDatagram // Oldest first.
	handshakes        []*session      // Oldest first.
	failed            []*session      // Oldest first.
	unaccepted        []*session
	hasSession        condition
	lastIterationTime time.Duration
}

type firstDatagram struct {
	udploop.Path
	data, destinationID []byte
	// originalID is the destination ID before any Retry.
	originalID []byte
	// validatedHost is zero unless the sender has answered a Retry.
	validatedHost netip.Prefix
	arrivalTime   time.Duration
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
	} else if len(datagram) <= 2*quic.MaxDatagramBytes {
		e.queueFirstDatagramLocked(now, header, datagram, path)
	}
}

// queueFirstDatagramLocked applies the source limits to each new dial. Beyond that of unvalidated senders it answers with a Retry, which keeps no state.
func (e *Endpoint) queueFirstDatagramLocked(now time.Duration, header *quic.Header, datagram []byte, path udploop.Path) {
	l := &e.listener
	first := firstDatagram{Path: path, originalID: header.DestinationID, arrivalTime: now}
	if originalID := header.VerifyRetryToken(now, path.Remote); originalID != nil {
		first.originalID, first.validatedHost = originalID, transport.GetHostPrefix(path.Remote.Addr())
	}
	queuedCount, oldestIndex := 0, 0
	for index := len(l.firstDatagrams) - 1; index >= 0; index-- {
		if bytes.Equal(l.firstDatagrams[index].destinationID, header.DestinationID) {
			queuedCount, oldestIndex = queuedCount+1, index
		}
	}
	switch {
	case queuedCount > 0:
	case first.validatedHost.IsValid():
		if !e.sourceLimits.admitValidatedHandshake(now, path.Remote) {
			return
		}
	case !e.sourceLimits.admitUnvalidatedHandshake(now):
		e.loop.batch.AddDatagram(len(quic.AppendRetry(e.getResponseBufferLocked(), now, header, path.Remote)), path)
		return
	}
	if queuedCount == maxDatagramsPerDial || len(l.firstDatagrams) == maxPendingCount {
		l.firstDatagrams = slices.Delete(l.firstDatagrams, oldestIndex, oldestIndex+1)
	}
	first.data, first.destinationID, first.originalID = bytes.Clone(datagram), bytes.Clone(header.DestinationID), bytes.Clone(first.originalID)
	l.firstDatagrams = append(l.firstDatagrams, first)
}

func (e *Endpoint) startHandshakesLocked(now time.Duration) (hasMore bool) {
	l := &e.listener
	for count := min(1+(now-l.lastIterationTime)/handshakeInterval, maxHandshakeBatch); count > 0 && len(l.firstDatagrams) > 0; count-- {
		e.startNextHandshakeLocked(now)
	}
	l.lastIterationTime = now
	return len(l.firstDatagrams) > 0
}

// startNextHandshakeLocked serves the dialer that was heard last, which is still waiting however long the backlog is.
func (e *Endpoint) startNextHandshakeLocked(now time.Duration) {
	l := &e.listener
	newest := l.firstDatagrams[len(l.firstDatagrams)-1]
	if e.isClosed || now-newest.arrivalTime > quic.HandshakeTimeout {
		l.firstDatagrams = nil
		return
	}
	isSameDial := func(queued firstDatagram) bool { return bytes.Equal(queued.destinationID, newest.destinationID) }
	isBusy := slices.ContainsFunc(l.firstDatagrams, func(queued firstDatagram) bool { return !isSameDial(queued) })
	if !isBusy || !e.hasPrecedingDialLocked(newest) {
		var s *session
		for _, queued := range slices.Backward(l.firstDatagrams) { // The close of a cancelled dial then spares the key exchange.
			if isSameDial(queued) && s == nil {
				s = e.acceptConnectionLocked(now, queued)
			} else if isSameDial(queued) {
				s.handleDatagramLocked(now, queued.data, queued.Path)
			}
		}
	}
	l.firstDatagrams = slices.DeleteFunc(l.firstDatagrams, isSameDial)
}

// hasPrecedingDialLocked reports whether this endpoint's own dial of the sender makes the sender's dial redundant.
// Both sides compare the same two connection IDs, so they never both drop the other's.
func (e *Endpoint) hasPrecedingDialLocked(first firstDatagram) bool {
	return slices.ContainsFunc(e.sessions.list, func(s *session) bool {
		return s.isDialer && s.connection.GetRemoteAddress() == first.Remote && s.connection.PrecedesDial(first.originalID)
	})
}

// acceptConnectionLocked returns nil if the datagram is not authentic.
func (e *Endpoint) acceptConnectionLocked(now time.Duration, first firstDatagram) *session {
	l := &e.listener
	connection := quic.Accept(now, &e.config, first.data, first.Remote)
	if connection == nil {
		return nil
	}
	if len(l.handshakes) == maxPendingCount {
		oldest := l.selectEvictedHandshake()
		oldest.connection.Abort(errHandshakeEvicted)
		oldest.activateLocked()
		oldest.publishStateLocked()
	}
	s := e.addSessionLocked(connection, false)
	s.localHost, s.firstDestinationID, s.validatedHost, s.acceptTime = first.Local, first.destinationID, first.validatedHost, now
	l.handshakes = append(l.handshakes, s)
	return s
}

// selectEvictedHandshake returns the oldest handshake of the host that has the most. Unvalidated senders count as one host.
func (l *listener) selectEvictedHandshake() *session {
	counts := map[netip.Prefix]int{}
	for _, s := range l.handshakes {
		counts[s.validatedHost]++
	}
	return slices.MaxFunc(l.handshakes, func(a, b *session) int { return counts[a.validatedHost] - counts[b.validatedHost] })
}

func (l *listener) addFailedHandshake(s *session) {
	if l.failed = append(l.failed, s); len(l.failed) > maxFailedCount {
		l.failed[0].connection.SkipClosingPeriod()
		l.failed[0].activateLocked()
		l.failed = slices.Delete(l.failed, 0, 1)
	}
}

// finishIncomingHandshakeLocked is called once s is established, or has ended before that.
func (e *Endpoint) finishIncomingHandshakeLocked(s *session) {
	l := &e.listener
	l.handshakes = slices.DeleteFunc(l.handshakes, func(other *session) bool { return other == s })
	if !s.connection.IsEstablished() {
		l.addFailedHandshake(s)
	}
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
