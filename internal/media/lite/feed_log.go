package lite

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// copiedLog is what a feed has told the node.
type copiedLog struct {
	// info has only the ID that the node expects, or nothing, until isDescribed is set.
	info         media.LogInfo
	isDescribed  bool
	describeTime timing.Time // The log has begun by then.
	// covered holds the positions that have had a record or were reported as unavailable.
	covered          media.RangeSet
	assumed          media.RangeSet // The latest gaps that were taken for unused numbers. A late group overrides them.
	dataTime         timing.Time    // When bytes of a group last arrived.
	backlogEnd       timing.Time    // Until when the backlog of the last pause may be arriving.
	headTime         timing.Time    // When the head last advanced.
	maxHeadInterval  time.Duration
	newestGroupBytes int // In the cache of the node.
	// lostObjectEnd follows the latest object that is known to be lost. The node may request it later.
	lostObjectEnd media.Position
	// hasUnusedNumbers is set once a gap between groups has been taken for numbers that the publisher did not use.
	hasUnusedNumbers bool
}

// isEmpty reports whether this feed has started the log, and has passed on no record.
func (l *copiedLog) isEmpty() bool { return l.isDescribed && len(l.covered) == 0 }

// gapMark says that the groups before endSequence had been overtaken at time. It is the zero value while there is no gap.
type gapMark struct {
	time        timing.Time
	endSequence uint64
}

// recordData is called when bytes of a group arrive.
func (f *feed) recordData() {
	l, now := &f.log, f.getTime()
	if pause := now - l.dataTime; pause > pauseDuration {
		l.backlogEnd = now + min(pause/2, gapTimeout) // That leaves a sparse track some time before its next frame.
	}
	l.dataTime = now
	f.session.recordInput()
}

func (f *feed) emitRecord(record media.Record) error {
	l, r, s := &f.log, &f.request, f.session
	l.covered.Add(record.Range)
	if record.Kind == media.RecordObject {
		if l.info.Head.IsBefore(record.Range.End) {
			if l.headTime != 0 {
				l.maxHeadInterval = max(l.maxHeadInterval, l.dataTime-l.headTime)
			}
			if record.Range.Start.Group != l.info.Head.Group {
				l.newestGroupBytes = 0
			}
			l.info.Head, l.headTime, l.newestGroupBytes = record.Range.End, l.dataTime, l.newestGroupBytes+record.GetCachedBytes()
		}
		if f.moveQuery != nil && s.config.RestartRun != nil && f.moveQuery.IsContradictedBy(&record) {
			s.config.RestartRun(f.track.Broadcast, f.publication.ID)
		}
		if s.config.OnObject != nil {
			s.config.OnObject()
		}
	}
	if l.info.HasEnded = l.info.HasEnded || record.Kind == media.RecordEnd; r.id == 0 || !r.pending.Overlaps(record.Range) {
		return s.neighbor.PushRecord(f.track, l.info.ID, record)
	}
	r.pending.Remove(record.Range)
	return s.neighbor.HandleRecord(r.id, record)
}

func (f *feed) emitObject(position media.Position, object *media.Object) {
	if !f.log.covered.Contains(position) {
		_ = f.emitRecord(media.MakeObjectRecord(position, object)) // It is valid.
	}
}

// emitEmpty states that empty has no objects. reason is media.EndFailed for the rest of an abandoned group, and otherwise 0.
func (f *feed) emitEmpty(empty media.Range, reason media.EndReason, isAssumed bool) {
	if !f.log.covered.Covers(empty) {
		_ = f.emitRecord(media.Record{Kind: media.RecordEmpty, Range: empty, Reason: reason, IsAssumed: isAssumed}) // It is valid.
	}
}

func (f *feed) emitEnd(start media.Position, reason media.EndReason, code transport.ErrorCode, isAssumed bool) {
	if !f.log.info.HasEnded {
		record := media.MakeEndRecord(start, reason, uint64(code))
		record.IsAssumed = isAssumed
		_ = f.emitRecord(record) // It is valid.
	}
}

// reportUnavailable gives up the positions of lost, with the flags of message.
func (f *feed) reportUnavailable(lost media.Range, message media.Unavailable) {
	if f.log.covered.Add(lost); message.HasObject {
		f.log.lostObjectEnd = lost.Start.GetNextIndex()
	}
	message.Subscription, message.Ranges = f.request.id, f.request.pending.Intersect(media.RangeSet{lost})
	if f.request.pending.Remove(lost); len(message.Ranges) > 0 {
		message.HasObject = message.Ranges[0].Start.GetNextIndex() == f.log.lostObjectEnd
		f.session.sendToNode(message)
	}
}

// getEndPosition returns the position after everything that the active subscription has begun to deliver.
func (f *feed) getEndPosition() media.Position {
	end := media.Position{Group: max(f.log.info.FirstGroup, max(f.active.endSequence, 1)-1)}
	if covered := f.log.covered; len(covered) > 0 && end.IsBefore(covered[len(covered)-1].End) {
		end = covered[len(covered)-1].End
	}
	if pending := f.request.pending; pending.IsUnbounded() && !f.active.isPlain() && end.IsBefore(pending[len(pending)-1].Start) {
		end = pending[len(pending)-1].Start // Another route has delivered the positions before it.
	}
	return end
}

