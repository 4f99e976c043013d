package forward

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// delivery is what a downstream has sent. FIN can overtake any group, so a subscriber
// that has requested a delivery report is told what to wait for, and answers with FIN once it has that.
type delivery struct {
	isReported    bool
	resumeOffset  int // The bytes of the start group that the subscriber has.
	streamCount   uint64
	sentRanges    []groupRange // The latest groups whose streams were ended with FIN.
	writeTime     time.Time    // When the latest write of a group returned.
	finTime       time.Time    // When the latest group stream was ended.
	confirmedTime time.Time    // Earlier writes have arrived.
	hasLoss       bool
	unsentLoss    groupRange
	hasEndNotice  bool
	publicationID uint64 // That which the request names, or 0.
	activeNumber  uint64 // SessionConfig.GetActiveNumber at the request.
	// publicationHash is that of the publication which a client without a start group expects, or 0.
	publicationHash uint64
	// isForReplacedPublication is set if the relay subscribed before it read the Active of the name's current publication.
	isForReplacedPublication bool
	isResent                 bool // See v1.ReportResentProduction.
	isForExternalRelay       bool
}

// readReportRequest applies the marker of a SUBSCRIBE. A peer's maximum latency is a publication ID, so it sets the ordered flag instead.
func (d *downstream) readReportRequest(name string) {
	r, config := &d.delivery, &d.session.config
	if config.IsPeer {
		r.isReported, d.options.Ordered = d.options.Ordered, false
		r.isForExternalRelay = r.isReported && d.id%2 == 1
		if resumeOffset := v1.DecodePeerResumeOffset(d.options.EndGroup); resumeOffset > 0 && r.isReported {
			r.resumeOffset, d.options.EndGroup = int(resumeOffset), 0
		}
		if d.options.MaxLatencyMilliseconds >= minNamedPublicationID {
			r.publicationID = d.options.MaxLatencyMilliseconds
		}
		return
	}
	argument, isReported := d.options.DecodeMarker(v1.MarkerResumeRequest)
	if isReported {
		r.publicationID, d.options.EndGroup = d.options.EndGroup, 0
	} else if argument, isReported = d.options.DecodeMarker(v1.MarkerExternalRequest); isReported {
		r.isForExternalRelay = true
	} else {
		argument, isReported = d.options.DecodeMarker(v1.MarkerReportRequest)
	}
	if r.isReported = isReported; config.GetActiveNumber == nil {
		if d.options.StartGroup == 0 && v1.IsPublicationHash(argument) {
			r.publicationHash = argument
		} else {
			r.resumeOffset = int(argument)
		}
		return
	}
	r.activeNumber = config.GetActiveNumber(name)
	r.isForReplacedPublication = argument > 0 && r.activeNumber > argument
}

// expectsOtherPublication reports whether the client would reject publicationID, whose Producer its request must then not start.
func (r *delivery) expectsOtherPublication(publicationID uint64) bool {
	return r.publicationHash != 0 && r.publicationHash != v1.HashPublicationID(publicationID)
}

// getReportConfirmationLocked returns the maximum latency of SUBSCRIBE_OK.
func (d *downstream) getReportConfirmationLocked() uint64 {
	if !d.delivery.isReported {
		return 0
	}
	return v1.EncodeMarker(v1.MarkerReportConfirmation, d.delivery.activeNumber)
}

// getStartOffsetLocked returns the offset in g from which the subscriber is sent it.
func (d *downstream) getStartOffsetLocked(g *group) int {
	if g.sequence+1 == d.options.StartGroup {
		return d.delivery.resumeOffset
	}
	return 0
}

