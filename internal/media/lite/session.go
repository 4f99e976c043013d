package lite

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// transfer is a feed, a downstream or a tunnelResponder.
type transfer interface {
	handleRouteChange()
	handleSessionEnd(isOrderly bool)
}

// transferSet holds transfers by their number of creation.
type transferSet map[uint64]transfer

// visitTransfers has a deterministic order. visit may add and remove transfers.
func (set transferSet) visitTransfers(visit func(transfer)) {
	for _, number := range slices.Sorted(maps.Keys(set)) {
		if t := set[number]; t != nil {
			visit(t)
		}
	}
}

// Adapter is what the Sessions of one node share.
type Adapter struct {
	node                  *media.Node
	broadcasts            map[string]transferSet
	transferCount         uint64
	scratch, recordPrefix [64]byte // For bytes that a Stream copies.
}

// NewAdapter returns an adapter without sessions.
func NewAdapter(node *media.Node) *Adapter {
	return &Adapter{node: node, broadcasts: map[string]transferSet{}}
}

// HandleRouteChange says that a Directory may have new results for a name.
func (a *Adapter) HandleRouteChange(broadcast string) {
	a.broadcasts[broadcast].visitTransfers(transfer.handleRouteChange)
}

// routeObserver is the transfer of Adapter.Observe.
type routeObserver func()

func (onChange routeObserver) handleRouteChange() { onChange() }
func (routeObserver) handleSessionEnd(bool)       {}

// Observe calls onChange at each HandleRouteChange of broadcast, until cancel is called.
func (a *Adapter) Observe(broadcast string, onChange func()) (cancel func()) {
	number := a.addTransfer(broadcast, routeObserver(onChange))
	return func() { a.removeTransfer(broadcast, number) }
}

// Session is the media state of one moq-lite session.
type Session struct {
	adapter   *Adapter
	host      Host
	config    Config
	neighbor  *media.Session
	transfers transferSet

	feeds           map[feedKey][]*feed
	requestedFeeds  map[media.SubscriptionID]*feed
	upstreams       map[uint64]*upstream // By subscribe ID.
	nextSubscribeID uint64
	// partialFrameCount is the number of incoming group streams that are within a frame.
	partialFrameCount int
	// backlogTime is when bytes last arrived of a group that two others had overtaken.
	backlogTime timing.Time
	// headerFailureTime is when a group was last discarded before its header had arrived, or 0.
	headerFailureTime timing.Time
	// headerResetTime is the same for a group that was reset during an outage, at the end of some subscription or of its route.
	headerResetTime timing.Time
	// inputTime is that of the latest input of any group, and resumeTime that of the latest after a pause.
	inputTime, resumeTime timing.Time
	// hasReported is set once the remote side has confirmed a delivery report.
	hasReported bool

	subscriptionCount int
	responders        map[uint64]*tunnelResponder // By nonce.
	sharedResponders  map[sharedKey]*tunnelResponder
	failedTracks      map[feedKey]transport.ErrorCode
	deliveries        map[media.LogID]delivery

	// answeredQueries wait for their subscriptions. statedTimescales are those of the latest TRACK_INFOs, which a client keeps.
	answeredQueries  map[media.Track]*trackQuery
	statedTimescales map[feedKey]uint64
	inflater         inflater
}

// AddSession adds a neighbor to the node.
func (a *Adapter) AddSession(host Host, config Config) *Session {
	s := &Session{
		adapter: a, host: host, config: config, nextSubscribeID: config.FirstSubscribeID, transfers: transferSet{}, backlogTime: timing.Never,
		feeds: map[feedKey][]*feed{}, requestedFeeds: map[media.SubscriptionID]*feed{}, upstreams: map[uint64]*upstream{},
		responders: map[uint64]*tunnelResponder{}, sharedResponders: map[sharedKey]*tunnelResponder{},
		failedTracks: map[feedKey]transport.ErrorCode{}, deliveries: map[media.LogID]delivery{},
	}
	s.neighbor = a.node.AddSession(media.SessionConfig{OnReady: host.NewTask(s.takeMessages), IsAdapter: true})
	return s
}

