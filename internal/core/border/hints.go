package border

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// hintState is what the external relay has said about one name.
type hintState struct {
	// hint is the external relay's route. Its publication is 0 if there is none.
	hint announcement
	// endedHint is the last hint of foreign origin that has ended, for as long as the table has a generation of its publication.
	endedHint  announcement
	endedAt    timing.Time
	returnedAt timing.Time // When the publisher of an endedHint last returned with the same hop ID, or 0.
	// displacedHint is the foreign route that a route from the mesh has replaced, or nil. After an end, those are the last to go.
	displacedHint *announcement
	displacedAt   timing.Time
	// announceCount is Link.announceCount after the name's last message. The answer to an earlier query can be obsolete.
	announceCount uint64
	hintedAt      timing.Time // When hint was last set or ended.
	// queriedAt is when the last query for the name was sent, and answeredQueryAt the same for one that has been answered.
	queriedAt, answeredQueryAt timing.Time
	// hasPublisherLeft is set while hint names an ended publication, which can hide a standby.
	hasPublisherLeft bool
	reroute          *reroute
}

// reroute is a change of a foreign route or publisher that a query has shown.
//
// That answer can have overtaken the Ended and Active with which the external relay announces the route. The same two messages
// follow if the change was unannounced and the publisher then restarts, but only then does the query's own stream get an Ended.
type reroute struct {
	at timing.Time
	// formerRelays is the route to which the next Ended belongs, unless it is nil.
	formerRelays chain.Chain
	// query showed route when the name had announceCount. It is nil if its Ended would say nothing.
	query         *Query
	route         announcement
	announceCount uint64
}

// HandleAnnounce applies a message of the link's announce stream, which has the empty prefix. It ignores an invalid name.
func (l *Link) HandleAnnounce(message v1.Announce) {
	if v1.CheckName(message.Suffix) != nil {
		return
	}
	b := l.getBroadcast(string(message.Suffix))
	l.announceCount++
	if b.announceCount = l.announceCount; b.hint.publication != 0 {
		l.removeHint(b, !message.Active)
	}
	if hint, isValid := parseHops(message.Hops); message.Active && isValid && l.hintCount < l.config.MaxAnnouncements {
		l.setHint(b, hint)
		l.hintCount++
	}
	l.refreshBroadcast(b)
}

func (l *Link) removeHint(b *broadcast, hasEnded bool) {
	now := l.table.GetTime()
	if b.hint.isFromMesh() && b.displacedHint != nil && b.displacedHint.publication == b.hint.publication {
		b.hint = *b.displacedHint
	}
	if b.displacedHint = nil; hasEnded && !b.hint.isFromMesh() {
		b.endedHint, b.endedAt = b.hint, now
		if b.reroute != nil && b.reroute.formerRelays != nil && now-b.reroute.at < QueryTimeout {
			b.endedHint.relays = b.reroute.formerRelays
		}
	}
	if b.reroute != nil {
		b.reroute.formerRelays = nil
	}
	b.hint, b.hintedAt = announcement{}, now
	l.hintCount--
}

// replaceHint applies the answer of q that differs from the hint.
func (l *Link) replaceHint(b *broadcast, route announcement, q *Query) {
	former, now := b.hint, l.table.GetTime()
	if p := l.publishersByKey[former.getPublisherKey()]; p != nil && p.name == b.name {
		p.pending = nil // Those probes may have taken the new route.
	}
	switch l.setHint(b, route); {
	case route.isFromMesh() && !former.isFromMesh():
		b.displacedHint, b.displacedAt = &former, now
	case route.isFromMesh():
	case route.firstHop != former.firstHop && isSamePublisher(route.firstHop, former.firstHop):
		b.reroute = &reroute{at: now, formerRelays: chain.Chain{}} // The publisher counts its generations, so no route is a restart.
	default:
		b.reroute = &reroute{at: now, formerRelays: former.relays, query: q, route: b.hint, announceCount: b.announceCount}
		if q.watchForEnds(); b.hint.publication != former.publication {
			b.reroute.formerRelays = chain.Chain{}
		}
	}
	l.refreshBroadcast(b)
}

// handleReroutedEnd applies the end of the route that b.reroute has, wherever the link's announce stream has got to.
func (l *Link) handleReroutedEnd(b *broadcast) {
	ended := b.reroute
	switch b.reroute = nil; {
	case b.announceCount == ended.announceCount:
	case b.endedHint.publication == ended.route.publication:
		b.endedHint = ended.route
	case b.hint.publication == ended.route.publication && !b.hint.isFromMesh():
		b.endedHint = ended.route
		l.setHint(b, b.hint)
		l.refreshBroadcast(b)
	}
}

// IsRouteFromMesh reports whether the external relay has its route of name from a relaymesh relay.
func (l *Link) IsRouteFromMesh(name string) bool {
	b := l.broadcastsByName[name]
	return b != nil && b.hint.isFromMesh()
}

// ResolvePublication returns the publication that the external relay's hop list for name stands for.
func (l *Link) ResolvePublication(name string, hops []uint64) (publication uint64, isKnown bool) {
	b := l.broadcastsByName[name]
	route, isValid := parseHops(hops)
	if !isValid || b == nil || b.hint.publication == 0 {
		return 0, false
	}
	if publication = l.resolveGeneration(b, route); publication != b.hint.publication {
		l.sendUrgentQuery(b)
	}
	return publication, true
}
