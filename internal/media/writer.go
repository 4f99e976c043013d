package media

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// ErrLogEnded is the error for a write after Writer.End.
var ErrLogEnded = errors.New("the log has ended")

// WriterConfig configures a Writer.
type WriterConfig struct {
	Header LogHeader
	// OnChange is called when HasDemand, GetPreferences, GetResult or IsResultFinal has a new result, or GetUnsentBytes a lower one.
	OnChange func()
	// CanRefetch keeps readers of a live or completed log waiting for evicted positions, and those before Header.FirstGroup. OnChange is called
	// while ListMissingRanges has any. The caller then writes them again, or calls ReportMissing.
	CanRefetch bool
	// IsEnding, if it is set, reports that the last objects may be in flight to the caller. A query for the head then waits for End.
	IsEnding func() bool
	// Records are written before the Demand is answered, so the answer's head follows them.
	Records []Record
}

// Writer creates the records of one log. It never waits: the node's limits evict the oldest records.
type Writer struct {
	source     *Source
	replica    *replica
	onChange   func()
	isEnding   func() bool
	canRefetch bool
	next       Position // Follows all written positions.
	tail       logTail
	// previousEndTime is when the log of LogHeader.Previous ended.
	previousEndTime timing.Time
	seriesIDs       []LogID // See endedLog.

	hasDemand     bool
	hadReaders    bool        // At the last review.
	demandEnd     timing.Time // Until when it has demand without readers.
	isInterrupted bool        // It has lost its subscriber together with the session.
	preferences   Preferences

	unsent      RangeSet // Stored positions that no reader has taken, and that one may still take.
	unsentBytes int
	discarded   RangeSet // Objects that were evicted before any reader took them.

	offeredTo, acknowledgedBy []*Session
	offerTime, progressTime   timing.Time
	hasLostObject             bool
	result                    Result // Without regard to displacement.
	displacement              displacement
	notices                   []takeoverNotice
	revokedNoticeIDs          []uint64 // The latest.
	isReleased                bool     // The node has dropped the log.

	// resumptionTime is when the ended log last got another origin or session, or 0.
	resumptionTime timing.Time
	sentAfterEnd   RangeSet
	// moveEnd is until when viewers may resume the log at its latest origin or session, or 0 if it has had no other.
	moveEnd timing.Time
}

// AppendObject adds object to the open group, or starts the next group with it. It fails after End, and above MaxObjectBytes.
func (w *Writer) AppendObject(object *Object) error {
	return w.WriteRecord(MakeObjectRecord(w.next, object))
}

// FinishGroup completes the group of AppendObject, if one is open.
func (w *Writer) FinishGroup() {
	if w.next.Index > 0 && !w.replica.hasEnded() {
		w.storeRecord(MakeEmptyRecord(w.next, w.next.GetNextGroup()))
	}
}

// WriteRecord adds a RecordObject or a RecordEmpty at any position. It ignores positions that are stored.
func (w *Writer) WriteRecord(record Record) error {
	if w.replica.hasEnded() && (!w.CanRefetch() || w.replica.end.Range.Start.IsBefore(record.Range.End)) {
		return ErrLogEnded
	}
	if record.Kind == RecordEnd {
		return errors.New("record is a RecordEnd, which only End writes")
	}
	if err := validateRecord(record); err != nil {
		return err
	}
	w.storeRecord(record)
	return nil
}

func (w *Writer) storeRecord(record Record) {
	w.next = getLater(w.next, record.Range.End)
	if existing := w.replica.findEntry(record.Range.Start); existing == nil || existing.IsAssumed {
		w.tail.addRecord(record)
		w.unsent.Add(record.Range)
		w.unsentBytes += record.Object.GetBacklogBytes()
	}
	w.replica.storeRecord(record)
}

// GetBacklogBytes returns the part of o in Writer.GetUnsentBytes. It is 0 only for a nil o, because empty objects fill a cache too.
func (o *Object) GetBacklogBytes() int {
	if o == nil {
		return 0
	}
	return max(len(o.Payload), 1)
}

// End ends the log after its last written position. Earlier positions without a record are lost.
// EndCompleted first completes the group of AppendObject. Further calls have no effect.
func (w *Writer) End(reason EndReason, code uint64) {
	r := w.replica
	if r.hasEnded() {
		return
	}
	if reason == EndCompleted {
		w.FinishGroup()
	}
	w.source.recordEndedLog(r, reason)
	r.storeRecord(MakeEndRecord(w.next, reason, code))
	r.evicted = r.subtractKnown(RangeSet{allPositions})
	w.offeredTo, w.progressTime = nil, r.node.now
	w.recordFinalReaders()
}

// HasDemand reports whether the log has a subscriber, or may soon have one again. Otherwise the caller ends it with EndStopped.
func (w *Writer) HasDemand() bool { return w.hasDemand }