// recordWriteLocked follows each successful write of g. isLast is set if it ended the stream.
func (d *downstream) recordWriteLocked(g *group, isLast bool, now time.Time) {
	report := &d.delivery
	if report.writeTime = now; isLast {
		report.finTime = now
	}
	d.track.writer.notifyProgress()
	if !isLast || !report.isReported {
		return
	}
	report.streamCount++
	if count := len(report.sentRanges); count > 0 && report.sentRanges[count-1].end == g.sequence {
		report.sentRanges[count-1].end++
		return
	}
	for len(report.sentRanges) >= maxTrackGroupCount || len(report.sentRanges) > 0 && report.sentRanges[0].end <= d.track.cache.evictedBelow {
		report.sentRanges = report.sentRanges[1:]
	}
	report.sentRanges = append(report.sentRanges, g.getRange())
}

// appendUnsentLoss moves the losses since the last call into one message.
func (r *delivery) appendUnsentLoss(buffer []byte) []byte {
	if lost := r.unsentLoss; !lost.isEmpty() {
		r.unsentLoss = groupRange{}
		return v1.AppendSubscribeDrop(buffer, v1.SubscribeDrop{FirstGroup: lost.first, LastGroup: lost.end - 1, ErrorCode: v1.ReportLost})
	}
	return buffer
}

// appendReportLocked appends the messages that precede the FIN of a finished track.
func (d *downstream) appendReportLocked(buffer []byte) []byte {
	t := d.track
	buffer = d.delivery.appendUnsentLoss(buffer)
	for _, sent := range d.delivery.sentRanges {
		buffer = v1.AppendSubscribeDrop(buffer, v1.SubscribeDrop{FirstGroup: sent.first, LastGroup: sent.end - 1, ErrorCode: v1.ReportSent})
	}
	if groups := t.lastFrames.interruptedGroups; !groups.isEmpty() {
		buffer = v1.AppendSubscribeDrop(buffer, v1.SubscribeDrop{FirstGroup: groups.first, LastGroup: groups.end - 1, ErrorCode: v1.ReportInterrupted})
	}
	if t.lastFrames.isUnconfirmed {
		buffer = v1.AppendSubscribeDrop(buffer, v1.SubscribeDrop{ErrorCode: v1.ReportUnconfirmed})
	}
	last := v1.SubscribeDrop{FirstGroup: d.delivery.streamCount, LastGroup: min(t.cache.getEndSequence(), v1.MaxVarint), ErrorCode: v1.ReportCompleted}
	if !t.isComplete {
		last.ErrorCode = v1.ReportPublisherLeft
	}
	return v1.AppendSubscribeDrop(buffer, last)
}

// finishSubscriptionLocked ends the subscription to a finished track, after its complete groups.
func (d *downstream) finishSubscriptionLocked() {
	for _, w := range slices.Backward(d.writers) {
		if w.group.state == groupOpen {
			w.cancelStreamLocked(transport.CodeCancelled)
		}
	}
	if d.countUnsentBytesLocked() > 0 {
		d.queueEndNoticeLocked(d.track.cache.getEndSequence())
	}
	d.scheduleFINLocked()
	d.watchLastWritesLocked(time.Now())
}

// watchLastWritesLocked resets a subscription whose last groups make no progress, or would follow the next publication's frames.
func (d *downstream) watchLastWritesLocked(finishTime time.Time) {
	switch t := d.track; {
	case d.isRemoved:
	case d.isSupersededLocked():
		d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
	case min(time.Since(finishTime), time.Since(d.delivery.writeTime)) >= stallTimeout:
		t.reportUndeliveredLocked(fmt.Errorf("the relay accepted no data for %s", stallTimeout))
		d.resetSubscriptionLocked(transport.CodeReaderTooSlow)
	default:
		t.broadcast.runAfter(teardownDelay, func() { d.watchLastWritesLocked(finishTime) })
	}
}

// countUnsentBytesLocked returns the bytes of the subscription that the transport has yet to accept.
func (d *downstream) countUnsentBytesLocked() (byteCount int) {
	for _, w := range d.writers {
		byteCount += w.group.endOffset - w.offset
	}
	return byteCount
}
