package relay

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// clockReadingLimit applies to each stream. The Go client sends at most two readings a second.
var clockReadingLimit = quicloop.RateLimit{Interval: time.Second / 10, BurstCount: 64}

// leaseReporter turns the output of an announceWriter into that of a v1.StreamLeasedAnnounce.
// Relay.mutex guards it.
type leaseReporter struct {
	relay      *Relay
	statesRuns bool
	omitsNames bool // It is a v1.StreamLeasedIDs.
	// heardAt has the reported lease of the origin of each broadcast that the stream has started and not ended.
	heardAt map[uint64]timing.Time
	// aliases has the same for the aliases of each such origin that the stream has used. It is usually nil.
	aliases map[uint64]map[uint64]timing.Time
	// unfinishedReports continue in the next outputs.
	unfinishedReports []originReport
	moves             *movedBroadcasts // Usually nil.
	endsSentAt        timing.Time      // When the stream last had no queued end.
	// remainingReportedAt is when appendRemainingLeasesLocked last had leases due, or 0 once the queued ends have been sent.
	remainingReportedAt timing.Time
	// startLeases must precede the output that is being written, which has a start if hasStart.
	startLeases   []v1.Lease
	startedIDs    []v1.OriginAndID // They replace its starts if omitsNames.
	hasStart      bool
	clientClock   clientClock
	clockReadings quicloop.TokenBucket
	isReportDue   bool
	// earlyTimer sends a report between two of the session's reportSchedule. It is nil until one is needed.
	earlyTimer *time.Timer
	sendReport func()
	// queuedBytes of reports may still wait in the transport.
	queuedBytes int
}

// serveLeasedAnnouncements takes over a v1.StreamLeasedAnnounce or v1.StreamLeasedIDs after its type.
func (c *client) serveLeasedAnnouncements(stream transport.Stream, omitsNames bool) error {
	request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest)
	if err != nil {
		return err
	}
	clearReadDeadline(stream)
	reporter := &leaseReporter{
		relay: c.relay, statesRuns: c.session.GetProtocol() == transport.ProtocolClient,
		heardAt: map[uint64]timing.Time{}, clientClock: newClientClock(c.relay.clock.ReadElapsed()), omitsNames: omitsNames,
	}
	c.serveLiteAnnouncements(stream, watchRequest{AnnounceRequest: request, leases: reporter})
	return nil
}

// handleClockReadingsLocked consumes the input of a leased stream.
func (w *announceWriter) handleClockReadingsLocked(data []byte) (consumedBytes int) {
	for {
		clientMilliseconds, byteCount, err := v1.ParseVarint(data[consumedBytes:])
		if err != nil {
			return consumedBytes
		}
		now := w.client.relay.clock.ReadElapsed()
		if !w.leases.clockReadings.TakeToken(now, clockReadingLimit) {
			w.pauseInputLocked(func() error {
				wait.Sleep(w.client.session.Context(), clockReadingLimit.Interval)
				return w.client.session.Context().Err()
			})
			return consumedBytes
		}
		w.leases.clientClock.addReading(time.Duration(clientMilliseconds)*time.Millisecond, now)
		w.client.addLeasedStreamLocked(w) // A client that sends no reading needs only the runs.
		consumedBytes += byteCount
	}
}

func (l *leaseReporter) scheduleEarlyReport(delay time.Duration) {
	if l.earlyTimer == nil {
		l.earlyTimer = time.AfterFunc(delay, l.sendReport)
	} else {
		l.earlyTimer.Reset(delay)
	}
}

// appendHopsLocked is the announce.WatcherConfig.AppendHops of sources. It adds the leases that the start of p needs to startLeases.
func (l *leaseReporter) appendHopsLocked(hops []uint64, p *claims.Publication, sources []*announce.Watcher) []uint64 {
	l.hasStart = true
	l.addStartLeasesLocked(p, p, sources)
	if report := l.findUnfinishedReport(p.GetOriginID()); report != nil {
		report.indexes = append(report.indexes, p.Index)
	}
	if l.omitsNames {
		l.listIDsLocked(p, sources)
	}
	hops = v1.AppendSubscriberHops(hops, p.ID, nil, 0)[:len(hops)+1] // The publication ID, as an ordinary stream has it.
	if hops = append(hops, getOriginAlias(p)); l.statesRuns && p.GetRun() != 0 {
		hops = append(hops, uint64(p.GetRun()))
	}
	return hops
}

