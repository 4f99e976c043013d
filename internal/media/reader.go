package media

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// maxOvertakenRanges is the number of pending ranges from which a reader takes the oldest
// group first. The gaps that several hops leave thus stay below MaxRanges, where they count as lost.
const maxOvertakenRanges = MaxRanges / 4

// readerOwner is a neighbor's subscription or a viewer's cursor.
type readerOwner interface {
	// handleReady is called when takeRecord may have a result after it had none.
	handleReady()
	// handleUnavailable is called with ranges that are no longer pending. It must not detach the reader.
	handleUnavailable(unavailable Unavailable)
	// handleProgress is called while a large object is arriving.
	handleProgress()
	// handleReset is called when the upstream has reset its subscription. It must detach the reader.
	handleReset(code uint64)
	// getBusyDuration returns for how long the consumer or its link has been slower than the records that it could take.
	getBusyDuration() time.Duration
}

// reader takes the records of a replica. It holds positions only, so a slow reader pins no memory.
type reader struct {
	owner          readerOwner
	replica        *replica // Nil while it is detached.
	pending        RangeSet
	initialPending [1]Range    // It spares each record a cache miss.
	assumed        RangeSet    // Positions of the assumed records that it has taken.
	publication    Publication // Under which its owner expects the log.
	preferences    Preferences
	hasReported    bool // Its neighbor has asked for records of the ended log, or stated progress in it.
	isSequential   bool // It takes no group before the earlier ones.

	takenEnd     Position    // That of the last record.
	maxTakenEnd  Position    // The highest of those.
	requestTime  timing.Time // When the first pending position was requested.
	progressTime timing.Time // When it last requested or took a record.
	isReady      bool        // The owner has been woken, and takeRecord has not failed since.

	// The pending groups before evictedEnd.position that are evicted had arrived by evictedEnd.time. It is the zero value for none.
	evictedEnd arrival
}

func (d *reader) attachTo(r *replica) {
	d.replica, d.requestTime, d.progressTime, d.isReady = r, r.node.now, r.node.now, false
	r.readers, r.requestDeadline, d.pending = append(r.readers, d), 0, d.initialPending[:0]
	if r.departure.isDisplaced = false; r.writer != nil {
		r.writer.handleAttachment(d)
	}
	r.node.statistics.SubscriptionCount++
	r.track.requestReview()
}

func (d *reader) detachFromReplica(cause departure) {
	r := d.replica
	if r == nil {
		return
	}
	if r.writer != nil {
		r.writer.handleDeparture(d, cause)
	}
	cause.isInterrupted = cause.isInterrupted || r.departure.isInterrupted && r.node.now < r.departure.lingerEnd
	cause.lingerEnd = max(cause.lingerEnd, r.departure.lingerEnd)
	r.readers, r.departure, r.useTime = removeElement(r.readers, d), cause, r.node.now
	r.node.statistics.SubscriptionCount--
	r.track.requestReview()
	d.replica = nil
}

func (d *reader) addRanges(ranges ...Range) {
	if len(ranges) == 0 {
		return
	}
	if len(d.pending) == 0 || ranges[0].Start.IsBefore(d.pending[0].Start) {
		d.requestTime, d.progressTime = d.replica.node.now, d.replica.node.now
	}
	d.pending.Add(ranges...)
	d.replica.evictExpiredObjects(ranges)
	d.replica.track.requestReview()
	d.wakeOwner()
}

func (d *reader) wakeOwner() {
	if !d.isReady {
		d.isReady = true
		d.owner.handleReady()
	}
}

func (d *reader) dropRanges(unavailable Unavailable) {
	d.pending.Remove(unavailable.Ranges...)
	d.owner.handleUnavailable(unavailable)
	d.wakeOwner()
}

// limitPendingRanges gives up the oldest ranges of a reader that has more than MaxRanges.
func (d *reader) limitPendingRanges() {
	if excess := len(d.pending) - MaxRanges; excess > 0 {
		d.dropRanges(Unavailable{Ranges: slices.Clone(d.pending[:excess])})
	}
}