// GetPreferences returns the combined preferences of all viewers, with the highest priority.
func (w *Writer) GetPreferences() Preferences { return w.preferences }

// GetUnsentBytes returns the payload bytes of the cached objects that no subscriber has taken yet.
func (w *Writer) GetUnsentBytes() int { return w.unsentBytes }

// GetResult returns ResultPending until the log has ended and its origins have acknowledged it, or SettleTimeout has passed without
// progress, which gives ResultUnknown. ResultMissing means that a limit dropped an object, or that it followed a takeover.
func (w *Writer) GetResult() Result {
	if w.result != ResultPending && w.isWithheld() {
		return ResultMissing
	}
	return w.result
}

// IsResultFinal is false while GetResult is pending, or would improve if the publication were announced again.
func (w *Writer) IsResultFinal() bool {
	return w.result != ResultPending && (!w.isWithheld() || w.isReleased)
}

func (w *Writer) handleRelease() {
	w.source.writers, w.isReleased = removeElement(w.source.writers, w), true
	if w.isWithheld() {
		callIfSet(w.onChange)
	}
}

// CanRefetch reports whether WriterConfig.CanRefetch applies. That ends with the source, or with any other end than a completion.
func (w *Writer) CanRefetch() bool {
	return w.canRefetch && (!w.replica.hasEnded() || w.replica.end.Reason == EndCompleted && !w.source.isClosed)
}

// ListEvictedRanges returns the positions that have no record here, and will get none unless they are written again.
func (w *Writer) ListEvictedRanges() RangeSet { return w.replica.subtractKnown(w.replica.evicted) }

// ListMissingRanges returns the part of those that readers wait for.
func (w *Writer) ListMissingRanges() (missing RangeSet) {
	evicted := w.ListEvictedRanges()
	for _, d := range w.replica.readers {
		missing.Add(d.pending.Intersect(evicted)...)
	}
	return missing
}

// ReportMissing tells the readers that the evicted positions of lost cannot be written again.
func (w *Writer) ReportMissing(lost Range) {
	if !lost.IsEmpty() {
		w.replica.reportLoss(w.ListEvictedRanges().Intersect(RangeSet{lost}))
	}
}

// awaitsEnd is false for a nil w.
func (w *Writer) awaitsEnd() bool {
	return w != nil && w.isEnding != nil && !w.replica.hasEnded() && w.isEnding()
}

func (w *Writer) expectSubscriber() {
	w.demandEnd = w.replica.node.now + announcementLinger
	w.replica.track.requestReview()
}

func (w *Writer) handleNewPublication() {
	w.moveEnd = w.replica.node.now + Retention
	if w.replica.publications, w.offeredTo = w.source.publications, nil; w.replica.hasEnded() {
		w.resumptionTime = w.replica.node.now
	}
	w.replica.track.requestReview()
	if w.hasDemand {
		w.expectSubscriber()
	}
}

// handleDelivery is called for each record that a reader takes.
func (w *Writer) handleDelivery(record Record) {
	if w.removeUnsent(record); w.replica.hasEnded() && !w.sentAfterEnd.Contains(record.Range.Start) {
		w.sentAfterEnd.Add(record.Range)
		w.sentAfterEnd.limitByMerging(MaxRanges)
		w.progressTime = w.replica.node.now
	}
}

// removeUnsent reports whether record was an unsent object. It is no longer unsent afterwards.
func (w *Writer) removeUnsent(record Record) bool {
	wasUnsent := record.Kind == RecordObject && w.unsent.Overlaps(record.Range)
	if w.unsent.Remove(record.Range); wasUnsent {
		w.unsentBytes -= record.Object.GetBacklogBytes()
		callIfSet(w.onChange)
	}
	return wasUnsent
}

func (w *Writer) handleEviction(record Record) {
	if w.removeUnsent(record) {
		w.discarded.Add(record.Range)
		w.discarded.limitByMerging(MaxRanges)
		w.hasLostObject = w.hasLostObject || w.isInterrupted
	}
}

// handleLoss is called with ranges that a subscriber has requested in vain.
func (w *Writer) handleLoss(lost RangeSet) {
	w.hasLostObject = w.hasLostObject || len(lost.Intersect(w.discarded)) > 0 || w.isLostInMove(lost)
}

// isLostInMove reports whether the next origin lacks records that a limit has evicted. The previous one may have
// taken them, but its viewers give them up with this answer. See hasLostOrderedRecord for an ordered log.
func (w *Writer) isLostInMove(lost RangeSet) bool {
	r := w.replica
	trimmed := Range{Position{Group: r.header.FirstGroup}, r.trimmedEnd}
	return r.node.now < w.moveEnd && r.node.now-r.trimTime < Retention && !r.header.Properties.IsOrdered && !trimmed.IsEmpty() && lost.Overlaps(trimmed)
}

