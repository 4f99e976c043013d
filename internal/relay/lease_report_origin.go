package relay

import (
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxExactLeaseCount is the most publications of one origin and stream that get leases of their own for a short lag.
	maxExactLeaseCount = 256
	// maxLeasesPerOutput take 0.15 s at 1 Mbit/s, which is how long they delay the next ends and starts.
	maxLeasesPerOutput = 1024
	// After ends have been queued for maxUnreportedDuration, the names that remain of their origins get a lease every remainingReportInterval.
	maxUnreportedDuration   = timing.Lease / 2
	remainingReportInterval = 2 * reportInterval
)

// originReport is the lease of an origin, which follows those of the publications that it does not cover.
// A silent publisher can have very many, so a report can take several outputs.
type originReport struct {
	originID uint64
	heardAt  timing.Time
	// indexes may need leases of their own. Each is judged when it is output, so the rest is skipped once the publisher is heard again.
	indexes []uint32
	// isNextDue is set if the origin has missed a report meanwhile.
	isNextDue bool
}

func (l *leaseReporter) findUnfinishedReport(originID uint64) *originReport {
	if index := slices.IndexFunc(l.unfinishedReports, func(r originReport) bool { return r.originID == originID }); index >= 0 {
		return &l.unfinishedReports[index]
	}
	return nil
}

// appendDueLeasesLocked begins a report if one is due, and continues the unfinished ones, the shortest first.
func (l *leaseReporter) appendDueLeasesLocked(leases []v1.Lease, sources []*announce.Watcher, now timing.Time) []v1.Lease {
	if l.isReportDue {
		l.isReportDue = false
		l.renewMovesLocked(sources)
		for originID := range l.heardAt {
			if report := l.findUnfinishedReport(originID); report != nil {
				report.isNextDue = true
			} else {
				leases = l.appendOriginLeasesLocked(leases, originID, sources, now)
			}
		}
		slices.SortFunc(l.unfinishedReports, func(a, b originReport) int { return len(a.indexes) - len(b.indexes) })
	}
	for maxCount := len(leases) + maxLeasesPerOutput; len(l.unfinishedReports) > 0; l.unfinishedReports = l.unfinishedReports[1:] {
		report := &l.unfinishedReports[0]
		if leases = l.continueReportLocked(leases, report, maxCount, now); len(report.indexes) > 0 {
			return leases
		}
		l.isReportDue = l.isReportDue || report.isNextDue
	}
	l.unfinishedReports = nil
	return leases
}

// appendUnaffectedLeasesLocked reports the origins of which no end can be queued. A lease must not overtake an end that it would cover.
func (l *leaseReporter) appendUnaffectedLeasesLocked(leases []v1.Lease, sources []*announce.Watcher, now timing.Time) []v1.Lease {
	for originID := range l.heardAt {
		evidence, hasMove := l.relay.node.Table.GetOriginLease(originID), l.moves.getHeardAt(originID) != timing.Infinity
		if evidence != nil && evidence.RemovedAt < l.endsSentAt && !hasMove && l.findUnfinishedReport(originID) == nil {
			leases = l.appendOriginLeasesLocked(leases, originID, sources, now)
		}
	}
	return leases
}

// appendRemainingLeasesLocked renews the publications of the other origins one by one, before the last leases of those origins expire at the client.
func (l *leaseReporter) appendRemainingLeasesLocked(leases []v1.Lease, sources []*announce.Watcher, now timing.Time) []v1.Lease {
	if now-l.endsSentAt < maxUnreportedDuration || now-l.remainingReportedAt < remainingReportInterval {
		return leases
	}
	l.remainingReportedAt = now
	table, maxCount := l.relay.node.Table, len(leases)+maxLeasesPerOutput
	for originID := range l.heardAt {
		if evidence := table.GetOriginLease(originID); evidence != nil && evidence.RemovedAt >= l.endsSentAt && len(leases) < maxCount {
			for _, index := range listStartedIndexes(sources, evidence.CollectLagging(timing.Infinity), maxCount-len(leases)) {
				p := table.GetPublication(index)
				leases = append(leases, newLease(getOriginAlias(p), p.ID, now-p.GetHeardAt()))
			}
		}
	}
	return leases
}