// findReadable returns the first range of available from start on that is pending, and waits for no earlier position.
func (d *reader) findReadable(available RangeSet, start Position) (readable Range, isFound bool) {
	if len(d.pending) > 0 && d.awaitsFirstPosition() && !available.Contains(d.pending[0].Start) {
		return Range{}, false
	}
	for _, pending := range d.pending[d.pending.findIndex(start):] {
		for rest := (Range{getLater(pending.Start, start), pending.End}); !rest.IsEmpty(); rest.Start = readable.Start.GetNextGroup() {
			if readable, isFound = available.FindOverlap(rest); !isFound {
				break
			}
			if readable.Start == pending.Start || readable.Start.Index == 0 {
				return readable, true
			}
		}
	}
	return Range{}, false
}

// awaitsFirstPosition reports whether later records must wait for the first pending one. The viewers of an
// ordered log could not use them, and an evicted record is only fetched again once there is nothing else to take.
func (d *reader) awaitsFirstPosition() bool {
	return d.isSequential || d.replica.header.Properties.IsOrdered && d.replica.evicted.Contains(d.pending[0].Start)
}

func (d *reader) canTakeRecord() bool {
	_, isFound := d.findReadable(d.replica.stored, Position{})
	return isFound || d.pending.Overlaps(d.replica.end.Range)
}

// getWaitStart returns since when the reader could have taken e.
func (d *reader) getWaitStart(e *entry) timing.Time { return max(e.arrivalTime, d.requestTime) }

// isLate reports whether the consumer's own slowness has kept it from a record of arrivalTime for longer than the maximum latency.
func (d *reader) isLate(arrivalTime timing.Time) bool {
	r := d.replica
	limit := min(r.node.now, r.endTime) - d.preferences.MaxLatency
	return d.preferences.MaxLatency > 0 && max(arrivalTime, d.requestTime) < limit && r.node.now-d.owner.getBusyDuration() < limit
}

// skipLateGroups applies Preferences.MaxLatency. It returns the first readable range that is left, with its entry, or nil.
func (d *reader) skipLateGroups() (readable Range, first *entry) {
	r := d.replica
	var skipped RangeSet
	for {
		var isFound bool
		if readable, isFound = d.findReadable(r.stored, Position{}); !isFound {
			first = nil
			break
		}
		first = r.findEntry(readable.Start)
		if readable.Start.Group >= r.head.Group || !d.isLate(first.arrivalTime) {
			break
		}
		late := d.pending.Intersect(RangeSet{{End: getLater(readable.Start.GetNextGroup(), first.Range.End.GetGroupStart())}})
		d.pending.Remove(late...)
		skipped.Add(late...)
		r.node.statistics.SkippedGroupCount++
	}
	if skipped != nil {
		d.dropRanges(Unavailable{Ranges: skipped, IsSkipped: true})
	}
	return readable, first
}

// skipEvictedGroups applies Preferences.MaxLatency to the groups that a cache of less than that time has evicted.
func (d *reader) skipEvictedGroups() {
	r := d.replica
	if d.preferences.MaxLatency == 0 || len(d.pending) == 0 || len(r.evicted) == 0 {
		return
	}
	evicted := r.subtractKnown(d.pending.Intersect(r.evicted))
	if len(evicted) == 0 || !evicted[0].Start.IsBefore(d.evictedEnd.position) {
		d.evictedEnd = arrival{}
	} else if d.isLate(d.evictedEnd.time) {
		var late RangeSet
		for _, groups := range evicted.Intersect(RangeSet{{End: d.evictedEnd.position}}) {
			if late.Add(groups); groups.End.Index > 0 {
				late.Add(Range{groups.End, groups.End.GetNextGroup()})
			}
		}
		d.evictedEnd, evicted = arrival{}, evicted.Subtract(late)
		r.node.statistics.SkippedGroupCount++
		d.dropRanges(Unavailable{Ranges: d.pending.Intersect(late), IsSkipped: true})
	}
	if len(evicted) > 0 && d.evictedEnd == (arrival{}) {
		end := evicted[len(evicted)-1].End
		if next := r.findNextGroup(end.Group - 1 + min(end.Index, 1)); next != nil {
			d.evictedEnd = arrival{next.start.GetGroupStart(), next.firstTime}
		}
	}
}

