package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// eventOverheadBytes is charged for each event of a turn, so that empty frames cannot make it endless.
const eventOverheadBytes = 8

// groupOutput is the state of a downstream's group streams.
type groupOutput struct {
	log           media.LogID
	start         media.Position // That of the viewer, if it has one.
	statedStart   uint64         // The start group option of SUBSCRIBE_OK.
	encoder       frameEncoder
	groups        []outgoingGroup // Those that the transport has not taken entirely.
	initialGroups [2]outgoingGroup
	// firstSequence is the lowest sequence that was sent, and endSequence the highest plus 1.
	firstSequence, endSequence uint64
	// sequenceOffset is added to the log's group numbers. A subscriber discards a group whose number it has had.
	sequenceOffset uint64
	// mayBeRenumbered is set from the start of a further log until its first object.
	mayBeRenumbered bool
	isOrdered       bool // The publisher prefers the oldest group first.
	hasLoss         bool
	writeTime       timing.Time
	isFromMoQT      bool
	// assumedGroups are the groups of a MoQT log whose streams were finished without the publisher's statement of their end.
	assumedGroups media.RangeSet
	leadingGapEnd media.Position // See removeLeadingGap.
}

type outgoingGroup struct {
	stream     Stream
	sequence   uint64
	nextIndex  uint64
	timestamp  int64
	timed      *timedOutput // Nil before moq-lite-07.
	isFinished bool
	// isEndAssumed is set while the FIN waits for a later group, because the group can be reopened.
	isEndAssumed bool
}

// HandleTurn implements FlowHandler.
func (d *downstream) HandleTurn(maxBytes int) {
	for maxBytes > 0 {
		if d.isClosed || d.end.hasResult {
			return
		}
		event, isFound := d.viewer.TakeEvent()
		if !isFound {
			if d.viewer.IsIdle() {
				d.handleIdle()
			}
			return
		}
		if maxBytes -= eventOverheadBytes; d.output.removeLeadingGap(&event) {
			continue
		}
		if d.ranges != nil && d.handleRangeEvent(&event) {
			d.recordAssumedSpan(&event)
			continue
		}
		switch event.Kind {
		case media.EventObject:
			maxBytes -= len(event.Object.Payload)
			d.writeObject(&event)
		case media.EventEmpty:
			d.handleEmpty(&event)
			d.reportAbsentGroups(event.Range)
		case media.EventSkip:
			d.cancelGroups(event.Range, transport.CodeGroupTooOld)
			d.reportAbsentGroups(event.Range)
		case media.EventLoss:
			d.cancelGroups(event.Range, transport.CodeReaderTooSlow)
			d.reportLoss(event.Range)
		case media.EventStart:
			d.handleStart(&event)
		case media.EventResult:
			d.handleResult(&event)
		case media.EventRefusal:
			d.resetSubscription(transport.ConvertErrorCode(event.Code))
		}
	}
	d.flow.RequestTurn()
}

// switchLog continues the subscription with another log of its publication.
func (d *downstream) switchLog(start *media.Event) {
	out := &d.output
	if d.end.departure = nil; out.log != start.Log {
		if out.isFromMoQT = start.Info.IsFromMoQT(); !start.IsSpliced {
			d.finishAssumedGroups(media.Infinity.Group)
			out.assumedGroups, out.leadingGapEnd = nil, media.Position{}
		}
		d.session.endDelivery(out.log, true)
		d.session.beginDelivery(d.track, start.Log)
		out.log, out.mayBeRenumbered = start.Log, out.log != 0 && start.Range.Start.Group == 0
	}
	out.encoder.switchLog(d.session, feedKey{d.track, d.publication.ID}, start.Info.Properties)
	if out.isOrdered = start.Info.Properties.IsOrdered; out.isOrdered {
		d.flow.SetPreferences(d.getPreferences())
	}
}

