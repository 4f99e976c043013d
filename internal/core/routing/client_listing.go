package routing

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/timing"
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

// endRate follows the ends of the publications from before an interruption.
type endRate struct {
	endedCount, reviewedCount int
	burstAt                   timing.Time // The last review that found minBurstEndCount new ends.
}

// countEnd accepts nil for ended.
func (r *endRate) countEnd(ended *Publication) {
	if ended != nil && ended.WasAnnounced {
		r.endedCount++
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
	hasBurst := heardAt < c.burstAt+2*timing.Tick
	if s.inputAt < c.firstListedAt+backlogTimeout {
		return hasBurst || s.deliveredAt < c.requestedAt
	}
	return hasBurst && c.listedCount < minListingLead*c.endedCount
}