func (d *reader) takeRecord() (record Record, isFound bool) { return d.takeRecordUpTo(MaxObjectBytes) }

// takeRecordUpTo returns the next record, which starts at a pending position. The end goes first, because it is small and bounds the rest.
// If its payload exceeds maxPayloadBytes, the reader takes nothing and stays ready.
func (d *reader) takeRecordUpTo(maxPayloadBytes int) (record Record, isFound bool) {
	r := d.replica
	if r.hasEndRecord() && d.pending.Overlaps(r.end.Range) {
		d.recordProgress(r.end)
		return r.end, true
	}
	readable, next := d.skipLateGroups()
	if next == nil {
		d.isReady = false
		if d.needsRefetch() {
			r.track.requestReview()
		}
		return Record{}, false
	}
	isOrdered := d.preferences.IsOrdered || r.header.Properties.IsOrdered || r.hasEnded()
	switch {
	case r.header.Properties.IsOrdered && !d.isSequential && readable.Start.IsBefore(d.maxTakenEnd):
		if live, isLive := d.findLiveReadable(); isLive {
			readable, next = live, r.findEntry(live.Start)
		}
	case !isOrdered && next.Kind == RecordObject && r.node.now-d.getWaitStart(next) > congestionDelay:
		if newest, hasNewest := d.findNewestReadable(); hasNewest {
			readable, next = newest, r.findEntry(newest.Start)
		}
	}
	if next.Object != nil && len(next.Object.Payload) > maxPayloadBytes {
		return Record{}, false
	}
	record = next.Record
	record.Range.Start = readable.Start
	d.recordProgress(record)
	return record, true
}

// findLiveReadable returns the range after all that the reader has taken, if that has just
// arrived. The records that a relay fetches again for a slow viewer then delay none of its others.
func (d *reader) findLiveReadable() (readable Range, isFound bool) {
	r := d.replica
	readable, isFound = d.findReadable(r.stored, d.maxTakenEnd)
	return readable, isFound && r.node.now-r.findEntry(readable.Start).arrivalTime < RetryInterval && len(d.pending) < maxOvertakenRanges
}

// findNewestReadable returns the next range of the newest group. For a reader
// that skips late groups, it otherwise returns that of the latest group that it can read.
func (d *reader) findNewestReadable() (readable Range, isFound bool) {
	r := d.replica
	if rest := r.findEntry(d.takenEnd); rest != nil && rest.Kind == RecordEmpty && d.takenEnd.Index > 0 && d.pending.Contains(d.takenEnd) {
		return d.findReadable(r.stored, d.takenEnd) // The end of a group follows its last object at once.
	}
	if len(d.pending) >= maxOvertakenRanges {
		return Range{}, false
	}
	readable, isFound = d.findReadable(r.stored, r.head.GetGroupStart())
	for index := len(d.pending) - 1; index >= 0 && !isFound && d.preferences.MaxLatency > 0; index-- {
		if end := d.pending[index].End; end.Group <= r.head.Group && end.Index == 0 {
			readable, isFound = d.findReadable(r.stored, Position{Group: end.Group - 1})
			isFound = isFound && r.findEntry(readable.Start).Range.Start == readable.Start // A gap is not taken group by group.
		}
	}
	return readable, isFound
}

func (d *reader) recordProgress(taken Record) {
	if taken.IsAssumed {
		d.assumed.addRecent(d.pending.Intersect(RangeSet{taken.Range})...)
	}
	d.pending.Remove(taken.Range)
	d.takenEnd, d.maxTakenEnd = taken.Range.End, getLater(d.maxTakenEnd, taken.Range.End)
	d.progressTime = d.replica.node.now
	if d.replica.writer != nil {
		d.replica.writer.handleDelivery(taken)
	}
}

// findFirstEvicted returns the first position that the reader could take if the replica had not evicted it.
func (d *reader) findFirstEvicted() (position Position, isFound bool) {
	evicted, isFound := d.findReadable(d.replica.evicted, Position{})
	return evicted.Start, isFound
}

func (d *reader) needsRefetch() bool {
	position, isFound := d.findFirstEvicted()
	return isFound && (d.replica.upstream == nil || !d.replica.upstream.requested.Contains(position))
}
