// Package eventfeed merges the event streams of several relays into one stream, and delivers that to a webhook.
package eventfeed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/identity"
)

const (
	// CauseResync is that of a difference between the earlier events and a later state. Its real cause and time are unknown.
	CauseResync = "resync"

	// Within these times, every relay has an end or a start that one relay has had: promises 1 and 2.
	endPropagation   = 5 * time.Second
	startPropagation = 3 * time.Second

	// maxReviewedNames per reviewInterval is twice the rate of a stream, and leaves the mutex to the streams for most of the time.
	maxReviewedNames = 10_000
)

// directory merges streams. A name is live while a counted stream has it, until one of them reports its departure.
// It has no I/O, and is not safe for concurrent use.
type directory struct {
	output  func(events.Event)
	streams []*stream
	// expectedCount is the number of counted streams whose agreement shows that a name is absent.
	expectedCount int
	hasSnapshot   bool
	entries       map[string]*entry
	// pending has the names whose state can change without a further event.
	pending map[string]struct{}
	// unreviewedNames are the pending names that applyTimeouts has yet to visit in its present pass.
	unreviewedNames []string
	// gatedNames is in the order in which the gates were set.
	gatedNames []gatedName
}

type gatedName struct {
	name  string
	setAt time.Time
}

func newDirectory(output func(events.Event)) *directory {
	return &directory{output: output, entries: map[string]*entry{}, pending: map[string]struct{}{}}
}

// handleEvent ignores the types that it does not know.
func (d *directory) handleEvent(s *stream, event events.Event, now time.Time) {
	s.recordProgress(event, now)
	s.relayName = cmp.Or(event.Relay, s.relayName)
	if s.hasSnapshot && event.Position == "" { // The relay has lost the position, so a snapshot is due.
		s.hasSnapshot, s.isResuming, s.position = false, false, ""
		d.removeClaims(s)
		d.reviewStreams(now)
	}
	switch event.Type {
	case events.TypeSnapshotBegin:
		s.snapshot = []events.Event{event}
	case events.TypeSnapshotEnd:
		d.applySnapshot(s, event, now)
	case events.TypeStart, events.TypeEnd, events.TypeMove:
		if event.Cause == events.CauseSnapshot {
			s.snapshot = append(s.snapshot, event)
		} else {
			d.reviewStreams(now)
			d.applyChange(s, event, now)
		}
	}
}

func (d *directory) getEntry(name string) *entry {
	if d.entries[name] == nil {
		d.entries[name] = &entry{}
	}
	return d.entries[name]
}

// applySnapshot outputs the first snapshot as it is, and of each later one only the differences.
func (d *directory) applySnapshot(s *stream, end events.Event, now time.Time) {
	for _, event := range s.snapshot {
		if event.Type == events.TypeStart {
			e, added := d.getEntry(event.Name), newClaim(s, event, time.Time{})
			added.cause, added.time = CauseResync, end.Time
			if e.claims = append(e.claims, added); !d.hasSnapshot {
				e.live, e.startedAt = added.publication, now
			}
		}
		if !d.hasSnapshot {
			d.output(event)
		}
	}
	if end.Position = ""; !d.hasSnapshot {
		d.output(end)
	}
	s.snapshot, s.hasSnapshot, d.hasSnapshot = nil, true, true
	for _, other := range slices.Clone(d.streams) {
		if !other.isOpen { // Its history would follow the later state of s.
			d.removeStream(other)
		}
	}
	d.selectCountedStreams(now)
	d.reconcileNames(slices.Collect(maps.Keys(d.entries)), now)
}

func (d *directory) removeClaims(s *stream) {
	for _, e := range d.entries {
		e.takeClaim(s)
	}
}

// removeStream needs a call of reviewStreams.
func (d *directory) removeStream(s *stream) {
	if d.streams = slices.DeleteFunc(d.streams, func(other *stream) bool { return other == s }); s.hasSnapshot {
		d.removeClaims(s)
	}
}

// closeStream keeps the last stream that has a snapshot, so that it can resume at its position.
func (d *directory) closeStream(s *stream, now time.Time) {
	s.isOpen, s.snapshot = false, nil
	d.reviewStreams(now)
	if !s.hasSnapshot || slices.ContainsFunc(d.streams, (*stream).isSynchronized) {
		d.removeStream(s)
	}
}

func (d *directory) reviewStreams(now time.Time) {
	if d.selectCountedStreams(now) {
		d.reconcileNames(slices.Collect(maps.Keys(d.entries)), now)
	}
}

