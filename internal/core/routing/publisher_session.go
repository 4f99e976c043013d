package routing

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// An answered ping shows that a session is alive, but not that it still has its names: an end can wait for a
// retransmission or for the congestion window. That matters wherever the answer can pass a gate: for a standby
// (standby_evidence.go), after an interruption of almost a lease (evidence_hold.go), and after a longer one.
// The relay then asks for a listing of the names, which is the answer to a new ANNOUNCE_REQUEST.

// ClientRequest is what a PublisherSession needs from its client.
type ClientRequest int

// Each request includes the previous ones.
const (
	RequestNothing     ClientRequest = iota
	RequestStreamInput               // Anything that leads to HandleStreamInput.
	RequestListing
)

const (
	// backlogTimeout is the time without progress after which a session that can send has no backlog of announcements.
	// It exceeds the longest round trip of a publisher.
	backlogTimeout = time.Second
	// maxRetransmissionDelay is the idle timeout of a session.
	maxRetransmissionDelay = 30 * time.Second
	// maxUnknownListedNames is the number of unmatched names that a listing keeps beyond the session's broadcast count.
	maxUnknownListedNames = 1024
)

// PublisherSession is a Publisher whose publications get no evidence after an interruption until they are confirmed.
type PublisherSession struct {
	// IsOrdered is set for a transport such as TCP, on which the answer to a ping overtakes nothing.
	IsOrdered bool

	confirmed    *Publisher
	guarded      *Publisher    // It has the publications that can meet a gate, and perhaps others while nothing is undelivered.
	hold         *evidenceHold // Nil unless the session is returning from an interruption of almost a lease.
	confirmation *confirmation // Nil unless a listing is requested.
	setRequest   func(ClientRequest)

	inputAt, heardAt, deliveredAt timing.Time
	// reportedDeliveryAt is the largest argument of HandleDelivery.
	reportedDeliveryAt timing.Time
	// retransmissionDeadline is the time by which the client repeats what it has lost, or from which it is known to send.
	retransmissionDeadline timing.Time
	interruptedAt          timing.Time // The beginning of the outages that have set it.
	// minUnconfirmedGate is the earliest gate for which no listing has been requested.
	minUnconfirmedGate timing.Time
	// forgottenGate is the latest gate that a queued start can have without a record in the table.
	forgottenGate timing.Time
	announcedAt   timing.Time // Of the latest ANNOUNCE outside a listing.
	// answeredAt is the time of the latest HandlePingAnswer. See deferFirstAnswer for returnedAt.
	answeredAt, returnedAt timing.Time
}

type confirmation struct {
	unconfirmed *Publisher // It gets no evidence.
	isPartial   bool       // Only the publications that have been given a gate need it, not the whole session.
	// minUnconfirmedCount is the fewest broadcasts that unconfirmed has had, and progressAt when an end last lowered that.
	// Until the session is known to send, progressAt is the latest time of its next retransmission.
	minUnconfirmedCount int
	progressAt          timing.Time

	endRate
	servesListings bool // The client has answered a request, and has not closed its stream.
	renewalCount   int  // The number of listings that isRenewalDue has caused.
	listingState
}

// OpenPublisherSession is OpenPublisher for a client on a network. Each call of setRequest cancels the previous request.
func (t *Table) OpenPublisherSession(owner any, setRequest func(ClientRequest)) *PublisherSession {
	return &PublisherSession{
		confirmed: t.OpenPublisher(owner), guarded: t.OpenPublisher(owner), setRequest: setRequest,
		inputAt: t.clock.Now, heardAt: timing.Never, deliveredAt: timing.Never, reportedDeliveryAt: timing.Never,
		answeredAt: t.clock.Now, returnedAt: timing.Never, forgottenGate: timing.Never,
	}
}

// GetBroadcastCount includes the unconfirmed broadcasts.
func (s *PublisherSession) GetBroadcastCount() int {
	count := s.confirmed.GetBroadcastCount() + s.guarded.GetBroadcastCount()
	if s.confirmation != nil {
		count += s.confirmation.unconfirmed.GetBroadcastCount()
	}
	return count
}

// Publish is Publisher.Publish. After an interruption a start needs confirmation too, because its end may follow in the backlog.
func (s *PublisherSession) Publish(name []byte, hopID uint64) error {
	s.HandleStreamInput()
	s.recordAnnouncement()
	c, publisher := s.confirmation, s.confirmed
	if s.guarded.findPublication(name) != nil || c != nil && c.unconfirmed.findPublication(name) != nil {
		return ErrDuplicate
	}
	if gate, isRequired := s.requiresStartConfirmation(name); isRequired {
		return s.publishUnconfirmed(name, hopID, gate)
	}
	if publisher.GetBroadcastCount() == 0 && s.guarded.GetBroadcastCount() > 0 {
		publisher = s.guarded // Only the first start of a session is evidence.
	}
	if err := publisher.Publish(name, hopID); err != nil || c == nil || c.isPartial {
		return err
	}
	if c.hasListedName(name) {
		c.pinName(maphash.Bytes(listingSeed, name))
	} else {
		c.hasUnlistedStart = true
	}
	publisher.movePublication(publisher.findPublication(name), c.unconfirmed)
	return nil
}

