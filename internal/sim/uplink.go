package sim

import (
	"time"

	corepublisher "github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// lossyPublishersLabel is the label of a mark with which publishers have send queues and lose packets. An unpublish
// event is then the end at the client. The checker gets its arrival at the origin, from which promise 1 counts.
const lossyPublishersLabel = "lossy-publishers"

const (
	// maxEndDelay is the longest time for which an end waits in its client while pings are answered.
	maxEndDelay = 2500 * time.Millisecond
	// retransmissionMargin is what the detection of a loss adds to the round trip.
	retransmissionMargin = 35 * time.Millisecond
)

// uplink is the direction from a publisher to its relay. The answers to pings pass its stream data.
type uplink struct {
	random
	hasEcho    bool
	loss       float64
	queueDelay time.Duration
	// streamIdleAt is when all that the client has written on its announce stream has arrived.
	streamIdleAt time.Duration
}

func newUplink(source random, isLossy bool) uplink {
	u := uplink{random: source, hasEcho: source.drawBool(0.5), streamIdleAt: -setupDuration}
	if isLossy {
		u.loss, u.queueDelay = drawElement(source, 0, 0.02, 0.1), drawElement(source, 0, source.drawDuration(0, maxPublisherRoundTrip))
	}
	return u
}

// drawAnswerDelay returns the time from a request until its answer arrives. The promises assume at most maxSlowRoundTrip.
func (p *publisher) drawAnswerDelay() time.Duration {
	delay := p.roundTrip + p.uplink.queueDelay
	for range 2 {
		for timeout := p.roundTrip + retransmissionMargin; p.uplink.drawBool(p.uplink.loss); timeout *= 2 {
			delay += timeout
		}
	}
	return min(delay, maxSlowRoundTrip)
}

// drawPingLoss drops no ping that would leave the publisher slower than the promises assume.
func (p *publisher) drawPingLoss() bool {
	p.lostPingDelay += timing.Tick
	isLost := p.uplink.loss > 0 && p.roundTrip+p.lostPingDelay <= maxSlowRoundTrip && p.uplink.drawBool(2*p.uplink.loss)
	if !isLost {
		p.lostPingDelay = 0
	}
	return isLost
}

// callback is a handler for one event.
type callback struct{ call func() }

func (c *callback) handleEvent(event) { c.call() }

// queueEnd reports whether the end of a name waits in its client. It then applies the event again at its arrival.
// The core of version 0.3 confirms names by the packets of a real transport, so its clients have no queue.
func (p *process) queueEnd(unpublish trace.Event) bool {
	s, client := p.simulation, p.publishers[unpublish.Name]
	if !s.hasLossyPublishers || p.build == trace.OldBuild && !s.hasRelease04 || client == nil || unpublish.Silent || s.now >= s.epilogueAt {
		return false
	}
	if client.endedAt != never {
		return s.now < client.uplink.streamIdleAt
	}
	u := &client.uplink
	unpublish.Time = min(max(u.streamIdleAt, s.now+u.drawDuration(0, maxEndDelay)), s.epilogueAt)
	client.endedAt, u.streamIdleAt = s.now, unpublish.Time
	s.queue.pushEvent(unpublish.Time, event{kind: eventUnpublish, target: &callback{func() {
		if p.publishers[unpublish.Name] == client {
			s.applyEvent(&unpublish)
		}
	}}})
	return true
}

// sessionClient is a publisher as the current core sees one of its sessions. It implements corePublisher and corepublisher.Client.
type sessionClient struct {
	*publisher
	session *corepublisher.Session
}

func (c *sessionClient) SendRequest(request *corepublisher.Request) {
	c.scheduleAnswer(c.session.HandleEcho, func() { c.session.HandleListedName(request, []byte(c.name), c.getHopID()) })
}

// scheduleAnswer schedules the answer of a client that still has its name when the request arrives.
func (p *publisher) scheduleAnswer(handleEcho func() bool, handleListedName func()) {
	s, u := p.process.simulation, &p.uplink
	if p.endedAt != never {
		return
	}
	receivedAt, answeredAt := s.now+p.roundTrip/2, s.now+p.drawAnswerDelay()
	if u.hasEcho {
		answeredAt = max(answeredAt, u.streamIdleAt)
		u.streamIdleAt = answeredAt
	}
	p.answers = append(p.answers, func() {
		switch {
		case p.endedAt < receivedAt || p.leftAt < answeredAt:
		case u.hasEcho:
			handleEcho()
		default:
			handleListedName()
		}
	})
	s.queue.pushEvent(answeredAt, event{kind: eventRequestAnswer, target: p, process: p.process, value: len(p.answers) - 1})
}

func (*sessionClient) CancelRequest(*corepublisher.Request) {}

func (c *sessionClient) CloseSession(cause error) { c.reportClosure(cause) }

func (p *publisher) reportClosure(cause error) {
	p.process.simulation.reportViolation(KindProtocol, "%s closes the session of %q: %v", p.process.name, p.name, cause)
}

func (c *sessionClient) Publish(name []byte) error                { return c.session.Publish(name, c.getHopID()) }
func (c *sessionClient) Close()                                   { c.session.Close() }
func (c *sessionClient) handlePingAnswer(sentAt, _ time.Duration) { c.session.HandlePingAnswer(sentAt) }

// getRequestTime returns when the relay asked the session for its announcements, on the relay's clock.
func (p *publisher) getRequestTime() time.Duration {
	return p.process.convertToLocalTime(p.connectedAt - p.roundTrip)
}

func (c currentCore) openPublisher(owner *publisher) corePublisher {
	client := &sessionClient{publisher: owner}
	client.session = c.Table.Publishers.OpenSession(corepublisher.SessionConfig{
		Client: client, Owner: owner, HasEcho: owner.uplink.hasEcho, RequestedAt: owner.getRequestTime(),
	})
	return client
}
