package relay

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A packet costs ten times as much as a lease report, so all leased streams of a session report together.

const (
	reportInterval = 500 * time.Millisecond
	// reportAlignment lets the reports of many sessions share one wake-up of the scheduler.
	reportAlignment = 50 * time.Millisecond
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
	if slices.Contains(c.reports.writers, w) {
		return
	}
	c.relay.reports.streamCount++
	if c.reports.writers = append(c.reports.writers, w); !c.reports.isRunning {
		c.scheduleReportsLocked()
	}
}

func (c *client) removeLeasedStreamLocked(removed *announceWriter) {
	if index := slices.Index(c.reports.writers, removed); index >= 0 {
		c.relay.reports.streamCount--
		c.reports.writers = slices.Delete(c.reports.writers, index, index+1)
	}
}

// scheduleReportsLocked repeats itself while the session has leased streams.
func (c *client) scheduleReportsLocked() {
	if c.reports.isRunning = len(c.reports.writers) > 0; !c.reports.isRunning {
		return
	}
	r, now := c.relay, c.relay.clock.ReadElapsed()
	dueAt := (now + reportInterval).Truncate(reportAlignment)
	time.AfterFunc(dueAt-now, func() {
		r.runWatcherTask(laneLive, func() {
			if now := r.node.Table.GetTime(); now-dueAt > timing.Tick {
				r.reports.lateUntil = now + 2*reportInterval
			}
			for _, w := range c.reports.writers {
				w.sendReportLocked()
			}
			c.scheduleReportsLocked()
		})
	})
}

// sendReportLocked needs no goroutine if the stream is idle and takes the report at once.
func (w *announceWriter) sendReportLocked() {
	l := w.leases
	if l.isReportDue = len(l.heardAt) > 0 && w.sources != nil; !l.isReportDue || w.isWriting {
		return
	}
	report := l.convertOutputLocked(nil, w.sources, true)
	stream, canQueue := w.stream.(interface{ QueueWrite(data []byte) bool })
	if l.queuedBytes += len(report); !canQueue || l.queuedBytes > maxQueuedReportBytes || !stream.QueueWrite(report) {
		l.queuedBytes, w.unsentOutput = 0, report
		w.startWritingLocked()
	}
}

// reportLoad makes new leased streams wait while the reports of the existing ones are late. Relay.mutex guards it.
type reportLoad struct {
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
	c.relay.runWatcherTask(laneTable, func() { admission = c.relay.reports.requestAdmission(c.session.Context()) })
	<-admission
}
