package mediasim

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

type violationKind string

const (
	violationSilentLoss       violationKind = "silent loss"
	violationUnmarkedRepeat   violationKind = "unmarked repeat"
	violationWrongPublication violationKind = "wrong publication"
	violationWrongOrder       violationKind = "wrong order"
	violationFalseError       violationKind = "false error"     // A result or a mark states something untrue.
	violationAvoidableError   violationKind = "avoidable error" // An error is true, but the schedule's faults do not justify it.
	violationEarlySkip        violationKind = "early skip"
	violationHang             violationKind = "hang"
	violationLeak             violationKind = "leak"
	violationPanic            violationKind = "panic"
)

type violation struct {
	kind   violationKind
	detail string
}

func (w *world) checkProperty(holds bool, kind violationKind, detail string) {
	if found := (violation{kind, detail}); !holds && !slices.Contains(w.report.violations, found) {
		w.traceEvent("VIOLATION %s: %s", kind, detail)
		w.report.violations = append(w.report.violations, found)
	}
}

// observation is what one viewer has reported of one log.
type observation struct {
	start                    media.Position // Infinity if no position is due.
	delivered, skipped, lost media.RangeSet
	copied                   media.RangeSet // Delivered in logs that an adapter has written.
	outcome                  media.Event    // The last EventResult since the last EventStart.
	startTime                timing.Time    // Of the last EventStart.
	lateSkipTime             timing.Time    // When it last skipped a group after the maximum latency.
	lastOutcome              media.Event    // The last EventResult.
	wasLatestAtStop          bool           // See viewer.isLatestAtStop. It is set at each EventResult.
	owesResult               bool           // It has had an object since the last EventResult.
	wasOvertaken             bool           // Another log has started before its result.
}

func (v *viewer) getObservation(l *writtenLog) *observation {
	o := v.observations[l.ID]
	if o == nil {
		if o = (&observation{start: media.Infinity}); l.startTime >= v.startTime {
			o.start = media.Position{}
		}
		v.observations[l.ID] = o
	}
	return o
}

// maxJoinDelay is the wait from which a viewer with OutlastsAnnouncement is due what was written meanwhile.
const maxJoinDelay = media.RetryInterval

// getJoinTime returns the time from which all that p writes is due, or timing.Infinity if only the stated start counts.
func (v *viewer) getJoinTime(p *publisher) timing.Time {
	index := slices.IndexFunc(v.announcements, func(a announcement) bool { return a.publisher == p })
	if index < 0 || !v.config.OutlastsAnnouncement || p.isForeign || v.world.class.dialect != dialectRecords || slices.Contains(v.unresolved, p) {
		return timing.Infinity
	}
	return v.announcements[index].startTime + maxJoinDelay
}

// applyWaitForAnswer makes the start no later than the group that was the newest at getJoinTime.
func (v *viewer) applyWaitForAnswer(l *writtenLog, o *observation) {
	joinTime := v.getJoinTime(l.publisher)
	if index := slices.IndexFunc(l.objects, func(written writtenObject) bool { return written.time > joinTime }); index >= 0 {
		if start := l.objects[max(index-1, 0)].position.GetGroupStart(); start.IsBefore(o.start) {
			o.start = start
		}
	}
}

// listLacked returns the due objects that were written up to dueTime, and were neither delivered nor skipped.
func (o *observation) listLacked(l *writtenLog, dueTime timing.Time) (lacked []writtenObject) {
	for _, written := range l.objects {
		isDue := written.time <= dueTime && !written.position.IsBefore(o.start)
		if isDue && !o.delivered.Contains(written.position) && !o.skipped.Contains(written.position) {
			lacked = append(lacked, written)
		}
	}
	return lacked
}

