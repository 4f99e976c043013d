package sim

import (
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// externalPrefix begins the name of each relay that runs the model of moq-relay.
	externalPrefix = "external"
	// externalIdleTimeout is the one that docs/external-relays.md prescribes.
	externalIdleTimeout = 1500 * time.Millisecond
	// requestBytes is the size of a typical request or ANNOUNCE message.
	requestBytes = 64
)

func (r *relay) isExternal() bool { return strings.HasPrefix(r.name, externalPrefix) }

func (p *peering) isExternal() bool { return p.relays[0].isExternal() || p.relays[1].isExternal() }

// externalSession is one side of a session with an external relay. It implements coreLink. Its messages are calls, each of which
// runs when a frame of its size has arrived. The first announce stream is independent, and all other streams share the control stream.
type externalSession struct {
	transport *connection
	handler   sessionHandler
	// Both times are those of the simulation.
	inputAt, keptAliveAt time.Duration
}

// sessionHandler is a border or an external relay.
type sessionHandler interface {
	handleAnnounce(message v1.Announce)
	handleQuery(request v1.AnnounceRequest, stream *requestStream)
	handleSubscribe(request v1.Subscribe, stream *requestStream)
}

type sessionCall func(receiver *externalSession)

func newExternalSession(transport *connection, handler sessionHandler) *externalSession {
	return &externalSession{transport: transport, handler: handler, inputAt: transport.process.simulation.now, keptAliveAt: -setupDuration}
}

func (s *externalSession) sendCall(stream, byteCount int, call sessionCall) {
	if c := s.transport; !c.isClosed {
		c.calls[stream] = append(c.calls[stream], call)
		c.writeStream(stream, v1.AppendFrame(nil, make([]byte, byteCount)))
	}
}

func (s *externalSession) receiveCalls(stream int) {
	for c := s.transport; !c.isClosed; {
		var payload []byte
		byteCount, _ := v1.ParseFrame(c.peekStream(stream), &payload)
		if byteCount == 0 {
			return
		}
		c.discardStream(stream, byteCount)
		call := c.remote.calls[stream][0]
		c.remote.calls[stream], c.process.hasNewClaims, s.inputAt = c.remote.calls[stream][1:], true, c.process.simulation.now
		call(s)
	}
}

func (s *externalSession) sendAnnounce(message v1.Announce) {
	s.sendCall(announceStream, requestBytes, func(receiver *externalSession) {
		receiver.logAnnounce("announce", "", message)
		receiver.handler.handleAnnounce(message)
	})
}

func (s *externalSession) logAnnounce(category, prefix string, message v1.Announce) {
	if p := s.transport.process; p.simulation.options.Log != nil {
		p.simulation.logLine(p.name, category, "%.20s from %s %v", prefix+string(message.Suffix), s.transport.remote.process.name, p.simulation.getRelayNames(message.Hops))
	}
}

func (s *externalSession) isIdle() bool {
	return s.transport.process.simulation.now-s.inputAt > externalIdleTimeout
}

func (s *externalSession) keepAlive() {
	if now := s.transport.process.simulation.now; now-s.keptAliveAt >= timing.Tick {
		s.keptAliveAt = now
		s.sendCall(controlStream, 0, func(*externalSession) {})
	}
}

func (s *externalSession) HandleControlReadable()    { s.receiveCalls(controlStream) }
func (s *externalSession) HandleAnnounceReadable()   { s.receiveCalls(announceStream) }
func (*externalSession) HandleWritable()             {}
func (*externalSession) HandleMessage([]byte)        {}
func (*externalSession) IsSuspended() bool           { return false }
func (*externalSession) NeedsRedial() bool           { return false }
func (*externalSession) getSentMessageCount() uint64 { return 0 }

func (s *externalSession) WinsSimultaneousDial(isDialer bool) bool {
	return isDialer && s.transport.process.id < s.transport.remote.process.id
}

// requestStream is a query or a subscription. The requester sets the first three callbacks, and the other side onCancel.
type requestStream struct {
	onAnnounce func(message v1.Announce)
	onFrame    func(payload []byte)
	onEnd      func(wasForwarded bool)
	onCancel   func()

	requester, responder *externalSession
	isClosed             bool // At the requester.
}

func (s *externalSession) openStream(stream *requestStream, handleRequest func(sessionHandler)) {
	stream.requester = s
	s.sendCall(controlStream, requestBytes, func(receiver *externalSession) {
		stream.responder = receiver
		handleRequest(receiver.handler)
	})
}

func (s *externalSession) sendSubscribe(request v1.Subscribe, stream *requestStream) (cancel func()) {
	s.openStream(stream, func(handler sessionHandler) { handler.handleSubscribe(request, stream) })
	return stream.cancelRequest
}

func (r *requestStream) cancelRequest() {
	r.isClosed = true
	r.requester.sendCall(controlStream, 0, func(*externalSession) {
		if r.onCancel != nil {
			r.onCancel()
		}
	})
}

func (r *requestStream) sendAnswer(byteCount int, deliver func()) {
	r.responder.sendCall(controlStream, byteCount, func(*externalSession) {
		if !r.isClosed {
			deliver()
		}
	})
}

func (r *requestStream) sendFrame(payload []byte) {
	r.sendAnswer(len(payload), func() { r.onFrame(payload) })
}

func (r *requestStream) sendEnd(wasForwarded bool) {
	r.onCancel = nil
	r.sendAnswer(0, func() { r.onEnd(wasForwarded) })
}
