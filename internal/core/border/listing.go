package border

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// As a responder, a link groups what it announces by chain, and reports the oldest evidence of each group. All tracks share that work.

const (
	// A chain is reported when its evidence has advanced by minReportStep, and after maxReportInterval at the latest.
	minReportStep     = timing.Tick - 2*PollInterval
	maxReportInterval = timing.Tick + PollInterval
	// The evidence of all names is read at an interval of scanIntervalPerName for each, from PollInterval to timing.Tick.
	scanIntervalPerName = 10 * time.Microsecond
)

// listing is what the link's answers say about one name.
type listing struct {
	publication uint64 // 0 if they say nothing.
	key         uint64
	// chain is nil while the publication has no route to offer. record is its record, as of the last refreshListing.
	chain  *listedChain
	record *claims.Publication
	// tracks are the answers to subscriptions to this name.
	tracks []*Answer
}

// listedChain is the evidence for the listings on one chain.
type listedChain struct {
	key          chain.Key
	hops         chain.Chain // With this relay.
	listingCount int
	// heardAt holds for all listings, newestAt for at least one, and scannedAt for those that the current scan has visited.
	heardAt, newestAt, scannedAt timing.Time
	// reportedHeardAt was heardAt at reportedAt.
	reportedAt, reportedHeardAt timing.Time
	routedAt                    timing.Time // When reviewLostRoutes last found that the route works.
}

type exportState struct {
	dueExports  orderedSet[*broadcast]
	chains      orderedSet[*listedChain]
	chainsByKey map[chain.Key]*listedChain
	// answers has all, and tableAnswers those of table tracks.
	answers, tableAnswers orderedSet[*Answer]
	nextScanAt            timing.Time
}

func newExportState() exportState { return exportState{chainsByKey: map[chain.Key]*listedChain{}} }

// refreshListing takes the result of findOffered.
func (l *Link) refreshListing(b *broadcast, offered *claims.Publication) {
	listed := &b.listing
	if listed.publication != 0 && (offered == nil || offered.ID != listed.publication) {
		l.setListedChain(b, nil)
		if previous := l.findRecord(b.name, listed.publication); previous != nil && previous.IsEnded() {
			l.queueReports(b, reportEnded)
		}
		listed.publication = 0
	}
	if listed.record = offered; offered == nil {
		return
	}
	if listed.publication == 0 {
		listed.publication, listed.key = offered.ID, claims.ComputePublicationKey(b.name, offered.ID)
	}
	if !l.isExportable(offered) {
		l.setListedChain(b, nil)
		return
	}
	// A publication that lags far behind counts as lost, so that it cannot expire the leases of the others.
	c, heardAt := l.getListedChain(offered.GetChain()), offered.GetHeardAt()
	if c.newestAt = max(c.newestAt, heardAt); c.newestAt-heardAt > evidenceTimeout {
		l.setListedChain(b, nil)
		return
	}
	c.heardAt, c.scannedAt = min(c.heardAt, heardAt, l.getMaxHeardAt()), min(c.scannedAt, heardAt)
	l.setListedChain(b, c)
}

func (l *Link) getListedChain(hops chain.Chain) *listedChain {
	key := hops.ComputeKey()
	if l.chainsByKey[key] == nil {
		l.chainsByKey[key] = &listedChain{
			key: key, hops: append(slices.Clone(hops), l.table.GetRelayID()),
			heardAt: timing.Infinity, scannedAt: timing.Infinity, newestAt: timing.Never, reportedAt: timing.Never,
		}
		l.chains.addMember(l.chainsByKey[key])
	}
	return l.chainsByKey[key]
}

func (l *Link) setListedChain(b *broadcast, c *listedChain) {
	previous := b.listing.chain
	if c == previous {
		return
	}
	if previous != nil {
		if previous.listingCount--; previous.listingCount == 0 {
			delete(l.chainsByKey, previous.key)
			l.chains.removeMember(previous)
		}
	}
	if b.listing.chain = c; c == nil {
		l.queueReports(b, reportLost)
		return
	}
	c.listingCount++
	l.queueReports(b, reportLive)
}

// reviewListings reads the evidence of all listings, and queues the reports that are due.
func (l *Link) reviewListings() {
	now := l.table.GetTime()
	if now < l.nextScanAt || len(l.answers.members) == 0 {
		return
	}
	l.nextScanAt = getNextPoll(now, min(max(time.Duration(len(l.broadcasts.members))*scanIntervalPerName, PollInterval), timing.Tick))
	for _, c := range l.chains.members {
		c.scannedAt = timing.Infinity
	}
	for _, b := range l.broadcasts.members {
		l.scanListing(b)
	}
	for _, c := range l.chains.members {
		c.heardAt = min(c.scannedAt, l.getMaxHeardAt())
		if c.heardAt-c.reportedHeardAt < minReportStep && now < getNextPoll(c.reportedAt, maxReportInterval) {
			continue
		}
		c.reportedAt, c.reportedHeardAt = now, c.heardAt
		for _, a := range l.tableAnswers.members {
			a.queueChain(c)
		}
	}
	for _, a := range l.answers.members {
		a.applyTimeouts()
	}
}

// hasListedRecord reports whether the record of b.listing still is that live publication. The table reports no end of a standby.
func (b *broadcast) hasListedRecord() bool {
	listed := &b.listing
	return listed.record != nil && listed.record.ID == listed.publication && listed.record.GetName() == b.name && !listed.record.IsEnded()
}

// scanListing is refreshListing for a name whose route has not changed. It spares most names the lookup in the table.
func (l *Link) scanListing(b *broadcast) {
	listed := &b.listing
	if c := listed.chain; c != nil && b.hasListedRecord() {
		if heardAt := listed.record.GetHeardAt(); c.newestAt-heardAt <= evidenceTimeout {
			if c.scannedAt == timing.Infinity && l.table.GetTime()-heardAt > timing.UrgentStampAge {
				listed.record.RequestEvidence(l.table.GetTime()) // The requests of the relays behind the external relay do not arrive.
			}
			c.newestAt, c.scannedAt = max(c.newestAt, heardAt), min(c.scannedAt, heardAt)
			return
		}
	}
	if listed.publication != 0 {
		l.refreshListing(b, l.findOffered(b))
	}
}