// Unpublish is Publisher.Unpublish.
func (s *PublisherSession) Unpublish(name []byte) bool {
	s.recordAnnouncement()
	c, now := s.confirmation, s.confirmed.table.clock.Now
	if s.hold != nil {
		s.hold.progressAt = now
	}
	if c != nil {
		hash := maphash.Bytes(listingSeed, name)
		c.unpinName(hash, now)
		c.countEnd(c.unconfirmed.findPublication(name))
	}
	if c == nil || !c.unconfirmed.Unpublish(name) {
		return s.confirmed.Unpublish(name) || s.guarded.Unpublish(name)
	}
	if count := c.unconfirmed.GetBroadcastCount(); count < c.minUnconfirmedCount && !c.isPartial {
		c.minUnconfirmedCount, c.progressAt = count, now
	}
	return true
}

// Close ends all of the session's publications.
func (s *PublisherSession) Close() {
	s.confirmed.Close()
	s.guarded.Close()
	if s.confirmation != nil {
		s.confirmation.unconfirmed.Close()
		s.finishConfirmation()
	}
}

// HandleStreamInput records input that needed room in the client's congestion window, unlike an acknowledgement.
func (s *PublisherSession) HandleStreamInput() {
	s.recordInput()
	s.retransmissionDeadline = s.inputAt
	if c := s.confirmation; c != nil {
		c.progressAt = min(c.progressAt, s.inputAt)
	}
	if s.hold != nil {
		s.hold.progressAt = min(s.hold.progressAt, s.inputAt)
	}
}

// HandlePingAnswer records that the session was alive at some time since heardAt.
// It reports whether the session needs another ping without delay.
func (s *PublisherSession) HandlePingAnswer(heardAt timing.Time) (needsPing bool) {
	if s.IsOrdered {
		s.HandleStreamInput()
	}
	needsPing = s.deferFirstAnswer(heardAt)
	if s.recordInput(); s.releaseHold(heardAt) && heardAt > s.returnedAt {
		s.heardAt = max(s.heardAt, heardAt)
	} else {
		s.heardAt = max(s.heardAt, min(heardAt, s.deliveredAt))
	}
	s.applyEvidence()
	switch c := s.confirmation; {
	case c == nil || s.hold != nil:
	case c.isPartial:
		s.reviewPartialConfirmation()
	default:
		s.reviewConfirmation(heardAt)
	}
	return needsPing
}

func (s *PublisherSession) reviewConfirmation(heardAt timing.Time) {
	c := s.confirmation
	if c.isStale() {
		s.requestListing()
		return
	}
	if s.reviewEndBacklog(heardAt) {
		return
	}
	isIdle := heardAt >= c.progressAt+backlogTimeout
	// A client that serves only one request, or whose listing is still arriving, has the names that it has not ended by now.
	hasAllNames, gatedCount := isIdle && !c.servesListings && s.deliveredAt >= c.progressAt || c.outpacesAnnouncements(), 0
	for _, p := range slices.Backward(c.unconfirmed.publications) {
		switch {
		case !hasAllNames && !c.hasListedName([]byte(p.Name)):
		case p.findLatestGate() > max(c.requestedAt, s.deliveredAt):
			gatedCount, c.hasUnlistedStart = gatedCount+1, true
		default:
			c.unconfirmed.movePublication(p, s.confirmed)
		}
	}
	count := c.unconfirmed.GetBroadcastCount()
	switch c.minUnconfirmedCount = min(c.minUnconfirmedCount, count); {
	case count > 0 && count == gatedCount:
		c.isPartial = true
		s.requestListing()
	case count == 0 && (isIdle || hasAllNames):
		s.finishConfirmation()
	case c.isRenewalDue(heardAt, isIdle) && count > 0:
		c.renewalCount++
		s.requestListing()
	}
}

