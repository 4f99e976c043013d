package media

import (
	"bytes"
	"iter"
	"maps"
	"math"
	"slices"
)

// Two origins of a MoQT publisher give its objects different indices. A viewer therefore splices such logs by object ID.
// In a group that several of them have, it passes each ID once, and continues the indices that the consumer has had.

// objectSplice is shared by a viewer's progress in the logs of one run.
type objectSplice struct {
	groups map[uint64]*splicedGroup // By number.
}

// splicedGroup is what the consumer has had of one group, from all of those logs.
type splicedGroup struct {
	ids          RangeSet // See MakeIDRange. It includes the IDs from before the viewer's start.
	nextIndex    uint64
	hasEnded     bool // No object has followed its end.
	isEndAssumed bool
	// unfilledLog has begun within the group or at its end, so it does not supply the IDs that the earlier logs lack. It may be 0.
	unfilledLog LogID
	isCompared  bool // An object of the latest log has been compared with the one that the consumer has had.
}

func (g *splicedGroup) addIDs(first, end uint64) {
	g.ids.Add(MakeIDRange(first, end))
	g.ids.limitByMerging(MaxRanges)
}

// forgetGroupsBefore frees the ended groups that no further log is asked for.
func (s *objectSplice) forgetGroupsBefore(end uint64) {
	maps.DeleteFunc(s.groups, func(number uint64, g *splicedGroup) bool { return g.hasEnded && number < end })
}

// joinSplice makes p, the cursor's progress, continue previous by object ID.
func (c *cursor) joinSplice(p, previous *progress) {
	if previous.splice == nil {
		previous.splice = &objectSplice{groups: map[uint64]*splicedGroup{}}
	}
	p.splice = previous.splice
	if g := c.viewer.findSplicedGroup(p, previous.tail.endGroup-1); g != nil { // The previous log can expire before this one has an object.
		g.isCompared = false
	}
}

// iterateCachedGroup yields the records of a group of the log of p.
func (v *Viewer) iterateCachedGroup(p *progress, number uint64) iter.Seq[*entry] {
	if r := v.track.findReplica(p.header.ID); r != nil {
		return r.iterateEntries(makeGroupRange(number))
	}
	return slices.Values([]*entry(nil))
}

// findSplicedGroup returns nil unless another log than current has had the group. It reads the IDs
// from the cache, so a viewer keeps none until a move. Those that were evicted count as passed.
func (v *Viewer) findSplicedGroup(current *progress, number uint64) *splicedGroup {
	if g := current.splice.groups[number]; g != nil {
		return g
	}
	group := makeGroupRange(number)
	index := slices.IndexFunc(v.history, func(p *progress) bool { return p != current && p.splice == current.splice && p.passed.Overlaps(group) })
	if index < 0 {
		return nil
	}
	earlier := v.history[index]
	passed, _ := earlier.passed.FindOverlap(group)
	g := &splicedGroup{nextIndex: passed.End.Index, hasEnded: passed.End == group.End}
	for record := range v.iterateCachedGroup(earlier, number) {
		switch start := record.Range.Start; {
		case passed.End.IsBefore(start) || record.Range.IsLeadingGap() && record.Object == nil:
		case record.Object == nil:
			g.nextIndex, g.hasEnded = start.Index, record.Reason != EndFailed && (record.IsAssumed || g.hasEnded)
			g.isEndAssumed = record.IsAssumed
		case start != passed.End:
			id := record.getObjectID()
			if len(g.ids) == 0 && (start.Index > 0 || record.Object.FollowsUnknownObjects()) {
				g.addIDs(0, id)
			}
			g.addIDs(id, id+1)
		}
	}
	if len(g.ids) == 0 && passed.End == group.End {
		g.addIDs(0, math.MaxUint64)
	} else if len(g.ids) == 0 {
		g.addIDs(0, g.nextIndex)
		current.hasUnknownStart = true
	}
	current.splice.groups[number] = g
	return g
}

// canReplaceGroupAt reports whether the viewer needs no earlier log from the group of first on. That is a record of the cursor's log.
func (c *cursor) canReplaceGroupAt(first *Record) bool {
	if first.Object == nil {
		return false
	}
	if c.splice == nil || !first.Object.FollowsUnknownObjects() {
		return first.Range.Start.Index == 0
	}
	g := c.viewer.findSplicedGroup(c.progress, first.Range.Start.Group)
	return g != nil && g.ids.Covers(MakeIDRange(0, first.getObjectID()))
}

