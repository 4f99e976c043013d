package publisher

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A name that has several publishers ends at each relay at another time, so the origin's own gate can precede that of another relay,
// follow it, or be absent. But a relay that waits at a gate expedites the origin's stamps, and its request arrives before any stamp
// that could pass that gate. While stamps are expedited, such a contested publication therefore gets a request with each ping,
// and has no evidence but the answers.

// contention is what a session keeps of its contested publications.
type contention struct {
	contestedUntil timing.Time // At least the latest of its publications.
	// changedUntil follows a change of such a name. A request for stamps that it causes can be lost, or just miss a tick.
	changedUntil timing.Time
	// repeatsFrom follows an answer that took longer than any assumed round trip. Such answers would be too old for a lease.
	repeatsFrom timing.Time
	hasAnswered bool // It has confirmed a publication.
}

// HandleContention follows each change of the name of a publication. It records until when another publication of the name can cause a gate.
func (r *Registry) HandleContention(id uint64, until timing.Time) {
	if p := r.publications[id]; p != nil {
		s := p.session
		if p.contestedUntil, s.contestedUntil = until, max(s.contestedUntil, until); r.clock.Now < until {
			s.changedUntil = r.clock.Now + timing.StampTimeout
		}
	}
}

// canRepeatRequest is false if the session's answers have been late, if its listings would be long, or if other gates need its streams.
func (s *Session) canRepeatRequest() bool {
	isTimely := s.pinged.heardAt != timing.Never && s.registry.clock.Now >= s.repeatsFrom
	return isTimely && (s.config.HasEcho || len(s.publications) <= maxRelistedCount) && len(s.open) < MaxOpenRequests/2 && !slices.ContainsFunc(s.open, isUnsent)
}

// isPrompt reports whether the session has shown that it confirms a live publication in time.
func (s *Session) isPrompt() bool { return s.hasAnswered && s.canRepeatRequest() }

// repeatRequest runs at each tick, before the stamp, and before a late session recovers. No stamp exceeds the time of the last tick, so this request covers all until the next.
func (s *Session) repeatRequest() {
	clock := s.registry.clock
	if clock.Now >= s.contestedUntil || clock.Now >= s.changedUntil && !s.registry.table.IsStampAwaited() || !s.canRepeatRequest() || mutation.IsActive(mutation.Confirmation) {
		return
	}
	var contested []*Publication
	s.contestedUntil = timing.Never
	for _, p := range s.publications {
		if s.contestedUntil = max(s.contestedUntil, p.contestedUntil); clock.Now >= p.contestedUntil || p.isQueued {
			continue
		}
		if p.status == statusConfirmed {
			p.markGated()
			p.holdEvidence(min(s.pinged.heardAt, clock.PreviousTickAt))
			p.awaitedSince = clock.Now
		}
		if clock.Now-p.awaitedSince <= timing.SlowPublisherAge+timing.Tick {
			p.leaveRequest()
			contested = append(contested, p)
		}
	}
	if len(contested) > 0 {
		s.sendRequest(contested, true)
	}
}

// isAwaiting reports whether the answer to request would give p evidence.
func (p *Publication) isAwaiting(request *Request) bool {
	acceptsEarlier := p.status == statusHeld || p.request != nil && p.request.IsRepeated
	return p.request == request || acceptsEarlier && p.awaitedSince <= request.sentAt
}

// applyConfirmation follows the answer to a request that p isAwaiting.
func (p *Publication) applyConfirmation(request *Request) {
	s := p.session
	now := s.registry.clock.Now
	isLate := now-request.sentAt > timing.SlowPublisherAge
	if s.hasAnswered = true; isLate {
		s.repeatsFrom = now + timing.Retention
	}
	isFinal := isLate || p.status == statusRenewed || p.applied.isUnconfirmed // Only a final answer removes the mark of an unconfirmed publication.
	switch {
	case p.request == request, isFinal && request.sentAt >= p.gatedAt:
		p.clearGate()
	case p.status != statusRenewed:
		p.awaitedSince = request.sentAt + 1
		p.holdEvidence(request.sentAt)
	}
}

// holdEvidence lets the publication have evidence up to heardAt.
func (p *Publication) holdEvidence(heardAt timing.Time) {
	s := p.session
	p.setStatus(statusHeld)
	if p.heldEvidenceAt = heardAt; heardAt < s.held.heardAt {
		s.setHeldEvidence(heardAt)
	}
}
