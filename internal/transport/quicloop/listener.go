package quicloop

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

const (
	// MaxPendingCount bounds the dials that wait for their handshake, and the handshakes of peers.
	MaxPendingCount = 512
	// maxUnvalidatedBacklog is the number of waiting dials from which a client must prove its address.
	maxUnvalidatedBacklog = 2 * maxTLSJobs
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

// IncomingDial describes the first datagram of a connection.
type IncomingDial struct {
	Time   time.Duration // On a monotonic clock.
	Source netip.AddrPort
	// DestinationID is the same in all datagrams of the first flight.
	DestinationID string
	// IsValidated is set if the sender has answered a Retry.
	IsValidated bool
	// WaitingCount is the number of admitted dials whose handshake has not begun.
	WaitingCount int
}

// Admission is the decision on an IncomingDial. At most one field is set. The zero value ignores the dial.
type Admission struct {
	// HandleResult admits the dial. It is called once, on the loop and without its lock, when the handshake
	// has completed or failed. Its argument is nil if that never began. A closed endpoint may omit the call.
	HandleResult func(*Conn)
	// NeedsRetry asks the sender to prove its address, and keeps no state.
	NeedsRetry bool
	// Refusal is the reason of a CONNECTION_REFUSED.
	Refusal string
}

// listener is the state of incoming connections until their handshake is over.
type listener struct {
	dials             map[string]*admittedDial // By the dialer's choice of the destination ID.
	waiting           []*admittedDial          // In the order of their latest datagrams.
	handshakes        []*Conn                  // Oldest first.
	failed            []*Conn                  // Oldest first.
	limiter           *dialLimiter             // Nil unless the endpoint serves clients.
	tlsJobCount       int
	lastIterationTime time.Duration
	isDeferred        bool // It belongs to the loop goroutine.
}

type admittedDial struct {
	udploop.Path
	destinationID string
	// originalID is the destination ID before any Retry.
	originalID []byte
	// validatedHost is zero unless the sender has answered a Retry.
	validatedHost netip.Prefix
	handleResult  func(*Conn)
	// datagrams wait until there is a conn. The last one came at arrivalTime.
	datagrams   [][]byte
	arrivalTime time.Duration
	conn        *Conn
}

// DeferHandshakes sets whether incoming handshakes wait. Only a handler of the loop may call it.
func (e *Endpoint) DeferHandshakes(isDeferred bool) { e.listener.isDeferred = isDeferred }

func (e *Endpoint) handleFirstDatagramLocked(now time.Duration, header *quic.Header, datagram []byte, path udploop.Path) {
	l := &e.listener
	dial := l.dials[string(header.DestinationID)]
	if dial != nil && dial.conn != nil {
		dial.conn.handleDatagramLocked(now, datagram, path)
		return
	}
	if c := e.conns[quic.ParseRoutingKey(header.SourceID)]; c != nil && c.isDialer && !c.connection.IsEstablished() {
		c.connection.Abort(ErrOwnAddress)
		c.markChangedLocked()
		return
	}
	switch {
	case len(datagram) > 2*quic.MaxDatagramBytes || e.options.AdmitDial == nil:
		return
	case dial != nil && dial.Remote != path.Remote: // It must not raise the anti-amplification limit of that address.
		return
	case dial != nil:
		l.waiting = removeItem(l.waiting, dial)
	default:
		if dial = e.admitDialLocked(now, header, path); dial == nil {
			return
		}
	}
	dial.datagrams = append(dial.datagrams[max(len(dial.datagrams)+1-maxDatagramsPerDial, 0):], bytes.Clone(datagram))
	if dial.arrivalTime, l.waiting = now, append(l.waiting, dial); len(l.waiting) > MaxPendingCount {
		e.finishDialLocked(l.waiting[0])
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
}

// admitDialLocked returns nil unless the dial is admitted.
func (e *Endpoint) admitDialLocked(now time.Duration, header *quic.Header, path udploop.Path) *admittedDial {
	originalID, destinationID := header.VerifyRetryToken(now, path.Remote), string(header.DestinationID)
	admission := e.decideAdmissionLocked(IncomingDial{
		Time: now, Source: path.Remote, DestinationID: destinationID, IsValidated: originalID != nil, WaitingCount: len(e.listener.waiting),
	})
	switch {
	case admission.NeedsRetry:
		e.loop.batch.AddDatagram(len(quic.AppendRetry(e.loop.getBufferLocked(), now, header, path.Remote, e.selectRetryShardLocked())), path)
	case admission.Refusal != "":
		e.loop.batch.AddDatagram(len(quic.AppendRefusal(e.loop.getBufferLocked(), header, admission.Refusal)), path)
	case admission.HandleResult != nil:
		dial := &admittedDial{Path: path, destinationID: destinationID, originalID: []byte(destinationID), handleResult: admission.HandleResult}
		if e.listener.dials[destinationID] = dial; originalID != nil {
			dial.originalID, dial.validatedHost = bytes.Clone(originalID), transport.GetHostPrefix(path.Remote.Addr())
		}
		return dial
	}
	return nil
}

func (e *Endpoint) decideAdmissionLocked(dial IncomingDial) Admission {
	if !e.servesClients() {
		return e.options.AdmitDial(dial)
	}
	if isPassed, needsRetry := e.listener.limiter.screenDial(&dial, e.isCrowdedLocked(dial.IsValidated)); !isPassed {
		return Admission{NeedsRetry: needsRetry}
	}
	admission := e.options.AdmitDial(dial)
	if admission.HandleResult == nil {
		e.listener.limiter.countFailure(dial.Time, dial.Source, dial.IsValidated)
	}
	return admission
}

func (e *Endpoint) finishDialLocked(dial *admittedDial) {
	delete(e.listener.dials, dial.destinationID)
	e.loop.events.callbacks = append(e.loop.events.callbacks, func() { dial.handleResult(dial.conn) })
	e.loop.interruptLoop()
}

// startHandshakesLocked begins with the peer that was heard last, which is still waiting however long
// the backlog is. Clients are served in order, since those beyond a short backlog are refused.
func (e *Endpoint) startHandshakesLocked(now time.Duration) (hasMore bool) {
	l := &e.listener
	if l.isDeferred {
		return false
	}
	if e.servesClients() {
		for len(l.waiting) > 0 && l.tlsJobCount < maxTLSJobs {
			e.startHandshakeLocked(now, 0)
		}
		return false
	}
	for count := min(1+(now-l.lastIterationTime)/handshakeInterval, maxHandshakeBatch); count > 0 && len(l.waiting) > 0; count-- {
		e.startHandshakeLocked(now, len(l.waiting)-1)
	}
	l.lastIterationTime = now
	return len(l.waiting) > 0
}

// startHandshakeLocked takes the dial at index out of listener.waiting.
func (e *Endpoint) startHandshakeLocked(now time.Duration, index int) {
	l := &e.listener
	dial := l.waiting[index]
	l.waiting = slices.Delete(l.waiting, index, index+1)
	isRedundant := len(l.waiting) > 0 && !e.servesClients() && e.hasPrecedingDialLocked(dial)
	if !e.isClosed && now-dial.arrivalTime <= quic.HandshakeTimeout && !isRedundant {
		for _, datagram := range slices.Backward(dial.datagrams) { // The close of a cancelled dial then spares the key exchange.
			if dial.conn == nil {
				e.acceptConnectionLocked(now, dial, datagram)
			} else {
				dial.conn.handleDatagramLocked(now, datagram, dial.Path)
			}
		}
	}
	if dial.datagrams = nil; dial.conn == nil {
		if e.servesClients() {
			l.limiter.countFailure(now, dial.Remote, dial.validatedHost.IsValid())
		}
		e.finishDialLocked(dial)
	} else {
		dial.conn.advanceLocked(now)
	}
}

// hasPrecedingDialLocked reports whether this endpoint's own dial of the sender makes the sender's dial redundant.
// Both sides compare the same two connection IDs, so they never both drop the other's.
func (e *Endpoint) hasPrecedingDialLocked(dial *admittedDial) bool {
	for _, c := range e.conns {
		if c.isDialer && c.connection.GetRemoteAddress() == dial.Remote && c.connection.PrecedesDial(dial.originalID) {
			return true
		}
	}
	return false
}

// acceptConnectionLocked sets dial.conn if datagram is authentic.
func (e *Endpoint) acceptConnectionLocked(now time.Duration, dial *admittedDial, datagram []byte) {
	defer recoverPanic(dial.Remote)
	l := &e.listener
	connection := quic.Accept(now, &e.options.Config, datagram, dial.Remote)
	if connection == nil {
		return
	}
	if len(l.handshakes) == MaxPendingCount && !e.servesClients() {
		oldest := l.selectEvictedHandshake()
		oldest.connection.Abort(errHandshakeEvicted)
		oldest.activateLocked()
		oldest.publishStateLocked()
	}
	c := e.addConnLocked(connection)
	dial.conn, c.dial, c.localHost, c.acceptTime = c, dial, dial.Local, now
	l.handshakes = append(l.handshakes, c)
}

// selectEvictedHandshake returns the oldest handshake of the host that has the most. Unvalidated senders count as one host.
func (l *listener) selectEvictedHandshake() *Conn {
	counts := map[netip.Prefix]int{}
	for _, c := range l.handshakes {
		counts[c.dial.validatedHost]++
	}
	return slices.MaxFunc(l.handshakes, func(a, b *Conn) int { return counts[a.dial.validatedHost] - counts[b.dial.validatedHost] })
}

// finishIncomingHandshakeLocked is called once c is established, or has ended before that.
func (e *Endpoint) finishIncomingHandshakeLocked(c *Conn) {
	l := &e.listener
	e.finishDialLocked(c.dial)
	if l.handshakes, c.dial = removeItem(l.handshakes, c), nil; c.isEstablished {
		return
	}
	if l.failed = append(l.failed, c); len(l.failed) > maxFailedCount {
		l.failed[0].connection.SkipClosingPeriod()
		l.failed[0].activateLocked()
		l.failed = slices.Delete(l.failed, 0, 1)
	}
}
