package lite

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxResponseBytes is the backlog at which a subscriber is taken not to read its responses.
const maxResponseBytes = 64 << 10

// downstream is one subscription of the remote side, other than a tunnel.
type downstream struct {
	session     *Session
	number      uint64
	stream      Stream
	id          uint64
	options     v1.Options
	track       media.Track
	publication media.Publication
	run         publisher.Run
	shownID     uint64 // The first publication's. A client is told of no later one of the run.
	viewer      *media.Viewer
	flow        Flow
	timer       Timer       // Nil until it is needed.
	report      *sentReport // Nil unless the subscriber has requested one.
	ranges      *rangeState // Nil before moq-lite-07.

	hasOK    bool
	hasStart bool // A SUBSCRIBE_OK has stated the start group.
	isClosed bool
	// okDeadline is when SUBSCRIBE_OK no longer waits for the first group, or timing.Infinity.
	okDeadline timing.Time

	output groupOutput
	end    downstreamEnd
}

func (s *Session) serveSubscription(stream Stream, request v1.Subscribe, ranges *rangeState) {
	d := &downstream{
		session: s, ranges: ranges, stream: stream, id: request.ID, options: request.Options, okDeadline: timing.Infinity,
		track: media.Track{Broadcast: request.Broadcast, Name: request.Track}, end: downstreamEnd{resetDeadline: timing.Infinity},
	}
	query := s.takeAnsweredQuery(d.track, d.options)
	if !s.admitSubscription(stream, d.track) {
		if query != nil {
			query.viewer.Close()
		}
		return
	}
	switch {
	case query != nil:
		d.publication, d.run, d.shownID = query.served.Publication, query.served.Run, query.shownID
	case d.statesRange():
		served := s.config.Directory.FindServed(d.track.Broadcast)
		d.publication, d.run = served.Publication, served.Run
	default:
		d.publication = d.readReportRequest()
	}
	d.shownID = cmp.Or(d.shownID, d.publication.ID)
	if code, hasFailed := s.failedTracks[feedKey{d.track, d.publication.ID}]; hasFailed {
		s.refuseSubscription(stream, d.track, code)
		return
	}
	if d.publication.ID == 0 || s.routesThroughRemote(d.track.Broadcast, d.publication) {
		s.refuseSubscription(stream, d.track, s.encodeCode(transport.CodeNoRoute))
		return
	}
	d.number, d.flow = s.addTransfer(d.track.Broadcast, d), s.host.NewFlow(d.track, d)
	if ranges != nil {
		d.options = ranges.convertToOptions()
	}
	switch {
	case query != nil:
		d.viewer, query.onReady = query.viewer, d.flow.RequestTurn
		d.applyOptions()
		if d.handleStart(&query.start); d.isClosed {
			return
		}
		d.flow.RequestTurn()
		d.handleRouteChange()
	case d.report != nil && d.findState() == StateLeft:
		d.openViewer(max(d.options.StartGroup, 1)) // A viewer without a start would ignore a log that has ended.
	default:
		d.openViewer(d.options.StartGroup)
	}
	if ranges != nil {
		s.host.SetReader(stream, d.readRangeUpdates)
	} else {
		s.host.SetReader(stream, d.readUpdates)
	}
}

// replaceViewer is openViewer for a subscription that has one, even with a result.
func (d *downstream) replaceViewer(startGroup uint64) {
	previous := d.viewer
	d.end.hasResult, d.end.hasFIN, d.end.confirmation = false, false, confirmationNone
	d.openViewer(startGroup)
	previous.Close()
}

// openViewer starts at the start group option startGroup.
func (d *downstream) openViewer(startGroup uint64) {
	if d.output.start = (media.Position{Group: max(startGroup, 1) - 1}); startGroup == d.options.StartGroup {
		d.output.start.Index = d.options.StartFrame
	}
	d.viewer = d.session.adapter.node.AddViewer(media.ViewerConfig{
		Track: d.track, Preferences: d.getPreferences(), OnReady: d.flow.RequestTurn,
		Start: d.output.start, HasStart: startGroup > 0, AcceptsPartialStart: d.options.StartGroup == 0,
		IncludesJoinDelay: d.report != nil && d.isForRelay(),
	})
	d.applyOptions()
	d.viewer.SetAnnouncedAs(d.publication, d.shownID)
	d.handleRouteChange()
}

