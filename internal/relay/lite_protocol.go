package relay

import (
	"io"
	"sync"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// liteProtocol is the clientProtocol of moq-lite, and of this project's extension of it.
type liteProtocol struct {
	*client
	// hasSetup is closed once hopID is known. It is nil in a version without SETUP.
	hasSetup chan struct{}
	hopID    uint64
	// inputMutex guards acceptsGroups, which ends refuseReceiveStreams.
	inputMutex    sync.Mutex
	acceptsGroups bool

	// The fields below are guarded by Relay.mutex.
	announcements *announceReader // Of the first announce stream.
	rateReporter  *rateReporter   // Of the latest probe stream, or nil.
}

// liteVersions lacks the protocols that have v1.Lite04.
var liteVersions = map[string]v1.Version{transport.ProtocolLite05: v1.Lite05, transport.ProtocolLite06: v1.Lite06, transport.ProtocolLite07: v1.Lite07}

func newLiteProtocol(c *client) *liteProtocol {
	p := &liteProtocol{client: c}
	if c.version = liteVersions[c.session.GetProtocol()]; c.version > v1.Lite04 {
		p.hasSetup = make(chan struct{})
	} else if p.usesRecords() {
		p.media = p.relay.media.attachRecordSession(p.listenerSession.Transport, p.client)
		p.startGroupInput()
	}
	return p
}

func (p *liteProtocol) startSession() bool {
	go p.requestAnnouncements()
	if p.hasSetup == nil {
		return true
	}
	_, isOpen := p.exchangeSetup()
	if isOpen && p.conn != nil {
		p.refuseReceiveStreams()
	} else if isOpen {
		go p.acceptReceiveStreams(p)
	}
	return isOpen
}

func (p *liteProtocol) serveRequest(stream transport.Stream) { serveLiteRequest(p, stream) }

func (p *liteProtocol) attachMediaLocked() {
	p.headerReader = driver.GroupHeaderReader{Version: p.version}
	p.reservingSession = newReservingSession(p.listenerSession)
	p.media = p.relay.media.attachLiteSession(p.reservingSession.addEventMethods(p.conn), p.client, litedriver.Config{
		Config: lite.Config{
			Remote: lite.RemoteClient, Version: p.version, SendsOnlySubscribe: p.expectsOnlySubscribe(),
			Root: p.grant.Root, CountActives: p.countActives, FindShownID: p.findShownID, OnUnsupported: p.recordUnsupported,
		},
		IsWebTransport: p.listenerSession.IsWebTransport,
	})
}

// expectsOnlySubscribe reports whether the client can be @moq/net, which spoke moq-lite-04 to 7e914c8. It passes TRACK
// and FETCH to its application as a further request, whose track it closes at once, so that the next write throws.
func (p *liteProtocol) expectsOnlySubscribe() bool {
	isRawQUIC := p.listenerSession.Setup != nil
	return p.version == v1.Lite05 && !isRawQUIC && !p.listenerSession.RequestsTimestamps
}

// openPublisherLocked starts to accept groups. Without records only a publisher sends any.
func (p *liteProtocol) openPublisherLocked() (confirmer publisher.Client, hasEcho bool) {
	sender := &requestSender{client: p.client}
	switch {
	case p.usesRecords():
		sender.echoStream = p.announcements.stream
	case p.hasSetup == nil:
		p.startGroupInput()
	default:
		p.inputMutex.Lock()
		p.acceptsGroups = true
		p.inputMutex.Unlock()
		if p.conn != nil { // On WebSocket, startSession accepts the streams.
			go func() {
				<-p.hasSetup // SETUP has a unidirectional stream too.
				p.startGroupInput()
				p.acceptDatagrams()
			}()
		}
	}
	return sender, p.usesRecords()
}

// sendGoaway names another relay only to the Go package. moq-cli exits at a URI with another host, and forgets its own URL at any other.
func (p *liteProtocol) sendGoaway(takeDestination func() string) io.Reader {
	var message v1.Goaway
	if p.usesRecords() {
		message.URL = takeDestination()
	}
	stream, err := p.openStream(v1.AppendGoaway([]byte{v1.StreamGoaway}, message), transport.PriorityControl)
	if err != nil || stream.Close() != nil || !p.usesRecords() {
		return nil
	}
	return stream
}
