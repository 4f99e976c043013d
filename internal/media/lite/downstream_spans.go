package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// In moq-lite-07 a group is named by its start, which is its first timestamp, and spans the numbers up to its end. The subscriber
// gets an account of each number: within a span, or in a response. Without a groupClock, a group's start is its sequence.

// rangeOutput is the output state of a rangeState.
type rangeOutput struct {
	clock *groupClock    // Nil unless the log has timestamps and numbers its groups otherwise.
	head  media.Position // That of the log, when a viewer started.
	// liveGroup is where the first viewer started. hasLiveGroup says that this group exists.
	liveGroup    uint64
	hasLiveGroup bool
	settled      media.RangeSet // The latest sequences that have been opened, or are absent.
	newest       v1.RangeResponse
	endStart     uint64 // It follows the starts and spans of all groups so far.
	hasEnd       bool   // SUBSCRIBE_END was sent.
	isExpiring   bool   // The groups that are being cancelled have exceeded the maximum age.
}

// timedOutput is what an outgoingGroup of moq-lite-07 has beyond the others.
type timedOutput struct {
	start, startFrame uint64
	// lastTimestamp includes the frames before startFrame, and sentTimestamp does not.
	lastTimestamp, sentTimestamp uint64
}

// getTimestamp takes the group's number for a missing one. That is exact for a group of moq-lite-07 that has crossed the release 7e914c8.
func getTimestamp(event *media.Event) uint64 {
	if !event.Object.HasTimestamp {
		return min(event.Range.Start.Group, v1.MaxTimestamp)
	}
	return uint64(min(max(event.Object.Timestamp, 0), v1.MaxTimestamp))
}

// handleRangeEvent reports false for an event that is handled as in the other versions.
func (d *downstream) handleRangeEvent(event *media.Event) bool {
	switch r := d.ranges; {
	case event.Kind == media.EventStart, event.Kind == media.EventRefusal:
		return false
	case r.search != nil:
		d.continueSearch(event)
	case event.Kind == media.EventEmpty:
		d.finishGroups(event.Range, event.Reason == media.EndFailed)
		d.settleGroups(event.Range, v1.RangeSkip)
	case event.Kind == media.EventSkip:
		r.isExpiring = true
		d.cancelGroups(event.Range, transport.CodeGroupTooOld)
		d.settleGroups(event.Range, v1.RangeDrop)
		r.isExpiring = false
	case event.Kind == media.EventLoss:
		d.cancelGroups(event.Range, transport.CodeReaderTooSlow)
		d.settleGroups(event.Range, v1.RangeDrop)
	default:
		return false
	}
	return true
}

// openTimedGroup takes the object at index 0. It returns -1 for a group that is not sent.
func (d *downstream) openTimedGroup(sequence uint64, event *media.Event) (index int) {
	r, position := d.ranges, media.Position{Group: sequence}
	if r.clock != nil {
		d.lowerEnds(sequence, getTimestamp(event))
	}
	isSelecting := func(other subscribedRange) bool { return other.groups.Contains(position) }
	if r.settled.Contains(position) || !slices.ContainsFunc(r.ranges, isSelecting) {
		return -1
	}
	timed := timedOutput{start: sequence, startFrame: v1.MaxVarint}
	if r.clock != nil {
		var hasStart bool
		if timed.start, hasStart = r.clock.addGroup(sequence, getTimestamp(event)); !hasStart {
			d.settleGroups(makeGroupRange(event.Range.Start.Group, event.Range.Start.Group), v1.RangeDrop)
			return -1
		}
	}
	for _, next := range r.ranges {
		if isSelecting(next) && next.Start.Group == timed.start {
			timed.startFrame = min(timed.startFrame, next.Start.Frame)
		} else if isSelecting(next) {
			timed.startFrame = 0
		}
	}
	r.markSettled(makeGroupRange(sequence, sequence))
	if timed.lastTimestamp, timed.sentTimestamp = timed.start, timed.start; timed.start >= r.newest.NewestGroup {
		r.newest.NewestGroup, r.newest.NewestFrameCount, r.endStart = timed.start, 1, max(r.endStart, timed.start+1)
	}
	if event.Range.Start.Group == r.head.Group && timed.start == r.newest.NewestGroup {
		r.newest.NewestFrameCount = max(r.head.Index, 1)
	}
	if d.answerRanges(sequence); d.isClosed {
		return -1
	}
	index = d.addGroup(sequence, 0, v1.Group{SubscribeID: d.id, Sequence: timed.start, StartFrame: timed.startFrame})
	d.output.groups[index].timed = &timed
	d.nameClockGaps()
	return index
}

