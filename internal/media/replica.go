package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// allPositions is the range of a whole log.
var allPositions = Range{End: Infinity}

// replica is a node's part of one log.
type replica struct {
	cache
	supply
	noticeMerger
	node   *Node
	track  *track
	tenant string

	header        LogHeader
	publications  []Publication // As the writer has stated them. Nil until a LogInfo has arrived. The elements never change.
	alternative   Publication   // One of them that may be newer than the last, or the zero value if the writer has stated their order.
	moveTime      timing.Time   // When the last of them changed.
	head          Position
	end           Record      // The RecordEnd, or the zero value.
	startTime     timing.Time // No earlier than the true time, like endTime.
	endTime       timing.Time // Infinity until the log is known to have ended.
	isStopped     bool        // It is known to have ended with EndStopped.
	answerTime    timing.Time // When the upstream last stated the head.
	useTime       timing.Time
	evicted       RangeSet    // Positions that were stored here. It may include others.
	capacityBytes int         // The limit that last caused an eviction.
	trimmedEnd    Position    // Follows all positions that a limit has evicted.
	trimTime      timing.Time // When a limit last did so.
	pinnedBytes   int         // Its part of Node.pinnedBytes. While it is not 0, nothing is evicted.
	stateBytes    int         // Its part of Statistics.StateBytes.
	// reportTime is when the progress of its readers was last reported upstream.
	reportTime timing.Time
	// requestDeadline is until when a neighbor that has been told of the ended log may subscribe. The next reader resets it.
	requestDeadline timing.Time

	isShared bool // Its latest upstream has SessionConfig.SharesPayloads.

	readers   []*reader
	departure departure
	writer    *Writer // Nil unless the log is written here.
	offer     *offer  // Nil unless this is the origin of an ended log.
}

// departure is what the readers that have left mean for the writer. See Cancel.
type departure struct {
	lingerEnd     timing.Time
	isInterrupted bool
	isDisplaced   bool
	head          Position
}

// makeInterruption returns the departure of a reader that may resume elsewhere.
func (n *Node) makeInterruption() departure {
	return departure{lingerEnd: n.now + Retention, isInterrupted: true}
}

func newReplica(t *track, log LogID) *replica {
	r := &replica{node: t.node, track: t, header: LogHeader{ID: log}}
	r.startTime, r.endTime, r.answerTime, r.departure.lingerEnd = timing.Infinity, timing.Infinity, timing.Never, timing.Never
	r.arrivalTime, r.capacityBytes, r.reportTime = t.node.now, t.node.config.MaxLogBytes, timing.Never
	if t.node.config.GetTenant != nil {
		r.tenant = t.node.config.GetTenant(t.key.Broadcast)
	}
	t.node.statistics.LogCount++
	return r
}

func (r *replica) hasEnded() bool     { return r.endTime != timing.Infinity }
func (r *replica) hasEndRecord() bool { return r.end.Kind == RecordEnd }

func (r *replica) describeLog() LogInfo {
	info := LogInfo{LogHeader: r.header, Publications: r.publications, Head: r.head, Age: r.node.now - r.startTime}
	if info.IsOrderAssumed = r.alternative.ID != 0; r.hasEnded() {
		info.HasEnded, info.IsStopped, info.EndAge = true, r.isStopped, r.node.now-r.endTime
	}
	return info
}

// mergeInfo adds what info says. Descriptions can arrive in any order, and each has aged in transit.
func (r *replica) mergeInfo(info LogInfo) {
	if r.publications == nil || r.header.IsPartial && !info.IsPartial {
		r.header = info.LogHeader
		// Of the properties, version 0.3 passes on only this mark. Any version behind it describes the log as partial.
		r.header.Properties.IsOrdered = info.Properties.IsOrdered || info.IsPartial && info.ID.IsOrdered()
	}
	r.header.FirstGroup = min(r.header.FirstGroup, info.FirstGroup)
	r.startTime = min(r.startTime, r.node.now-info.Age)
	r.head = getLater(r.head, info.Head)
	hasMoved := r.mergeLocation(info)
	if r.end.IsAssumed && (hasMoved || r.end.Range.Start.IsBefore(r.head) || !info.HasEnded && !info.IsUnverified) {
		r.revokeAssumedEnd()
	}
	if info.HasEnded {
		r.endTime, r.isStopped = min(r.endTime, r.node.now-info.EndAge), r.isStopped || info.IsStopped
	}
}

func (r *replica) revokeAssumedEnd() {
	r.revokeAssumption(r.end.Range)
	r.end, r.endTime, r.isStopped = Record{}, timing.Infinity, false
}

