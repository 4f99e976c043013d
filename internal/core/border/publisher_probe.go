package border

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// An external relay offers a vanished publisher until its idle timeout. moq-relay 0.17 takes an announcement for a prefix, so it
// forwards a subscription to an unpublished name below it. The publisher's library refuses that, which shows that it is alive.
const (
	// confirmationAge is how long before a query its publisher counts as heard. A lease from the last query that
	// maxShortIdleTimeout and one keep-alive interval admit then expires within 5 s of the publisher's last packet.
	confirmationAge     = 1350 * time.Millisecond
	maxShortIdleTimeout = 1500 * time.Millisecond
	// maxEndDelay is how much longer than a further external relay the neighbor may offer a route. moq-relay holds a change for 300 ms.
	maxEndDelay = 500 * time.Millisecond

	// A publisher is probed at an interval of probeIntervalPerPublisher for each one on the link, within these bounds. moq-relay logs each probe.
	minProbeInterval          = 2 * timing.Tick
	maxProbeInterval          = 4 * timing.Tick
	probeIntervalPerPublisher = 10 * time.Millisecond
	// probeTrackCount exceeds the pending probes of a publisher, which moq-relay would merge if their tracks had one name. It never frees a name.
	probeTrackCount = 16
)

// Values of lease.ProxySource.Path for foreign routes. Other routes have the ID of their responder.
const (
	pathQueried = iota
	pathProbed
	pathUncertain
)

// Probe is a subscription that is meant to be refused. Its end shows that a foreign publisher is alive.
type Probe struct {
	Request v1.Subscribe

	request
	link               *Link
	publisher          *foreignPublisher // Nil for a request for fewest hops.
	sentAt, answeredAt timing.Time
	wasForwarded       bool
}

// foreignPublisher is the liveness of one publisher on one route.
type foreignPublisher struct {
	key                            publisherKey
	name                           string // One that the publisher has announced.
	usedAt, probedAt, probeEndedAt timing.Time
	probeCount                     int
	// hasGate is set if one of its names has had a recent gate since the last probe. The next one then comes in half the time.
	hasGate bool

	// An external relay that times a publisher out ends a probe like a refusal. An answer is therefore pending until a later
	// query shows the route. It then sets answeredAt, and heardAt too if the probe is known to have reached the publisher.
	pending             []*Probe // Oldest first.
	answeredAt, heardAt timing.Time
	previousAnsweredAt  timing.Time
}

type publisherKey struct {
	publisherID uint64 // The same for all generations.
	chainKey    chain.Key
}

type probeState struct {
	publishers      []*foreignPublisher
	publishersByKey map[publisherKey]*foreignPublisher
	hasLongPath     bool // The result of claims.Table.HasLongPath at the last sweep.
}

func newProbeState() probeState {
	return probeState{publishersByKey: map[publisherKey]*foreignPublisher{}}
}

// hasTimelyEnds reports whether the relay of a foreign hint's publisher soon notices that it has vanished.
// The idle timeout of a further external relay is unknown, and adds to that of the neighbor.
func (l *Link) hasTimelyEnds(hint announcement) bool {
	return l.config.IdleTimeout > 0 && l.config.IdleTimeout <= maxShortIdleTimeout && len(hint.relays) == 1
}

// confirmForeignClaim applies a query from queriedAt that has shown the route of the hint.
func (l *Link) confirmForeignClaim(b *broadcast, queriedAt timing.Time) {
	heardAt, path := queriedAt-confirmationAge, uint64(pathQueried)
	if p := l.probePublisher(b); p != nil {
		// The external relay sent each answer that arrives within a round trip of the query before it received that query.
		if p.confirmAnswer(b.hint, queriedAt+l.config.RoundTrip); !l.hasTimelyEnds(b.hint) {
			if queriedAt-p.answeredAt > evidenceTimeout {
				l.withdrawClaim(b.claim)
				return
			}
			answeredAt, isCertain := p.dateAnswers(b.hint, queriedAt)
			if heardAt = min(heardAt, answeredAt-l.config.RoundTrip/2); !isCertain {
				path = pathUncertain // Such old evidence would be left out of the other set, or hold back its stamps.
			}
		}
		if queriedAt-p.heardAt < timing.Lease {
			heardAt, path = max(heardAt, min(p.heardAt, queriedAt)), pathProbed
		}
	}
	l.renewClaim(b.claim, b.hint.relays, path, heardAt)
}

func (p *foreignPublisher) confirmAnswer(route announcement, maxAnsweredAt timing.Time) {
	for ; len(p.pending) > 0 && p.pending[0].answeredAt <= maxAnsweredAt; p.pending = p.pending[1:] {
		// A further external relay may be an earlier version, which refuses a probe itself.
		if p.previousAnsweredAt, p.answeredAt = p.answeredAt, p.pending[0].answeredAt; p.pending[0].wasForwarded && len(route.relays) == 1 {
			p.heardAt = max(p.heardAt, p.pending[0].sentAt)
		}
	}
}