func (r *rangeOutput) markSettled(groups media.Range) {
	r.settled.Add(groups)
	r.settled = keepNewestRanges(r.settled)
}

// answerRanges sends each SUBSCRIBE_START that is due once the group sequence has been opened. That is v1.Unlimited if there is none.
func (d *downstream) answerRanges(sequence uint64) {
	r := d.ranges
	for index := range r.ranges {
		answered, answer := &r.ranges[index], r.newest
		if r.clock == nil && r.head.Index > 0 && r.head.Group+d.output.sequenceOffset > answer.NewestGroup {
			answer.NewestGroup, answer.NewestFrameCount = r.head.Group+d.output.sequenceOffset, r.head.Index
		}
		answer.Type, answer.RangeID, answer.Start = v1.RangeStart, answered.ID, answered.groups.Start.Group
		switch isOpen := answered.groups.Contains(media.Position{Group: sequence}); {
		case answered.isAnswered || !answered.isResolved:
			continue
		case answered.groups.IsEmpty():
			answer.Start = v1.Unlimited
		case r.clock == nil && (answered.Start.Type != v1.AnchorLive || r.hasLiveGroup):
		case isOpen:
			answer.Start = min(answered.answeredStart, r.newest.NewestGroup)
		case d.end.hasResult:
			answer.Start = v1.Unlimited
		default:
			continue
		}
		answered.isAnswered, answered.answeredStart, d.hasOK = true, answer.Start, true
		d.sendRangeResponse(answer)
	}
}

func (d *downstream) writeTimedFrame(g *outgoingGroup, event *media.Event) {
	r, timed, payload := d.ranges, g.timed, event.Object.Payload
	layout := v1.FrameLayout{HasDelta: d.output.encoder.timescale != 0 && event.Range.Start.Index > 0}
	if layout.HasDelta && r.clock != nil {
		timed.lastTimestamp = r.clock.addFrame(g.sequence, getTimestamp(event), timed.lastTimestamp)
	} else if layout.HasDelta {
		timed.lastTimestamp = max(timed.lastTimestamp, getTimestamp(event)+d.output.sequenceOffset)
	}
	if event.Range.Start.Index < timed.startFrame {
		return
	}
	prefix := layout.AppendHeader(d.session.adapter.scratch[:0], v1.FrameHeader{PayloadBytes: uint64(len(payload)), Delta: timed.lastTimestamp - timed.sentTimestamp})
	if timed.sentTimestamp = timed.lastTimestamp; r.omitsPayload {
		payload = nil
	}
	g.stream.WriteFrame(prefix, payload)
}

// endTimedGroup precedes FIN. empty has the rest of the group, and is unbounded if that is only not sent.
func (d *downstream) endTimedGroup(g outgoingGroup, empty media.Range) {
	r, end := d.ranges, g.timed.lastTimestamp
	if empty.End == media.Infinity && empty.Start == (media.Position{}) && d.end.reason != media.EndCompleted {
		return
	}
	if r.clock != nil {
		r.clock.closeGroup(g.sequence, false)
	} else if empty.End != media.Infinity {
		end = max(end, min(empty.End.Group+d.output.sequenceOffset, v1.MaxTimestamp))
	}
	g.stream.WriteFrame(v1.FrameLayout{}.AppendHeader(d.session.adapter.scratch[:0], v1.FrameHeader{IsGroupEnd: true, Delta: end - g.timed.sentTimestamp}), nil)
	if r.endStart = max(r.endStart, end); r.clock == nil && end > g.sequence {
		r.markSettled(makeGroupRange(g.sequence, end-1))
	}
}