// storeRecord merges a valid record into the cache, and reports whether any of it was new.
func (r *replica) storeRecord(record Record) (isNew bool) {
	switch {
	case record.Kind == RecordEnd:
		isNew = r.storeEnd(record)
	case record.Kind == RecordEmpty:
		isNew = r.storeEmpty(record)
	case !r.end.Range.Contains(record.Range.Start):
		isNew = r.storeObject(record)
	case r.end.IsAssumed && !r.header.IsUnverified: // An adapter has taken a move of the publisher for its departure.
		r.revokeAssumedEnd()
		isNew = r.storeObject(record)
	}
	if isNew {
		r.arrivalTime = r.node.now
		if r.pinnedBytes > 0 {
			r.pinIfPossible()
		}
		r.trimCache(r.getMaxBytes())
		r.limitFragments()
		for _, d := range r.readers {
			d.wakeOwner()
		}
	}
	return isNew
}

func (r *replica) storeEnd(record Record) (isNew bool) {
	if r.hasEndRecord() {
		return false
	}
	if record.IsAssumed && record.Range.Start.IsBefore(r.head) { // Its adapter has not had the newest group, which can be longer.
		record.Range.Start = r.head.GetNextGroup()
	}
	if len(r.stored) > 0 {
		record.Range.Start = getLater(record.Range.Start, r.stored[len(r.stored)-1].End)
	}
	r.end, r.endTime, r.isStopped = record, min(r.endTime, r.node.now), record.Reason == EndStopped
	r.track.requestReview()
	return true
}

func (r *replica) storeEmpty(record Record) (isNew bool) {
	end := record.Range.End
	for _, record.Range = range r.subtractKnown(RangeSet{record.Range}) {
		if next := r.findEntry(record.Range.End); record.IsAssumed && record.Range.End != end && next != nil && next.Kind == RecordObject {
			record.Range.End = record.Range.End.GetGroupStart() // The object that revokes it has overtaken it.
		}
		if !record.Range.IsEmpty() {
			r.addRecord(record)
			isNew = true
		}
	}
	return isNew
}

func (r *replica) storeObject(record Record) (isNew bool) {
	position := record.Range.Start
	group := Range{position.GetGroupStart(), position.GetNextGroup()}
	if existing := r.findEntry(position); existing != nil {
		if !existing.IsAssumed {
			return false
		}
		assumed := r.removeRecord(position)
		r.revokeAssumption(group)
		for _, assumed.Range = range (RangeSet{assumed.Range}).Subtract(RangeSet{group}) {
			r.addRecord(assumed)
		}
	}
	r.head = getLater(r.head, record.Range.End)
	r.addRecord(record)
	return true
}

// revokeAssumption makes the readers that took an assumed record for revoked wait for those positions again.
func (r *replica) revokeAssumption(revoked Range) {
	for _, d := range r.readers {
		d.pending.Add(d.assumed.Intersect(RangeSet{revoked})...)
		d.assumed.Remove(revoked)
	}
	r.track.requestReview()
}

func (r *replica) addRecord(record Record) {
	previousBytes := r.byteCount
	r.insertRecord(record, r.node.now)
	r.addCachedBytes(r.byteCount - previousBytes)
	r.evicted.Remove(record.Range)
	if r.offer != nil {
		r.handleOfferedRecord(record)
	}
}

func (r *replica) removeRecord(position Position) Record {
	previousBytes := r.byteCount
	record := r.removeEntry(position)
	r.addCachedBytes(r.byteCount - previousBytes)
	return record
}

func (r *replica) addCachedBytes(byteCount int) {
	if r.node.statistics.CachedBytes += byteCount; r.isShared {
		r.node.statistics.SharedBytes += byteCount
	}
}

func (r *replica) setShared(isShared bool) {
	if s := &r.node.statistics; isShared && !r.isShared {
		s.SharedLogCount, s.SharedBytes = s.SharedLogCount+1, s.SharedBytes+r.byteCount
	} else if !isShared && r.isShared {
		s.SharedLogCount, s.SharedBytes = s.SharedLogCount-1, s.SharedBytes-r.byteCount
	}
	r.isShared = isShared
}

// subtractKnown returns the positions of ranges for which the replica has no record.
func (r *replica) subtractKnown(ranges RangeSet) RangeSet {
	unknown := ranges.Subtract(r.stored)
	unknown.Remove(r.end.Range)
	return unknown
}

// dropRanges tells the readers that those of cause.Ranges that are not stored will not come. It returns what any of them lacked.
func (r *replica) dropRanges(cause Unavailable) (dropped RangeSet) {
	ranges := r.subtractKnown(cause.Ranges)
	for _, d := range r.readers {
		lacked := d.pending.Intersect(ranges)
		canSkip := d.preferences.MaxLatency > 0 && r.node.now-d.requestTime >= d.preferences.MaxLatency
		if len(lacked) > 0 && (!cause.IsSkipped || canSkip) {
			dropped.Add(lacked...)
			hasObject := cause.HasObject && lacked[0].Start == cause.Ranges[0].Start
			d.dropRanges(Unavailable{Ranges: lacked, IsSkipped: cause.IsSkipped, HasObject: hasObject})
		}
	}
	return dropped
}