// GetNeighbor returns the session as the node knows it, for routes and sources.
func (s *Session) GetNeighbor() *media.Session { return s.neighbor }

// CountSubscriptions returns how many subscriptions the remote side holds.
func (s *Session) CountSubscriptions() int { return s.subscriptionCount }

// HasUpstreams reports whether this side holds subscriptions.
func (s *Session) HasUpstreams() bool { return len(s.upstreams) > 0 }

// HandleSubscribe takes over a subscribe stream. request.Broadcast is absolute, and the caller has authorized it.
func (s *Session) HandleSubscribe(stream Stream, request v1.Subscribe) {
	if tunnel, isTunnel := parseTunnelRequest(request); isTunnel && s.mayBeForeignRelay() {
		s.serveTunnel(stream, request, tunnel)
		return
	}
	if s.config.Remote == RemoteExternal {
		request.Track = resolveBackfillTrack(request.Track)
	}
	s.serveSubscription(stream, request, nil)
}

// HandleGroup takes over a group stream after its header.
func (s *Session) HandleGroup(stream Stream, header v1.Group) {
	if u := s.upstreams[header.SubscribeID]; u != nil && header.StartFrame == 0 { // No subscription asks for a partial group.
		u.addGroup(stream, header.Sequence)
	} else {
		stream.Reset(transport.CodeCancelled)
	}
}

// GetUpstreamBroadcast returns the broadcast of one of this side's subscriptions, or "" unless that is open.
func (s *Session) GetUpstreamBroadcast(subscribeID uint64) string {
	if u := s.upstreams[subscribeID]; u != nil {
		return u.feed.track.Broadcast
	}
	return ""
}

// ShedUpstream ends one of this side's subscriptions for lack of memory. The node requests the rest again.
func (s *Session) ShedUpstream(subscribeID uint64) {
	if u := s.upstreams[subscribeID]; u != nil {
		s.neighbor.ShedUpstream(u.feed.request.id)
		u.closeUpstream(false)
		u.feed.closeFeed()
	}
}

// HandleHeaderFailure takes the error that has ended a group stream before its header. On a congested link, moq-relay can open
// a stream and never send its header. Once either side has discarded that, it ends the subscription as after a whole track.
func (s *Session) HandleHeaderFailure(err error) {
	code := getResetCode(err)
	if errors.Is(err, os.ErrDeadlineExceeded) || code == transport.CodeGroupTooOld || code == transport.CodeReaderTooSlow {
		s.headerFailureTime = s.host.GetTime()
	} else if s.recordInput(); s.inputTime-s.resumeTime < pauseDuration { // On a working link such resets follow each cancelled subscription.
		s.headerResetTime = s.inputTime
	}
}

func (s *Session) recordInput() {
	now := s.host.GetTime()
	if now-s.inputTime > pauseDuration {
		s.resumeTime = now
	}
	s.inputTime = now
}

// HandleClose follows the end of the transport session.
func (s *Session) HandleClose(cause error) {
	closure, isClosed := errors.AsType[*transport.Error](cause)
	isOrderly := isClosed && closure.Code == transport.CodeCancelled && s.config.Remote == RemoteClient
	s.takeMessages()
	s.transfers.visitTransfers(func(t transfer) { t.handleSessionEnd(isOrderly) })
	s.neighbor.Close(!isOrderly)
}

func (s *Session) mayBeForeignRelay() bool {
	return s.config.Remote == RemoteExternal || s.config.Remote == RemoteRelay
}

// addTransfer returns the argument for removeTransfer.
func (s *Session) addTransfer(broadcast string, added transfer) (number uint64) {
	number = s.adapter.addTransfer(broadcast, added)
	s.transfers[number] = added
	return number
}

