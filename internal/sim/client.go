package sim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Timing of client sessions. The times of a schedule are those at the client's relay.
const (
	clientIdleTimeout     = 10 * time.Second
	maxPublisherRoundTrip = 340 * time.Millisecond
	// maxSlowRoundTrip is just below what the promises assume.
	maxSlowRoundTrip  = 740 * time.Millisecond
	maxReadDelay      = time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
)

// slowPublishersLabel is the label of a mark which gives half of all publishers round trips of up to maxSlowRoundTrip.
const slowPublishersLabel = "slow-publishers"

// publisher is a client that publishes one name in a session of its own.
type publisher struct {
	process                *process
	name                   string
	client                 *movingClient // Nil unless it moves.
	handle                 corePublisher // Nil while it has no session.
	replaced               *publisher    // Closed once this one has published.
	isSilent               bool
	hasLeft                bool
	isAnnouncementBuffered bool
	roundTrip              time.Duration
	heardAt                time.Duration
	leftAt                 time.Duration // Or never.
	knownAt                time.Duration // When the origin knows of the departure at the latest.
	publicationID          uint64
	connectedAt            time.Duration
	endedAt                time.Duration // When the client ended its name, which may precede leftAt. Or never.
	uplink                 uplink
	lostPingDelay          time.Duration // Of the latest pings that were lost in succession.
	answers                []func()      // By the value of an eventRequestAnswer.
}

// recordDeparture stops the publisher's packets.
func (p *publisher) recordDeparture(isSilent bool) {
	now := p.process.simulation.now
	p.endedAt = min(p.endedAt, now)
	if p.isSilent, p.leftAt, p.knownAt = true, now, now; isSilent || p.process.isPaused {
		p.knownAt += silenceDetectionTime
	}
}

func (p *process) addPublisher(name string) {
	added := &publisher{process: p, name: name, replaced: p.publishers[name], isAnnouncementBuffered: p.drawBool(0.5), leftAt: never, knownAt: never}
	added.roundTrip = p.drawDuration(100*time.Microsecond, drawElement(p.random, time.Millisecond, time.Millisecond, maxPublisherRoundTrip))
	if p.simulation.hasSlowPublishers && p.drawBool(0.5) {
		added.roundTrip = p.drawDuration(maxPublisherRoundTrip, maxSlowRoundTrip)
	}
	s := p.simulation
	added.connectedAt, added.endedAt, added.uplink = s.now, never, newUplink(s.uplinkRandom, s.hasLossyPublishers)
	if added.replaced != nil {
		added.replaced.recordDeparture(false)
	}
	p.publishers[name] = added
	p.scheduleEvent(0, eventPublish, added)
}

func (p *process) removePublisher(name string, isSilent bool) {
	if removed := p.publishers[name]; removed != nil {
		delete(p.publishers, name)
		if removed.recordDeparture(isSilent); !isSilent && !p.isPaused {
			p.scheduleEvent(0, eventUnpublish, removed)
		}
	}
}

func (p *process) removeAllPublishers() {
	p.notifyMovingClients()
	for _, removed := range p.publishers {
		removed.recordDeparture(false)
	}
	clear(p.publishers)
}

// pingPublishers runs at each tick. A publisher whose session has timed out reconnects.
func (p *process) pingPublishers() {
	s := p.simulation
	p.sessions = slices.DeleteFunc(p.sessions, func(session *publisher) bool {
		if session.handle != nil && s.now-session.heardAt >= clientIdleTimeout {
			session.closeSession()
			session.connectedAt = s.now
			p.scheduleEvent(p.drawDuration(0, maxReconnectDelay), eventPublish, session)
		}
		return session.handle == nil
	})
	for _, session := range p.sessions {
		if !session.isSilent && !session.drawPingLoss() {
			arrival := s.now + session.roundTrip
			s.queue.pushEvent(arrival, event{kind: eventPingAnswer, target: session, process: p, value: int(arrival), sentAt: p.getLocalTime()})
		}
	}
}

func (p *publisher) handleEvent(event event) {
	p.process.advanceClock()
	switch {
	case event.kind == eventUnpublish:
		p.hasLeft = true
		p.closeSession()
	case event.kind == eventPublish:
		p.openSession()
	case event.kind == eventRequestAnswer:
		p.answers[event.value]()
	case p.handle != nil && time.Duration(event.value) <= p.leftAt:
		p.heardAt = p.process.simulation.now
		p.handle.handlePingAnswer(event.sentAt, p.process.convertToLocalTime(time.Duration(event.value)))
	}
}