// HandleListedName applies one ANNOUNCE of the listing, and reports whether an unconfirmed publication needed it.
func (s *PublisherSession) HandleListedName(name []byte, isActive bool) bool {
	c, hash := s.confirmation, maphash.Bytes(listingSeed, name)
	if c.listedNames == nil {
		c.listedNames, c.unmatchedNames = map[uint64]struct{}{}, map[uint64]struct{}{}
		c.servesListings, c.firstListedAt, c.listedAt = true, s.inputAt, s.inputAt
		s.confirmed.HandleHeard(c.requestedAt)
	}
	if c.listedCount++; !isActive || c.isStale() {
		delete(c.listedNames, hash)
		delete(c.unmatchedNames, hash)
		return false
	}
	_, wasListed := c.listedNames[hash]
	publication := c.unconfirmed.findPublication(name)
	c.maxUnmatchedCount = max(c.maxUnmatchedCount, s.GetBroadcastCount()+maxUnknownListedNames)
	if publication != nil {
		c.pinName(hash)
	} else if !wasListed {
		c.addUnmatchedName(hash, s.inputAt)
	}
	if publication != nil || c.isPartial {
		c.listedAt = s.inputAt
	}
	switch {
	case publication == nil:
		return false
	case !c.isPartial:
		return !wasListed
	case publication.findLatestGate() > c.requestedAt:
		c.hasUnlistedStart = true
		return false
	}
	c.unconfirmed.movePublication(publication, s.confirmed)
	return true
}

// HandleListingEnd records that the client has closed or reset the stream of the listing.
func (s *PublisherSession) HandleListingEnd() { s.confirmation.servesListings = false }

// recordInput starts a confirmation or a hold if the input ends an interruption.
func (s *PublisherSession) recordInput() {
	t := s.confirmed.table
	gap, isConfirming := t.clock.Now-s.inputAt, s.confirmation != nil && !s.confirmation.isPartial
	s.extendRetransmissionDeadline(gap)
	s.inputAt = t.clock.Now
	switch {
	case s.GetBroadcastCount() == 0: // The next start is evidence from up to the last tick, which must pass no gate.
		s.minUnconfirmedGate = min(t.clock.TickedAt+1, t.clock.Now)
	case gap >= timing.Lease || isConfirming && gap >= timing.PublisherTimeout+t.pingDelay:
		s.startConfirmation(s.retransmissionDeadline)
	case gap >= timing.FreshAge && !s.IsOrdered:
		s.startHold()
	}
	s.confirmed.HandleInput(s.inputAt)
	s.guarded.HandleInput(s.inputAt)
}

// extendRetransmissionDeadline follows a gap in the input. The client's timeout doubles, so the
// next one is at most as far away as the first loss that it has not repeated (RFC 9002, section 6.2.1).
func (s *PublisherSession) extendRetransmissionDeadline(gap time.Duration) {
	t := s.confirmed.table
	now, minOutage := t.clock.Now, timing.SlowPublisherAge+t.pingDelay
	if gap < minOutage {
		s.retransmissionDeadline = max(s.retransmissionDeadline, now+gap)
		return
	}
	if s.retransmissionDeadline < s.inputAt+minOutage {
		s.interruptedAt = s.inputAt
	}
	s.retransmissionDeadline = now + min(now-s.interruptedAt, maxRetransmissionDelay)
	if s.confirmation != nil {
		s.confirmation.progressAt = s.retransmissionDeadline
	}
}

func (s *PublisherSession) startConfirmation(progressAt timing.Time) {
	t, unconfirmed := s.confirmed.table, s.confirmed
	if s.confirmation == nil {
		s.confirmed = t.OpenPublisher(unconfirmed.owner)
	} else {
		unconfirmed = s.confirmation.unconfirmed
		s.confirmed.moveAllPublications(unconfirmed)
	}
	s.guarded.moveAllPublications(unconfirmed)
	s.hold, s.confirmation, s.minUnconfirmedGate = nil, &confirmation{unconfirmed: unconfirmed, progressAt: progressAt}, t.clock.Now
	s.requestListing()
}

func (s *PublisherSession) requestListing() {
	c, now := s.confirmation, s.confirmed.table.clock.Now
	c.unconfirmed.listingSession = s
	c.minUnconfirmedCount, c.progressAt = c.unconfirmed.GetBroadcastCount(), max(c.progressAt, now)
	c.listingState = listingState{prefixes: s.selectListingPrefixes(), requestedAt: now, firstListedAt: now, listedAt: now}
	c.maxUnmatchedCount = s.GetBroadcastCount() + maxUnknownListedNames
	s.setRequest(RequestListing)
}

func (s *PublisherSession) finishConfirmation() {
	s.confirmation.unconfirmed.moveAllPublications(s.confirmed)
	s.confirmation = nil
	s.setRequest(RequestNothing)
}

func (p *Publisher) moveAllPublications(destination *Publisher) {
	for len(p.publications) > 0 {
		p.movePublication(p.publications[len(p.publications)-1], destination)
	}
}

// movePublication gives moved the state and the evidence of destination.
func (p *Publisher) movePublication(moved *Publication, destination *Publisher) {
	t := p.table
	if len(destination.publications) == 0 { // The stamps have not waited for it.
		destination.state = lease.Silent
		destination.HandleHeard(destination.heardAt)
	}
	hopID := t.owners[moved].hopID
	p.detachPublication(moved)
	if destination.attachPublication(moved, hopID); destination.state != p.state {
		destination.applyState(moved)
	}
}
