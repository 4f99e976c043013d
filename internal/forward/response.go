package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// firstGroupTimeout is how long a client's SUBSCRIBE_OK waits for the group that resolves its start.
const firstGroupTimeout = 500 * time.Millisecond

// responseQueue holds what is yet to be written to a subscribe stream.
//
// The JavaScript clients read only the first response, and notice no FIN that follows another.
// Later ones are therefore sent only to a client that has asked for a start group, an end group or a delivery report.
type responseQueue struct {
	data       []byte
	hasOK      bool
	isResolved bool // A SUBSCRIBE_OK has stated the start group.
	hasFIN     bool
	hasReport  bool // The subscriber will answer the FIN.
	isSending  bool
	resetTimer *time.Timer // Runs from the FIN until the subscription has ended.
}

// answerRequestLocked queues the first SUBSCRIBE_OK. A relay is told the newest group, where it starts
// its new subscribers and from which it resumes if it gets none. A client is told its first group.
func (d *downstream) answerRequestLocked() {
	t, requested := d.track, d.options.StartGroup
	switch newest := t.cache.getNewestOption(); {
	case t.writer != nil && newest == 0 && (d.isRelay || requested == 0):
		d.queueOKLocked(t.writer.nextSequence + 1)
	case d.isRelay && (t.writer != nil || d.delivery.isResent) && requested > 0: // That relay starts its subscribers there.
		d.queueOKLocked(min(newest, requested))
	case d.isRelay:
		d.queueOKLocked(newest)
	case requested > 0:
		resolved := max(requested, t.cache.getFirstAvailableOption())
		if d.queueOKLocked(resolved); !d.delivery.isReported {
			d.sentGroups.startGap = groupRange{resolved - 1, allGroups.end}
		}
		if last := min(resolved-1, cmp.Or(d.options.EndGroup, resolved)); last >= requested {
			d.queueDropLocked(requested-1, last-1)
		}
	case len(t.cache.groups) > 0 || newest > startAtOldestGroup:
		d.queueOKLocked(max(newest, t.cache.getFirstAvailableOption()))
	default:
		t.broadcast.runAfter(firstGroupTimeout, d.queueUnresolvedOKLocked)
	}
}

func (d *downstream) queueUnresolvedOKLocked() {
	if !d.responses.hasOK && !d.isRemoved {
		d.queueOKLocked(0)
	}
}

// resolveStartLocked is called with each group that the subscriber will get.
func (d *downstream) resolveStartLocked(sequence uint64) {
	if !d.responses.hasOK || !d.responses.isResolved && d.isBoundedLocked() {
		d.queueOKLocked(sequence + 1)
	}
}

func (d *downstream) queueOKLocked(startGroup uint64) {
	options := v1.Options{Priority: d.track.priority, StartGroup: min(startGroup, v1.MaxPortableID), EndGroup: getPublicationTag(d.track.key.publicationID)}
	options.MaxLatencyMilliseconds = d.getReportConfirmationLocked()
	if d.isBoundedLocked() {
		options.EndGroup = d.options.EndGroup
	}
	d.responses.hasOK, d.responses.isResolved = true, startGroup > 0
	d.sentGroups.next = max(startGroup, 1) - 1
	options.Ordered = d.delivery.isReported && (d.track.production.id != 0 || d.track.isRetainedProductionLocked())
	if d.responses.data = v1.AppendSubscribeOK(d.responses.data, options); options.Ordered {
		d.responses.data = v1.AppendSubscribeDrop(d.responses.data, d.describeProductionLocked())
	}
	d.flushResponsesLocked()
}

// queueDropLocked reports that the groups from sequence first to sequence last will not be sent.
func (d *downstream) queueDropLocked(first, last uint64) {
	d.responses.data = v1.AppendSubscribeDrop(d.responses.data, v1.SubscribeDrop{FirstGroup: first, LastGroup: last})
	d.flushResponsesLocked()
}

// queueFINLocked ends the subscription, after it has accounted for every group of a bounded one.
// Without a delivery report, FIN would claim a complete track, so any other end is a reset.
func (d *downstream) queueFINLocked() {
	t := d.track
	hasReport := d.delivery.isReported && d.isAccepted && t.isFinished
	switch {
	case hasReport:
	case t.isFinished && !t.isComplete, !d.isAccepted:
		d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
		return
	case d.delivery.hasLoss && !d.isBoundedLocked():
		d.resetSubscriptionLocked(getResetCode(ErrFramesMissing))
		return
	}
	d.queueUnresolvedOKLocked()
	if d.isBoundedLocked() && d.responses.isResolved {
		d.dropGroupsBeforeLocked(d.options.EndGroup)
	}
	if !d.removeSubscriptionLocked() {
		return
	}
	timeout := maxClientLag
	if hasReport {
		d.responses.data, timeout = d.appendReportLocked(d.responses.data), stallTimeout
	}
	d.responses.hasFIN, d.responses.hasReport = true, hasReport
	d.flushResponsesLocked()
	// A subscriber that withholds its acknowledgement, or the credit for the responses, must not keep the subscription's memory.
	d.responses.resetTimer = t.broadcast.runAfter(timeout, func() { d.resetStreamLocked(transport.CodeReaderTooSlow) })
}

func (d *downstream) flushResponsesLocked() {
	if !d.responses.isSending {
		d.responses.isSending = true
		d.getForwarder().executor.submitTask(d.sendResponses)
	}
}