func (v *viewer) checkEvent(event media.Event) {
	w := v.world
	if w.trace != nil {
		w.traceEvent("%s event %d: publication %d log %d %v %v reason %d", v.name, event.Kind, event.Publication.ID, event.Log, event.Range,
			event.Result, event.Reason)
	}
	wasAnnounced := slices.ContainsFunc(v.announcements, func(a announcement) bool { return a.Publication == event.Publication })
	w.checkProperty(wasAnnounced, violationWrongPublication, "an event has a publication that was not announced")
	if event.Kind == media.EventRefusal && event.Code == overloadCode && w.class.hasRefusals {
		if v.currentLog == event.Log {
			v.currentLog = 0
		}
		return
	}
	if event.Kind == media.EventRefusal { // An adapter reports a failed track thus.
		w.checkProperty(event.Code == failureCode, violationFalseError, "nobody has refused the track")
		event.Log, v.currentLog = 0, 0
	}
	if event.Log == 0 {
		v.checkUnresolved(w.findPublication(event.Publication), event.Result)
		return
	}
	l := w.findLog(event.Log)
	if l == nil {
		v.checkCopyEvent(event)
		return
	}
	o := v.getObservation(l)
	w.checkProperty(w.findPublication(event.Publication).publisher == l.publisher, violationWrongPublication, "a log is another publisher's")
	switch event.Kind {
	case media.EventStart:
		continuesCopy := o.startTime == 0 && v.hasReadCopy
		v.lastStartedLog = l.ID
		for _, other := range w.logs {
			if earlier := v.getObservation(other); other != l && earlier.outcome.Reason == 0 {
				earlier.wasOvertaken = true
			}
		}
		if v.currentLog, o.outcome, o.startTime = l.ID, (media.Event{}), w.now; o.start == media.Infinity || continuesCopy {
			o.start = event.Range.Start
			v.applyWaitForAnswer(l, o)
		}
	case media.EventEmpty:
		o.lost.Remove(event.Range)
	case media.EventObject:
		o.lost.Remove(event.Range) // A log that is announced again can recover its last range.
		v.checkObject(l, o, event)
		o.owesResult = true
	case media.EventSkip:
		v.checkSkip(l, o, event)
	case media.EventLoss:
		o.wasOvertaken = o.wasOvertaken || v.lastStartedLog != l.ID
		if o.lost.Add(event.Range); o.startTime == 0 && event.Range.Start.IsBefore(o.start) { // A muted cursor has no EventStart.
			o.start = event.Range.Start
		}
	case media.EventResult:
		if o.outcome, o.lastOutcome, o.owesResult = event, event, false; v.currentLog == l.ID {
			v.currentLog = 0
		}
		o.wasLatestAtStop = v.isLatestAtStop(l, o)
		v.checkResult(l, o)
	}
}

// checkUnresolved checks the result that a publication has not answered. Only its origin's process knows that it had no log.
func (v *viewer) checkUnresolved(p *publication, result media.Result) {
	w := v.world
	v.unresolved = append(v.unresolved, p.publisher)
	if w.report.counts["viewer "+result.String()]++; !w.class.losesCopies {
		w.report.counts["errors after an origin's exit"]++
		w.checkProperty(p.endpoint.process.hasExited, violationAvoidableError, "a publication has not answered")
	}
}

func (v *viewer) checkObject(l *writtenLog, o *observation, event media.Event) {
	w, position := v.world, event.Range.Start
	w.report.counts["objects"]++
	if w.class.dialect != dialectRecords {
		_, original := w.findOriginal(event.Object)
		event.Object = original.object
		w.checkProperty(event.MayBeRepeated || !o.copied.Contains(position), violationUnmarkedRepeat, "an object of a copy is repeated")
	}
	index, isFound := l.findObject(position)
	w.checkProperty(isFound && l.objects[index].object == event.Object, violationWrongPublication, "an object is not the one at its position")
	w.checkProperty(v.currentLog == l.ID, violationWrongOrder, "the objects of two logs interleave")
	followsPrevious := position.Index == 0 || o.delivered.Contains(media.Position{Group: position.Group, Index: position.Index - 1})
	w.checkProperty(followsPrevious, violationWrongOrder, "a group has a gap")
	isRepeated := o.delivered.Contains(position)
	w.checkProperty(event.IsRepeated || !isRepeated, violationUnmarkedRepeat, "an object of one log is repeated")
	w.checkProperty(!event.IsRepeated || isRepeated && v.config.ReplaysOpenGroups, violationFalseError, "a new object is marked as repeated")
	w.checkProperty(!isRepeated || v.startCount > 1, violationUnmarkedRepeat, "an object is repeated without a restart")
	for id, other := range v.observations {
		isCopy := id != l.ID && w.findLog(id).publisher == l.publisher && other.delivered.Contains(position)
		w.checkProperty(event.MayBeRepeated || !isCopy, violationUnmarkedRepeat, "an object of another log is repeated")
	}
	o.delivered.Add(event.Range)
}