func (d *downstream) getTime() timing.Time { return d.session.host.GetTime() }

// statesRange reports whether the version has SUBSCRIBE_END, and a SUBSCRIBE_OK that always names the first group.
func (d *downstream) statesRange() bool { return d.session.config.Version > v1.Lite04 }

// isForRelay reports whether the subscriber shares the subscription among its own.
func (d *downstream) isForRelay() bool { return d.session.config.Remote != RemoteClient }

// isBounded reports whether the subscription ends after its end group. A relay's does not: it takes FIN for the end of the track.
func (d *downstream) isBounded() bool { return d.options.EndGroup > 0 && !d.isForRelay() }

func (d *downstream) getPreferences() media.Preferences {
	preferences := media.Preferences{Priority: d.options.Priority, IsOrdered: d.options.Ordered || d.output.isOrdered || d.isBounded()}
	if !d.isForRelay() { // A maximum latency of 0 is the default of most clients, which expect every frame.
		const limit = uint64(maxLatency / time.Millisecond)
		preferences.MaxLatency = time.Duration(min(cmp.Or(d.options.MaxLatencyMilliseconds, limit), limit)) * time.Millisecond
	}
	return preferences
}

func (d *downstream) applyOptions() {
	end := media.Infinity
	if d.isBounded() && d.options.EndFrame > 0 {
		end = media.Position{Group: d.options.EndGroup - 1, Index: d.options.EndFrame}
	} else if d.isBounded() {
		end = media.Position{Group: d.options.EndGroup}
	}
	d.viewer.SetEnd(end)
	d.viewer.SetPreferences(d.getPreferences())
	d.flow.SetPreferences(d.getPreferences())
}

func (d *downstream) readUpdates() {
	data, readErr := d.stream.Peek()
	for !d.isClosed {
		var options v1.Options
		byteCount, err := d.session.config.Version.ParseSubscribeUpdate(data, &options)
		switch {
		case err == nil:
			data = data[byteCount:]
			d.stream.Discard(byteCount)
			d.applyUpdate(options)
		case !errors.Is(err, v1.ErrIncomplete) || len(data) > 0 && errors.Is(readErr, io.EOF):
			d.resetSubscription(transport.CodeDecodingFailed)
		case readErr != nil:
			d.handleUnsubscribe(errors.Is(readErr, io.EOF))
		default:
			return
		}
	}
}

func (d *downstream) applyUpdate(options v1.Options) {
	if d.applyTakeoverNotice(options) || d.end.hasFIN || d.end.hasResult && d.options.EndFrame > 0 { // A group has only one stream.
		return
	}
	d.dropEarlierStart(options.StartGroup)
	hasReachedEnd, previousEnd := d.isBounded() && d.end.hasResult && d.end.reason == 0, d.options.EndGroup
	if d.options = options; hasReachedEnd && (options.EndGroup == 0 || options.EndGroup > previousEnd) {
		d.replaceViewer(previousEnd + 1)
	} else {
		d.applyOptions()
	}
}

// dropEarlierStart accounts for the groups that an update adds before the stated start, which the subscription does not get.
func (d *downstream) dropEarlierStart(startGroup uint64) {
	if stated := d.output.statedStart; d.statesRange() && startGroup != d.options.StartGroup && startGroup > 0 && startGroup < stated {
		d.output.statedStart = startGroup
		d.reportDroppedGroups(startGroup-1, stated-1)
	}
}

