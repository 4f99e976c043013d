package link

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// releaseStartupDuration is the uptime by which a relay of 7e914c8 has the live sets of its own peers. It waits 2 s for their links.
const releaseStartupDuration = 3 * time.Second

// tableReports are what both sides have said about their tables.
type tableReports struct {
	ownReport, peerReport control.TableReport
	supportsReports       bool
	isReportDue           bool
	hasEverReported       bool
	// firstFrameSentAt is the peer's time of its first frame without a report, or 0.
	firstFrameSentAt timing.Time
	// nextCountAt is the earliest time of a report above control.TableAwaited.
	nextCountAt timing.Time
}

// GetTableReport returns the peer's latest report.
func (l *Link) GetTableReport() control.TableReport { return l.peerReport }

// HasEverReported is false until the peer's first report.
func (l *Link) HasEverReported() bool { return l.hasEverReported }

// SetTableReport sends report, unless it is unchanged. A relay that has lost the table also needs a new report of the peer.
func (l *Link) SetTableReport(report control.TableReport) {
	if report == l.ownReport {
		return
	}
	if l.ownReport == control.TableComplete {
		l.peerReport, l.firstFrameSentAt = control.TableUnreported, 0
	}
	l.ownReport = report
	l.queueTableReport()
}

func (l *Link) queueTableReport() {
	if l.isReportDue = true; l.supportsReports && !l.isClosed {
		l.leases.QueueAllSets(false)
		l.queueTask(TaskWriteControl)
	}
}

// takeTableReport returns the report that is due, once the bindings that must precede it have been sent.
// Counts coalesce like distances. Each one changes those of all neighbors, so their number would grow exponentially with the count.
func (l *Link) takeTableReport() control.TableReport {
	if !l.isReportDue || !l.supportsReports || l.leases.HasUnsentSets() {
		return control.TableUnreported
	}
	if l.ownReport > control.TableAwaited {
		if l.clock.Now < l.nextCountAt {
			l.isThrottled = true
			l.scheduler.SetTimeout(l.nextCountAt)
			return control.TableUnreported
		}
		l.nextCountAt = l.clock.Now + timing.UrgentInterval
	}
	l.isReportDue = false
	return l.ownReport
}

func (l *Link) handleTableReport(frame *control.Frame) {
	report := frame.TableReport
	if !l.supportsReports { // 7e914c8 binds all its sets before its next heartbeat, and cannot say that it lacks some.
		if l.firstFrameSentAt == 0 {
			l.firstFrameSentAt = frame.SentAt
		} else if frame.SentAt-l.firstFrameSentAt >= timing.Tick+l.config.Transport.GetMinRoundTrip() {
			if report = control.TableComplete; frame.SentAt < releaseStartupDuration {
				report = control.TableAwaited
			}
		}
	}
	if report == control.TableUnreported || report == l.peerReport {
		return
	}
	if l.peerReport == control.TableComplete || l.peerReport == control.TableUnreported { // The peer may have discarded this relay's report.
		l.queueTableReport()
	}
	l.peerReport, l.hasEverReported = report, true
}
