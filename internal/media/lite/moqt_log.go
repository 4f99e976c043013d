package lite

import (
	"github.com/relaymesh/relaymesh/internal/media"
)

// A MoQT publisher need not state the end of a group, or supply its start. A stream of moq-lite states both.

// removeLeadingGap numbers the objects of a log's first group from 0, although earlier ones are unknown. It reports whether event is that gap.
func (out *groupOutput) removeLeadingGap(event *media.Event) (isGap bool) {
	start := &event.Range.Start
	if isGap = event.Kind == media.EventEmpty && out.isFromMoQT && event.Range.IsLeadingGap(); isGap {
		out.leadingGapEnd = event.Range.End
	} else if start.Group == out.leadingGapEnd.Group && event.Kind != media.EventStart {
		start.Index -= min(start.Index, out.leadingGapEnd.Index)
	}
	return isGap
}

// handleEmpty keeps the stream of the newest group open if its end is assumed, because a finished stream takes no further frame.
func (d *downstream) handleEmpty(event *media.Event) {
	out, isAbandoned := &d.output, event.Reason == media.EndFailed
	if !out.isFromMoQT || !event.IsAssumed || isAbandoned {
		d.finishGroups(event.Range, isAbandoned)
		return
	}
	for index, g := range out.groups {
		out.groups[index].isEndAssumed = g.isEndAssumed || out.isOpenIn(g, event.Range)
	}
	d.finishAssumedGroups(max(out.endSequence, 1) - 1)
}

// finishAssumedGroups finishes the streams before endSequence whose end is assumed.
func (d *downstream) finishAssumedGroups(endSequence uint64) {
	out := &d.output
	for _, g := range out.groups {
		if g.isEndAssumed && !g.isFinished && g.sequence < endSequence {
			group := g.sequence - out.sequenceOffset
			d.finishGroups(makeGroupRange(group, group), false)
			out.addAssumedGroup(group)
		}
	}
}

// recordAssumedSpan follows an event of moq-lite-07, which ends a group at once because that settles its span.
func (d *downstream) recordAssumedSpan(event *media.Event) {
	if d.output.isFromMoQT && event.IsAssumed && event.Range.Start.Index > 0 {
		d.output.addAssumedGroup(event.Range.Start.Group)
	}
}

func (out *groupOutput) addAssumedGroup(group uint64) {
	out.assumedGroups.Add(makeGroupRange(group, group))
	out.assumedGroups = keepNewestRanges(out.assumedGroups)
}

// reportLateObject reports the group of an object that follows the FIN of its stream as lost, once.
func (d *downstream) reportLateObject(position media.Position) {
	group := makeGroupRange(position.Group, position.Group)
	if d.output.assumedGroups.Remove(group); d.ranges == nil {
		d.reportLoss(group)
	} else {
		d.output.hasLoss = true
	}
}