// reportLoss is dropRanges for a loss that this node has found.
func (r *replica) reportLoss(ranges RangeSet) {
	dropped := r.dropRanges(Unavailable{Ranges: ranges})
	if len(dropped) == 0 {
		return
	}
	if r.writer != nil {
		r.writer.handleLoss(dropped)
	}
	if r.node.config.OnLoss != nil {
		r.node.config.OnLoss(r.track.key, r.header.ID, dropped)
	}
}

// computeStateBytes returns the memory whose size the publisher or the readers choose, apart from the records.
func (r *replica) computeStateBytes() int {
	rangeCount := len(r.evicted)
	for _, d := range r.readers {
		rangeCount += len(d.pending) + len(d.assumed)
	}
	if r.offer != nil {
		rangeCount += len(r.offer.ranges) + len(r.offer.lacked)
	}
	return rangeCount*RangeBytes + len(r.header.Properties.Extensions)
}

func (r *replica) setStateBytes(byteCount int) {
	r.node.statistics.StateBytes += byteCount - r.stateBytes
	r.stateBytes = byteCount
}

func (r *replica) reviewState() {
	r.setStateBytes(r.computeStateBytes())
	for _, d := range r.readers {
		d.skipLateGroups()
		d.skipEvictedGroups()
		d.limitPendingRanges()
		r.useTime = r.node.now
	}
	if len(r.readers) == 0 && r.node.now >= r.departure.lingerEnd && !r.expectsRequest() {
		r.setPinnedBytes(0)
	}
	r.evictExpiredGroups()
	r.removeExpiredNotices()
	if r.writer != nil {
		r.writer.reviewState()
		return
	}
	if r.offer != nil {
		r.reviewOffer()
	}
	r.reviewSupply()
	r.reviewEndedUpstream()
}

// releaseIfExpired reports whether the replica is unused, and empty or past its retention. It then subtracts it from the statistics.
func (r *replica) releaseIfExpired() bool {
	hasContent := r.publications != nil || r.entryCount > 0
	if r.upstream != nil || len(r.readers) > 0 || len(r.mergedNotices) > 0 || hasContent && r.node.now-r.useTime < Retention {
		return false
	}
	r.setShared(false)
	r.setStateBytes(0)
	r.setPinnedBytes(0)
	r.addCachedBytes(-r.byteCount)
	r.node.statistics.LogCount--
	r.cache = cache{}
	if r.writer != nil {
		r.writer.handleRelease()
	}
	return true
}

// combinePreferences returns preferences that satisfy all readers. A relay states a maximum latency only
// for isBackfillOptional, or once its readers need no more of an ended log. The publisher then need not wait for it.
func (r *replica) combinePreferences() Preferences {
	hasEndedLog := r.hasEndRecord() && r.node.now-r.endTime >= RetryInterval && len(r.listNeededRanges()) == 0
	combined, canSkip := Preferences{IsOrdered: true}, r.node.config.ForwardsMaxLatency
	for _, d := range r.readers {
		combined.Priority = max(combined.Priority, d.preferences.Priority)
		combined.MaxLatency = max(combined.MaxLatency, d.preferences.MaxLatency)
		combined.IsOrdered = combined.IsOrdered && d.preferences.IsOrdered
		combined.IsFarBehind = combined.IsFarBehind || d.isFarBehind()
		canSkip = canSkip && d.preferences.MaxLatency > 0
	}
	if !canSkip {
		combined.MaxLatency = 0
	}
	if r.node.isRelay() && !combined.IsFarBehind && (hasEndedLog && !slices.ContainsFunc(r.readers, (*reader).needsAllRecords) || r.isBackfillOptional()) {
		combined.MaxLatency = nominalMaxLatency
	}
	return combined
}

// isBackfillOptional reports whether earlier groups of an ordered log are lacking, but only to readers with
// a maximum latency, such as one that has named an expired start. Their request must not fail the publisher.
func (r *replica) isBackfillOptional() (isOptional bool) {
	if !r.header.Properties.IsOrdered {
		return false
	}
	for _, d := range r.readers {
		if len(r.subtractKnown(d.pending.Intersect(RangeSet{{End: r.head.GetGroupStart()}}))) > 0 {
			if isOptional = d.preferences.MaxLatency > 0; !isOptional {
				return false
			}
		}
	}
	return isOptional
}
