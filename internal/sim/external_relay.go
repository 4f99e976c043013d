package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalCore models moq-relay 0.17. It keeps every announced route until its session ends. It tells a relaymesh relay of no
// change of a route, takes each of their routes for one link, and moves open subscriptions to the best route without a restart.
type externalCore struct {
	process       *process
	routes        []*externalRoute // Oldest first.
	links         []*externalLink
	cursors       []*announceCursor
	subscriptions []*forwardedSubscription
	publishers    []*foreignPublisher
	hopIDs        map[string]uint64 // That of each name's last publisher.
	nextTickAt    time.Duration
	isDraining    bool
}

type externalRoute struct {
	name      string
	hops      []uint64 // Without this relay.
	link      *externalLink
	publisher *foreignPublisher // Set if link is nil.
}

// externalLink implements sessionHandler.
type externalLink struct {
	*externalSession
	core *externalCore
}

// announceCursor is an announce stream that the relay writes.
type announceCursor struct {
	v1.AnnounceRequest
	link        *externalLink
	sendMessage func(message v1.Announce)
	sentHops    map[string][]uint64
}

func newExternalCore(p *process) *externalCore {
	return &externalCore{process: p, hopIDs: map[string]uint64{}}
}

// Advance applies the idle timeout, so that nothing is answered from the state before a long pause.
func (c *externalCore) Advance(time.Duration) {
	for _, p := range c.publishers {
		if c.process.simulation.now-externalIdleTimeout > p.client.leftAt {
			c.removeRoutes(func(r *externalRoute) bool { return r.publisher == p })
		}
	}
	if index := slices.IndexFunc(c.links, (*externalLink).isIdle); index >= 0 {
		idle := c.links[index]
		c.removeLink(idle)
		idle.transport.closeSilently() // It calls Advance for the remaining links.
	}
}

func (c *externalCore) Run() time.Duration {
	now := c.process.getLocalTime()
	if now >= c.nextTickAt {
		c.nextTickAt = now + timing.Tick
		c.process.requestTick()
	}
	for _, l := range c.links {
		l.keepAlive()
	}
	return now + timing.Resolution
}

func (c *externalCore) addLink(transport *connection) coreLink {
	l := &externalLink{core: c}
	l.externalSession, transport.isV1 = newExternalSession(transport, l), false
	c.links = append(c.links, l)
	cursor := &announceCursor{link: l, sendMessage: l.sendAnnounce}
	if l.isExternal() {
		cursor.ExcludeHop = transport.remote.process.id
	}
	c.addCursor(cursor)
	return l
}

func (l *externalLink) isExternal() bool { return l.transport.remote.process.isExternal() }

func (c *externalCore) removeLink(removed coreLink) {
	l := removed.(*externalLink)
	c.links = slices.DeleteFunc(c.links, func(other *externalLink) bool { return other == l })
	c.cursors = slices.DeleteFunc(c.cursors, func(cursor *announceCursor) bool { return cursor.link == l })
	for _, s := range slices.Clone(c.subscriptions) {
		if s.requester == l {
			s.removeSubscription()
		}
	}
	c.removeRoutes(func(r *externalRoute) bool { return r.link == l })
}

func (c *externalCore) removeRoutes(isRemoved func(*externalRoute) bool) {
	if routeCount := len(c.routes); routeCount > 0 {
		if c.routes = slices.DeleteFunc(c.routes, isRemoved); len(c.routes) < routeCount {
			c.applyRoutes()
		}
	}
}

func (l *externalLink) handleAnnounce(message v1.Announce) {
	c, name := l.core, string(message.Suffix)
	c.routes = slices.DeleteFunc(c.routes, func(r *externalRoute) bool { return r.link == l && r.name == name })
	if message.Active && !slices.Contains(message.Hops, c.process.id) {
		c.routes = append(c.routes, &externalRoute{name: name, hops: message.Hops, link: l})
	}
	c.applyRoutes()
}