// handleStart answers the request. It states the first group, or to a relay that resumes the newest, where that starts its new subscribers.
func (d *downstream) handleStart(event *media.Event) {
	if d.ranges != nil {
		d.handleRangeStart(event)
		return
	}
	info, startGroup := event.Info, event.Range.Start.Group
	newestGroup := max(info.Head.Group, info.FirstGroup)
	isFirstLog := d.output.log == 0
	// One subscriber of a relay must not impose a later start on the others. In moq-lite-06, a maximum age of 0 excludes all older groups.
	isTooLate := d.isForRelay() && startGroup > newestGroup && !info.HasEnded
	isTooEarly := d.session.config.Version == v1.Lite06 && d.options.StartGroup > 0 && d.options.MaxLatencyMilliseconds == 0 && !d.isBounded() && startGroup < newestGroup
	if isFirstLog && (isTooLate || isTooEarly) {
		d.replaceViewer(newestGroup + 1)
		return
	}
	d.switchLog(event)
	// The first group of an adapter's log need not exist, and a version that statesRange must not name it.
	hasStartGroup := info.Head.Index > 0 && (!d.statesRange() || startGroup == info.Head.Group) || info.IsPartial && d.statesRange()
	switch {
	case !isFirstLog:
	case d.isForRelay() && d.options.StartGroup > 0:
		d.sendOK(newestGroup+1, info)
	case d.isForRelay() || d.options.StartGroup > 0 || hasStartGroup || info.HasConsecutiveGroups || d.report != nil:
		d.sendOK(startGroup+1, info)
	case d.statesRange(): // SUBSCRIBE_OK waits for the first group.
	default:
		d.okDeadline = d.getTime() + pauseDuration
		d.reviewEnd()
	}
	if requested := d.options.StartGroup; isFirstLog && requested > 0 && requested <= startGroup && !d.statesRange() {
		d.reportAbsentStart(makeGroupRange(requested-1, startGroup-1))
	}
}

// sendOK states the start group option startGroup, which is 0 if it is unknown. info may be nil without a report.
func (d *downstream) sendOK(startGroup uint64, info *media.LogInfo) {
	options := v1.Options{Priority: d.options.Priority, StartGroup: min(startGroup, v1.MaxPortableID), EndGroup: d.shownID & v1.MaxPortableID}
	if d.isBounded() {
		options.EndGroup = d.options.EndGroup
	}
	if d.output.statedStart = startGroup; d.statesRange() {
		options.StartGroup = startGroup
	}
	if d.hasOK, d.hasStart, d.okDeadline = true, startGroup > 0, timing.Infinity; d.report != nil {
		d.sendReportedOK(options, info)
	} else {
		d.stream.Write(d.session.config.Version.AppendSubscribeOK(d.session.adapter.scratch[:0], options))
	}
}

// reportAbsentGroups reports the whole groups of absent to a subscriber that has asked for them by number.
// The JavaScript clients read only the first response, and notice no FIN that follows another.
func (d *downstream) reportAbsentGroups(absent media.Range) {
	first, end := absent.Start.Group+min(absent.Start.Index, 1), absent.End.Group
	if d.statesRange() {
		d.reportDroppedGroups(first+d.output.sequenceOffset, end+d.output.sequenceOffset)
		return
	}
	if d.isBounded() {
		end = min(end, d.options.EndGroup)
	}
	if d.options.StartGroup == 0 {
		first = max(first, d.output.firstSequence)
	}
	isLeading := d.options.StartGroup > 0 && (d.output.endSequence == 0 || end <= d.output.firstSequence)
	if first < end && d.hasStart && !d.isForRelay() && d.report == nil && (d.isBounded() || isLeading) {
		d.sendDrop(v1.SubscribeDrop{FirstGroup: first, LastGroup: end - 1})
	}
}

// reportDroppedGroups accounts for the groups before end, as a version that statesRange requires. SUBSCRIBE_OK implies those before the start.
func (d *downstream) reportDroppedGroups(first, end uint64) {
	if first = max(first, d.output.statedStart-1); d.isBounded() {
		end = min(end, d.options.EndGroup)
	}
	if d.statesRange() && d.hasOK && first < end {
		d.sendDrop(v1.SubscribeDrop{FirstGroup: first, LastGroup: end - 1})
	}
}

func (d *downstream) sendDrop(message v1.SubscribeDrop) {
	if d.stream.GetUnsentBytes() > maxResponseBytes {
		d.resetSubscription(transport.CodeReaderTooSlow)
		return
	}
	message.FirstGroup, message.LastGroup = min(message.FirstGroup, v1.MaxVarint), min(message.LastGroup, v1.MaxVarint)
	d.stream.Write(d.session.config.Version.AppendSubscribeDrop(d.session.adapter.scratch[:0], message))
}