// dateAnswers returns when the publisher counts as having answered. A further external relay refuses probes
// itself once it has lost the route, so the last answer counts in full only if the route has outlasted it.
func (p *foreignPublisher) dateAnswers(route announcement, queriedAt timing.Time) (answeredAt timing.Time, isCertain bool) {
	if len(route.relays) == 1 || queriedAt-p.answeredAt >= maxEndDelay {
		return p.answeredAt, true
	}
	timeoutStartAt := p.answeredAt - confirmationAge - maxEndDelay
	return max(p.previousAnsweredAt, timeoutStartAt), p.previousAnsweredAt >= timeoutStartAt
}

func (a announcement) getPublisherKey() publisherKey {
	return publisherKey{a.firstHop % v1.GenerationStride, a.relays.ComputeKey()}
}

// hasRecentGate reports whether relays may wait for evidence of the hint from after an end or the beginning of a takeover.
// It ignores a name that has returned with the same hop ID, whose borders need that wait to agree on its generation.
func (l *Link) hasRecentGate(b *broadcast) bool {
	now, record := l.table.GetTime(), l.findRecord(b.name, b.hint.publication)
	return record != nil && now-record.GetGate() < timing.Lease && (b.returnedAt == 0 || now-b.returnedAt >= timing.Lease)
}

// probePublisher keeps probing the publisher of a foreign hint for a lease. It returns nil if queries suffice: its
// relay soon notices a vanished publisher, and the age that this costs delays no start and has to cross no long path.
func (l *Link) probePublisher(b *broadcast) *foreignPublisher {
	hasGate := l.hasRecentGate(b)
	if l.hasTimelyEnds(b.hint) && !l.hasLongPath && !hasGate {
		return nil
	}
	key := b.hint.getPublisherKey()
	p := l.publishersByKey[key]
	if p == nil {
		p = &foreignPublisher{key: key, name: b.name, probeEndedAt: timing.Never, answeredAt: timing.Never, heardAt: timing.Never}
		l.publishersByKey[key], l.publishers = p, append(l.publishers, p)
		l.sendProbe(p)
	}
	p.hasGate = p.hasGate || hasGate
	if p.usedAt = l.table.GetTime(); strings.Count(b.name, "/")+1 < v1.MaxPathSegments { // The external relay refuses a longer path itself.
		p.name = b.name
	}
	return p
}

func (l *Link) sendProbes() {
	now := l.table.GetTime()
	interval := min(max(time.Duration(len(l.publishers))*probeIntervalPerPublisher, minProbeInterval), maxProbeInterval)
	l.publishers = slices.DeleteFunc(l.publishers, func(p *foreignPublisher) bool {
		if now-p.usedAt > timing.Lease {
			delete(l.publishersByKey, p.key)
			return true
		}
		if elapsed := now - p.probedAt + timing.Tick/2; elapsed > interval || p.hasGate && elapsed > interval/2 {
			l.sendProbe(p)
		}
		return false
	})
}

func (l *Link) sendProbe(p *foreignPublisher) {
	p.probedAt, p.hasGate = l.table.GetTime(), false
	p.probeCount++
	l.openProbe(&Probe{publisher: p, sentAt: p.probedAt, Request: v1.Subscribe{
		ID:        l.allocateSubscribeID(),
		Broadcast: v1.JoinPath(p.name, v1.ReservedPrefix),
		Track:     fmt.Sprintf("%x/%d", l.table.GetRelayID(), p.probeCount%probeTrackCount),
	}})
}

func (l *Link) openProbe(probe *Probe) {
	probe.link = l
	l.addRequest(&probe.request, l.config.Transport.OpenProbe(probe), timing.Lease)
}

// HandleEnd records that the external relay has ended the subscription. wasForwarded is true if SUBSCRIBE_OK came first.
func (p *Probe) HandleEnd(wasForwarded bool) {
	if p.isClosed {
		return
	}
	if p.closeStream(); p.publisher == nil {
		return
	}
	l, publisher := p.link, p.publisher
	p.answeredAt, p.wasForwarded = l.table.GetTime(), wasForwarded
	// A timeout ends all probes together, and a further external relay can show the route for longer.
	if p.answeredAt-publisher.probeEndedAt < PollInterval {
		publisher.pending = nil
		return
	}
	publisher.pending, publisher.probeEndedAt = append(publisher.pending, p), p.answeredAt
	if b := l.broadcastsByName[publisher.name]; b != nil && publisher.answeredAt == timing.Never {
		l.sendUrgentQuery(b)
	}
}