// rankRoute puts anonymous routes last. Only the links between external relays have a cost.
func (c *externalCore) rankRoute(r *externalRoute) []int {
	cost := 0
	for _, id := range slices.Backward(r.hops) {
		if hop := c.process.simulation.relayByID[id]; hop == nil || !hop.isExternal() {
			break
		}
		cost++
	}
	return []int{min(slices.Index(r.hops, 0), 0), cost, len(r.hops)}
}

// findBestRoute prefers the newest of equal routes. It may return nil.
func (c *externalCore) findBestRoute(name string, isEligible func(*externalRoute) bool) (best *externalRoute) {
	for _, r := range c.routes {
		if r.name == name && isEligible(r) && (best == nil || slices.Compare(c.rankRoute(r), c.rankRoute(best)) <= 0) {
			best = r
		}
	}
	return best
}

func (c *externalCore) applyRoutes() {
	for _, cursor := range c.cursors {
		c.updateCursor(cursor)
	}
	for _, s := range slices.Clone(c.subscriptions) {
		s.selectRoute()
	}
}

func (c *externalCore) addCursor(cursor *announceCursor) {
	cursor.sentHops, c.cursors = map[string][]uint64{}, append(c.cursors, cursor)
	c.updateCursor(cursor)
}

func (c *externalCore) updateCursor(cursor *announceCursor) {
	for _, name := range c.process.simulation.schedule.Names {
		if cursor.Prefix != "" && cursor.Prefix != name {
			continue
		}
		var hops []uint64
		if best := c.findBestRoute(name, func(r *externalRoute) bool {
			return cursor.ExcludeHop == 0 || !slices.Contains(r.hops, cursor.ExcludeHop)
		}); best != nil {
			hops = append(slices.Clone(best.hops), c.process.id)
		}
		if sent := cursor.sentHops[name]; (sent == nil) != (hops == nil) || cursor.link.isExternal() && !slices.Equal(sent, hops) {
			cursor.sentHops[name] = hops
			cursor.sendMessage(v1.Announce{Active: hops != nil, Suffix: []byte(name[len(cursor.Prefix):]), Hops: hops})
		}
	}
}

func (l *externalLink) handleQuery(request v1.AnnounceRequest, stream *requestStream) {
	c := l.core
	cursor := &announceCursor{AnnounceRequest: request, link: l, sendMessage: func(message v1.Announce) {
		stream.sendAnswer(requestBytes, func() { stream.onAnnounce(message) })
	}}
	stream.onCancel = func() {
		c.cursors = slices.DeleteFunc(c.cursors, func(other *announceCursor) bool { return other == cursor })
	}
	c.addCursor(cursor)
}

// forwardedSubscription stays with the first hop of its first route.
type forwardedSubscription struct {
	request        v1.Subscribe
	requester      *externalLink
	downstream     *requestStream
	route          *externalRoute
	cancelUpstream func()
	frameCount     int
}

func (l *externalLink) handleSubscribe(request v1.Subscribe, stream *requestStream) {
	s := &forwardedSubscription{request: request, requester: l, downstream: stream, cancelUpstream: func() {}}
	stream.onCancel, l.core.subscriptions = s.removeSubscription, append(l.core.subscriptions, s)
	s.selectRoute()
}

func (s *forwardedSubscription) removeSubscription() {
	c := s.requester.core
	s.cancelUpstream()
	c.subscriptions = slices.DeleteFunc(c.subscriptions, func(other *forwardedSubscription) bool { return other == s })
}

func (s *forwardedSubscription) endSubscription(wasForwarded bool) {
	s.removeSubscription()
	s.downstream.sendEnd(wasForwarded)
}

