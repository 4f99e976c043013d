package lite

import (
	"cmp"
	"strings"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// This file writes delivery reports for relays and viewers of the release 7e914c8.

// backfillPrefix begins the track names under which that release requests earlier groups through an
// external relay. The start group, a slash and the name of the track follow.
const backfillPrefix = v1.ReservedPrefix + "/backfill/"

// maxReportedFrameBytes is the largest payload that the release accepts. It discards a larger one without an error.
const maxReportedFrameBytes = 16 << 20

// IsMediaTrack reports whether trackName, which has the reserved prefix, is for HandleSubscribe.
func IsMediaTrack(trackName string) bool { return strings.HasPrefix(trackName, backfillPrefix) }

func resolveBackfillTrack(trackName string) string {
	if rest, isBackfill := strings.CutPrefix(trackName, backfillPrefix); isBackfill {
		_, trackName, _ = strings.Cut(rest, "/")
	}
	return trackName
}

// sentReport is what a downstream has to state.
type sentReport struct {
	activeNumber uint64
	// The subscriber has resumeBytes more of the group with the start group option resumeGroup.
	resumeGroup, resumeBytes uint64
	sent                     media.RangeSet // The latest groups whose streams were ended with FIN.
	sentCount                uint64
	isUnconfirmed            bool
	// head follows the newest frame that was sent, and headGroupBytes is the size of its group's FRAMEs up to there.
	head           media.Position
	headGroupBytes uint64
}

// readReportRequest removes the markers from the options. It returns the publication to serve, or the zero value.
func (d *downstream) readReportRequest() media.Publication {
	config, options := &d.session.config, &d.options
	served, report := config.Directory.FindServed(d.track.Broadcast), sentReport{resumeGroup: options.StartGroup}
	var namedID uint64
	var isRequested bool
	switch config.Remote {
	case RemoteExternal:
	case RemotePeer:
		isRequested, report.resumeBytes = options.Ordered, v1.DecodePeerResumeOffset(options.EndGroup)
		if options.Ordered = false; options.MaxLatencyMilliseconds >= minNamedPublicationID {
			namedID = options.MaxLatencyMilliseconds
		}
	case RemoteClient:
		d.readShownID()
		if report.resumeBytes, isRequested = options.DecodeMarker(v1.MarkerResumeRequest); isRequested {
			namedID, options.EndGroup = options.EndGroup, 0
			break
		}
		report.resumeBytes, isRequested = options.DecodeMarker(v1.MarkerReportRequest)
		if hash := report.resumeBytes; options.StartGroup == 0 && v1.IsPublicationHash(hash) && hash != v1.HashPublicationID(cmp.Or(d.shownID, served.Publication.ID)) {
			return media.Publication{}
		}
	case RemoteRelay:
		activeCount, isOrdinary := options.DecodeMarker(v1.MarkerReportRequest)
		externalCount, isExternal := options.DecodeMarker(v1.MarkerExternalRequest)
		isRequested, report.activeNumber = (isOrdinary || isExternal) && !d.session.isForeignRelay(), served.ActiveNumber
		if activeCount += externalCount; isRequested && activeCount > 0 && activeCount < served.ActiveNumber {
			return media.Publication{} // The relay has subscribed to an earlier publication.
		}
	}
	if isRequested {
		d.report = new(report)
	}
	if namedID != 0 && namedID != d.shownID {
		d.shownID = 0
	}
	if namedID == 0 || namedID == d.shownID || namedID == served.Publication.ID {
		d.run = served.Run
		return served.Publication
	}
	named, state := config.Directory.FindPublication(d.track.Broadcast, namedID)
	if state == StateLeft && isRequested || state == StateHidden && config.Remote == RemotePeer {
		return named
	}
	return media.Publication{}
}

// readShownID applies to a client that asks for a report, because that compares the ID with its announcement.
func (d *downstream) readShownID() {
	_, isResuming := d.options.DecodeMarker(v1.MarkerResumeRequest)
	_, isRequesting := d.options.DecodeMarker(v1.MarkerReportRequest)
	if find := d.session.config.FindShownID; find != nil && (isResuming || isRequesting) {
		d.shownID = find(d.track.Broadcast)
	}
}

func (d *downstream) sendReportedOK(options v1.Options, info *media.LogInfo) {
	production := v1.SubscribeDrop{LastGroup: uint64(info.ID) & v1.MaxPortableID, ErrorCode: v1.ReportProduction}
	if d.session.config.Remote == RemoteRelay {
		if production.FirstGroup = info.FirstGroup; d.options.StartGroup > 0 { // That relay starts its subscribers there.
			options.StartGroup = min(options.StartGroup, d.options.StartGroup)
		}
	} else if info.HasEnded && d.options.StartGroup > 0 {
		production.FirstGroup, production.ErrorCode = min(info.Head.Group+1, v1.MaxVarint), v1.ReportRetainedProduction
	}
	options.Ordered, options.MaxLatencyMilliseconds = true, v1.EncodeMarker(v1.MarkerReportConfirmation, d.report.activeNumber)
	d.stream.Write(v1.AppendSubscribeDrop(v1.AppendSubscribeOK(nil, options), production))
}

// recordFrame takes the next frame of a group, whose FRAME has byteCount bytes, and reports whether the subscriber has it already.
func (r *sentReport) recordFrame(position media.Position, byteCount int) (isResumed bool) {
	if position.Group > r.head.Group {
		r.headGroupBytes = 0
	}
	if position.Group >= r.head.Group {
		r.head, r.headGroupBytes = position.GetNextIndex(), r.headGroupBytes+uint64(byteCount)
	}
	if r.resumeBytes == 0 || position.Group+1 != r.resumeGroup {
		return false
	}
	r.resumeBytes -= min(r.resumeBytes, uint64(byteCount))
	return true
}

func (r *sentReport) recordSentGroup(sequence uint64) {
	r.sentCount++
	r.sent.Add(makeGroupRange(sequence, sequence))
	r.sent = keepNewestRanges(r.sent)
}

// reportLoss tells the subscriber at once, because it may complete the track on another route.
func (d *downstream) reportLoss(lost media.Range) {
	if d.output.hasLoss = true; d.report == nil {
		d.reportAbsentGroups(lost)
		return
	}
	lastGroup := max(lost.End.Group, lost.Start.Group+1) - 1
	if lost.End == media.Infinity { // Strict decoders accept no higher integer.
		lastGroup = max(lost.Start.Group, v1.MaxPortableID)
	}
	d.sendDrop(v1.SubscribeDrop{FirstGroup: lost.Start.Group, LastGroup: lastGroup, ErrorCode: v1.ReportLost})
}

// reportOversizedFrame gives up the group from position on.
func (d *downstream) reportOversizedFrame(position media.Position, payloadBytes int) {
	if notify := d.session.config.OnOversizedFrame; notify != nil {
		notify(d.track, uint64(payloadBytes), maxReportedFrameBytes)
	}
	lost := media.Range{Start: position, End: position.GetNextGroup()}
	d.cancelGroups(lost, transport.CodeFrameTooLarge)
	d.reportLoss(lost)
}

// reportAbsentStart reports the requested groups that precede the log. A subscriber with a report was resuming an earlier one.
func (d *downstream) reportAbsentStart(absent media.Range) {
	if d.report != nil && d.options.StartGroup > 1 {
		d.reportLoss(absent)
	} else {
		d.reportAbsentGroups(absent)
	}
}

// sendReport writes the messages that precede the FIN of an ended log.
func (d *downstream) sendReport() {
	r := d.report
	last := v1.SubscribeDrop{FirstGroup: r.sentCount, LastGroup: max(d.output.endSequence, max(r.resumeGroup, 1)-1), ErrorCode: v1.ReportCompleted}
	for _, sent := range r.sent {
		d.sendDrop(v1.SubscribeDrop{FirstGroup: sent.Start.Group, LastGroup: sent.End.Group - 1, ErrorCode: v1.ReportSent})
	}
	if d.end.reason == media.EndLeft {
		last.ErrorCode = v1.ReportPublisherLeft
	}
	if r.isUnconfirmed && d.end.reason == media.EndLeft {
		d.sendDrop(v1.SubscribeDrop{ErrorCode: v1.ReportUnconfirmed})
	} else if r.isUnconfirmed {
		d.reportLoss(media.Range{End: media.Infinity})
	}
	d.sendDrop(last)
}

// applyTakeoverNotice reports whether the options of a SUBSCRIBE_UPDATE are a takeover notice. If
// the origin had less at the takeover than was sent, the writer is told that its viewers were displaced earlier.
func (d *downstream) applyTakeoverNotice(options v1.Options) bool {
	groupBytes, isNotice := options.DecodeMarker(v1.MarkerTakeoverNotice)
	if !isNotice || d.report == nil || d.session.config.Remote != RemoteRelay || d.output.log == 0 {
		return false
	}
	s, r := d.session, d.report
	var head media.Position
	if options.StartGroup == r.head.Group+1 && groupBytes == r.headGroupBytes {
		head = r.head
	}
	if s.config.IsReplaced == nil || !s.config.IsReplaced() {
		id := media.SubscriptionID(d.number)
		notifier := s.adapter.node.AddSession(media.SessionConfig{OnReady: func() {}, OnDeliveryReady: func(media.SubscriptionID) {}})
		_ = notifier.HandleMessage(media.Request{Subscription: id, Track: d.track, Log: d.output.log, Publication: d.publication})
		_ = notifier.HandleMessage(media.Cancel{Subscription: id, IsDisplaced: true, Head: head})
		notifier.Close(false)
	}
	return true
}
