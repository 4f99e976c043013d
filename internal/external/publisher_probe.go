package external

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// An external relay offers a vanished publisher until its idle timeout. moq-relay 0.17 takes an announcement for a prefix, so it
// forwards a subscription to an unpublished name below it. The publisher's library refuses that, which shows that it is alive.
const (
	// maxShortIdleTimeout is the idle timeout for which foreignLeaseAge allows.
	maxShortIdleTimeout = 1500 * time.Millisecond

	// A publisher is probed at an interval of probeIntervalPerPublisher for each one on the link, within these bounds. moq-relay logs each probe.
	minProbeInterval          = 500 * time.Millisecond
	maxProbeInterval          = time.Second
	probeIntervalPerPublisher = 10 * time.Millisecond
	// probeTimeout is how long a claim is held after its publisher's last answer.
	probeTimeout = 2 * time.Second
	// probeTrackCount exceeds the pending probes of a publisher, which moq-relay would merge if their tracks had one name. It never frees a name.
	probeTrackCount = 16
)

// publisherProbe is the liveness of one foreign publisher on one route. Its fields are guarded by Link.Locker.
type publisherProbe struct {
	name       []byte // One that the publisher has announced.
	usedAt     timing.Time
	sentCount  int
	answeredAt timing.Time

	// An external relay that times a publisher out ends a probe like a refusal. An answer
	// is therefore pending until a later query shows the route, and only then sets heardAt.
	pending probeAnswer
	heardAt timing.Time
}

// probeAnswer is one to a probe that the external relay has forwarded.
type probeAnswer struct{ sentAt, answeredAt timing.Time }

func (l *Link) hasShortIdleTimeout() bool {
	return l.IdleTimeout > 0 && l.IdleTimeout <= maxShortIdleTimeout
}

// probePublisherLocked keeps probing the publisher of a foreign route for a lease. It returns nil if queries suffice:
// the external relay soon notices a vanished publisher, and no lease has to cross a long path with the age that this costs.
func (l *Link) probePublisherLocked(name []byte, route announcement) *publisherProbe {
	if l.hasShortIdleTimeout() && (!l.hasLongPath || len(route.relays) > 1) {
		return nil
	}
	key := encodeKey(append([]uint64{route.firstHop % generationStride}, route.relays...))
	p, isRunning := l.publisherProbes[key]
	if !isRunning {
		p = &publisherProbe{answeredAt: timing.Never, heardAt: timing.Never, pending: probeAnswer{timing.Never, timing.Never}}
		l.publisherProbes[key] = p
	}
	if p.name, p.usedAt = name, l.Table.GetTime(); !isRunning {
		l.repeatProbeLocked(key, p)
	}
	return p
}

func (l *Link) repeatProbeLocked(key string, p *publisherProbe) {
	sentAt := l.Table.GetTime()
	if sentAt-p.usedAt > timing.Lease {
		delete(l.publisherProbes, key)
		return
	}
	interval := min(max(time.Duration(len(l.publisherProbes))*probeIntervalPerPublisher, minProbeInterval), maxProbeInterval)
	time.AfterFunc(interval, func() { l.runUnderLock(func() { l.repeatProbeLocked(key, p) }) })
	p.sentCount++
	go l.sendProbe(p, sentAt, v1.Subscribe{
		ID:        l.allocateSubscribeID(),
		Broadcast: v1.JoinPath(string(p.name), ReservedPrefix),
		Track:     fmt.Sprintf("%x/%d", l.Table.GetRelayID(), p.sentCount%probeTrackCount),
	})
}

// sendProbe records the end of the subscription as its answer.
func (l *Link) sendProbe(p *publisherProbe, sentAt timing.Time, request v1.Subscribe) {
	ctx, cancel := context.WithTimeout(l.ctx, timing.Lease)
	defer cancel()
	stream, err := l.openRequest(ctx, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
	if err != nil {
		return
	}
	// SUBSCRIBE_OK shows that the probe was forwarded. The reset may discard it, but has its size.
	_, _ = io.Copy(io.Discard, stream)
	if ctx.Err() != nil {
		return
	}
	isForwarded := l.Session.GetHighestOffset(stream) > 0
	l.runUnderLock(func() {
		if p.answeredAt = l.Table.GetTime(); isForwarded && p.pending.sentAt <= p.heardAt {
			p.pending = probeAnswer{sentAt, p.answeredAt}
		}
	})
}

// getForeignHeardAtLocked returns when the publisher of route was last heard, given that a query from queriedAt has shown that route.
func (l *Link) getForeignHeardAtLocked(name []byte, route announcement, queriedAt timing.Time) (heardAt timing.Time, isSilent bool) {
	heardAt = queriedAt + l.getQueryIntervalLocked() - foreignLeaseAge
	p := l.probePublisherLocked(name, route)
	if p == nil {
		return heardAt, false
	}
	if !l.hasShortIdleTimeout() {
		heardAt, isSilent = min(heardAt, p.answeredAt-l.RoundTrip/2), l.Table.GetTime()-p.answeredAt > probeTimeout
	}
	// A further external relay may be an earlier version, which refuses a probe itself.
	if p.pending.answeredAt <= queriedAt && len(route.relays) == 1 {
		p.heardAt = max(p.heardAt, p.pending.sentAt)
	}
	return max(heardAt, min(p.heardAt, queriedAt)), isSilent
}