// openSession publishes the name. If the publisher has gone silent since it was started,
// its announcement may still have been buffered by the paused relay.
func (p *publisher) openSession() {
	if s := p.process.simulation; !p.process.isDraining && !p.hasLeft && (!p.isSilent || p.isAnnouncementBuffered) {
		p.handle, p.heardAt = p.process.core.openPublisher(p), s.now
		if err := p.handle.Publish([]byte(p.name)); err != nil {
			s.reportViolation(KindProtocol, "%s refuses to publish %q: %v", p.process.name, p.name, err)
		}
		p.process.sessions = append(p.process.sessions, p)
		p.closeReplaced()
		s.registerPublication(p)
	}
	p.isAnnouncementBuffered = false
	p.closeReplaced()
}

func (p *publisher) closeReplaced() {
	if p.replaced != nil {
		p.replaced.hasLeft = true
		p.replaced.closeSession()
	}
}

func (p *publisher) closeSession() {
	if p.handle != nil {
		p.handle.Close()
		p.handle = nil
	}
}

// observer is the client that follows all names at one process.
type observer struct {
	process       *process
	watcher       coreWatcher
	isConnected   bool
	isReadPending bool
	readDelay     time.Duration // Changes within it are coalesced, as for a slow client.
	tap           announceTap
	announced     []*publication         // By name.
	previous      []previousAnnouncement // By name.
}

func (o *observer) handleEvent(event event) {
	p := o.process
	switch event.kind {
	case eventObserverConnect:
		p.advanceClock()
		if o.watcher != nil {
			p.core.removeWatcher(o.watcher)
		}
		o.isConnected, o.tap, o.announced = true, announceTap{}, make([]*publication, len(p.simulation.names))
		o.previous = make([]previousAnnouncement, len(o.announced))
		o.readDelay = drawElement(p.random, 0, 0, 0, maxReadDelay)
		o.recordObservation(history.Connected)
		o.watcher = p.core.addWatcher(o.requestRead)
		o.requestRead()
	case eventObserverRead:
		if o.isReadPending = false; o.isConnected {
			o.readAnnouncements()
		}
	case eventTimeout:
		if p.isPaused && p.pausedAt == event.sentAt && o.isConnected {
			o.recordDisconnection()
			p.scheduleEvent(0, eventObserverConnect, o)
		}
	}
}

func (o *observer) requestRead() {
	if !o.isReadPending {
		o.isReadPending = true
		o.process.scheduleEvent(o.readDelay, eventObserverRead, o)
	}
}

func (o *observer) readAnnouncements() {
	s := o.process.simulation
	o.process.advanceClock()
	for {
		if s.readBuffer = o.watcher.AppendOutput(s.readBuffer[:0], maxPacketBytes); len(s.readBuffer) == 0 {
			return
		}
		o.process.chargeOutput(len(s.readBuffer))
		err := o.tap.decodeMessages(s.readBuffer, func(message *v1.Announce) {
			if s.options.Log != nil {
				s.logLine(o.process.name, "subscriber", "%s", s.formatAnnouncement(message))
			}
			broadcast, isKnown := s.broadcastByName[string(message.Suffix)]
			switch {
			case !isKnown:
				s.reportViolation(KindProtocol, "%s announces %q, which nobody published", o.process.name, message.Suffix)
			case message.Active:
				o.recordObservation(history.Active, broadcast)
				o.checkStart(publicationKey{int(broadcast), message.Hops[0]})
				o.recordStart(publicationKey{int(broadcast), message.Hops[0]})
			default:
				o.checkEnd(int(broadcast))
				o.checkMove(string(message.Suffix))
				o.recordObservation(history.Ended, broadcast)
			}
		})
		if err != nil {
			s.reportViolation(KindProtocol, "output of %s to its observer: %v", o.process.name, err)
		}
	}
}

func (o *observer) recordDisconnection() {
	if o.isConnected {
		o.isConnected = false
		o.recordObservation(history.Disconnected)
		for name := range o.announced {
			o.checkEnd(name)
		}
	}
}

func (o *observer) recordObservation(observationType history.ObservationType, broadcasts ...int32) {
	s := o.process.simulation
	if s.options.Log != nil && len(broadcasts) == 0 {
		s.logLine(o.process.name, "connection", "the subscriber is %s", observationType)
	}
	observations := &s.History.Observations[o.process.index]
	*observations = append(*observations, history.Observation{Time: s.now, Type: observationType, Broadcasts: broadcasts})
}