// selectRoute continues the open group at the same frame index if the route has changed.
func (s *forwardedSubscription) selectRoute() {
	best := s.requester.core.findBestRoute(strings.TrimSuffix(s.request.Broadcast, "/"+v1.ReservedPrefix), func(r *externalRoute) bool {
		isReflected := r.link == s.requester || s.requester.isExternal() && slices.Contains(r.hops, s.requester.transport.remote.process.id)
		return !isReflected && (s.route == nil || r.hops[0] == s.route.hops[0])
	})
	switch {
	case best == nil:
		s.endSubscription(s.route != nil)
	case best == s.route:
	case best.link == nil && !best.publisher.client.isSilent: // The publisher's library refuses the track.
		s.endSubscription(true)
	default:
		s.cancelUpstream()
		if s.route, s.cancelUpstream = best, func() {}; best.link != nil {
			s.cancelUpstream = best.link.sendSubscribe(s.request, s.newUpstream())
		}
	}
}

func (s *forwardedSubscription) newUpstream() *requestStream {
	receivedCount := 0
	return &requestStream{onEnd: func(bool) { s.endSubscription(true) }, onFrame: func(payload []byte) {
		if receivedCount++; receivedCount > s.frameCount {
			s.frameCount++
			s.downstream.sendFrame(payload)
		}
	}}
}

// foreignPublisher implements corePublisher.
type foreignPublisher struct {
	core   *externalCore
	client *publisher
}

func (c *externalCore) openPublisher(owner *publisher) corePublisher {
	p := &foreignPublisher{c, owner}
	c.publishers = append(c.publishers, p)
	return p
}

// repeatedHopIDsLabel is the label of a mark with which half of all foreign publishers keep the name's last hop ID, as those of @moq/net do.
const repeatedHopIDsLabel = "repeated-hop-ids"

func (p *foreignPublisher) Publish(name []byte) error {
	c := p.core
	hopID := 1 + c.process.Uint64N(v1.MaxPortableID/2)
	if c.process.drawBool(0.5) && hasMark(c.process.simulation.schedule, repeatedHopIDsLabel) {
		hopID = cmp.Or(c.hopIDs[string(name)], hopID)
		c.removeRoutes(func(r *externalRoute) bool { return r.hops[0] == hopID && r.link == nil })
	}
	c.hopIDs[string(name)], c.routes = hopID, append(c.routes, &externalRoute{name: string(name), hops: []uint64{hopID}, publisher: p})
	c.applyRoutes()
	return nil
}

func (p *foreignPublisher) Close() {
	p.core.removeRoutes(func(r *externalRoute) bool { return r.publisher == p })
}

func (*foreignPublisher) handlePingAnswer(_, _ time.Duration) {}

// inspectName returns only the last local publication.
func (c *externalCore) inspectName(name []byte) []publicationState {
	return []publicationState{{id: c.hopIDs[string(name)], isLocal: true}}
}

func (c *externalCore) findResidue() error {
	if count := len(c.routes) + len(c.subscriptions) + len(c.cursors) - len(c.links); count > 0 {
		return fmt.Errorf("%d routes, %d subscriptions and %d announce streams", len(c.routes), len(c.subscriptions), len(c.cursors))
	}
	return nil
}

// The promises do not cover the subscribers of an external relay, so its watcher has no output. It exits without a handover.

func (c *externalCore) addWatcher(func()) coreWatcher          { return c }
func (*externalCore) removeWatcher(coreWatcher)                {}
func (*externalCore) AppendOutput(output []byte, _ int) []byte { return output }
func (*externalCore) RequestRun()                              {}
func (*externalCore) findRoutes() error                        { return nil }
func (*externalCore) countLocalPublications() int              { return 0 }
func (c *externalCore) getDrainer() coreDrainer                { return c }
func (c *externalCore) Drain()                                 { c.isDraining = true }
func (*externalCore) LeaveTrees()                              {}
func (c *externalCore) HandOverRoutes()                        { c.isDraining = true }
func (c *externalCore) HasWithdrawn() bool                     { return c.isDraining }