// appendOriginLeasesLocked appends the report of an origin, or adds a long one to unfinishedReports.
// It forgets an origin under which the client has no broadcast.
func (l *leaseReporter) appendOriginLeasesLocked(leases []v1.Lease, originID uint64, sources []*announce.Watcher, now timing.Time) []v1.Lease {
	evidence, movedHeardAt := l.relay.node.Table.GetOriginLease(originID), l.moves.getHeardAt(originID)
	report := originReport{originID: originID, heardAt: movedHeardAt}
	switch {
	case evidence == nil && movedHeardAt == timing.Infinity:
		delete(l.heardAt, originID)
		delete(l.aliases, originID)
		return leases
	case evidence == nil:
	case isLostOrigin(evidence, movedHeardAt): // Only the publishers that have stayed there are silent.
		report.indexes = listStartedIndexes(sources, evidence.CollectLagging(movedHeardAt), math.MaxInt)
	case now-evidence.HeardAt < timing.FreshAge:
		report.heardAt, report.indexes = evidence.HeardAt, listStartedIndexes(sources, &evidence.Lagging, maxExactLeaseCount+1)
		if len(report.indexes) > maxExactLeaseCount { // A slow publisher can lag for as long as it is connected.
			report.heardAt, report.indexes = evidence.HeardAt-timing.SlowPublisherLag, listStartedIndexes(sources, &evidence.Late, maxLeasesPerOutput+1)
		}
		if len(report.indexes) > maxLeasesPerOutput { // Most outages are over before such a list has arrived.
			if report.heardAt, report.indexes = evidence.MinFreshHeardAt, nil; evidence.HasStale {
				report.indexes = listStartedIndexes(sources, &evidence.Late, math.MaxInt)
			}
		}
	default:
		report.heardAt, report.indexes = evidence.HeardAt, listStartedIndexes(sources, &evidence.Lagging, math.MaxInt)
	}
	if _, hasLease := l.heardAt[originID]; hasLease && len(report.indexes) > max(0, maxLeasesPerOutput-len(leases)) {
		l.unfinishedReports = append(l.unfinishedReports, report)
		return leases
	}
	return l.continueReportLocked(leases, &report, math.MaxInt, now)
}

// continueReportLocked consumes report.indexes until there are maxCount leases. After the last one it appends the origin's lease.
func (l *leaseReporter) continueReportLocked(leases []v1.Lease, report *originReport, maxCount int, now timing.Time) []v1.Lease {
	heardAt := min(report.heardAt, l.moves.getHeardAt(report.originID))
	for ; len(report.indexes) > 0; report.indexes = report.indexes[1:] {
		if len(leases) >= maxCount {
			report.heardAt = heardAt
			return leases
		}
		p := l.relay.node.Table.GetPublication(report.indexes[0])
		if p == nil || !p.IsAnnounced() || p.GetOriginID() != report.originID {
			continue
		}
		// After the loss of a route, a publication can have better evidence than its origin.
		if ownHeardAt := p.GetHeardAt(); ownHeardAt < heardAt || ownHeardAt > heardAt && now-heardAt >= timing.FreshAge {
			leases = append(leases, newLease(getOriginAlias(p), p.ID, now-ownHeardAt))
		}
	}
	leases = l.moves.appendExceptions(leases, report.originID, heardAt, now)
	for aliasID := range l.aliases[report.originID] {
		leases = append(leases, l.setAliasLeaseLocked(report.originID, aliasID, heardAt, now))
	}
	l.heardAt[report.originID] = heardAt
	return append(leases, newLease(report.originID, 0, now-heardAt))
}

// listStartedIndexes returns at most maxCount members of set that sources have started.
func listStartedIndexes(sources []*announce.Watcher, set *claims.PublicationSet, maxCount int) (indexes []uint32) {
	for _, source := range sources {
		for p := range source.IterateStarted(set) {
			if indexes = append(indexes, p.Index); len(indexes) == maxCount {
				return indexes
			}
		}
	}
	return indexes
}
