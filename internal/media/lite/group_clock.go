package lite

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxClockGroups bounds a groupClock while an old group stays open.
const maxClockGroups = 256

// groupClock gives the groups of a log that are numbered by sequence the starts and spans of moq-lite-07. There
// timestamps never decrease, within a group or from one to the next, so a timestamp that does is moved as little as possible.
type groupClock struct {
	groups       []clockGroup // By sequence. The newest, and those whose following gap has not been named.
	endSequence  uint64       // The groups below it have been removed, or precede the viewer's start.
	absent, lost media.RangeSet
}

type clockGroup struct {
	sequence, start, last         uint64
	isClosed, hasLoss, isGapNamed bool
}

func (c *groupClock) findGroup(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.groups, sequence, func(g clockGroup, sequence uint64) int { return cmp.Compare(g.sequence, sequence) })
}

// addGroup reports false if no start is left between the group's neighbors.
func (c *groupClock) addGroup(sequence, timestamp uint64) (start uint64, hasStart bool) {
	index, isFound := c.findGroup(sequence)
	minStart, endStart := uint64(0), uint64(v1.MaxTimestamp+1)
	if index > 0 {
		previous := c.groups[index-1]
		if minStart = previous.last + 1; timestamp < minStart { // Each overtaken group needs a start too.
			timestamp = previous.last + min(sequence-previous.sequence, maxOpenGroupCount)
		}
	}
	if index < len(c.groups) {
		endStart = c.groups[index].start
	}
	if isFound || sequence < c.endSequence || minStart >= endStart || index > 0 && c.groups[index-1].isGapNamed {
		return 0, false
	}
	start = min(max(timestamp, minStart), endStart-1)
	c.groups = slices.Insert(c.groups, index, clockGroup{sequence: sequence, start: start, last: start})
	return start, true
}

// addFrame returns the timestamp to send. previous is its last result for the group, or the start.
func (c *groupClock) addFrame(sequence, timestamp, previous uint64) uint64 {
	index, isFound := c.findGroup(sequence)
	if !isFound {
		return previous
	} else if index+1 < len(c.groups) {
		timestamp = min(timestamp, c.groups[index+1].start-1)
	}
	c.groups[index].last = max(timestamp, previous)
	return c.groups[index].last
}

func (c *groupClock) closeGroup(sequence uint64, hasLoss bool) {
	if index, isFound := c.findGroup(sequence); isFound && !c.groups[index].isClosed {
		c.groups[index].isClosed, c.groups[index].hasLoss = true, hasLoss
	}
}

func (c *groupClock) addAbsentGroups(groups media.Range, isLost bool) {
	if c.absent.Add(groups); isLost {
		c.lost.Add(groups)
	}
	c.absent, c.lost = keepNewestRanges(c.absent), keepNewestRanges(c.lost)
}

// takeGaps passes each gap between two spans in which no group can arrive any more, or with isFinal all gaps.
func (c *groupClock) takeGaps(isFinal bool, nameSpan func(responseType, start, end uint64)) {
	for index := 0; index+1 < len(c.groups); index++ {
		g, next := &c.groups[index], c.groups[index+1]
		between := makeGroupRange(g.sequence+1, next.sequence-1)
		isSettled := g.isClosed && (between.IsEmpty() || c.absent.Covers(between))
		if g.isGapNamed || !isSettled && !isFinal && (index > 0 || len(c.groups) <= maxClockGroups) {
			continue
		}
		responseType := uint64(v1.RangeSkip)
		if g.isGapNamed = true; !isSettled || g.hasLoss || !between.IsEmpty() && c.lost.Overlaps(between) {
			responseType = v1.RangeDrop
		}
		if g.isClosed && !g.hasLoss {
			nameSpan(responseType, max(g.last, g.start+1), next.start)
		} else {
			nameSpan(responseType, g.start+1, next.start)
		}
	}
	for len(c.groups) > 1 && c.groups[0].isGapNamed {
		if leading := (media.Range{Start: media.Position{Group: c.endSequence}, End: media.Position{Group: c.groups[0].sequence}}); !leading.IsEmpty() &&
			!c.absent.Covers(leading) && len(c.groups) <= maxClockGroups {
			return // A viewer can pass its newest groups first.
		}
		c.groups, c.endSequence = c.groups[1:], c.groups[1].sequence
	}
}