// selectCountedStreams counts the streams that keep up with the others. It counts a relay without the table only if none of them has it.
func (d *directory) selectCountedStreams(now time.Time) (hasChanged bool) {
	var latest time.Time
	for _, s := range d.streams {
		if progress := s.estimateProgress(now); s.isSynchronized() && progress.After(latest) {
			latest = progress
		}
	}
	hasTable := false
	for _, s := range d.streams {
		s.relativeLag = latest.Sub(s.completeUntil)
		hasTable = hasTable || s.isTimely() && s.health.hasTable
	}
	for _, s := range d.streams {
		isCounted := s.isTimely() && (s.health.hasTable || !hasTable)
		hasChanged, s.isCounted = hasChanged || isCounted != s.isCounted, isCounted
	}
	return hasChanged
}

// countStreams returns the number of streams that satisfy isSelected, and the time up to which each of them is complete.
func (d *directory) countStreams(isSelected func(*stream) bool, now time.Time) (count int, completeUntil time.Time) {
	completeUntil = now
	for _, s := range d.streams {
		if !isSelected(s) {
			continue
		}
		if count++; s.completeUntil.Before(completeUntil) {
			completeUntil = s.completeUntil
		}
	}
	return count, completeUntil
}

func (d *directory) countCountedStreams(now time.Time) (count int, completeUntil time.Time) {
	return d.countStreams(func(s *stream) bool { return s.isCounted }, now)
}

// hasOvertakenOthers reports whether each other stream is overdue or does not count, so that the changes of s cannot wait for theirs.
func (d *directory) hasOvertakenOthers(s *stream) bool {
	return !slices.ContainsFunc(d.streams, func(other *stream) bool { return other != s && other.isCounted && !other.isOverdue() })
}

func (d *directory) applyChange(s *stream, event events.Event, now time.Time) {
	if e := d.entries[event.Name]; e != nil && e.hasMinorityTakeover(s) {
		d.reconcileName(event.Name, now) // In a backlog, the other streams become overdue between two reviews.
	}
	e, changed := d.getEntry(event.Name), newClaim(s, event, now)
	previous := e.takeClaim(s)
	if event.Type != events.TypeEnd {
		e.claims = append(e.claims, changed)
	} else {
		e.minorityTakeovers = slices.DeleteFunc(e.minorityTakeovers, func(takeover minorityTakeover) bool { return takeover.stream == s })
	}
	// A relay without the table still knows its own publishers.
	isEndAtOrigin := event.Type == events.TypeEnd && s.isTimely() && event.OriginID == identity.DeriveRelayID(s.relayName)
	switch {
	case !s.isCounted && !isEndAtOrigin:
	case event.Type == events.TypeMove && e.isLive() && e.live.equals(previous.publication) && (changed.id > e.live.id || !e.isClaimed()):
		// A relay that loses its route, as at the end of its drain, returns to an older publication while the others keep the newer one.
		d.setGate(event.Name, e, s, event.Cause, now)
		d.outputStart(event.Name, e, events.TypeMove, changed, now)
	case event.Type == events.TypeEnd:
		if e.live.equals(changed.publication) {
			e.reportedEnd = &changed
			e.recordDispute()
		}
		switch event.Cause {
		case events.CauseDeparture:
			d.applyDeparture(event.Name, e, changed, now)
		case events.CauseTakeover:
			d.applyTakeover(event.Name, e, changed, &previous, now)
		}
	}
	d.reconcileName(event.Name, now)
}

// applyTakeover takes the end of a takeover, and the claim that its stream had before.
func (d *directory) applyTakeover(name string, e *entry, end claim, previous *claim, now time.Time) {
	switch countedCount, _ := d.countCountedStreams(now); {
	case 2*e.countLiveClaims() > countedCount:
		e.minorityTakeovers = append(e.minorityTakeovers, minorityTakeover{end.stream, now})
	case e.live.equals(end.publication) && e.isFollowedBy(previous):
		d.outputEnd(name, e, end, now) // The successor's evidence follows this end, but not a later one.
		e.gate.endedRun = end.run
	}
}

// applyDeparture needs no agreement, because only the origin causes a departure.
func (d *directory) applyDeparture(name string, e *entry, departure claim, now time.Time) {
	if e.live.equals(departure.publication) {
		d.outputEnd(name, e, departure, now)
	} else if e.gate == nil {
		e.gate, d.gatedNames = &gate{setAt: now, reporter: departure.stream, maxID: departure.id}, append(d.gatedNames, gatedName{name, now})
	}
	if e.gate.endedRun = departure.run; !slices.Contains(e.gate.departedIDs, departure.id) {
		e.gate.departedIDs = append(e.gate.departedIDs[max(0, len(e.gate.departedIDs)-maxDepartedIDs+1):], departure.id)
	}
}

func (d *directory) reconcileNames(names []string, now time.Time) {
	for _, name := range names {
		d.reconcileName(name, now)
	}
}

