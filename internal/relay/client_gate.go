package relay

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// messagesPerSubscription is the query and the request that open one.
	messagesPerSubscription = 2
	// queryTimeout is how long a query counts against the limits unless it is repeated. The node forgets it earlier.
	queryTimeout = 5 * media.RetryInterval
)

// clientGate applies a client's grant, quota and rate to its media messages. It implements records.Gate.
type clientGate struct {
	*recordGate
	client  *client
	limiter *rate.Limiter
	// resumeTimer ends a wait for limiter, and expiryTimer removes the queries that the client has given up.
	resumeTimer, expiryTimer *driver.Timer
	queries                  map[media.QueryID]*clientQuery
	// pacedQueries wait for the admissionLimiter. A goroutine does that for the first one.
	pacedQueries           []*clientQuery
	hasCheckedPredecessors bool
	bindingRequests        []mediawire.BindingRequest // Those whose announcement has not been read.
	bindingTimer           *driver.Timer
}

type clientQuery struct {
	media.Query
	expiryTime time.Duration
	isPaced    bool
}

func newClientGate(base *recordGate, c *client) *clientGate {
	g, loop := &clientGate{recordGate: base, client: c, queries: map[media.QueryID]*clientQuery{}}, base.hub.loop
	burstCount := min(max(base.maxSubscriptions, MaxSubscribeRate), math.MaxInt/messagesPerSubscription)
	g.limiter = rate.NewLimiter(messagesPerSubscription*MaxSubscribeRate, messagesPerSubscription*burstCount)
	g.resumeTimer = loop.NewTimer(func() { g.protocol.ResumeInput() })
	g.expiryTimer, g.bindingTimer = loop.NewTimer(g.removeExpiredQueries), loop.NewTimer(g.answerBindingRequests)
	g.onRelease = func() { c.quota.Release(quota.Subscriptions, 1) }
	return g
}

// HandleInput needs no check of a reply, which the node accepts only for what it has asked this session.
func (g *clientGate) HandleInput(message mediawire.Message) bool {
	switch m := message.(type) {
	case media.Query:
		return g.handleQuery(m)
	case media.Request:
		return g.takeToken() && g.handleRequest(m)
	case media.Offer:
		return g.handleOffer(m)
	case mediawire.BindingRequest:
		return g.handleBindingRequest(m)
	}
	return g.recordGate.HandleInput(message)
}

// takeToken reports false if the input must wait for the rate limit.
func (g *clientGate) takeToken() bool {
	const retryDelay = 10 * time.Millisecond
	isAllowed := g.limiter.Allow()
	if !isAllowed {
		g.resumeTimer.SetDeadline(g.hub.loop.GetTime() + retryDelay)
	}
	return isAllowed
}

// authorizeRequest applies the grant and the quota to a new query or request. If it reports
// neither result, it has rejected message. After isAuthorized the caller must call addRequest.
func (g *clientGate) authorizeRequest(message media.Message, track media.Track, log media.LogID) (isAuthorized, mustWait bool) {
	c := g.client
	relativeName, _ := v1.CutPrefix(track.Broadcast, c.grant.Root)
	code, isAuthorized := c.authorizeSubscription(relativeName, track.Name)
	if isAuthorized && !g.hub.unknownLogs.admitLog(c, track, log) {
		code, isAuthorized = g.hub.recordRefusal(refusalDuplicateLimit, track), false
	}
	if isAuthorized && g.needsSubscription(track) {
		refusal := c.quota.Acquire(quota.Subscriptions, 1)
		if refusal != nil && refusal.SharedResource != nil && !g.hasCheckedPredecessors {
			g.hasCheckedPredecessors = true
			go func() {
				c.listenerSession.CloseDeadPredecessors(quota.Subscriptions)
				g.hub.loop.Post(g.protocol.ResumeInput)
			}()
			return false, true
		} else if refusal != nil {
			code, isAuthorized = c.recordRequestRefusal(*refusal), false
		}
	}
	if !isAuthorized {
		g.neighbor.RejectMessage(message, uint64(code))
	}
	return isAuthorized, false
}

func (g *clientGate) handleRequest(request media.Request) bool {
	// The node refuses a request that changes the track of an open subscription.
	if _, isOpen := g.subscribedTracks[request.Subscription]; !isOpen {
		if isAuthorized, mustWait := g.authorizeRequest(request, request.Track, request.Log); !isAuthorized {
			return !mustWait
		}
	}
	request.Publication = g.hub.router.resolvePublication(request.Track.Broadcast, request.Publication)
	return g.recordGate.HandleInput(request)
}

