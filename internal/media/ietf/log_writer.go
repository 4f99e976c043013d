package ietf

import (
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// maxClosedGroups are remembered, so that a late object can reopen its group.
const maxClosedGroups = 256

var (
	errGroupLimit = errors.New("a group ID is not below 2^62-1")
	errLateObject = errors.New("its group has ended")
	errLowerGroup = errors.New("its group precedes the one in which the subscription has begun")
)

// logWriter puts the objects of an upstream into its log, and decides when a group has ended. MoQT need not say so.
type logWriter struct {
	header     *media.LogHeader // Nil until the track is accepted.
	writer     *media.Writer    // Nil until openLog.
	timescale  uint64
	answerTime time.Duration // That of the SUBSCRIBE_OK or the PUBLISH.

	groups               map[uint64]*group
	unfinished, finished []*group       // finished has the latest last.
	begun                media.RangeSet // The groups that have had input.
	// endGroup follows the newest group. The unused numbers from firstGroup up to settledEnd have their records.
	firstGroup, settledEnd, endGroup uint64
	// gapEnd is the value of endGroup at gapTime, when numbers from settledEnd on were unused. It is 0 without a gap.
	gapEnd  uint64
	gapTime time.Duration

	hasDatagram, isFirstGroupPartial bool
	hasDroppedGroup                  bool // Input has arrived for a group that the log cannot take.
	// hasSimpleGroup is set once a group has had only one stream, and hasSubgroups once one has had several.
	hasSimpleGroup, hasSubgroups bool
}

// group is the state of one group at its origin.
type group struct {
	next                   media.Position
	ids                    media.RangeSet // The latest object IDs. See media.MakeIDRange.
	endID                  uint64         // It follows the last object ID, if hasEnd is set.
	markerCode             uint64
	finishedSubgroups      []byte // See logObject.finished.
	openCount, streamCount int
	inputTime              time.Duration
	heldBytes              int // Its part of upstream.heldBytes.

	hasEnd, hasDatagram bool
	endsTrack           bool // Its marker is an End of Track.
	lacksStart          bool // Its next object is the first that has arrived, and others may precede it.
	isAbandoned         bool // The publisher has reset a stream.
	isLost              bool // An object of it has been refused or cut.
	isClosed, isFinal   bool // isFinal means that its end was not assumed.
}

// openGroup returns nil for a group that can take no further object.
func (u *upstream) openGroup(number uint64) *group {
	g, start := u.groups[number], media.Position{Group: number}
	switch {
	case g != nil:
		g.inputTime = u.getTime()
		return g
	case number >= media.MaxNumber:
		u.logProblem("refused a track", errGroupLimit)
		u.failTrack(transport.CodeProtocolViolation)
		return nil
	case number < u.firstGroup: // No viewer starts before firstGroup. Groups that were cached or in flight at the publisher's answer are not due.
		u.hasDroppedGroup = u.hasDroppedGroup || u.getTime() >= u.answerTime+drainTimeout
		u.logProblem("dropped an object", errLowerGroup)
		return nil
	case u.begun.Contains(start):
		u.hasDroppedGroup = true
		u.logProblem("dropped an object", errLateObject)
		return nil
	}
	if len(u.unfinished) == maxOpenSubgroups {
		u.unfinished[0].isLost = true
		u.closeGroup(u.unfinished[0], false)
	}
	g = &group{next: start, inputTime: u.getTime()}
	u.groups[number], u.unfinished, u.endGroup = g, append(u.unfinished, g), max(u.endGroup, number+1)
	if u.begun.Add(media.Range{Start: start, End: start.GetNextGroup()}); len(u.begun) > media.MaxRanges {
		u.settleGaps()
		u.begun.Add(media.Range{End: u.begun[media.MaxRanges/2].End})
	}
	u.updateGroupBytes(g)
	u.reviewGroups()
	return g
}

// addObject also takes a status. finishesSubgroup says that FIN follows the object.
func (u *upstream) addObject(g *group, o *logObject, finishesSubgroup bool) {
	id := o.Object.Object
	if g.inputTime = u.getTime(); !o.HasPriority {
		o.Priority = u.defaultPriority
	}
	if o.Status != moqt.StatusNormal {
		g.hasEnd, g.endID, g.markerCode, g.endsTrack = true, id, encodeMarker(&o.Object), o.Status == moqt.StatusEndOfTrack
		return
	}
	if g.ids.Contains(media.Position{Index: id}) {
		return
	} else if g.isFinal {
		u.logProblem("dropped an object", errLateObject)
		return
	}
	if g.ids.Add(media.MakeIDRange(id, id+1)); len(g.ids) > media.MaxRanges {
		g.ids = g.ids[1:]
	}
	if g.lacksStart {
		g.lacksStart, o.flags, u.isFirstGroupPartial = false, o.flags|flagFollowsUnknown, id > 0
		u.writeLeadingGap(g, id)
	}
	if g.isClosed {
		g.isClosed, u.unfinished = false, append(u.unfinished, g)
		u.finished = slices.DeleteFunc(u.finished, func(other *group) bool { return other == g })
	}
	if finishesSubgroup {
		g.finishSubgroup(o.Subgroup)
	}
	o.finished, g.finishedSubgroups = g.finishedSubgroups, g.finishedSubgroups[:0]
	u.fill.hasReachedLargest = u.fill.hasReachedLargest || o.Compare(u.fill.largest) >= 0
	u.writeRecord(media.MakeObjectRecord(g.next, encodeObject(o, u.timescale)))
	g.next.Index++
	u.updateGroupBytes(g)
	u.session.config.OnObject()
}

// finishSubgroup passes the FIN on with the group's next object. Without one, the end of the group implies it.
func (g *group) finishSubgroup(id uint64) {
	if len(g.finishedSubgroups) < maxFinishedBytes {
		g.finishedSubgroups = moqt.AppendVarint(g.finishedSubgroups, id)
	}
}

// reviewGroup closes g if it is known or likely to be whole. An object that arrives after all reopens it.
func (u *upstream) reviewGroup(g *group) {
	isSimple := g.streamCount == 1 && !g.hasDatagram && !u.hasSubgroups
	switch {
	case g.isClosed || u.isClosed:
	case g.hasEnd && (g.endID == 0 || g.ids.Covers(media.MakeIDRange(0, g.endID))):
		g.isAbandoned = false
		u.closeGroup(g, true)
	case g.openCount > 0:
	case isSimple && (u.hasSimpleGroup || g.hasEnd):
		u.closeGroup(g, false)
	case (isSimple || g.hasEnd || g.next.Group+1 < u.endGroup) && u.isDue(g.inputTime+reorderTimeout):
		u.closeGroup(g, false)
	}
}

func (u *upstream) reviewGroups() {
	for index := len(u.unfinished) - 1; index >= 0; index-- {
		u.reviewGroup(u.unfinished[index])
	}
	if u.gapEnd != 0 && u.isDue(u.gapTime+reorderTimeout) {
		u.settleGapsBefore(u.gapEnd)
	}
	unsettled := media.Range{Start: media.Position{Group: u.settledEnd}, End: media.Position{Group: u.endGroup}}
	if u.gapEnd == 0 && !unsettled.IsEmpty() && !u.begun.Covers(unsettled) {
		u.gapEnd, u.gapTime = u.endGroup, u.getTime()
		u.scheduleReview(u.gapTime + reorderTimeout)
	}
}

func (u *upstream) closeGroup(g *group, isFinal bool) {
	record := media.MakeEmptyRecord(g.next, g.next.GetNextGroup())
	if record.IsAssumed, record.Code = !isFinal, g.markerCode; g.isAbandoned {
		record.Reason, record.Code = media.EndFailed, encodeFinishedMask(g.finishedSubgroups)
	} else if g.endsTrack {
		record.Reason = media.EndCompleted
	}
	if g.isLost { // Viewers are told at the end of the log, or skip the group at their maximum latency.
		isFinal = true
	} else {
		u.writeRecord(record)
	}
	isJoinedGroup := u.header.IsPartial && g.next.Group == u.firstGroup // Its other subgroups may have ended before the subscription.
	g.isClosed, g.isFinal, u.hasSimpleGroup = true, isFinal, u.hasSimpleGroup || g.streamCount == 1 && !isJoinedGroup
	u.unfinished = slices.DeleteFunc(u.unfinished, func(other *group) bool { return other == g })
	u.finished = append(u.finished, g)
	u.limitClosedGroups(maxClosedGroups)
}

// limitClosedGroups forgets all but the latest maxCount. A late object of a forgotten group is reported as a loss.
func (u *upstream) limitClosedGroups(maxCount int) {
	for ; len(u.finished) > maxCount; u.finished = u.finished[1:] {
		g := u.finished[0]
		delete(u.groups, g.next.Group)
		u.addHeldBytes(-g.heldBytes)
		u.finished[0] = nil
	}
}

// lacksConsecutiveGroup reports whether a group may still be in flight behind a later one, in a track that has had no unused number.
func (u *upstream) lacksConsecutiveGroup() bool {
	return u.gapEnd != 0 && u.settledEnd == u.firstGroup && len(u.begun) > 1
}

func (u *upstream) settleGaps() { u.settleGapsBefore(u.endGroup) }

// settleGapsBefore assumes that the publisher has not used the numbers that have had no input.
func (u *upstream) settleGapsBefore(end uint64) {
	if u.gapEnd = 0; end <= u.settledEnd {
		return
	}
	for _, gap := range (media.RangeSet{{Start: media.Position{Group: u.settledEnd}, End: media.Position{Group: end}}}).Subtract(u.begun) {
		u.writeRecord(media.Record{Kind: media.RecordEmpty, Range: gap, IsAssumed: true})
	}
	u.settledEnd = end
}

// settleLog writes the last records. If isWhole is not set, it leaves positions without any, so that viewers get an unknown result.
func (u *upstream) settleLog(isWhole, isCounted, mayMove bool) {
	for len(u.unfinished) > 0 {
		g := u.unfinished[0]
		if isWhole && mayMove && g.openCount > 0 && g.next.Group+1 == u.endGroup && g.next.Index > 0 && !g.isLost {
			u.unfinished = u.unfinished[1:] // The end of the log covers its rest. Viewers keep it open for the publisher's next origin.
			continue
		}
		g.isLost = g.isLost || !isWhole && g.openCount > 0
		u.closeGroup(g, isCounted)
	}
	u.settleGaps()
	if last := u.groups[max(u.endGroup, 1)-1]; !isWhole || u.hasDroppedGroup || last != nil && last.isLost {
		tail := media.Position{Group: min(max(u.endGroup, u.firstGroup), media.MaxNumber-1), Index: 1}
		u.writeRecord(media.MakeEmptyRecord(tail, tail.GetNextGroup()))
	}
}
