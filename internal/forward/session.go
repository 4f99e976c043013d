package forward

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// SessionConfig describes the remote side of a Session.
type SessionConfig struct {
	// Root is the normalized path that the session's names are relative to.
	Root string
	// IsRelay is set if the remote side is a relay whose routes the Router follows.
	// Subscriptions to it are resumed and retried, and its own are counted by
	// CountPeerSubscriptions and never served from itself.
	IsRelay bool
	// IsPeer is set, with IsRelay, if both sides are relaymesh relays. Each names the publication in
	// SUBSCRIBE, and is served that publication whether or not the other side shows it.
	IsPeer bool
	// IsExternal is set, with IsRelay, if the remote side is another implementation. It is sent the current error codes of moq-lite.
	IsExternal bool
	// ExternalLink, if set with IsExternal, admits and confirms the subscriptions to the remote side.
	ExternalLink ExternalLink
	// IsWebTransportClient makes a FIN without a delivery report wait for the answer to a publisherProbe.
	IsWebTransportClient bool
	// MaxSubscriptions limits the subscriptions that the remote side holds. 0 means
	// DefaultMaxSubscriptions, or MaxLinkSubscriptions for a relay.
	MaxSubscriptions int
	// FirstSubscribeID is the lowest subscribe ID to use. Lower IDs are the caller's.
	FirstSubscribeID uint64
	// OnSubscriptionEnd, if set, is called once per call of HandleSubscribe, when the subscription is refused or has ended.
	OnSubscriptionEnd func()
	// GetActiveNumber, if set, returns the number of the Active message that announces the current publication of name to the remote side, or 0.
	GetActiveNumber func(name string) uint64
}

// Session is the media state of one transport session. It needs no closing:
// its subscriptions end with the transport session.
type Session struct {
	transport         transport.Session
	config            SessionConfig
	startTime         time.Time
	subscriptionCount atomic.Int64
	precedence        precedence
	backlogSlot       chan struct{} // A semaphore: see needsBacklogSlotLocked.
	// hasLiveBacklog is set if a live track has been several groups behind since backlogSlot was last released.
	hasLiveBacklog atomic.Bool
	// partialFrameCount is the number of group streams from a publisher that are within a frame.
	partialFrameCount atomic.Int64
	// backlogBytes is the part of Forwarder.overheadBytes for the groups that wait to be sent to the remote side.
	backlogBytes atomic.Int64
	failedTracks sync.Map // From failedTrackKey to transport.ErrorCode.
	isReplaced   atomic.Bool

	mutex           sync.Mutex
	nextSubscribeID uint64
	upstreams       map[uint64]*upstream
	// duplicateCounts has the number of the remote side's subscriptions to each track.
	duplicateCounts map[*track]int32
	// discardedAcceptTime is the latest accept time of a group stream that was discarded without its header.
	discardedAcceptTime time.Time
	// maxEndedPublicationID is the highest publication of which a track from the remote side has ended.
	maxEndedPublicationID uint64
	publisherProbe        *publisherProbe // Nil unless one is pending.
}

// NewSession returns the media state of session.
func NewSession(session transport.Session, config SessionConfig) *Session {
	if config.IsRelay {
		config.MaxSubscriptions = cmp.Or(config.MaxSubscriptions, MaxLinkSubscriptions)
	}
	if config.OnSubscriptionEnd == nil {
		config.OnSubscriptionEnd = func() {}
	}
	config.MaxSubscriptions = cmp.Or(config.MaxSubscriptions, DefaultMaxSubscriptions)
	return &Session{
		transport:       session,
		config:          config,
		startTime:       time.Now(),
		nextSubscribeID: config.FirstSubscribeID,
		backlogSlot:     make(chan struct{}, 1),
		upstreams:       map[uint64]*upstream{},
		duplicateCounts: map[*track]int32{},
	}
}

// CountSubscriptions returns how many subscriptions the remote side holds.
func (s *Session) CountSubscriptions() int {
	return int(s.subscriptionCount.Load())
}

// HasUpstreams reports whether this process holds subscriptions on the session.
func (s *Session) HasUpstreams() bool { return s.countUpstreams() > 0 }

// AcceptGroups serves all unidirectional streams until the session ends. A caller
// that has streams of its own accepts them itself and calls HandleGroup.
func (s *Session) AcceptGroups() {
	for yielder := (Yielder{}); ; yielder.CountStream() {
		stream, err := s.transport.AcceptReceiveStream(context.Background())
		if err != nil {
			return
		}
		go func() {
			acceptTime := time.Now()
			if streamType, err := v1.ReadVarint(stream); err != nil || streamType != v1.StreamGroup {
				s.RecordHeaderFailure(acceptTime, err)
				stream.CancelRead(transport.CodeCancelled)
			} else if header, err := v1.ReadMessage(stream, v1.ParseGroup); err != nil {
				s.RecordHeaderFailure(acceptTime, err)
				stream.CancelRead(transport.CodeDecodingFailed)
			} else {
				s.HandleGroup(stream, header)
			}
		}()
	}
}

// HandleGroup reads a group stream to its end. The caller has read the stream
// type and header, and nothing more: see v1.ReadVarint and v1.ReadMessage.
func (s *Session) HandleGroup(stream transport.ReceiveStream, header v1.Group) {
	s.mutex.Lock()
	u := s.upstreams[header.SubscribeID]
	s.mutex.Unlock()
	if u != nil {
		u.receiveGroup(stream, header.Sequence)
	}
	stream.CancelRead(transport.CodeCancelled)
}

// addSubscription counts a subscription of the remote side to t, or returns the limit that forbids it.
func (s *Session) addSubscription(t *track) (reason refusalReason, isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.CountSubscriptions() >= s.config.MaxSubscriptions:
		return refusalSessionLimit, false
	case s.duplicateCounts[t] >= MaxDuplicateSubscriptions:
		return refusalDuplicateLimit, false
	}
	s.subscriptionCount.Add(1)
	s.duplicateCounts[t]++
	return 0, true
}

func (s *Session) removeSubscription(t *track) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscriptionCount.Add(-1)
	if s.duplicateCounts[t]--; s.duplicateCounts[t] == 0 {
		delete(s.duplicateCounts, t)
	}
}

func (s *Session) countUpstreams() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.upstreams)
}

// addUpstream assigns the ID. A peer's SUBSCRIBE has no room for v1.MarkerExternalRequest, so an odd ID stands for it.
func (s *Session) addUpstream(u *upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.config.IsPeer && (s.nextSubscribeID%2 == 1) != (u.publisherMarker == v1.MarkerExternalRequest) {
		s.nextSubscribeID++
	}
	u.id = s.nextSubscribeID
	s.nextSubscribeID++
	s.upstreams[u.id] = u
}

func (s *Session) removeUpstream(u *upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.upstreams, u.id)
}