// hasLostOrderedRecord reports whether a reader that skips nothing has requested an evicted record of an ordered log.
func (w *Writer) hasLostOrderedRecord() bool {
	r := w.replica
	return r.header.Properties.IsOrdered && slices.ContainsFunc(r.readers, func(d *reader) bool {
		return d.preferences.MaxLatency == 0 && d.pending.Intersect(w.ListEvictedRanges()).Overlaps(Range{Position{Group: r.header.FirstGroup}, w.next})
	})
}

func (w *Writer) handleAcknowledgement(origin *Session, message Acknowledgement) {
	if w.replica.hasEnded() && w.result == ResultPending && !slices.Contains(w.acknowledgedBy, origin) {
		w.acknowledgedBy = append(w.acknowledgedBy, origin)
		w.hasLostObject = w.hasLostObject || message.HasEvicted
		w.replica.track.requestReview()
	}
}

func (w *Writer) reviewState() {
	r := w.replica
	if !w.CanRefetch() {
		w.hasLostObject = w.hasLostObject || w.hasLostOrderedRecord()
		r.reportLoss(r.evicted)
	} else if len(w.ListMissingRanges()) > 0 {
		callIfSet(w.onChange)
	}
	hadDemand, preferences, result := w.hasDemand, w.preferences, w.result
	for _, d := range r.readers {
		if w.resumptionTime == 0 {
			w.progressTime = max(w.progressTime, d.progressTime)
		}
	}
	w.reviewDisplacement()
	if len(r.readers) > 0 {
		w.preferences, w.isInterrupted = r.combinePreferences(), false
		w.forgetUnrequested()
	}
	if !r.hasEnded() {
		w.reviewDemand()
	}
	w.offerLog()
	if w.result == ResultPending {
		r.useTime, w.result = r.node.now, w.computeResult()
	}
	if hadDemand != w.hasDemand || preferences != w.preferences || result != w.result {
		callIfSet(w.onChange)
	}
}

func (w *Writer) reviewDemand() {
	r := w.replica
	hasReaders := len(r.readers) > 0
	if w.hadReaders && !hasReaders {
		w.demandEnd = r.node.now + idleLinger
	}
	w.hadReaders = hasReaders
	w.hasDemand = hasReaders || !r.track.isDue(max(w.demandEnd, r.departure.lingerEnd))
}

// forgetUnrequested removes from unsent what the readers have skipped or started after.
func (w *Writer) forgetUnrequested() {
	unrequested := slices.Clone(w.unsent)
	for _, d := range w.replica.readers {
		unrequested.Remove(d.pending...)
	}
	for _, rest := range unrequested.Intersect(w.replica.stored) {
		for !rest.IsEmpty() {
			record := w.replica.findEntry(rest.Start).Record
			w.removeUnsent(record)
			rest.Start = record.Range.End
		}
	}
}

// offerLog describes the log to each origin: when it starts, gets a publication and ends.
func (w *Writer) offerLog() {
	r := w.replica
	if r.hasEnded() && w.result == ResultPending && r.node.now-w.offerTime >= RetryInterval {
		w.offeredTo = slices.Clone(w.acknowledgedBy) // An origin keeps one offer, which another session may have replaced.
	}
	for _, origin := range w.source.origins {
		if slices.Contains(w.offeredTo, origin) {
			continue
		}
		message := Offer{Track: r.track.key, Log: r.describeLog()}
		if message.Ranges.Add(r.end.Range); r.hasEnded() {
			message.Ranges.Add(r.stored[max(len(r.stored)-MaxRanges+1, 0):]...)
		}
		w.offeredTo, w.offerTime, r.useTime = append(w.offeredTo, origin), r.node.now, r.node.now
		origin.sendMessage(message)
	}
}

func (w *Writer) computeResult() Result {
	r, origins := w.replica, w.source.origins
	if !r.hasEnded() {
		return ResultPending
	}
	isHandedOver := len(origins) == 0 || slices.Contains(w.acknowledgedBy, origins[len(origins)-1])
	awaitsOrigin := slices.ContainsFunc(origins, func(s *Session) bool { return !s.isClosed && !slices.Contains(w.acknowledgedBy, s) })
	switch {
	case (!isHandedOver || awaitsOrigin) && !r.track.isDue(w.getSettleTime()):
		return ResultPending
	case w.hasLostObject:
		return ResultMissing
	case !isHandedOver:
		return ResultUnknown
	}
	return ResultComplete
}

// getSettleTime returns when the writer gives up. A later session may fail like the one before it, and
// receive the same records in vain. So unless it takes others, it postpones that only while it is open.
func (w *Writer) getSettleTime() timing.Time {
	settleTime := w.progressTime + SettleTimeout
	for _, d := range w.replica.readers {
		settleTime = max(settleTime, d.progressTime+SettleTimeout)
	}
	if origins := w.source.origins; !origins[len(origins)-1].isClosed {
		settleTime = max(settleTime, w.resumptionTime+maxAcknowledgementDelay)
	}
	return settleTime
}