func (d *downstream) sendResponses() {
	mutex := &d.track.broadcast.mutex
	mutex.Lock()
	for d.responses.hasOK && (len(d.responses.data) > 0 || !d.delivery.unsentLoss.isEmpty()) {
		data := d.delivery.appendUnsentLoss(d.responses.data)
		d.responses.data = nil
		mutex.Unlock()
		_, _ = d.stream.Write(data) // A subscriber that has left is noticed by readUpdates.
		mutex.Lock()
	}
	hasFIN, hasReport := d.responses.hasFIN, d.responses.hasReport
	// A publisher's session must outlast the subscription, because moq-relay discards its unsent frames at the close.
	awaitsAnswer := hasReport || d.track.writer != nil && d.mayBeExternalRelay()
	d.responses.isSending = false
	mutex.Unlock()
	if hasFIN {
		_ = d.stream.Close()
	}
	if hasFIN && !awaitsAnswer {
		d.stream.CancelRead(transport.CodeCancelled)
	}
}

// sentGroups says which groups of a bounded subscription have had a stream.
type sentGroups struct {
	next  uint64   // All lower sequences are accounted for.
	later []uint64 // Ascending.
	timer *time.Timer
	// startGap lies between the start that SUBSCRIBE_OK has stated to an unbounded subscription and its lowest group so far.
	startGap groupRange
}

// isBoundedLocked reports whether the subscription ends after its end group. A relay's
// does not: it may raise the end group, and takes FIN for the end of the track.
func (d *downstream) isBoundedLocked() bool { return d.options.EndGroup > 0 && !d.isRelay }

func (d *downstream) recordSentGroupLocked(sequence uint64) {
	switch s := &d.sentGroups; {
	case !d.isBoundedLocked():
		d.watchStartGapLocked(sequence)
		s.next = max(s.next, sequence+1)
	case sequence >= s.next:
		index, _ := slices.BinarySearch(s.later, sequence)
		s.later = slices.Insert(s.later, index, sequence)
		// Groups are not reordered this far, so the gap before the first one is final.
		const maxReorderedCount = 256
		if len(s.later) > maxReorderedCount {
			d.dropGroupsBeforeLocked(s.later[0])
		} else {
			d.dropGroupsBeforeLocked(s.next)
		}
	}
}

// watchStartGapLocked reports the groups before a subscription's lowest one once no lower one has followed for gapTimeout.
func (d *downstream) watchStartGapLocked(sequence uint64) {
	gap := &d.sentGroups.startGap
	if sequence > gap.end {
		return
	}
	if gap.end = sequence; gap.isEmpty() {
		return
	}
	d.track.broadcast.runAfter(gapTimeout, func() {
		switch {
		case d.isRemoved || gap.end != sequence:
		case d.track.isSourceReadyLocked():
			d.queueDropLocked(gap.first, gap.end-1)
			*gap = groupRange{}
		default: // The next route may have them.
			d.watchStartGapLocked(sequence)
		}
	})
}

// dropGroupsBeforeLocked reports the groups below endSequence that were not sent, and skips those that were.
func (d *downstream) dropGroupsBeforeLocked(endSequence uint64) {
	for s := &d.sentGroups; ; {
		switch {
		case len(s.later) > 0 && s.later[0] <= s.next:
			s.next, s.later = max(s.next, s.later[0]+1), s.later[1:]
		case s.next < endSequence:
			gapEnd := endSequence
			if len(s.later) > 0 {
				gapEnd = min(gapEnd, s.later[0])
			}
			if len(d.responses.data) < maxWriteBytes { // Otherwise the subscriber does not read them.
				d.queueDropLocked(s.next, gapEnd-1)
			}
			s.next = gapEnd
		default:
			return
		}
	}
}

func (d *downstream) hasSentAllLocked() bool {
	t := d.track
	return len(d.writers) == 0 && !d.isRemoved &&
		(t.isFinished || d.isAccepted && d.isBoundedLocked() && t.cache.getNewestOption() >= d.options.EndGroup)
}

// scheduleFINLocked ends a subscription that has nothing more to send. Without a delivery
// report, subscribers discard groups that arrive after the FIN, so it waits.
func (d *downstream) scheduleFINLocked() {
	t := d.track
	if !d.hasSentAllLocked() {
		return
	}
	delay := teardownDelay
	switch {
	case t.isFinished && d.delivery.isReported:
		delay = 0
	case t.isFinished && t.isRouteAbsent:
		delay = max(delay-time.Since(t.endTime), time.Until(d.delivery.writeTime.Add(d.getResetDelayLocked())))
	case t.isFinished:
		delay -= min(time.Since(d.delivery.writeTime), teardownDelay)
	case d.sentGroups.next < d.options.EndGroup:
		delay = gapTimeout
	}
	if d.sentGroups.timer != nil {
		d.sentGroups.timer.Stop()
	}
	d.sentGroups.timer = t.broadcast.runAfter(delay, func() {
		switch {
		case !d.hasSentAllLocked():
		case !t.isFinished && d.sentGroups.next < d.options.EndGroup && !t.isSourceReadyLocked():
			d.scheduleFINLocked() // The next route may have the missing groups.
		case t.isFinished && (d.delivery.isReported || !t.isComplete && !d.mayHaveUnconfirmedWritesLocked()),
			d.session.config.IsExternal: // An external link has no heartbeats to acknowledge.
			d.queueFINLocked()
		default:
			d.queueFINAfterRoundTripsLocked()
		}
	})
}
