package lease

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// A gate is normally passed by the first stamp from its time on. To expedite the set would send a dozen more to every relay, each in a
// packet of its own. A relay therefore asks its parent for that one stamp. If the tree is broken, expediteStalledSets notices.

// driftAllowance exceeds what the dating of a link loses to clock drift while a stamp is awaited.
const driftAllowance = time.Millisecond

// stampWaits are the requests for single stamps of one set.
type stampWaits struct {
	set     *Set
	waiters []stampWaiter
	// requestedAt is the latest time of which parent has been asked for a stamp.
	requestedAt timing.Time
	parent      *Peer
	// gate is the latest of this relay's own requests, or timing.Never.
	gate timing.Time
}

// stampWaiter is a peer that gets each stamp from firstAt on at once, until it has one from lastAt on. Both are on its own clock.
type stampWaiter struct {
	peer            *Peer
	firstAt, lastAt timing.Time
}

// awaitedOutput is what the next AppendStamps or AppendAwaitedStamps of one link must include.
type awaitedOutput struct {
	stampRequests, awaitedSets []*Set
	// hasFirstRequest lets stampRequests leave with AppendChanges, which is not throttled. The first
	// request for a set must reach its origin before the tick whose stamp could pass the gate.
	hasFirstRequest bool
	clockOffset     time.Duration // The latest Dating.Offset.
}

// AwaitStamp asks for a stamp from gate or later, which must not be in the future.
// If Listener.IsAwaitingStamp holds for timing.SlowPublisherLag, it asks for one that is later by as much.
func (s *Set) AwaitStamp(gate timing.Time) {
	if !s.mayRequestStamp() {
		s.ExpediteUntil(gate + timing.FreshAge)
		return
	}
	if s.IsLocal() {
		s.table.localAwaitedUntil = max(s.table.localAwaitedUntil, gate+timing.FreshAge)
	}
	s.requestStamp(gate)
	s.waits.gate = max(s.waits.gate, gate)
}

func (s *Set) mayRequestStamp() bool {
	return s.IsLocal() || !s.isRemoved && s.parent != nil && s.parent.SupportsStampRequests
}

// requestStamp creates Set.waits, and asks the parent for a stamp from heardAt or later unless one has arrived or been requested.
func (s *Set) requestStamp(heardAt timing.Time) {
	t, parent := s.table, s.parent
	if s.waits == nil {
		s.waits, s.isStampAwaited = &stampWaits{set: s, requestedAt: timing.Never, gate: timing.Never}, true
		t.stampWaits = append(t.stampWaits, s.waits)
	}
	if w := s.waits; heardAt > t.summaries[s.index].heardAt && (heardAt > w.requestedAt || parent != w.parent) && !s.IsLocal() {
		parent.hasFirstRequest = parent.hasFirstRequest || parent != w.parent
		if w.requestedAt, w.parent = max(w.requestedAt, heardAt), parent; !slices.Contains(parent.stampRequests, s) {
			parent.stampRequests = append(parent.stampRequests, s)
			t.expediteRequestCount++
		}
		parent.wake()
	}
}

func (p *Peer) readStampRequest(r *field.Reader) {
	t := p.table
	key, peerTime := readKey(r), min(readStampTime(r), t.clock.Now+p.clockOffset+timing.Tick)
	s := t.setsByKey[key]
	switch {
	case s == nil || r.Err != nil:
		return
	case !s.mayRequestStamp():
		p.handleExpediteRequest(key)
		return
	case s.IsLocal():
		t.localAwaitedUntil = max(t.localAwaitedUntil, t.clock.Now+timing.StampTimeout)
	}
	s.requestStamp(peerTime - p.clockOffset + driftAllowance)
	s.waits.addWaiter(p, peerTime)
	p.serveWaiter(s, peerTime)
	t.listener.HandleExpediteRequest(s, true)
}

func (w *stampWaits) addWaiter(p *Peer, peerTime timing.Time) {
	for index := range w.waiters {
		if waiter := &w.waiters[index]; waiter.peer == p {
			waiter.firstAt, waiter.lastAt = min(waiter.firstAt, peerTime), max(waiter.lastAt, peerTime)
			return
		}
	}
	w.waiters = append(w.waiters, stampWaiter{p, peerTime, peerTime})
}

