package media

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func (c *cursor) labelEvent(event Event) Event {
	if event.Publication, event.ShownID = c.publication, c.shownID; c.progress != nil {
		event.Log = c.header.ID
	}
	return event
}

// queueEvent adds an event. Adjacent skips or losses are merged, so that they do not pile up for a consumer that is stalled.
func (c *cursor) queueEvent(event Event) {
	if count := len(c.events); count > 0 && c.events[count-1].Kind == event.Kind && c.events[count-1].Range.End == event.Range.Start {
		c.events[count-1].Range.End = event.Range.End
	} else {
		c.events = append(c.events, c.labelEvent(event))
	}
	c.viewer.notifyReady()
}

func (c *cursor) queueStart() {
	if c.state != cursorReading || c.isMuted {
		return
	}
	due := Range{c.start, c.limit}
	if required, isFound := c.pending.FindOverlap(Range{c.getOptionalRange().End, Infinity}); isFound {
		due.Start = required.Start
	}
	c.queueEvent(Event{Kind: EventStart, Range: due, Info: new(c.replica.describeLog()), IsSpliced: c.splicedLog != 0})
}

func (c *cursor) handleReady() {
	if c.blockedTime == timing.Infinity && c != c.viewer.cursors[0] {
		c.viewer.track.requestReview()
	}
	c.viewer.notifyReady()
}

func (*cursor) handleProgress() {}

// getBusyDuration does not count the time for which the viewer has held objects back, because the consumer was then idle.
func (c *cursor) getBusyDuration() time.Duration {
	if v := c.viewer; v.isReady && !c.isMuted {
		return v.track.node.getTimelyTime() - v.readyTime
	}
	return 0
}

// handleUnavailable gives up the rest of each group too, because objects are passed without a gap.
func (c *cursor) handleUnavailable(unavailable Unavailable) {
	var dropped RangeSet
	for _, r := range unavailable.Ranges.Subtract(c.passed) { // A replay is not due.
		if dropped.Add(r); r.End.Index > 0 {
			dropped.Add(c.pending.Intersect(RangeSet{{r.End, r.End.GetNextGroup()}})...)
		}
	}
	c.pending.Remove(dropped...)
	if !unavailable.HasObject && !unavailable.IsSkipped {
		dropped.Remove(c.getOptionalRange())
		c.keepAssumptions(&dropped)
	}
	kind := EventSkip
	if !unavailable.IsSkipped {
		kind = EventLoss
		if unavailable.HasObject && dropped.Contains(unavailable.Ranges[0].Start) && !c.lost.Overlaps(c.lostObject) {
			c.lostObject = MakeObjectRecord(unavailable.Ranges[0].Start, nil).Range
		}
		c.lost.addRecent(dropped...)
	}
	for _, r := range dropped {
		if r.End == Infinity { // Another route or log may still supply the rest.
			continue
		}
		if c.queueEvent(Event{Kind: kind, Range: c.convertDroppedRange(r)}); kind == EventLoss {
			c.reportedLossEnd = getLater(c.reportedLossEnd, r.End)
		}
	}
	c.viewer.track.requestReview()
}

func (c *cursor) takeEvent() (event Event, isFound bool) {
	c.isReady = c.isReady && !c.isUndecided()
	for len(c.events) == 0 && c.state == cursorReading && !c.isUndecided() {
		record, hasRecord := c.takeRecord()
		if !hasRecord {
			break
		}
		if len(c.pending) == 0 || record.Kind == RecordEnd {
			c.viewer.track.requestReview()
		}
		if event, isFound = c.convertRecord(record); isFound && len(c.events) == 0 {
			return event, true
		} else if isFound {
			c.events = append(c.events, event) // It follows a skip.
		}
	}
	if len(c.events) == 0 {
		return Event{}, false
	}
	event = c.events[0]
	if c.events = removeAt(c.events, 0); event.Kind == EventStart {
		c.reviewNotices()
		c.requestMissedGroups()
	}
	return event, true
}

func (c *cursor) handleEnd(end Record) {
	if c.end = end; end.Reason == EndCompleted && !c.precedesCompletion {
		c.discardSuccessors()
	}
	if !end.IsAssumed {
		c.supersedeNotice()
		c.reviewNotices()
	}
	if end.Reason != EndStopped && !end.IsAssumed && !c.header.IsUnverified {
		c.endedPublications = c.replica.publications
	}
	c.mayInterrupt = c.isMuted && (c.mayInterrupt || end.Reason != EndStopped && c.viewer.config.OutlastsAnnouncement)
}

func (c *cursor) convertRecord(record Record) (event Event, isEvent bool) {
	if record.Kind == RecordEnd {
		c.handleEnd(record)
		return Event{}, false
	}
	if record.IsAssumed && record.Range.IsLeadingGap() && c.header.IsFromMoQT() {
		record.IsAssumed = false // No object revokes it, and those after it are passed.
	}
	event = Event{Kind: EventEmpty, Range: record.Range, Reason: record.Reason, Code: record.Code, IsAssumed: record.IsAssumed}
	if record.Kind == RecordObject {
		if c.splicedLog != 0 && c.question.IsContradictedBy(&record) {
			c.startNewRun()
		}
		if c.dropObject(record.Range) {
			return Event{}, false
		}
		event.Kind, event.Object, event.IsRepeated = EventObject, record.Object, c.passed.Contains(record.Range.Start)
		if c.copied.Contains(record.Range.Start) {
			event.IsRepeated = false
			c.copied.Remove(record.Range)
		}
		event.MayBeRepeated = c.viewer.hasPassedElsewhere(c.progress, record.Range.Start)
		if c.hasPassedObject, c.hasBegunLog = true, true; !event.IsRepeated {
			c.tail.addRecord(record)
		}
	}
	if c.retryCount = 0; !record.IsAssumed {
		c.passed.addRecent(record.Range)
		c.lost.Remove(record.Range)
	} else if record.Range.Start == c.start && !c.lacksFirstGroup(&record) {
		c.recordLeadingGap(record.Range)
	}
	switch {
	case c.isMuted:
	case c.splice != nil:
		isEvent = c.spliceRecord(&event, &record)
	default:
		isEvent = !event.MayBeRepeated || !c.hasPassedBeforeSplice(record.Range.Start)
	}
	return c.labelEvent(event), isEvent
}

// dropObject reports whether an object is not passed now, because the cursor is muted or has not passed its predecessor.
func (c *cursor) dropObject(object Range) bool {
	previous := object.Start.getPreviousIndex()
	isForgotten := len(c.passed) == MaxRanges && previous.IsBefore(c.passed[0].Start)
	followsGap := object.Start.Index > 0 && object.Start != c.start && !c.passed.Contains(previous) && !isForgotten
	if !c.isMuted && !followsGap {
		return false
	}
	if c.mayInterrupt && !followsGap && !c.passed.Contains(object.Start) && object != c.interruptingObject {
		c.interruptingObject = object
		c.pending.Add(object) // It follows an EventStart.
		c.interruptSuccessors()
		return true
	}
	isSkipped := followsGap && !c.lost.Contains(previous) && !c.assumed.Contains(previous)
	c.handleUnavailable(Unavailable{Ranges: RangeSet{object}, IsSkipped: isSkipped, HasObject: true})
	return true
}
