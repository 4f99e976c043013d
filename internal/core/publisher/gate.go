package publisher

import (
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// The answer to a ping can overtake an end that waits in the client or for a retransmission. A ping therefore renews a lease
// and passes no gate: after a gate, a publication needs the answer to a request that was sent later. This file has the gates.

// status says what pings do for a publication.
type status uint8

const (
	statusConfirmed status = iota // They are its evidence.
	statusWithheld                // They do nothing, and it becomes lease.Silent.
	statusHeld                    // They do nothing yet. It keeps its state, so a timely answer changes no live set.
	statusRenewed                 // They renew its lease, which would have expired in statusHeld.
)

const (
	// minOutage is the time without input in which two pings have gone unanswered.
	minOutage = 3*timing.Tick - timing.Resolution
	// congestedAge exceeds the round trip of any publisher.
	congestedAge = 3 * timing.Tick
	// maxRelistedCount bounds the listing that follows a short outage, of which a lossy link has one every few seconds.
	maxRelistedCount = 256
)

// outages is what a session keeps of the gaps in its input.
type outages struct {
	// resumedAt is the end of the last gap of timing.FreshAge, and gatedAt that of the last one in which the session had names.
	resumedAt, gatedAt timing.Time
	minPingedAt        timing.Time // Earlier pings do not count.
	firstPingAt        timing.Time // The latest time for the first ping. Only a session that has names gets pings.
	promptAt           timing.Time // The last answer to a ping that was younger than congestedAge.
}

// HandleAbsence records that subscribers here have lost the name of a publication.
func (r *Registry) HandleAbsence(id uint64) {
	if p := r.publications[id]; p != nil {
		if p.isStandby = false; p.status == statusHeld { // It gets no further evidence already, and a relay of 7e914c8 withdraws a silent claim.
			p.applyGate(statusHeld)
		} else {
			p.applyGate(statusWithheld)
		}
	}
}

// HandleRemoteAbsence records that subscribers of another relay may have lost the name of a publication that is announced here.
func (r *Registry) HandleRemoteAbsence(id uint64) {
	if p := r.publications[id]; p != nil {
		p.applyRemoteGate()
	}
}

func (p *Publication) applyRemoteGate() {
	if p.status == statusConfirmed {
		p.applyGate(p.getHoldStatus())
	} else {
		p.applyGate(p.status)
	}
}

// HandleRole records whether subscribers here see a newer publication of the name.
func (r *Registry) HandleRole(id uint64, isStandby bool) {
	if p := r.publications[id]; p != nil && p.isStandby != isStandby {
		p.isStandby = isStandby
		p.queueChange()
	}
}

// HandleInput records that the client has sent something. That postpones its timeout and is no evidence.
func (s *Session) HandleInput() {
	r := s.registry
	now, previousAt := r.clock.Now, s.inputAt
	s.inputAt = now
	switch {
	case now-previousAt >= timing.FreshAge: // Leases can have expired at other relays.
		s.resumedAt, s.progressAt = now, now
		s.handleLongOutage()
	case now-max(previousAt, r.clock.ResumedAt) >= minOutage+r.pingDelay && !r.isOverloaded:
		s.handleShortOutage(previousAt)
	}
}

// handleLongOutage is a gate for all names. It keeps their leases if they still can be renewed, since a long listing outlasts them.
func (s *Session) handleLongOutage() {
	if len(s.publications) == 0 {
		return
	}
	s.gatedAt = s.inputAt
	hasExpired := s.computeDistantAge() >= timing.Lease
	for _, p := range s.publications {
		if hasExpired { // A relay of 7e914c8 ignores the mark of an unconfirmed publication.
			p.applyGate(statusWithheld)
		} else {
			p.applyRemoteGate()
		}
	}
}

// computeDistantAge returns the age of the session's leases at the most distant relay.
func (s *Session) computeDistantAge() timing.Time {
	return s.inputAt - s.pinged.heardAt + 2*s.registry.table.FindMaxDelay()
}

// handleShortOutage lets the ends from during the outage arrive before pings count again. If a second outage
// prevented that, a ping between the two would renew an ended name for a whole lease.
func (s *Session) handleShortOutage(beganAt timing.Time) {
	if s.computeDistantAge() >= timing.Lease-2*timing.Tick { // The renewal may come too late.
		for _, p := range s.publications {
			p.applyRemoteGate()
		}
		return
	}
	// Lasting congestion explains the gap, and would delay the answer. A lost ping also ages the evidence, but only briefly.
	if s.isCongested(beganAt) && (s.heldCount > 0 || beganAt-s.promptAt >= minOutage) {
		if s.gatedCount == 0 { // It also explains the gap that began a hold, and the next one may outlast the lease.
			s.renewHeldLeases()
		}
		return
	}
	if !s.config.HasEcho && len(s.publications) > maxRelistedCount { // A lost end is repeated within a round trip.
		s.minPingedAt = min(s.inputAt+1, s.pinged.heardAt+timing.FreshAge)
		return
	}
	for _, p := range s.publications {
		if p.status == statusConfirmed {
			p.awaitAnswer(p.getHoldStatus())
		}
	}
}

// isCongested reports whether the session's evidence was older at an input than the round trip of any publisher.
func (s *Session) isCongested(inputAt timing.Time) bool {
	return inputAt-s.pinged.heardAt >= congestedAge
}

func (p *Publication) getHoldStatus() status {
	// A standby would lose its lag in statusHeld. A session that has never been heard has no lease to renew.
	if p.isStandby || p.session.pinged.heardAt == timing.Never {
		return statusWithheld
	}
	return statusHeld
}

// findStartGate returns the latest gate before which the client may have written a start of name, followed by its end.
func (s *Session) findStartGate(name []byte, records []Record) timing.Time {
	r, now := s.registry, s.registry.clock.Now
	sessionGate, nameGate := timing.Never, r.oldGates.findGate(name)
	if now-s.resumedAt < timing.Retention {
		sessionGate = s.gatedAt
	} else if now-nameGate >= timing.Retention { // A client whose input arrives is assumed to queue no start for that long.
		nameGate = timing.Never
	}
	for _, record := range records {
		if record.IsAnnounced { // A move passes no gate, and a takeover gets one when it ends the name.
			return sessionGate
		}
		nameGate = max(nameGate, record.Gate)
	}
	return max(sessionGate, nameGate)
}

func (p *Publication) applyGate(newStatus status) {
	if mutation.IsActive(mutation.Confirmation) {
		p.queueChange()
		return
	}
	p.markGated()
	p.awaitAnswer(newStatus)
}

func (p *Publication) markGated() {
	if s := p.session; !p.isGated {
		if s.gatedCount == 0 {
			s.progressAt = s.registry.clock.Now
		}
		p.isGated = true
		s.gatedCount++
	}
}

// clearGate follows a confirmation or an end.
func (p *Publication) clearGate() {
	if p.isGated {
		p.isGated = false
		p.session.gatedCount--
	}
	if p.status != statusConfirmed {
		p.leaveRequest()
		p.setStatus(statusConfirmed)
	}
}

func (p *Publication) setStatus(newStatus status) {
	s := p.session
	if p.status == statusConfirmed && p.applied.state == lease.Slow {
		// A relay of 7e914c8 withdraws the claim of a silent standby at once. Half of the lag is spent on avoiding that.
		p.slowUntil = s.registry.clock.Now + timing.SlowPublisherLag/2
		s.slowUntil = p.slowUntil
	}
	if newStatus == statusHeld {
		if p.status != statusHeld {
			p.heldEvidenceAt = s.pinged.heardAt
		}
		if s.heldCount == 0 {
			s.held, s.heldAt = s.pinged, s.registry.clock.Now
		}
		s.heldCount++
	}
	if p.status == statusHeld {
		s.heldCount--
		s.hasLeftHold = true
	}
	p.status = newStatus
	p.queueChange()
}

// advanceHeldEvidence follows the oldest hold that remains, so that holds which overlap do not add up.
func (s *Session) advanceHeldEvidence() {
	if !s.hasLeftHold || s.heldCount == 0 {
		return
	}
	heardAt := timing.Infinity
	for _, p := range s.publications {
		if p.status == statusHeld {
			heardAt = min(heardAt, p.heldEvidenceAt)
		}
	}
	if s.hasLeftHold = false; heardAt > s.held.heardAt {
		s.setHeldEvidence(heardAt)
	}
}

// setHeldEvidence also selects the best state that the stamps so far allow.
func (s *Session) setHeldEvidence(heardAt timing.Time) {
	s.held.heardAt = heardAt
	s.setState(&s.held, s.registry.findSupportedState(s.held))
}

// applyHoldTimeout lets pings count again while a renewal can still reach the most distant relay, where evidence is a round trip older.
func (s *Session) applyHoldTimeout() {
	r := s.registry
	age := r.clock.Now - s.held.heardAt
	if s.heldCount == 0 || age < timing.PublisherTimeout {
		return
	}
	maxAge := timing.Lease - minOutage // This leaves the time for three pings.
	if s.isCongested(s.inputAt) {
		maxAge = timing.FreshAge
	}
	if r.isOverloaded || age+r.pingDelay+2*r.table.FindMaxDelay() >= maxAge {
		s.renewHeldLeases()
	}
}

func (s *Session) renewHeldLeases() {
	if s.heldCount == 0 {
		return
	}
	s.registry.isStampDue = true
	for _, p := range s.publications {
		if p.status == statusHeld {
			p.setStatus(statusRenewed)
		}
	}
}