func (a *Adapter) addTransfer(broadcast string, added transfer) (number uint64) {
	if a.broadcasts[broadcast] == nil {
		a.broadcasts[broadcast] = transferSet{}
	}
	a.transferCount++
	a.broadcasts[broadcast][a.transferCount] = added
	return a.transferCount
}

func (s *Session) removeTransfer(broadcast string, number uint64) {
	delete(s.transfers, number)
	s.adapter.removeTransfer(broadcast, number)
}

func (a *Adapter) removeTransfer(broadcast string, number uint64) {
	if delete(a.broadcasts[broadcast], number); len(a.broadcasts[broadcast]) == 0 {
		delete(a.broadcasts, broadcast)
	}
}

// admitSubscription resets stream and reports false if a limit forbids the subscription.
func (s *Session) admitSubscription(stream Stream, track media.Track) bool {
	if s.config.Admit != nil {
		if code, isAdmitted := s.config.Admit(track); !isAdmitted {
			stream.Reset(s.encodeCode(code))
			return false
		}
	}
	s.subscriptionCount++
	return true
}

// refuseSubscription ends a subscription that was admitted.
func (s *Session) refuseSubscription(stream Stream, track media.Track, code transport.ErrorCode) {
	stream.Reset(code)
	s.releaseSubscription(track)
}

func (s *Session) releaseSubscription(track media.Track) {
	s.subscriptionCount--
	notifyTrack(s.config.Release, track)
}

func notifyTrack(notify func(media.Track), track media.Track) {
	if notify != nil {
		notify(track)
	}
}

// routesThroughRemote reports whether serving the remote side would return a relay's own frames to it.
func (s *Session) routesThroughRemote(broadcast string, publication media.Publication) bool {
	isLink := s.config.Remote == RemotePeer || s.config.Remote == RemoteExternal
	return isLink && s.config.Directory.FindNextHop(broadcast, publication).Session == s.neighbor
}

// sendToNode passes on a message that the adapter has built, and which is therefore valid.
func (s *Session) sendToNode(message media.Message) { _ = s.neighbor.HandleMessage(message) }

// takeMessages also precedes the input of records, so that no Request is older than a record that its feed has passed on.
func (s *Session) takeMessages() {
	for {
		switch message := s.neighbor.TakeMessage().(type) {
		case nil:
			return
		case media.Query:
			s.handleQuery(message)
		case media.Request:
			s.handleRequest(message)
		case media.Cancel:
			if f := s.requestedFeeds[message.Subscription]; f != nil {
				f.cancelRequest(message)
			}
		case media.Offer:
			s.handleOffer(message)
		}
	}
}

func (s *Session) handleQuery(query media.Query) {
	var f *feed
	switch query.Kind {
	case media.QueryCurrent:
		f = s.getFeed(query.Track, query.Publication, 0)
		if query.Log != 0 && f.log.info.ID == query.Log && f.active == nil && f.request.id == 0 {
			f.closeFeed() // Another route has delivered the end of its log.
			f = s.getFeed(query.Track, query.Publication, 0)
		}
	case media.QueryHead:
		if query.IsRevocation() {
			s.sendToNode(media.Refusal{Query: query.ID, IsAbsent: true})
			return
		}
		query.Via = media.Publication{} // A tunnel must not pass a notice, because it would not pass the revocation.
		f = s.getFeed(query.Track, query.Publication, query.Log)
	case media.QueryLocate:
		f = s.getFeed(query.Track, cmp.Or(query.Via, query.Publication), 0)
	}
	f.addQuery(query)
}

func (s *Session) handleRequest(request media.Request) {
	f := s.getFeed(request.Track, request.Publication, request.Log)
	if previous := s.requestedFeeds[request.Subscription]; previous != nil && previous != f {
		f.request.pending.Add(previous.request.pending...)
		previous.cancelRequest(media.Cancel{})
	}
	f.applyRequest(request)
}
