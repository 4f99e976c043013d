package routing

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxListingPrefixCount bounds the streams of one listing.
	maxListingPrefixCount = 256
	// listingStreamCost is the number of listed names that cost as much as a further stream.
	listingStreamCost = 4
	// minBurstEndCount ends are about a packet.
	minBurstEndCount = 16
)

var listingSeed = maphash.MakeSeed()

// listingState is the state of one RequestListing.
type listingState struct {
	prefixes    []string // One common prefix, or several names in ascending order.
	requestedAt timing.Time
	// firstListedAt is the time of its first message, and listedAt when it last made progress.
	firstListedAt, listedAt timing.Time
	// listedNames has the hashes of its active names that an unconfirmed publication has needed, and unmatchedNames
	// those of the others, such as refused names and starts that are still on their way. Both are nil until its first message.
	listedNames, unmatchedNames map[uint64]struct{}
	// maxUnmatchedCount bounds unmatchedNames. firstEvictedAt is when it first did so, if hasEvictedName is set.
	maxUnmatchedCount int
	firstEvictedAt    timing.Time
	hasEvictedName    bool
	// listedCount counts its messages, and announcedCount those of the announce stream since requestedAt.
	listedCount, announcedCount int
	hasUnlistedStart            bool
}

// isStale reports whether the listing has waited in its client for too long to be evidence for a start.
func (l *listingState) isStale() bool { return l.firstListedAt-l.requestedAt >= timing.FreshAge }

// outpacesAnnouncements reports whether the announce stream has had no backlog since the request. A
// client serves the two streams in turn, or the older first. backlogTimeout allows for a retransmission.
func (l *listingState) outpacesAnnouncements() bool {
	return l.listedAt >= l.firstListedAt+backlogTimeout && l.listedCount >= minListingLead*l.announcedCount
}

func (l *listingState) includesName(name string) bool {
	_, isPrefix := slices.BinarySearch(l.prefixes, name)
	return isPrefix || v1.HasPrefix(name, l.prefixes[0])
}

func (l *listingState) hasListedName(name []byte) bool {
	hash := maphash.Bytes(listingSeed, name)
	_, isListed := l.listedNames[hash]
	_, isUnmatched := l.unmatchedNames[hash]
	return isListed || isUnmatched
}

// addUnmatchedName evicts an arbitrary name at the limit, because refused names would otherwise exclude all later ones.
func (l *listingState) addUnmatchedName(hash uint64, now timing.Time) {
	if l.unmatchedNames[hash] = struct{}{}; len(l.unmatchedNames) <= l.maxUnmatchedCount {
		return
	}
	if !l.hasEvictedName {
		l.hasEvictedName, l.firstEvictedAt = true, now
	}
	for evictedHash := range l.unmatchedNames {
		if evictedHash != hash {
			delete(l.unmatchedNames, evictedHash)
			return
		}
	}
}

// pinName exempts a listed name from eviction until its publication ends.
func (l *listingState) pinName(hash uint64) {
	delete(l.unmatchedNames, hash)
	l.listedNames[hash] = struct{}{}
}

// unpinName keeps the name listed, since the listing may have had its next publication.
func (l *listingState) unpinName(hash uint64, now timing.Time) {
	if _, isListed := l.listedNames[hash]; isListed {
		delete(l.listedNames, hash)
		l.addUnmatchedName(hash, now)
	}
}

// isRenewalDue reports whether a start needs another listing, because its name may have been evicted or its client may have
// missed the change. The protocol does not mark a listing as complete, so the timeout doubles until one has had the time.
func (c *confirmation) isRenewalDue(heardAt timing.Time, isIdle bool) bool {
	timeout := backlogTimeout << c.renewalCount
	return c.hasUnlistedStart && (isIdle && heardAt >= c.listedAt+timeout || c.hasEvictedName && heardAt >= c.firstEvictedAt+timeout)
}

// IsAwaitingListing reports whether p is an unconfirmed local publication whose session still has input.
func (p *Publication) IsAwaitingListing() bool {
	t := p.origin.table
	publisher := t.owners[p].publisher
	return publisher != nil && publisher.listingSession != nil && t.clock.Now-publisher.listingSession.inputAt < timing.PublisherTimeout+t.pingDelay
}

