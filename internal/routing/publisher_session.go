package routing

import (
	"hash/maphash"
	"time"

	"github.com/relaymesh/relaymesh/internal/lease"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// An answered ping shows that a session is alive, but not that it still has its names: ends from during
// an interruption can wait for seconds for a retransmission or for the congestion window. After a short
// interruption the names get evidence again once those ends have arrived. After a long one a lease may have
// expired, so each name must also be in a listing, which is the answer to a new ANNOUNCE_REQUEST.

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
	// maxUnknownListedNames is the number of names that a listing keeps beyond the session's broadcast count.
	maxUnknownListedNames = 1024
)

var listingSeed = maphash.MakeSeed()

// PublisherSession is a Publisher whose publications get no evidence after an interruption until they are confirmed.
type PublisherSession struct {
	confirmed    *Publisher
	confirmation *confirmation // Nil unless the session is returning from an interruption.
	inputAt      timing.Time
	setRequest   func(ClientRequest)
}

type confirmation struct {
	unconfirmed   *Publisher // It gets no evidence.
	interruptedAt timing.Time
	needsListing  bool
	// minUnconfirmedCount is the fewest broadcasts that unconfirmed has had, and progressAt when it reached that number.
	// Until the session is known to send, progressAt is the latest time of its next retransmission.
	minUnconfirmedCount int
	progressAt          timing.Time

	requestedAt timing.Time
	// listedNames has the hashes of the listing's active names. It is nil until its first message.
	listedNames      map[uint64]struct{}
	hasUnlistedStart bool
	servesListings   bool // The client has answered a request, and has not closed its stream.
}

// OpenPublisherSession is OpenPublisher for a client on a network. Each call of setRequest cancels the previous request.
func (t *Table) OpenPublisherSession(owner any, setRequest func(ClientRequest)) *PublisherSession {
	return &PublisherSession{confirmed: t.OpenPublisher(owner), setRequest: setRequest}
}

// GetBroadcastCount includes the unconfirmed broadcasts.
func (s *PublisherSession) GetBroadcastCount() int {
	count := s.confirmed.GetBroadcastCount()
	if s.confirmation != nil {
		count += s.confirmation.unconfirmed.GetBroadcastCount()
	}
	return count
}

// Publish is Publisher.Publish. After an interruption a start needs confirmation too, because its end may follow in the backlog.
func (s *PublisherSession) Publish(name []byte, hopID uint64) error {
	s.HandleStreamInput()
	c := s.confirmation
	if c != nil && c.unconfirmed.findPublication(name) != nil {
		return ErrDuplicate
	}
	if err := s.confirmed.Publish(name, hopID); err != nil || c == nil {
		return err
	}
	if _, isListed := c.listedNames[maphash.Bytes(listingSeed, name)]; !isListed {
		c.hasUnlistedStart = true
		s.confirmed.movePublication(s.confirmed.findPublication(name), c.unconfirmed)
	}
	return nil
}

// Unpublish is Publisher.Unpublish.
func (s *PublisherSession) Unpublish(name []byte) bool {
	return s.confirmed.Unpublish(name) || s.confirmation != nil && s.confirmation.unconfirmed.Unpublish(name)
}

// Close ends all of the session's publications.
func (s *PublisherSession) Close() {
	s.confirmed.Close()
	if s.confirmation != nil {
		s.confirmation.unconfirmed.Close()
		s.finishConfirmation()
	}
}

// HandleStreamInput records input that needed room in the client's congestion window, unlike an acknowledgement.
func (s *PublisherSession) HandleStreamInput() {
	s.recordInput()
	if c := s.confirmation; c != nil {
		c.progressAt = min(c.progressAt, s.inputAt)
	}
}

