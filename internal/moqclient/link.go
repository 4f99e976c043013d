package moqclient

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// mediaLink is the part of a Session that belongs to the loop. It passes all but the groups of a Subscription to its Protocol.
type mediaLink struct {
	driver.Protocol
	session  *Session
	endpoint *endpoint
	origin   *origin
	streams  *driver.Session
	neighbor *media.Session
	records  *records.Protocol // Nil at a relay without transport.ProtocolClient.
	isClosed bool

	// requestedBindings has the sources that await a Binding, by name and in the order of their Actives.
	requestedBindings   map[string][]bindingRequest
	bindingRequestCount int                      // Of all names in requestedBindings.
	subscriptions       map[uint64]*Subscription // By subscribe ID.
	subscriptionCount   uint64
}

// attachLink starts the media of s. lost is Options.Lost.
func (s *Session) attachLink(lost *Session) {
	e := s.publisher.endpoint
	l := &mediaLink{session: s, endpoint: e, requestedBindings: map[string][]bindingRequest{}, subscriptions: map[uint64]*Subscription{}}
	s.link = l
	s.streams = e.loop.Attach(s.transport, driver.SessionConfig{}, func(streams *driver.Session) driver.Protocol {
		if l.streams = streams; s.HasRecords() {
			l.records = records.New(streams, e.node, records.Config{OnBinding: l.handleBinding})
			l.Protocol, l.neighbor = l.records, l.records.GetNeighbor()
		} else {
			l.startAdapter()
		}
		if lost != nil {
			if l.origin = lost.link.origin; l.records != nil {
				l.origin.returnLinks = append(l.origin.returnLinks, l)
			}
			e.reviewOrigins()
			return l
		}
		if l.origin = (&origin{session: s, strandedSources: map[*source]struct{}{}}); e.latestLink != nil {
			l.origin.number = e.latestLink.origin.number + 1
		}
		e.latestLink = l
		e.node.HandleAllRoutesChange()
		return l
	})
	s.streams.AcceptGroups()
}

// isOpen accepts nil.
func (l *mediaLink) isOpen() bool { return l != nil && !l.isClosed }

func (l *mediaLink) HandleGroup(stream *driver.Stream, header v1.Group) {
	if subscription := l.subscriptions[header.SubscribeID]; subscription != nil {
		subscription.addGroup(stream, header.Sequence)
	} else {
		l.Protocol.HandleGroup(stream, header)
	}
}

func (l *mediaLink) HandleClose(cause error) {
	l.isClosed = true
	for _, subscription := range l.subscriptions {
		subscription.endSubscription(cause)
	}
	l.Protocol.HandleClose(cause)
	l.endpoint.node.HandleAllRoutesChange()
	l.origin.returnLinks = slices.DeleteFunc(l.origin.returnLinks, func(other *mediaLink) bool { return other == l })
	l.endpoint.reviewOrigins()
}

// HasRecords reports whether the relay exchanges records. Otherwise an adapter translates them.
func (s *Session) HasRecords() bool { return s.transport.GetProtocol() == transport.ProtocolClient }

// HasTransfers reports whether a viewer receives through the session, or an ended log awaits its acknowledgement.
func (s *Session) HasTransfers() (hasTransfers bool) {
	e := s.publisher.endpoint
	e.loop.Call(func() {
		hasTransfers = s.link.isOpen() && s.link.neighbor.CountUpstreams() > 0
		for w := range e.writers {
			hasTransfers = hasTransfers || w.isClosed
		}
	})
	return hasTransfers
}