// findGaps returns the positions before end that the active subscription owes and is not delivering.
func (f *feed) findGaps(end media.Position) media.RangeSet {
	u := f.active
	if len(u.served) == 0 || f.log.covered.Covers(media.Range{Start: u.served[0].Start, End: end}) {
		return nil
	}
	gaps := u.served.Subtract(f.log.covered)
	gaps.Remove(media.Range{Start: end, End: media.Infinity})
	for _, reader := range u.readers {
		gaps.Remove(makeGroupRange(reader.next.Group, reader.next.Group))
	}
	return gaps
}

// reviewGaps settles the gaps that have outlasted their timeout. A relay with delivery reports fills those of a verified log.
func (f *feed) reviewGaps() {
	u, now, timeout := f.active, f.getTime(), gapTimeout
	if u.report != nil && !f.log.info.IsUnverified {
		timeout = media.Retention
	}
	if u.isPlain() && u.isActive && !f.canFetch() && !u.servesRanges(f.request.pending) {
		f.reportUnserved()
	}
	if mark := u.gapMark; mark.time != 0 && now-mark.time >= timeout && u.err == nil && !f.awaitsThirdGroup() {
		f.settleGaps(media.Position{Group: mark.endSequence})
		u.gapMark = gapMark{}
	}
	newestGroup := media.Position{Group: max(u.endSequence, 1) - 1}
	if len(f.log.covered) > media.MaxRanges {
		f.settleGaps(newestGroup)
		f.log.covered = keepNewestRanges(f.log.covered)
	}
	if len(f.findGaps(newestGroup)) == 0 {
		u.gapMark = gapMark{}
	} else if u.gapMark.time == 0 {
		u.gapMark = gapMark{now, newestGroup.Group}
	}
}

func (u *upstream) isBehindPlainRelay() bool { return u.isPlain() && !u.feed.isFromPublisher() }

// awaitsThirdGroup reports whether the second group is still arriving. Only the number of the next shows whether the series is consecutive.
func (f *feed) awaitsThirdGroup() bool {
	return f.active.isBehindPlainRelay() && f.active.groupCount == 2 && f.getTime()-f.log.dataTime < gapTimeout
}

// hasConsecutiveGroupsAround reports whether two groups precede gap, or two with consecutive numbers follow it.
// A single group before it can be from a relay's cache of an earlier subscription.
func (u *upstream) hasConsecutiveGroupsAround(gap media.Range) bool {
	return gap.Start.Group > u.firstSequence+1 || u.sequences.Covers(makeGroupRange(gap.End.Group, gap.End.Group+1))
}

// settleGaps decides on the gaps before end. A gap is a loss if a relay may have dropped groups
// from a consecutive series. Otherwise the publisher is assumed to have skipped the numbers, or abandoned the group.
func (f *feed) settleGaps(end media.Position) {
	l, u := &f.log, f.active
	isBehindPlainRelay := u.isBehindPlainRelay()
	for _, gap := range f.findGaps(end) {
		if gap.Start.Index > 0 && l.info.IsUnverified && (!isBehindPlainRelay || u.err == nil || u.hasFIN()) {
			f.emitEmpty(media.Range{Start: gap.Start, End: gap.Start.GetNextGroup()}, media.EndFailed, true)
			gap.Start = gap.Start.GetNextGroup()
		}
		isLeading := gap.Start == u.served[0].Start
		interruptsSeries := !isLeading && !l.hasUnusedNumbers && (u.hasConsecutiveGroupsAround(gap) || gap.Start.Index > 0)
		switch {
		case gap.IsEmpty():
		case !l.info.IsUnverified:
			// A relay reports what it has lost, but not the groups that it has skipped for a client.
			f.reportUnavailable(gap, media.Unavailable{IsSkipped: f.session.config.Remote == RemoteRelay && (u.err == nil || u.hasFIN())})
		case isBehindPlainRelay && (interruptsSeries || isLeading && u.options.StartGroup > 0):
			f.reportUnavailable(gap, media.Unavailable{})
		default:
			l.hasUnusedNumbers = l.hasUnusedNumbers || !isLeading
			f.assumeUnused(gap)
		}
	}
}

// assumeUnused states that gap has no groups, unless one of them arrives later.
func (f *feed) assumeUnused(gap media.Range) {
	f.emitEmpty(gap, 0, true)
	f.log.assumed.Add(gap)
	f.log.assumed = keepNewestRanges(f.log.assumed)
}

// endLog ends the log after what has arrived, and closes the feed. If isTailUnknown is set, further objects may have existed.
func (f *feed) endLog(reason media.EndReason, code transport.ErrorCode, isTailUnknown bool) {
	for u := f.active; len(u.readers) > 0; {
		u.readers[0].cutGroup()
	}
	end := f.getEndPosition()
	hasCutFrame := f.active.cutFrameEnd == end.GetNextIndex()
	if f.settleGaps(end); (isTailUnknown || hasCutFrame) && end.Group < media.MaxNumber {
		tail := media.Range{Start: end, End: end.GetNextGroup()}
		f.reportUnavailable(tail, media.Unavailable{HasObject: hasCutFrame})
		end = tail.End
	}
	f.emitEnd(end, reason, code, true)
	f.reviewQueries()
	f.closeFeed()
}

// failLog passes on the refusal of the track, or its failure.
func (f *feed) failLog(code transport.ErrorCode) {
	if f.log.isDescribed {
		f.endLog(media.EndFailed, code, false)
		return
	}
	if f.refuseQueries(media.Refusal{Code: uint64(code)}); f.request.id != 0 {
		f.session.sendToNode(media.Reset{Subscription: f.request.id, Code: uint64(code)})
	}
	f.closeFeed()
}
