package relay

import (
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// liteProtocol is the clientProtocol of moq-lite, and of this project's extension of it.
type liteProtocol struct {
	*client
	// announcements reads the first announce stream. It is guarded by Relay.mutex.
	announcements *announceReader
}

func newLiteProtocol(c *client) *liteProtocol {
	p := &liteProtocol{client: c}
	if p.usesRecords() {
		p.media = p.relay.media.attachRecordSession(p.listenerSession.Transport, p.client)
		p.startGroupInput()
	}
	return p
}

func (p *liteProtocol) startSession() bool {
	go p.requestAnnouncements()
	return true
}

func (p *liteProtocol) serveRequest(stream transport.Stream) { serveLiteRequest(p.client, stream) }

func (p *liteProtocol) attachMediaLocked() {
	p.reservingSession = newReservingSession(p.listenerSession)
	p.media = p.relay.media.attachLiteSession(p.reservingSession.addEventMethods(p.conn), p.client, litedriver.Config{
		Config:         lite.Config{Remote: lite.RemoteClient, Root: p.grant.Root, CountActives: p.countActives, FindShownID: p.findShownID},
		IsWebTransport: p.listenerSession.IsWebTransport,
	})
}

// openPublisherLocked starts to accept groups. Without records only a publisher sends any.
func (p *liteProtocol) openPublisherLocked() (confirmer publisher.Client, hasEcho bool) {
	sender := &requestSender{client: p.client}
	if p.usesRecords() {
		sender.echoStream = p.announcements.stream
	} else {
		p.startGroupInput()
	}
	return sender, p.usesRecords()
}

// sendGoaway names another relay only to the Go package. moq-cli exits at a URI with another host, and forgets its own URL at any other.
func (p *liteProtocol) sendGoaway(address string) {
	var message v1.Goaway
	if address != "" && p.usesRecords() {
		message.URL = "//" + address
	}
	if stream, err := p.openStream(v1.AppendGoaway([]byte{v1.StreamGoaway}, message), transport.PriorityControl); err == nil {
		_ = stream.Close() // It fails only if the client has reset the stream.
	}
}

func (c *client) handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest) {
	c.serveLiteAnnouncements(stream, watchRequest{AnnounceRequest: request})
}

func (c *client) serveLiteAnnouncements(stream transport.Stream, request watchRequest) {
	if code, isAdmitted := c.serveAnnouncements(stream, request); !isAdmitted {
		transport.ResetStream(stream, code)
	}
}

func (c *client) handleSubscribe(stream transport.Stream, request v1.Subscribe) {
	code, isAdmitted := c.admitSubscription(stream, request.Broadcast, request.Track, func(name string) {
		request.Broadcast = name
		c.media.AddSubscribe(stream, request)
	})
	if !isAdmitted {
		transport.ResetStream(stream, code)
	}
}

func (c *client) readReceiveStream(stream transport.ReceiveStream, streamType uint64) (readBody func()) {
	if streamType == v1.StreamGroup {
		_, readBody = c.readGroupHeader(stream)
	}
	return readBody
}