// serveWaiters follows each newer stamp. A waiter remains until it has been sent its stamp, whose dating may fall short.
func (s *Set) serveWaiters() {
	s.removeServedWaiters()
	for _, waiter := range s.waits.waiters {
		waiter.peer.serveWaiter(s, waiter.firstAt)
	}
}

func (s *Set) removeServedWaiters() {
	s.waits.waiters = slices.DeleteFunc(s.waits.waiters, func(w stampWaiter) bool {
		return max(w.peer.views[s.index].exchangedAt, s.table.clock.Now-timing.FreshAge)+w.peer.clockOffset >= w.lastAt
	})
}

func (p *Peer) serveWaiter(s *Set, peerTime timing.Time) {
	if p.table.summaries[s.index].heardAt+p.clockOffset >= peerTime && !slices.Contains(p.awaitedSets, s) {
		p.queueSet(s) // A stamp applies only with its version.
		p.awaitedSets = append(p.awaitedSets, s)
		p.wake()
	}
}

// reviewStampWaits runs at each tick.
func (t *Table) reviewStampWaits() {
	t.stampWaits = slices.DeleteFunc(t.stampWaits, func(w *stampWaits) bool {
		s := w.set
		if s.isRemoved {
			return true
		}
		if t.clock.Now-w.gate > timing.FreshAge || !t.listener.IsAwaitingStamp(s) {
			w.gate = timing.Never
		} else {
			s.repeatStampRequest()
		}
		if s.removeServedWaiters(); len(w.waiters) == 0 && w.gate == timing.Never {
			s.waits, s.isStampAwaited = nil, false
		}
		return s.waits == nil
	})
}

// repeatStampRequest follows a gate that lasts: that of a slow publisher, or one behind a tree that has changed.
func (s *Set) repeatStampRequest() {
	t, heardAt := s.table, s.waits.gate
	if !s.mayRequestStamp() {
		s.ExpediteUntil(t.clock.Now + timing.StampTimeout)
		return
	}
	if t.clock.Now-heardAt >= timing.SlowPublisherLag {
		heardAt += timing.SlowPublisherLag
	}
	s.requestStamp(heardAt)
}

func (o *awaitedOutput) hasAwaitedOutput() bool {
	return len(o.awaitedSets) > 0 || len(o.stampRequests) > 0 && !o.hasFirstRequest
}

// AppendAwaitedStamps is AppendStamps for the sake of HasUrgentStamps. It leaves the other stamps to the heartbeat if only single ones are awaited.
func (p *Peer) AppendAwaitedStamps(output []byte, dating Dating) []byte {
	if p.hasUrgentStamps {
		return p.AppendStamps(output, dating)
	}
	return p.appendAwaitedOutput(output, dating)
}

// appendStampRequests repeats a request whose time has not come. The parent dates no stamp later than this relay's last output.
func (p *Peer) appendStampRequests(output []byte) []byte {
	for _, s := range p.stampRequests {
		if s.waits != nil {
			var valueOffset int
			output, valueOffset = beginKeyItem(output, typeStampRequest, s.getKey())
			output = field.FinishItem(binary.AppendVarint(output, s.waits.requestedAt.Microseconds()), valueOffset)
		}
	}
	p.stampRequests = slices.DeleteFunc(p.stampRequests, func(s *Set) bool { return s.waits == nil || s.waits.requestedAt <= p.table.clock.Now })
	if p.hasFirstRequest = false; len(p.stampRequests) > 0 {
		p.wake()
	}
	return output
}

func (p *Peer) appendAwaitedOutput(output []byte, dating Dating) []byte {
	output = p.appendStampRequests(output)
	for _, s := range p.awaitedSets {
		if heardAt := p.table.summaries[s.index].heardAt; !s.isRemoved && p.views[s.index].isBound && heardAt > p.views[s.index].exchangedAt {
			w := stampWriter{output: output, dating: dating}
			if !dating.IsCapped { // As its item's base time, the stamp is not rounded to just before a gate.
				w.dating.MaxTime = dating.ConvertTime(heardAt)
			}
			p.writeStamps(&w, s.index)
			output = w.finishItem()
		}
	}
	p.awaitedSets = slices.Delete(p.awaitedSets, 0, len(p.awaitedSets))
	return output
}