// addStartLeasesLocked gives the client a lease for p under the origin and ID of shown, which is p or one that it continues.
func (l *leaseReporter) addStartLeasesLocked(p, shown *claims.Publication, sources []*announce.Watcher) {
	now, originID, aliasID, heardAt := l.relay.node.Table.GetTime(), shown.GetOriginID(), getOriginAlias(shown), p.GetHeardAt()
	reportedAt, isKnown := l.heardAt[originID]
	if !isKnown {
		l.startLeases = l.appendOriginLeasesLocked(l.startLeases, originID, sources, now)
	}
	if aliasID != originID {
		if reportedAt, isKnown = l.aliases[originID][aliasID]; !isKnown {
			l.startLeases = append(l.startLeases, l.setAliasLeaseLocked(originID, aliasID, heardAt, now))
		}
	}
	if isKnown && (heardAt < reportedAt || now-reportedAt >= timing.FreshAge) {
		l.startLeases = append(l.startLeases, newLease(aliasID, shown.ID, now-heardAt))
	}
}

// addReportsLocked adds the reports to the ANNOUNCE messages that sources have just written to output.
// isComplete is set if they have no further output.
func (l *leaseReporter) addReportsLocked(output []byte, sources []*announce.Watcher, isComplete bool) []byte {
	r, now := l.relay, l.relay.node.Table.GetTime()
	report := v1.LeaseReport{ClientMilliseconds: uint64(max(0, l.clientClock.getTime(now).Milliseconds())), Leases: l.startLeases}
	if l.omitsNames {
		output, l.startedIDs = v1.AppendIDLists(removeStarts(output), l.startedIDs), nil
	}
	output = slices.Insert(output, 0, v1.AppendLeaseReport(nil, report)...) // A start follows its first lease.
	l.removeSentMovesLocked(sources)
	hasQueuedEnds := !isComplete && !l.hasStart // The ends of all sources precede any start.
	if !hasQueuedEnds {
		l.endsSentAt = now
	}
	if l.isReportDue || len(l.unfinishedReports) > 0 {
		if report.Leases = r.reports.spareLeases[:0]; hasQueuedEnds {
			report.Leases = l.appendRemainingLeasesLocked(l.appendUnaffectedLeasesLocked(report.Leases, sources, now), sources, now)
		} else {
			if l.remainingReportedAt != 0 { // The client applies an origin's lease to such publications only from the second report on.
				report.Leases = l.appendDueLeasesLocked(report.Leases, sources, now)
				l.remainingReportedAt, l.isReportDue = 0, true
			}
			report.Leases = l.appendDueLeasesLocked(report.Leases, sources, now)
		}
		output, r.reports.spareLeases = v1.AppendLeaseReport(output, report), report.Leases
		if delay := getDelayToLeaseEnd(report.Leases); delay < reportInterval {
			l.scheduleEarlyReport(delay)
		}
	}
	l.startLeases, l.hasStart = nil, false
	return output
}

// removeStarts keeps only the ends of a watcher's output.
func removeStarts(output []byte) []byte {
	var message v1.Announce
	ends := output[:0]
	for len(output) > 0 {
		byteCount := parseWatcherOutput(output, &message)
		if !message.Active {
			ends = append(ends, output[:byteCount]...)
		}
		output = output[byteCount:]
	}
	return ends
}

// getDelayToLeaseEnd returns when the relay will have either renewed or ended the oldest of leases.
// The client's lease is only a little longer, so it must hear of a late renewal then.
func getDelayToLeaseEnd(leases []v1.Lease) time.Duration {
	delay := timing.Lease
	for _, lease := range leases {
		delay = min(delay, timing.Lease-time.Duration(lease.AgeMilliseconds)*time.Millisecond)
	}
	return max(delay, reportAlignment)
}

// newLease rounds age up.
func newLease(originID, publicationID uint64, age time.Duration) v1.Lease {
	return v1.Lease{OriginID: originID, PublicationID: publicationID, AgeMilliseconds: uint64(min(max(0, age), timing.Retention).Milliseconds()) + 1}
}