// GetListingPrefixes returns a prefix for each announce request of the current RequestListing. If there are several, each is a whole name.
func (s *PublisherSession) GetListingPrefixes() []string { return s.confirmation.prefixes }

// selectListingPrefixes omits the confirmed names where it can, because a listing takes its bandwidth from the client's frames.
func (s *PublisherSession) selectListingPrefixes() []string {
	unconfirmed := s.confirmation.unconfirmed.publications
	if !s.confirmation.isPartial || len(unconfirmed) == 0 {
		return []string{""}
	}
	prefix := unconfirmed[0].Name
	for _, p := range unconfirmed {
		for !v1.HasPrefix(p.Name, prefix) {
			prefix = prefix[:max(strings.LastIndexByte(prefix, '/'), 0)]
		}
	}
	if len(unconfirmed) > maxListingPrefixCount || s.confirmed.countNames(prefix)+s.guarded.countNames(prefix) < listingStreamCost*len(unconfirmed) {
		return []string{strings.Clone(prefix)}
	}
	var names []string
	for _, p := range unconfirmed {
		names = append(names, strings.Clone(p.Name))
	}
	slices.Sort(names)
	return names
}

func (p *Publisher) countNames(prefix string) (nameCount int) {
	for _, publication := range p.publications {
		if v1.HasPrefix(publication.Name, prefix) {
			nameCount++
		}
	}
	return nameCount
}

// endSource is a set of streams.
type endSource uint8

const (
	announceStream endSource = 1 << iota
	listingStream
)

// endRate follows the ends of the publications from before an interruption.
type endRate struct {
	endedCount, reviewedCount int
	burstAt                   timing.Time // The last review that found minBurstEndCount new ends.
	// endSources has the streams on which each of them has ended since the last review, by the hash of its name.
	endSources map[uint64]endSource
}

// countEnd precedes the removal of the publication. An end that both streams have between two reviews
// does not count: the client wrote it after it began the listing, so it is no backlog of the interruption.
func (c *confirmation) countEnd(name []byte, source endSource) {
	if c.isPartial {
		return
	}
	hash, ended := maphash.Bytes(listingSeed, name), c.unconfirmed.findPublication(name)
	sources, wasAnnounced := c.endSources[hash], ended != nil && ended.WasAnnounced
	if !wasAnnounced && (source == announceStream || sources == 0) {
		return
	}
	if source == announceStream {
		c.endedCount++
	}
	if c.endSources[hash] |= source; c.endSources[hash] == announceStream|listingStream {
		c.endedCount--
		delete(c.endSources, hash)
	}
}

// reviewEndBacklog reports whether the listing after an interruption may be ahead of the announce stream. A listed
// name can then belong to a later publication, whose start follows the end of the unconfirmed one.
func (s *PublisherSession) reviewEndBacklog(heardAt timing.Time) bool {
	c := s.confirmation
	if c.endedCount-c.reviewedCount >= minBurstEndCount {
		c.burstAt = s.inputAt
	}
	c.reviewedCount = c.endedCount
	clear(c.endSources)
	hasBurst := heardAt < c.burstAt+2*timing.Tick
	if s.inputAt < c.firstListedAt+backlogTimeout {
		return hasBurst || s.deliveredAt < c.requestedAt
	}
	return hasBurst && c.listedCount < minListingLead*c.endedCount
}

// backlogState follows the time for which a session has had no backlog of announcements.
type backlogState struct {
	unreviewedCount int // The announcements since the last review.
	isDrained       bool
	drainedAt       timing.Time // The first of the successive reviews that have set isDrained.
}

// reviewDelivery reports whether the session has had no backlog for backlogTimeout, so that its ends are current. A backlog can cause
// a delivery report, so they must continue for all of that time, with less than a packet of announcements per review.
func (s *PublisherSession) reviewDelivery(heardAt timing.Time) bool {
	c := s.confirmation
	if !c.isDrained {
		c.drainedAt = s.inputAt
	}
	canSend := c.progressAt <= s.inputAt
	c.isDrained = canSend && c.unreviewedCount < minBurstEndCount && heardAt < s.deliveredAt+2*timing.Tick
	c.unreviewedCount = 0
	return c.isDrained && s.deliveredAt >= c.drainedAt+backlogTimeout
}