// dropTimedGroup follows the reset of a group's stream, which can discard its header.
func (d *downstream) dropTimedGroup(g outgoingGroup) {
	if d.nameSpan(v1.RangeDrop, g.timed.start, g.timed.start+1); d.ranges.clock != nil {
		d.ranges.clock.closeGroup(g.sequence, true)
	}
}

// settleGroups accounts for the whole groups of absent, which is a range of the log.
func (d *downstream) settleGroups(absent media.Range, responseType uint64) {
	r, offset := d.ranges, d.output.sequenceOffset
	groups := media.Range{Start: media.Position{Group: absent.Start.Group + min(absent.Start.Index, 1) + offset}, End: media.Position{Group: absent.End.Group + offset}}
	switch {
	case groups.IsEmpty() || absent.End == media.Infinity || r.settled.Covers(groups):
	case r.clock != nil:
		r.clock.addAbsentGroups(groups, responseType != v1.RangeSkip)
		r.markSettled(groups)
	default:
		d.answerRanges(v1.Unlimited)
		d.nameOwedGroups(groups, responseType)
	}
	d.nameClockGaps()
}

// nameOwedGroups leaves out the groups before the answer of each range.
func (d *downstream) nameOwedGroups(groups media.Range, responseType uint64) {
	r := d.ranges
	for _, next := range r.ranges {
		if !next.isAnswered || next.answeredStart == v1.Unlimited {
			continue
		}
		answered := media.Range{Start: media.Position{Group: next.answeredStart}, End: next.groups.End}
		if owed := answered.Intersect(groups); !owed.IsEmpty() {
			for _, named := range (media.RangeSet{owed}).Subtract(r.settled) {
				d.nameSpan(responseType, named.Start.Group, named.End.Group)
			}
			r.markSettled(owed)
		}
	}
}

func (d *downstream) nameClockGaps() {
	if clock := d.ranges.clock; clock != nil {
		clock.takeGaps(d.end.hasResult, d.nameSpan)
	}
}

// nameClockTail accounts for the numbers between the last span and the end of the ranges, all of which have one.
func (d *downstream) nameClockTail() {
	var end uint64
	for _, next := range d.ranges.ranges {
		end = max(end, next.getEnd().Group)
	}
	if d.ranges.endStart > 0 {
		d.nameSpan(v1.RangeDrop, d.ranges.endStart, min(end, v1.MaxVarint))
	}
}

func (d *downstream) nameSpan(responseType, start, end uint64) {
	response := v1.RangeResponse{Type: responseType, Start: start, End: end, MaxAgeMilliseconds: d.options.MaxLatencyMilliseconds}
	if responseType == v1.RangeDrop && d.ranges.isExpiring && response.MaxAgeMilliseconds != v1.Unlimited {
		response.Type = v1.RangeOld
	}
	if start < end {
		d.sendRangeResponse(response)
	}
}

func (d *downstream) sendRangeResponse(response v1.RangeResponse) {
	if d.stream.GetUnsentBytes() > maxResponseBytes {
		d.resetSubscription(transport.CodeReaderTooSlow)
	} else if !d.isClosed {
		d.stream.Write(v1.AppendRangeResponse(d.session.adapter.scratch[:0], response))
	}
}

// describeRangeEnd completes the account once the viewer has its result.
func (d *downstream) describeRangeEnd() {
	r, rest := d.ranges, media.Range{End: media.Position{Group: d.options.EndGroup}}
	isCompleted := d.end.reason == media.EndCompleted
	if isCompleted {
		if r.clock == nil && r.head.Index > 0 {
			r.endStart = max(r.endStart, r.head.Group+d.output.sequenceOffset+1)
		}
		rest.End.Group = r.endStart
	}
	if !isCompleted || r.endStart > 0 {
		d.answerRanges(v1.Unlimited)
	}
	if d.nameClockGaps(); r.clock == nil {
		d.nameOwedGroups(rest, v1.RangeDrop)
	} else if !isCompleted {
		d.nameClockTail()
	}
	if isCompleted && !r.hasEnd {
		r.hasEnd = true
		d.sendRangeResponse(v1.RangeResponse{Type: v1.RangeEnd, End: r.endStart})
	}
}
