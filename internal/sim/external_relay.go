package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalMaxHops is the default of --cluster-max-hops.
const externalMaxHops = 32

// externalCore models moq-relay 0.17.10. It keeps every announced route until its Ended or the end of its session. It tells a relaymesh relay of no
// change of a route, takes each of their routes for one link, and moves open subscriptions to the best route without a restart.
type externalCore struct {
	process       *process
	routes        []*externalRoute // Oldest first.
	links         []*externalLink
	cursors       []*announceCursor
	subscriptions []*forwardedSubscription
	publishers    []*foreignPublisher
	hopIDs        map[string]uint64 // That of each name's last publisher.
	isRouted      map[string]bool
	// withdrawals hide the routes of a name that pass a neighbor, from that neighbor's Ended until its next Active.
	withdrawals []withdrawal
	nextTickAt  time.Duration
	isDraining  bool
}

type externalRoute struct {
	name      string
	hops      []uint64 // Without this relay.
	link      *externalLink
	publisher *foreignPublisher // Set if link is nil.
}

type withdrawal struct {
	name   string
	peerID uint64
}

func (w withdrawal) hidesRoute(r *externalRoute) bool {
	return r.name == w.name && slices.Contains(r.hops, w.peerID)
}

// externalLink implements sessionHandler.
type externalLink struct {
	*externalSession
	core *externalCore
}

func newExternalCore(p *process) *externalCore {
	return &externalCore{process: p, hopIDs: map[string]uint64{}, isRouted: map[string]bool{}}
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
	for _, cursor := range c.cursors {
		if now >= cursor.dueAt {
			cursor.sendChanges()
		}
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
			c.applyRoutes(c.process.simulation.schedule.Names...)
		}
	}
}

func (l *externalLink) handleAnnounce(message v1.Announce) {
	c, name := l.core, string(message.Suffix)
	routeCount, sender := len(c.routes), withdrawal{name, l.transport.remote.process.id}
	c.routes = slices.DeleteFunc(c.routes, func(r *externalRoute) bool { return r.link == l && r.name == name })
	if message.Active && !slices.Contains(message.Hops, c.process.id) && len(message.Hops) < externalMaxHops {
		c.routes = append(c.routes, &externalRoute{name: name, hops: message.Hops, link: l})
		c.withdrawals = slices.DeleteFunc(c.withdrawals, func(w withdrawal) bool { return w == sender })
	} else if !message.Active && len(c.routes) < routeCount {
		c.withdrawals = append(c.withdrawals, sender)
	}
	c.applyRoutes(name)
}

// computeCost counts the links between external relays. Those of moq-lite-04 have no cost.
func (c *externalCore) computeCost(hops []uint64) (cost int) {
	for _, id := range slices.Backward(hops) {
		if hop := c.process.simulation.relayByID[id]; hop == nil || !hop.isExternal() {
			break
		}
		cost++
	}
	return cost
}

// rankRoute puts anonymous routes last, and breaks a tie between those of neighbors by a hash.
func (c *externalCore) rankRoute(r *externalRoute) []int {
	var hash uint64
	if r.link != nil {
		hash = hashPath(claims.ComputePublicationKey(r.name, 0), r.hops...)
	}
	return []int{min(slices.Index(r.hops, 0), 0), c.computeCost(r.hops), len(r.hops), int(hash >> 33)}
}

// findBestRoute prefers the newest of equal routes. It may return nil.
func (c *externalCore) findBestRoute(name string, isEligible func(*externalRoute) bool) (best *externalRoute) {
	for _, r := range c.routes {
		if r.name != name || !isEligible(r) || slices.ContainsFunc(c.withdrawals, func(w withdrawal) bool { return w.hidesRoute(r) }) {
			continue
		}
		if best == nil || slices.Compare(c.rankRoute(r), c.rankRoute(best)) <= 0 {
			best = r
		}
	}
	return best
}

// applyRoutes follows each change of the routes of names.
func (c *externalCore) applyRoutes(names ...string) {
	c.withdrawals = slices.DeleteFunc(c.withdrawals, func(w withdrawal) bool { return !slices.ContainsFunc(c.routes, w.hidesRoute) })
	for _, name := range names {
		isRouted := c.findBestRoute(name, func(*externalRoute) bool { return true }) != nil
		if c.isRouted[name] && !isRouted {
			c.process.simulation.ExternalEnds++
		}
		c.isRouted[name] = isRouted
		for _, cursor := range c.cursors {
			cursor.sendChange(name)
		}
	}
	for _, s := range slices.Clone(c.subscriptions) {
		s.selectRoute()
	}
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
	c.applyRoutes(string(name))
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
