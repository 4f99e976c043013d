package quicloop

import (
	"cmp"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// A process that wakes for each packet begins each time with cold caches, and answers with small packets. Where processes
// share cores, that cost delays all of them by more than a short wait would. A loop whose timers wait for a core therefore
// mutes its sockets, and reads them once per interval. journal/wake-up-batching.md has the measurements.
const (
	// maxBatchInterval keeps acknowledgements within QUIC's default max_ack_delay.
	maxBatchInterval = 24 * time.Millisecond
	// minBatchInterval is the shortest that saves more wake-ups than its timer causes.
	minBatchInterval = 2 * time.Millisecond
	// idleWakeUpDelay is the scheduling delay that an idle core does not exceed.
	idleWakeUpDelay = 150 * time.Microsecond
	// batchDelayFactor multiplies the excess over that to give the interval. The delay is small until the host is all but saturated.
	batchDelayFactor = 64
	// maxDelaySample limits the effect of a single pause to a few intervals.
	maxDelaySample = 2 * time.Millisecond
	// fullBatchCount datagrams cost much more than their wake-up, so the loop waits for no more.
	fullBatchCount = 32
	// joinedDatagramBytes that the kernel has joined cost as much as a lone datagram. A full batch then fits a socket buffer of the default size.
	joinedDatagramBytes = 4 << 10
	// minSampleInterval is the first period of the timer that measures the scheduling delay while the sockets are not muted. It then doubles.
	minSampleInterval = 4 * time.Millisecond
)

// batching selects the interval. Only the loop goroutine uses it.
type batching struct {
	allowedUntil time.Duration
	// schedulingDelay is the smoothed time from the expiry of the loop's timer to its iteration.
	schedulingDelay time.Duration
	// interval is 0 unless the sockets are muted.
	interval time.Duration
	// sampleInterval replaces an interval of 0.
	sampleInterval time.Duration
	// timerDeadline is quic.Never unless the loop is waiting, and batching is allowed.
	timerDeadline time.Duration
	// datagramCount is the input since periodStart, the last expiry of the timer.
	periodStart   time.Duration
	datagramCount int
	// arrivalGap is the smoothed time between two datagrams.
	arrivalGap time.Duration
}

func newBatching(now time.Duration) batching {
	return batching{sampleInterval: minSampleInterval, timerDeadline: quic.Never, periodStart: now, arrivalGap: maxBatchInterval}
}

func (b *batching) countMessage(byteCount int) { b.datagramCount += 1 + byteCount/joinedDatagramBytes }

// hasWaitedMuted reports whether the current iteration ends a wait with muted sockets.
func (b *batching) hasWaitedMuted() bool { return b.interval > 0 && b.timerDeadline != quic.Never }

// recordInput follows the input of an iteration that began at startTime.
func (b *batching) recordInput(startTime time.Duration) {
	if startTime >= b.allowedUntil || startTime < min(b.timerDeadline, b.getPeriodEnd()) {
		return
	}
	if startTime >= b.timerDeadline {
		b.schedulingDelay += (min(startTime-b.timerDeadline, maxDelaySample) - b.schedulingDelay) / 4
	}
	gap := (startTime - b.periodStart) / time.Duration(b.datagramCount+1)
	b.arrivalGap += (gap - b.arrivalGap) / 2
	b.periodStart, b.datagramCount = startTime, 0
	if b.interval = min((b.schedulingDelay-idleWakeUpDelay)*batchDelayFactor, b.arrivalGap*fullBatchCount, maxBatchInterval); b.interval < minBatchInterval {
		b.interval, b.sampleInterval = 0, min(2*b.sampleInterval, maxBatchInterval)
	}
}

// finishIteration returns when the next iteration is due, which is at the latest next.
func (b *batching) finishIteration(now, next time.Duration) time.Duration {
	if b.timerDeadline = quic.Never; now >= b.allowedUntil {
		*b = newBatching(now)
		return next
	}
	return min(next, b.getPeriodEnd())
}

func (b *batching) getPeriodEnd() time.Duration {
	return b.periodStart + cmp.Or(b.interval, b.sampleInterval)
}

// AllowBatching lets the loop delay its input until duration from now, while the process has to wait for a core. Only a handler may call it.
func (l *Loop) AllowBatching(duration time.Duration) {
	l.batching.allowedUntil = l.readClock() + duration
}

// GetNextBatchTime returns when the loop will read its sockets, or the zero time if any input wakes it. Only a handler may call it.
func (l *Loop) GetNextBatchTime() time.Time {
	if l.batching.interval == 0 {
		return time.Time{}
	}
	return l.startTime.Add(l.batching.periodStart + l.batching.interval)
}