func (d *downstream) writeObject(event *media.Event) {
	out, position, payload := &d.output, event.Range.Start, event.Object.Payload
	isNewRun := event.ShownID != d.shownID && event.ShownID == d.publication.ID
	if isNewRun {
		d.shownID = event.ShownID
	}
	if next := position.Group + out.sequenceOffset; out.mayBeRenumbered && next+1 < out.endSequence || isNewRun && next < out.endSequence {
		d.cancelGroups(media.Range{End: media.Infinity}, transport.CodeCancelled)
		out.sequenceOffset, out.assumedGroups, out.leadingGapEnd = out.endSequence-position.Group, nil, media.Position{}
	}
	out.mayBeRenumbered = false
	if len(out.assumedGroups) > 0 && !event.IsRepeated && out.assumedGroups.Contains(position) {
		d.reportLateObject(position)
		return
	}
	sequence := position.Group + out.sequenceOffset
	index := len(out.groups) - 1
	for index >= 0 && out.groups[index].sequence != sequence {
		index--
	}
	if index < 0 {
		if position.Index > 0 && position != out.start || event.MayBeRepeated && sequence < out.endSequence || sequence > v1.MaxVarint {
			return
		}
		if d.finishAssumedGroups(sequence); d.ranges == nil {
			index = d.openGroup(sequence, position.Index)
		} else if index = d.openTimedGroup(sequence, event); index < 0 || d.isClosed {
			return
		}
	}
	g := &out.groups[index]
	if position.Index != g.nextIndex || g.isFinished {
		return
	}
	if d.report != nil && len(payload) > maxReportedFrameBytes {
		d.reportOversizedFrame(position, len(payload))
		return
	}
	if g.nextIndex, g.isEndAssumed, out.writeTime = g.nextIndex+1, false, d.getTime(); g.timed != nil {
		d.writeTimedFrame(g, event)
		return
	}
	prefix := out.encoder.encodePrefix(d.session, event.Object, &g.timestamp)
	if d.report == nil || !d.report.recordFrame(position, len(prefix)+len(payload)) {
		g.stream.WriteFrame(prefix, payload)
	}
}

func (d *downstream) openGroup(sequence, startFrame uint64) (index int) {
	if !d.hasOK || !d.hasStart && d.isBounded() {
		d.sendOK(sequence+1, nil)
	}
	return d.addGroup(sequence, startFrame, v1.Group{SubscribeID: d.id, Sequence: sequence, StartFrame: startFrame})
}

func (d *downstream) addGroup(sequence, nextIndex uint64, header v1.Group) (index int) {
	out := &d.output
	if out.endSequence == 0 || sequence < out.firstSequence {
		out.firstSequence = sequence
	}
	if out.endSequence = max(out.endSequence, sequence+1); out.groups == nil {
		out.groups = out.initialGroups[:0]
	}
	out.groups = append(out.groups, outgoingGroup{stream: d.session.openGroup(d.flow, header), sequence: sequence, nextIndex: nextIndex})
	return len(out.groups) - 1
}

func (s *Session) openGroup(flow Flow, header v1.Group) Stream {
	stream := flow.OpenGroup(header.Sequence)
	stream.Write(s.config.Version.AppendGroup(append(s.adapter.scratch[:0], v1.StreamGroup), header))
	return stream
}

// isOpenIn reports whether the next frame of g would be in r, which is a range of the log.
func (out *groupOutput) isOpenIn(g outgoingGroup, r media.Range) bool {
	return !g.isFinished && r.Contains(media.Position{Group: g.sequence - out.sequenceOffset, Index: g.nextIndex})
}

func (d *downstream) finishGroups(empty media.Range, isAbandoned bool) {
	if isAbandoned {
		d.cancelGroups(empty, transport.CodeCancelled)
		return
	}
	for index, g := range d.output.groups {
		if d.output.isOpenIn(g, empty) {
			if d.output.groups[index].isFinished = true; g.timed != nil {
				d.endTimedGroup(g, empty)
			}
			g.stream.Finish()
		}
	}
}

func (d *downstream) cancelGroups(cancelled media.Range, code transport.ErrorCode) {
	var dropped []outgoingGroup
	d.output.groups = slices.DeleteFunc(d.output.groups, func(g outgoingGroup) bool {
		isCancelled := d.output.isOpenIn(g, cancelled)
		if isCancelled {
			g.stream.Reset(d.session.encodeCode(code))
			dropped = append(dropped, g)
		}
		return isCancelled
	})
	for _, g := range dropped {
		d.reportResetGroup(g)
	}
}

// reportResetGroup is needed because a reset can discard the header of a stream.
func (d *downstream) reportResetGroup(g outgoingGroup) {
	if g.timed != nil {
		d.dropTimedGroup(g)
	} else {
		d.reportDroppedGroups(g.sequence, g.sequence+1)
	}
}

// HandleWriteEnd implements FlowHandler.
func (d *downstream) HandleWriteEnd(stream Stream, err error) {
	out := &d.output
	index := slices.IndexFunc(out.groups, func(g outgoingGroup) bool { return g.stream == stream })
	switch g := out.groups[index]; {
	case err != nil && d.ranges != nil && d.ranges.hasFIN && !d.isBounded(): // After its FIN, nothing else shows that the subscriber has cancelled.
		d.resetSubscription(transport.CodeCancelled)
	case err != nil:
		d.reportResetGroup(g)
	case d.report != nil:
		d.report.recordSentGroup(g.sequence)
	}
	if out.groups, out.writeTime = slices.Delete(out.groups, index, index+1), d.getTime(); d.end.hasResult {
		d.reviewEnd()
	}
}

// HandleFlowFailure implements FlowHandler.
func (d *downstream) HandleFlowFailure(code transport.ErrorCode) {
	if code == transport.CodeOverloaded {
		notifyTrack(d.session.config.OnShed, d.track)
	}
	d.resetSubscription(code)
}