func (g *clientGate) handleQuery(query media.Query) bool {
	pending, now := g.queries[query.ID], g.hub.loop.GetTime()
	if pending != nil { // A repetition keeps the fields that were authorized.
		isDue := now+queryTimeout-pending.expiryTime >= media.RetryInterval/2
		if isDue {
			pending.expiryTime = now + queryTimeout
			g.hub.unknownLogs.admitLog(g.client, pending.Track, pending.Log) // It stays counted.
		}
		if isDue && !pending.isPaced {
			g.applyQuery(pending.Query)
		}
		return true
	}
	if !g.takeToken() {
		return false
	}
	if isAuthorized, mustWait := g.authorizeRequest(query, query.Track, query.Log); !isAuthorized || !g.addRequest(query, query.Track) {
		return !mustWait
	}
	pending = &clientQuery{Query: query, expiryTime: now + queryTimeout}
	if g.queries[query.ID] = pending; !g.expiryTimer.IsRunning() {
		g.expiryTimer.SetDeadline(pending.expiryTime)
	}
	r := g.client.relay
	if pending.isPaced = !r.isSubscriptionCheap(query.Track.Broadcast) && r.admission.getInterval() > 0; !pending.isPaced {
		g.applyQuery(query)
	} else if g.pacedQueries = append(g.pacedQueries, pending); len(g.pacedQueries) == 1 {
		g.awaitAdmission()
	}
	return true
}

func (g *clientGate) applyQuery(query media.Query) {
	name, isAny := query.Track.Broadcast, query.Publication.ID == media.AnyPublication.ID
	query.Publication, query.Via = g.hub.router.resolvePublication(name, query.Publication), g.hub.router.resolvePublication(name, query.Via)
	if lite.FollowsMove(query) && !g.hub.node.HasReachedGroup(query.Track, query.Log, query.ResumeGroup) {
		query.Log = 0 // A client's statement alone must not restart a broadcast.
	}
	if query.ResumeDigest = 0; lite.FollowsMove(query) {
		query.ResumeDigest = g.hub.node.ComputeResumeDigest(query.Track, query.Log, query.ResumeGroup)
	}
	if isAny && query.Publication.ID == 0 {
		g.neighbor.RejectMessage(query, uint64(transport.CodeNoRoute))
	} else {
		g.protocol.ApplyMessage(query)
	}
}

func (g *clientGate) awaitAdmission() {
	first := g.pacedQueries[0]
	isCheap := func() bool { return g.client.relay.isSubscriptionCheap(first.Track.Broadcast) }
	go g.client.waitForAdmission(isCheap, func() {
		g.hub.loop.Post(func() {
			if first.isPaced = false; g.queries[first.ID] == first {
				g.applyQuery(first.Query)
			}
			nextIndex := slices.IndexFunc(g.pacedQueries, func(next *clientQuery) bool { return next.isPaced })
			if nextIndex < 0 {
				g.pacedQueries = nil
				return
			}
			g.pacedQueries = g.pacedQueries[nextIndex:]
			g.awaitAdmission()
		})
	})
}

func (g *clientGate) removeQuery(id media.QueryID) {
	if pending := g.queries[id]; pending != nil {
		pending.isPaced = false
		delete(g.queries, id)
		g.removeRequest(pending.Track)
	}
}

func (g *clientGate) removeExpiredQueries() {
	now := g.hub.loop.GetTime()
	for id, pending := range g.queries {
		if now >= pending.expiryTime {
			g.removeQuery(id)
		}
	}
	if len(g.pacedQueries) > 1 {
		waiting := slices.DeleteFunc(g.pacedQueries[1:], func(next *clientQuery) bool { return !next.isPaced })
		g.pacedQueries = g.pacedQueries[:1+len(waiting)]
	}
	if len(g.queries) > 0 {
		g.expiryTimer.SetDeadline(now + media.RetryInterval)
	}
}

func (g *clientGate) HandleOutput(message media.Message) {
	switch m := message.(type) {
	case media.Answer:
		g.handleAnswer(m)
		return
	case media.Refusal:
		g.removeQuery(m.Query)
	case media.Query:
		g.sendBindings(m.Track.Broadcast)
	case media.Request:
		g.sendBindings(m.Track.Broadcast)
	}
	g.recordGate.HandleOutput(message)
}

// handleAnswer lets the subscription that answer has opened count in place of its query.
func (g *clientGate) handleAnswer(answer media.Answer) {
	request, isOpen := g.neighbor.DescribeSubscription(answer.Subscription)
	_, isCounted := g.subscribedTracks[answer.Subscription]
	switch pending := g.queries[answer.Query]; {
	case !isOpen || isCounted:
	case pending == nil || pending.Track != request.Track:
		g.neighbor.ResetSubscription(answer.Subscription, uint64(transport.CodeOverloaded))
	default:
		g.subscribedTracks[answer.Subscription] = request.Track
		delete(g.queries, answer.Query)
	}
	g.removeQuery(answer.Query)
}

func (g *clientGate) HandleClose() {
	for id := range g.queries {
		g.removeQuery(id)
	}
	g.bindingRequests = nil
	g.recordGate.HandleClose()
}