func (v *viewer) checkSkip(l *writtenLog, o *observation, event media.Event) {
	w, skipped, maxLatency := v.world, event.Range, v.config.Preferences.MaxLatency
	isContinued := o.skipped.Overlaps(media.Range{Start: skipped.Start.GetGroupStart(), End: skipped.Start})
	o.skipped.Add(skipped)
	w.checkProperty(v.path.bytesPerSecond > 0 || v.handlerDelay > 0, violationSilentLoss, "a viewer that is not slow skips a group")
	w.checkProperty(!v.config.KeepsOrderedLogs || !l.Properties.IsOrdered, violationSilentLoss, "a group of an ordered log is skipped")
	first, isFound := l.findObject(skipped.Start.GetGroupStart())
	if !isFound || w.now-l.objects[first].time >= maxLatency {
		o.lateSkipTime = w.now
	}
	if isContinued { // The group was given up earlier.
		skipped.Start = skipped.Start.GetNextGroup()
	}
	leaveTime := l.endTime // From then on the log can have a successor.
	for _, a := range v.announcements {
		if a.Publication == event.Publication {
			leaveTime = min(leaveTime, a.endTime)
		}
	}
	hasDelayedSuccessor := leaveTime <= w.now && (o.lateSkipTime == w.now || w.now-leaveTime >= media.MaxSuccessorDelay)
	for index, _ := l.findObject(skipped.Start); index < len(l.objects) && skipped.Contains(l.objects[index].position); index++ {
		w.report.counts["skipped objects"]++
		groupStart, _ := l.findObject(l.objects[index].position.GetGroupStart())
		isLate := maxLatency > 0 && (hasDelayedSuccessor || w.now-l.objects[groupStart].time >= maxLatency)
		w.checkProperty(isLate, violationEarlySkip, "a group is skipped within the maximum latency")
	}
}

func (v *viewer) checkResult(l *writtenLog, o *observation) {
	w, result := v.world, o.outcome.Result
	w.report.counts["viewer "+result.String()]++
	lacked := o.listLacked(l, timing.Infinity)
	isEndStated := o.outcome.Reason != 0 && w.class.dialect != dialectReport // The previous release takes a move for a departure.
	w.checkProperty(!isEndStated || o.outcome.Reason == l.reason, violationFalseError, "a result has the wrong reason")
	switch result {
	case media.ResultComplete:
		w.checkProperty(len(o.lost) == 0 && (o.outcome.Reason == 0 || lacked == nil), violationSilentLoss, "a complete log lacks an object")
	case media.ResultUnverified:
		w.checkProperty(l.IsUnverified || w.class.dialect != dialectRecords, violationFalseError, "a verified log is unverified")
	default:
		isTrue := result == media.ResultUnknown || lacked != nil || o.start == media.Infinity
		w.checkProperty(isTrue, violationFalseError, "nothing is missing")
		v.classifyError(l, o, lacked)
	}
}

// classifyError counts an error by its cause. If the schedule has lost no copy, only the documented limits excuse it.
func (v *viewer) classifyError(l *writtenLog, o *observation, lacked []writtenObject) {
	w := v.world
	var absence timing.Time // The longest time without an announcement of the log.
	previousEnd := max(l.startTime, v.startTime)
	for _, a := range v.announcements {
		if a.publisher == l.publisher {
			absence, previousEnd = max(absence, a.startTime-previousEnd), a.endTime
		}
	}
	isSlow := v.path.bytesPerSecond > 0 || v.handlerDelay > 0
	isExpired := lacked == nil || w.now-lacked[0].time >= media.Retention
	switch {
	case w.class.losesCopies:
	case isExpired && (absence >= media.Retention-2*faultWindow || isSlow):
		w.report.counts["errors past retention"]++
	case o.wasOvertaken || v.lastStartedLog != l.ID:
		w.report.counts["errors behind a successor"]++
		w.checkProperty(isSlow || !w.class.runsSubscribe, violationAvoidableError, "a call has an error behind a successor, although a copy exists")
	case w.findPublication(o.outcome.Publication).isCutOff:
		w.report.counts["errors after a cut during a drain"]++
	case w.hasUnpropagatedMove(l.publisher):
		w.report.counts["errors after an unpropagated move"]++
	default:
		w.checkProperty(false, violationAvoidableError, "a viewer has an error, although a copy exists")
	}
}

