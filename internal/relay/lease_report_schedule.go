package relay

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A packet costs ten times as much as a lease report, so all leased streams of a session report together.

const (
	reportInterval = 500 * time.Millisecond
	// reportAlignment lets the reports of many sessions share one wake-up of the scheduler.
	reportAlignment = 50 * time.Millisecond
	// maxTickReportCount sessions of a loop report at the ticks, which need no further wake-up. More would make long bursts.
	maxTickReportCount = 256
	// maxQueuedReportBytes of one stream are followed by a report that waits until all of them have been sent.
	maxQueuedReportBytes = 1024
	// minSaturatingStreams, per core, take a notable part of it for their reports.
	minSaturatingStreams = 4096
	// admittedStreamsPerTick, per core, begin after a wait.
	admittedStreamsPerTick = 256
)

// reportSchedule is the leased streams of one session.
type reportSchedule struct {
	writers   []*announceWriter
	isRunning bool
}

func (c *client) addLeasedStreamLocked(w *announceWriter) {
	if w.leases.sendReport != nil {
		return
	}
	c.relay.reports.streamCount++
	w.leases.sendReport = (&loopEvent{owner: c, runLocked: w.sendReportLocked}).raiseEvent
	if c.reports.writers = append(c.reports.writers, w); !c.reports.isRunning {
		c.scheduleReportsLocked()
	}
}

// removeLeasedStreamLocked may be called while the writers are being visited.
func (c *client) removeLeasedStreamLocked(removed *announceWriter) {
	if index := slices.Index(c.reports.writers, removed); index >= 0 {
		c.relay.reports.streamCount--
		c.reports.writers = slices.Delete(slices.Clone(c.reports.writers), index, index+1)
	}
}

// dueReport is the next report of a session. A loop has them in order of their times.
type dueReport struct {
	client *client
	dueAt  timing.Time
}

// scheduleReportsLocked is repeated while the session has leased streams. It runs on the client's loop.
func (c *client) scheduleReportsLocked() {
	if c.reports.isRunning = len(c.reports.writers) > 0; c.reports.isRunning {
		alignment := reportAlignment
		if c.loop.reports.countItems()+c.loop.dueReports.itemCount < maxTickReportCount {
			alignment = timing.Tick
		}
		c.loop.reports.pushItems(dueReport{c, (c.relay.node.Table.GetTime() + reportInterval).Truncate(alignment)})
	}
}

func (l *clientLoop) sendDueReportsLocked(now timing.Time) (dueAt timing.Time) {
	for l.reports.hasItems() && now >= l.reports.peekItem().dueAt {
		due := l.reports.popItem()
		l.dueReports.pushItem(due.client.credential, &due.client.turns.dueReports, due)
	}
	dueAt = runPhase(now, l.dueReports.hasItems, func() {
		due := l.dueReports.popItem()
		if now-due.dueAt > timing.Tick {
			l.relay.reports.lateUntil = now + 2*reportInterval
		}
		for _, w := range due.client.reports.writers {
			w.sendReportLocked()
		}
		due.client.scheduleReportsLocked()
	})
	if !l.reports.hasItems() {
		return dueAt
	}
	return min(dueAt, l.reports.peekItem().dueAt)
}

// sendReportLocked leaves the report of a busy stream to its next output.
func (w *announceWriter) sendReportLocked() {
	l := w.leases
	if l.isReportDue = len(l.heardAt) > 0 && w.sources != nil; !l.isReportDue || w.isWriting {
		return
	}
	report := l.addReportsLocked(w.client.loop.buffer[:0], w.sources, true)
	if l.queuedBytes += len(report); l.queuedBytes <= maxQueuedReportBytes {
		_ = w.stream.QueueOutput(report, false) // The next tracked output finds the same error.
	} else {
		l.queuedBytes = 0
		w.setWritingLocked(true)
		w.sendOutputLocked(report)
	}
}

// reportLoad makes new leased streams wait while the reports of the existing ones are late. Relay.mutex guards it.
type reportLoad struct {
	spareLeases []v1.Lease // The memory of the last report.
	streamCount int
	lateUntil   timing.Time
	isFull      bool
	waiting     []waitingStream // Oldest first.
}

// waitingStream is admitted by the cancellation of ctx, which also ends with its session.
type waitingStream struct {
	ctx   context.Context
	admit context.CancelFunc
}

// reviewLoad runs at each tick. It admits the waiting streams in steps, so that they do not overload the relay again.
func (l *reportLoad) reviewLoad(now timing.Time, coreCount int) {
	if l.isFull = now < l.lateUntil && l.streamCount >= minSaturatingStreams*coreCount; !l.isFull {
		for _, stream := range l.waiting[:min(len(l.waiting), admittedStreamsPerTick*coreCount)] {
			stream.admit()
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(stream waitingStream) bool { return stream.ctx.Err() != nil })
}

// requestAdmission returns a channel that is closed once a new stream may begin, or sessionContext has ended.
func (l *reportLoad) requestAdmission(sessionContext context.Context) <-chan struct{} {
	ctx, admit := context.WithCancel(sessionContext)
	if l.isFull || len(l.waiting) > 0 {
		l.waiting = append(l.waiting, waitingStream{ctx, admit})
	} else {
		admit()
	}
	return ctx.Done()
}

func (c *client) waitForReportCapacity() {
	var admission <-chan struct{}
	if c.callOnLoop(func() { admission = c.relay.reports.requestAdmission(c.session.Context()) }) {
		<-admission
	}
}