// HandlePingAnswer records that the session was alive at some time since heardAt.
func (s *PublisherSession) HandlePingAnswer(heardAt timing.Time) {
	s.recordInput()
	s.confirmed.HandleHeard(heardAt)
	c := s.confirmation
	if c == nil {
		return
	}
	switch count := c.unconfirmed.GetBroadcastCount(); {
	case !c.needsListing && s.inputAt-c.interruptedAt >= timing.FreshAge: // A longer wait would let the leases expire.
		s.finishConfirmation()
	case count < c.minUnconfirmedCount:
		c.minUnconfirmedCount, c.progressAt = count, s.inputAt
	case !c.needsListing && heardAt >= c.progressAt: // A round trip has brought no further end.
		s.finishConfirmation()
	case heardAt < c.progressAt+backlogTimeout:
	case count == 0 || !c.servesListings: // A client that serves only one request has the names that it has not ended by now.
		s.finishConfirmation()
	case c.hasUnlistedStart: // listedNames may have been full, or the client may have missed the change.
		s.sendRequest()
	}
}

// HandleListedName applies one ANNOUNCE of the listing, and reports whether that confirmed a publication.
func (s *PublisherSession) HandleListedName(name []byte, isActive bool) bool {
	c, hash := s.confirmation, maphash.Bytes(listingSeed, name)
	if c.listedNames == nil {
		c.listedNames, c.servesListings = map[uint64]struct{}{}, true
		s.confirmed.HandleHeard(c.requestedAt)
	}
	if !isActive {
		delete(c.listedNames, hash)
		return false
	}
	if len(c.listedNames) < s.GetBroadcastCount()+maxUnknownListedNames {
		c.listedNames[hash] = struct{}{}
	}
	publication := c.unconfirmed.findPublication(name)
	if publication != nil {
		c.unconfirmed.movePublication(publication, s.confirmed)
	}
	return publication != nil
}

// HandleListingEnd records that the client has closed or reset the stream of the listing.
func (s *PublisherSession) HandleListingEnd() { s.confirmation.servesListings = false }

// recordInput starts a confirmation if the input ends an interruption. A relay that is paused or overloaded marks
// no publisher as silent, so any gap in which a lease could expire counts too.
func (s *PublisherSession) recordInput() {
	now := s.confirmed.table.clock.Now
	isSilent := s.confirmed.state == lease.Silent || s.confirmed.GetBroadcastCount() == 0
	if gap := now - s.inputAt; s.GetBroadcastCount() > 0 && (gap >= timing.FreshAge || gap >= timing.PublisherTimeout+s.confirmed.table.pingDelay && isSilent) {
		s.startConfirmation(gap)
	}
	s.inputAt = now
	s.confirmed.HandleInput(now)
}

func (s *PublisherSession) startConfirmation(gap time.Duration) {
	t, unconfirmed := s.confirmed.table, s.confirmed
	interruptedAt := s.inputAt
	if s.confirmation == nil {
		s.confirmed = t.OpenPublisher(unconfirmed.owner)
	} else {
		unconfirmed, interruptedAt = s.confirmation.unconfirmed, s.confirmation.interruptedAt
		s.confirmed.moveAllPublications(unconfirmed)
	}
	// A retransmission timeout doubles, so the next one is at most as far away as the first loss (RFC 9002, section 6.2.1).
	s.confirmation = &confirmation{
		unconfirmed: unconfirmed, interruptedAt: interruptedAt, needsListing: t.clock.Now-interruptedAt >= timing.FreshAge, progressAt: t.clock.Now + gap,
	}
	s.sendRequest()
}

func (s *PublisherSession) sendRequest() {
	c, now := s.confirmation, s.confirmed.table.clock.Now
	c.minUnconfirmedCount, c.progressAt = c.unconfirmed.GetBroadcastCount(), max(c.progressAt, now)
	c.requestedAt, c.listedNames, c.hasUnlistedStart = now, nil, false
	if c.needsListing {
		s.setRequest(RequestListing)
	} else {
		s.setRequest(RequestStreamInput)
	}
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