// reconcileName outputs what it takes to get from the last output of name to the state of the counted streams.
func (d *directory) reconcileName(name string, now time.Time) {
	e := d.entries[name]
	if e == nil {
		delete(d.pending, name)
		return
	}
	if e.reportedEnd != nil && now.Sub(e.reportedEnd.receivedAt) >= silenceTimeout {
		e.reportedEnd = nil // Another relay has kept the publication, so the end says nothing about the publisher.
	}
	e.minorityTakeovers = slices.DeleteFunc(e.minorityTakeovers, func(takeover minorityTakeover) bool { return d.hasOvertakenOthers(takeover.stream) })
	if e.isLive() {
		d.reviewPublication(name, e, now)
	}
	next, isGated := e.selectClaim()
	if !e.isLive() && next != nil {
		d.outputStart(name, e, events.TypeStart, *next, now)
	}
	if isGated || e.reportedEnd != nil || !e.absentSince.IsZero() {
		d.pending[name] = struct{}{}
	} else if delete(d.pending, name); !e.isLive() && e.gate == nil && len(e.claims) == 0 {
		delete(d.entries, name)
	}
}

// reviewPublication ends or moves e.live if that is due.
func (d *directory) reviewPublication(name string, e *entry, now time.Time) {
	isClaimed := e.isClaimed()
	if isClaimed {
		e.absentSince = time.Time{}
	} else if e.absentSince.IsZero() {
		e.absentSince = now
	}
	next, _ := e.selectClaim()
	isReplaced := next != nil && (next.id > e.live.id || next.id == e.live.id && !isClaimed && !next.equals(e.live))
	switch countedCount, completeUntil := d.countCountedStreams(now); {
	case isReplaced && (next.id == e.live.id || next.run.Continues(e.live.run)):
		d.setGate(name, e, next.stream, next.cause, now)
		moved := *next
		if moved.cause != CauseResync {
			moved.cause = events.CauseMove
		}
		d.outputStart(name, e, events.TypeMove, moved, now)
	case e.reportedEnd != nil && (isReplaced || !isClaimed):
		d.outputEnd(name, e, *e.reportedEnd, now)
	case isReplaced:
		d.outputEnd(name, e, claim{stream: next.stream, cause: CauseResync, time: next.time}, now)
	case isClaimed || countedCount == 0:
	// No relay has seen an end. A further stream can have the name, or its start can be on the way, also in a stream's backlog.
	case completeUntil.Sub(e.absentSince) >= startPropagation || countedCount >= d.expectedCount && completeUntil.Sub(e.startedAt) >= startPropagation:
		absentSince := e.absentSince
		d.outputEnd(name, e, claim{cause: CauseResync, time: now.UTC().Truncate(time.Millisecond)}, now)
		if e.gate.setAt = absentSince; next != nil { // Its relay has had the publication that ended, and so has evidence from after that end.
			d.outputStart(name, e, events.TypeStart, *next, now)
		}
	}
}

// setGate precedes the end or the move of e.live.
func (d *directory) setGate(name string, e *entry, reporter *stream, cause string, now time.Time) {
	if e.gate == nil {
		e.gate = &gate{}
	}
	e.gate.setAt, e.gate.reporter, e.gate.cause, e.gate.maxID = now, reporter, cause, max(e.gate.maxID, e.live.id)
	d.gatedNames = append(d.gatedNames, gatedName{name, now})
}

func (d *directory) outputEnd(name string, e *entry, end claim, now time.Time) {
	d.setGate(name, e, end.stream, end.cause, now)
	end.publication, e.live, e.reportedEnd, e.absentSince = e.live, publication{}, nil, time.Time{}
	d.output(end.createEvent(events.TypeEnd, name))
}

func (d *directory) outputStart(name string, e *entry, eventType string, start claim, now time.Time) {
	if eventType == events.TypeStart && start.cause == events.CauseMove {
		start.cause = CauseResync
	}
	e.live, e.startedAt, e.reportedEnd, e.absentSince = start.publication, now, nil, time.Time{}
	d.output(start.createEvent(eventType, name))
}

// applyTimeouts must be called at least every reviewInterval.
func (d *directory) applyTimeouts(now time.Time) {
	d.reviewStreams(now)
	if !slices.ContainsFunc(d.streams, func(s *stream) bool { return s.isCounted && !s.isResuming }) {
		return // The gates must outlast the history of a stream that resumes.
	}
	if len(d.unreviewedNames) == 0 {
		d.unreviewedNames = slices.Sorted(maps.Keys(d.pending))
	}
	reviewedCount := min(len(d.unreviewedNames), maxReviewedNames)
	d.reconcileNames(d.unreviewedNames[:reviewedCount], now)
	d.unreviewedNames = d.unreviewedNames[reviewedCount:]
	_, completeUntil := d.countStreams((*stream).isSynchronized, now) // One that lags may come to count.
	for ; len(d.gatedNames) > 0 && completeUntil.Sub(d.gatedNames[0].setAt) >= endPropagation; d.gatedNames = d.gatedNames[1:] {
		if name := d.gatedNames[0].name; d.entries[name] != nil && d.entries[name].gate.hasExpired(completeUntil) {
			d.entries[name].gate = nil
			d.reconcileName(name, now)
		}
	}
}