// hasUnpropagatedMove reports whether a publisher has moved to a publication of which no other running relay has heard.
func (w *world) hasUnpropagatedMove(mover *publisher) bool {
	own := slices.DeleteFunc(slices.Clone(w.publications), func(p *publication) bool { return p.publisher != mover })
	return len(own) > 1 && !slices.ContainsFunc(own[len(own)-1].listedAt, func(p *process) bool { return !p.hasExited })
}

// checkFinalResults requires each object that was written while its log was announced, or an error.
// Of the logs that a viewer never started, that applies to a publisher's last, and to those that lasted beyond getJoinTime.
func (v *viewer) checkFinalResults() {
	w := v.world
	var finished []*publisher // The viewer has had the end of their track, or a result other than complete.
	for _, l := range w.logs {
		o := v.getObservation(l)
		if o.outcome.Reason == media.EndCompleted || o.outcome.Reason == media.EndFailed || o.outcome.Result > media.ResultComplete {
			finished = append(finished, l.publisher)
		}
		dueTime, lastSelectionTime := timing.Never, l.endTime
		outlastsJoin := l.endTime > v.getJoinTime(l.publisher)
		if v.applyWaitForAnswer(l, o); l.reason == media.EndStopped && l != l.publisher.log && !outlastsJoin { // It can have lost its last subscriber before a query arrived.
			lastSelectionTime = max(min(l.endTime, o.startTime), v.getObservation(l.publisher.log).startTime)
		}
		for index, a := range v.announcements {
			if a.publisher == l.publisher && a.startTime <= lastSelectionTime && a.endTime >= l.startTime {
				isLast := index+1 == v.announcementCount
				if dueTime = a.endTime; isLast && v.config.OutlastsAnnouncement && o.startTime > 0 {
					dueTime = w.now
				}
			}
		}
		if dueTime == timing.Never || slices.Contains(v.unresolved, l.publisher) {
			continue
		}
		lacked := o.listLacked(l, dueTime)
		isWhole := lacked == nil
		if !isWhole {
			w.traceEvent("%s lacks %d objects of log %d, from %v to %v, with the result %v; it has had %v",
				v.name, len(lacked), l.ID, lacked[0].position, lacked[len(lacked)-1].position, o.outcome.Result, o.delivered)
		}
		switch {
		case o.outcome.Result == media.ResultUnverified && !l.IsUnverified:
			w.checkProperty(isWhole, violationSilentLoss, "an unverified result hides a loss between endpoints that state the facts")
		case o.outcome.Result == media.ResultComplete:
			w.checkProperty(isWhole, violationSilentLoss, "an object from before the end of the announcement is lacking")
			isEndDue := l.endTime <= dueTime && l.reason != media.EndStopped
			w.checkProperty(o.outcome.Reason != 0 || !isEndDue, violationSilentLoss, "the end of the log is lacking")
		case o.outcome.Result == media.ResultPending && (l == l.publisher.log || outlastsJoin) && !slices.Contains(finished, l.publisher):
			w.checkProperty(isWhole, violationSilentLoss, "an announced log has no result")
		}
	}
}

func (w *world) checkWriterResult(l *writtenLog) {
	w.traceEvent("%s has result %v for log %d", l.publisher.name, l.result, l.ID)
	w.report.counts["writer "+l.result.String()]++
	w.checkProperty(l.result != media.ResultUnknown || w.class.losesCopies, violationAvoidableError, "no origin has acknowledged a log")
}
