// Package moqclient is the client side of one moq-lite-04 session. It does not
// reconnect and reports announcements unfiltered. Package client builds on it.
package moqclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// startDeliveryTimeout is the age of the latest start up to which a new session waits for its delivery in the previous one.
const startDeliveryTimeout = time.Second

// Options configure a Session.
type Options struct {
	// Publisher holds the broadcasts to announce. It is nil for none.
	Publisher *Publisher
	// OnRefusal, if set, is called for each announcement that the relay reports as refused.
	OnRefusal func(refusal v1.Refusal)
	// HasPublisherLeft, if set, reports whether a relay has announced the departure of a publication that a Viewer follows.
	HasPublisherLeft func(name string, publicationID uint64) bool
	// MaxBoundNames is the number of names up to which the session asks for the publication of each at its start. If the relay
	// then fails before the first request arrives, the publisher can tell that viewer at its next relay that it has missed nothing.
	MaxBoundNames int
	// ReportsMove is set if the caller follows a GOAWAY with Session.FinishMove.
	ReportsMove bool
	// Previous, if set, is an open session of the same Publisher that this one replaces. It gets no further publications, and
	// this session announces after it. Otherwise its relay could assign the higher publication ID, which would end with it.
	Previous *Session
	// OnLostOrigin, if set, is called on a new goroutine when this session has ended before its relay
	// acknowledged the logs of a name that is no longer published. ctx is done once no such log is left.
	OnLostOrigin func(ctx context.Context, lost *Session)
	// Lost, if set, is such a session with the same relay. This one then only offers those logs, and announces nothing.
	Lost *Session
}

// Session is a client's session with a relay. It is safe for concurrent use and
// ends with its transport session.
type Session struct {
	transport transport.Session
	streams   *driver.Session
	link      *mediaLink
	publisher *Publisher
	onRefusal func(v1.Refusal)

	reportsMove      bool
	maxBoundNames    int
	hasPublisherLeft func(name string, publicationID uint64) bool
	onLostOrigin     func(ctx context.Context, lost *Session)

	announcer    *announcer // That of the relay's first request. It is guarded by the Publisher's mutex.
	firstRefusal atomic.Pointer[v1.Refusal]
	// firstWithheldNumber is 0 until the session is replaced. It is guarded by the Publisher's mutex.
	firstWithheldNumber uint64
	// previousDelivery is closed once the starts of Options.Previous have arrived or timed out. It is nil without that option.
	previousDelivery <-chan struct{}
	followsGoaway    bool // Options.Previous has had one.

	goawayState
	hasNoLeases       atomic.Bool // The relay has refused a leased announce stream.
	leasedArrivalTime atomic.Pointer[time.Time]
}

// NewSession starts to serve the streams that the relay opens on session.
func NewSession(session transport.Session, options Options) *Session {
	s := &Session{
		transport: session,
		publisher: options.Publisher,
		onRefusal: options.OnRefusal,

		goawayState:      goawayState{goaway: make(chan struct{})},
		reportsMove:      options.ReportsMove,
		maxBoundNames:    options.MaxBoundNames,
		hasPublisherLeft: options.HasPublisherLeft,
		onLostOrigin:     options.OnLostOrigin,
	}
	if s.publisher == nil {
		s.publisher = NewPublisher()
	}
	if options.Previous != nil {
		s.previousDelivery, s.followsGoaway = options.Previous.stopNewPublications(), options.Previous.hasGoaway()
	}
	if options.Lost != nil {
		s.firstWithheldNumber = 1
	}
	s.attachLink(options.Lost)
	go s.acceptStreams()
	return s
}

// Context is the context of the transport session.
func (s *Session) Context() context.Context { return s.transport.Context() }

// GetTransport returns the transport session.
func (s *Session) GetTransport() transport.Session { return s.transport }

// Close closes the session, which ends its broadcasts at the relay.
func (s *Session) Close() { s.transport.Close(transport.CodeCancelled, "") }

// stopNewPublications keeps the publications that start from now on out of this session. The returned channel
// is closed after a round trip, at the end of the session, or startDeliveryTimeout after the latest start.
func (s *Session) stopNewPublications() <-chan struct{} {
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	if s.previousDelivery != nil {
		select {
		case <-s.previousDelivery:
		default: // This session has announced nothing, and its starts would follow those of the next one.
			s.firstWithheldNumber = 1
			return s.previousDelivery
		}
	}
	s.firstWithheldNumber = s.publisher.lastPublication + 1
	ctx, cancel := context.WithDeadline(s.Context(), s.publisher.lastStartTime.Add(startDeliveryTimeout))
	go func() {
		defer cancel()
		s.ConfirmLiveness(ctx)
	}()
	return ctx.Done()
}

func (s *Session) announcesLocked(publicationNumber uint64) bool {
	return publicationNumber != 0 && (s.firstWithheldNumber == 0 || publicationNumber < s.firstWithheldNumber)
}

func (s *Session) acceptStreams() {
	for yielder := (driver.Yielder{}); ; yielder.CountStream() {
		stream, err := s.transport.AcceptStream(context.Background())
		if err != nil {
			return
		}
		go s.serveStream(stream)
	}
}

func (s *Session) serveStream(stream transport.Stream) {
	streamType, err := v1.ReadVarint(stream)
	switch {
	case err != nil:
	case streamType == v1.StreamAnnounce:
		if request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest); err == nil {
			s.publisher.serveAnnouncements(s, stream, request.Prefix)
		}
	case streamType == v1.StreamSubscribe:
		if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
			s.streams.AddSubscribe(stream, request)
			return
		}
	case streamType == v1.StreamGoaway:
		if request, err := v1.ReadMessage(stream, v1.ParseGoaway); err == nil && s.handleGoaway(stream, request) {
			return
		}
	case streamType == v1.StreamRefusal && s.onRefusal != nil:
		for {
			refusal, err := v1.ReadMessage(stream, v1.ParseRefusal)
			if err != nil {
				break
			}
			s.firstRefusal.CompareAndSwap(nil, &refusal)
			s.publisher.recordRefusal(refusal.Broadcast)
			s.onRefusal(refusal)
		}
	}
	transport.ResetStream(stream, transport.CodeCancelled)
}