// lacksFirstGroup reports whether record is empty, and begins a spliced log whose publisher has stated an object of that group.
func (c *cursor) lacksFirstGroup(record *Record) bool {
	return c.splice != nil && c.splicedLog != 0 && record.Object == nil && c.header.IsPartial && record.Range.Start == Position{Group: c.header.FirstGroup}
}

// spliceRecord renumbers event, which has record. It reports false if the consumer has had that.
func (c *cursor) spliceRecord(event *Event, record *Record) (isNew bool) {
	number := record.Range.Start.Group
	g := c.viewer.findSplicedGroup(c.progress, number)
	lacksStart := c.splicedLog != 0 && record.Object != nil && record.Object.FollowsUnknownObjects()
	lacksObjects := c.lacksFirstGroup(record)
	if c != c.viewer.cursors[len(c.viewer.cursors)-1] {
		c.viewer.track.requestReview() // See canReplaceGroupAt.
	}
	if g == nil && !lacksStart && !lacksObjects {
		return true
	} else if g == nil {
		g = new(splicedGroup)
		c.splice.groups[number] = g
	}
	if lacksStart || lacksObjects {
		g.unfilledLog = c.header.ID
	}
	if record.Object != nil {
		return c.spliceObject(event, record, g, lacksStart)
	}
	if record.Range.IsLeadingGap() {
		return false
	}
	if g.unfilledLog == c.header.ID && c.hasGapAtGroupEnd(number, g, lacksObjects) {
		c.reportGapAtSplice(number, g)
	}
	if event.Range.Start.Index = g.nextIndex; g.hasEnded {
		event.Range.Start, event.Reason, event.Code = Position{Group: number + 1}, 0, 0
	}
	if !g.hasEnded {
		g.hasEnded, g.isEndAssumed = record.Reason != EndFailed, record.IsAssumed
	}
	return !event.Range.IsEmpty()
}

// hasGapAtGroupEnd reports whether the consumer may lack objects of a group that the cursor's log has not filled. lacksObjects means that it has none of them.
func (c *cursor) hasGapAtGroupEnd(number uint64, g *splicedGroup, lacksObjects bool) bool {
	stated := c.header.PreviousHead
	if g.hasEnded {
		return g.isEndAssumed && (len(g.ids) > 1 || stated.Group == number && !g.ids.Contains(Position{Index: stated.Index - 1}))
	}
	return lacksObjects || len(g.ids) > 1 || stated.Group == number && !g.ids.Covers(MakeIDRange(0, stated.Index))
}

func (c *cursor) spliceObject(event *Event, record *Record, g *splicedGroup, lacksStart bool) (isNew bool) {
	id, number := record.getObjectID(), record.Range.Start.Group
	if g.ids.Contains(Position{Index: id}) {
		if isNew = !g.isCompared && c.differsFromEarlierLog(number, id, record.Object); isNew {
			c.startNewRun()
		}
		g.isCompared = true
		return isNew
	}
	if lacksStart && !g.ids.Covers(MakeIDRange(0, id)) {
		c.reportGapAtSplice(number, g)
		g.unfilledLog, g.nextIndex = 0, max(g.nextIndex, min(id, math.MaxInt32))
	}
	position := Position{number, g.nextIndex}
	event.Range, event.MayBeRepeated = Range{position, position.GetNextIndex()}, false
	g.addIDs(id, id+1)
	g.nextIndex, g.hasEnded = g.nextIndex+1, false
	return true
}

// differsFromEarlierLog reports whether the cache has another payload than that of object under its group and id.
func (c *cursor) differsFromEarlierLog(group, id uint64, object *Object) bool {
	if previous := c.viewer.findProgress(c.splicedLog); previous != nil {
		for earlier := range c.viewer.iterateCachedGroup(previous, group) {
			if earlier.Object != nil && earlier.getObjectID() == id {
				return !bytes.Equal(earlier.Object.Payload, object.Payload)
			}
		}
	}
	return false
}

// reportGapAtSplice ends a group in which neither log has the IDs between theirs. Objects may have had those.
func (c *cursor) reportGapAtSplice(number uint64, g *splicedGroup) {
	c.hasUnknownStart, g.hasEnded, g.isEndAssumed = true, true, false
	c.queueEvent(Event{Kind: EventLoss, Range: Range{Position{number, g.nextIndex}, Position{Group: number + 1}}})
}

// convertDroppedRange returns r, which extends to the end of a group, in the indices that the consumer has had.
func (c *cursor) convertDroppedRange(r Range) Range {
	if c.splice != nil && c.splice.groups[r.Start.Group] != nil {
		r.Start.Index = min(r.Start.Index, c.splice.groups[r.Start.Group].nextIndex)
	}
	return r
}
