package claims

import (
	"iter"
	"maps"

	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// sweepInterval is the least time between two attempts to free a publication.
	sweepInterval = 4 * timing.Tick
	// maxSweepVisits bounds one sweep, whose remainder is bulk work. To free a publication visits each of its siblings.
	maxSweepVisits = 1 << 17
	// maxEndedSiblings bounds the cost of a publisher that starts and ends in a loop.
	maxEndedSiblings = 16
	// compactedNamesPerTick names are visited in each tick of a compaction, and compactedNamesPerFree for each name that is freed.
	compactedNamesPerTick = 4096
	compactedNamesPerFree = 8
)

func (o *origin) scheduleSweep(at timing.Time) {
	o.sweepAt = min(o.sweepAt, at)
	o.ScheduleReview(at)
}

// scheduleRouteSweep is scheduleSweep for the entries of r, which has no peer. That sweep visits no tombstone, unless r is noRoute.
func (o *origin) scheduleRouteSweep(r *route, at timing.Time) {
	if r == noRoute {
		o.scheduleSweep(at)
		return
	}
	o.routeSweepAt = min(o.routeSweepAt, at)
	o.ScheduleReview(at)
}

// sweepPublications frees the publications to which nothing refers, once their ends and gates have expired.
func (o *origin) sweepPublications() {
	t, now := o.table, o.table.clock.Now
	if dueAt := min(o.sweepAt, o.routeSweepAt); now < dueAt {
		o.ScheduleReview(dueAt)
		return
	}
	if t.visitBudget <= 0 && !t.hasExcessTombstones() {
		o.queueReview()
		return
	}
	visitCount, isFull := 0, now >= o.sweepAt || t.hasExcessTombstones()
	if o.routeSweepAt = timing.Infinity; isFull {
		o.sweepAt = timing.Infinity
	}
	o.ScheduleReview(o.sweepAt)
	for p := range o.prefetchSwept(o.iterateUnclaimedEntries(isFull)) {
		if visitCount >= maxSweepVisits {
			o.sweepAt = now
			o.queueReview()
			break
		}
		expiresAt := max(p.getDetail().heardAt, p.GetGate()) + timing.Retention
		if p.HasSiblings() && p.GetRun() != 0 { // A standby that moves keeps the rank of this publication.
			expiresAt = max(expiresAt, p.GetHeardAt()+timing.Retention)
		}
		if (now >= expiresAt || p.isExcessTombstone()) && !p.IsAnnounced() && !p.isRemovalDue() {
			visitCount += countSiblings(p, 0)
			o.freePublication(p)
		} else {
			o.scheduleRouteSweep(p.getRoute(), max(expiresAt, now+sweepInterval))
		}
	}
	t.recordVisits(visitCount)
	o.compactLog()
}

// iterateUnclaimedEntries yields the entries that neither a peer nor a local publisher claims. Unless isFull, it skips those of noRoute.
func (o *origin) iterateUnclaimedEntries(isFull bool) iter.Seq[*names.Entry] {
	return func(yield func(*names.Entry) bool) {
		for _, r := range o.routes {
			if r.peer != nil || o.isLocal() {
				continue
			}
			for _, e := range r.iterateEntries() {
				if !yield(e) {
					return
				}
			}
		}
		for position := 0; isFull && position < len(o.log.Entries); position++ {
			e := &o.log.Entries[position]
			if e.Route == noRoute.slot && e.Handle != 0 && (!o.isLocal() || e.Flags&flagEnded != 0) && !yield(e) {
				return
			}
		}
	}
}

// pruneSiblings frees the oldest tombstone of a name that has too many, and returns a publication that remains. siblingCount excludes tombstones.
// It keeps the latest tombstone that was announced, from which a new publication inherits its gate.
func pruneSiblings(first *Publication) (remaining *Publication, siblingCount int) {
	var oldest, lastAnnounced *Publication
	endedCount := 0
	for p := range first.IterateSiblings() {
		if !p.IsEnded() {
			siblingCount++
		} else if endedCount++; p.WasAnnounced() && (lastAnnounced == nil || p.GetEndedAt() > lastAnnounced.GetEndedAt()) {
			lastAnnounced = p
		}
	}
	if endedCount < maxEndedSiblings {
		return first, siblingCount
	}
	for p := range first.IterateSiblings() {
		if !p.IsEnded() {
			continue
		}
		if p.origin.releaseEnds(ClassEnds); p != lastAnnounced && (oldest == nil || p.GetEndedAt() < oldest.GetEndedAt()) && !p.isRemovalDue() {
			oldest = p
		}
	}
	if oldest != nil {
		o := oldest.origin
		first = o.table.getByHandle(oldest.getDetail().sibling)
		o.freePublication(oldest)
		o.scheduleSweep(o.table.clock.Now + sweepInterval) // It removes the holes.
	}
	return first, siblingCount
}

// isGateKeptBySibling reports whether a new publication of the name gets the gate of p without it.
// Otherwise one name that restarts in a loop would keep freedGate recent, and delay the starts of all names.
func (p *Publication) isGateKeptBySibling() bool {
	for sibling := range p.IterateSiblings() {
		if sibling != p && sibling.WasAnnounced() && !sibling.IsAnnounced() && sibling.GetGate() >= p.GetGate() {
			return true
		}
	}
	return false
}

// freePublication requires that no peer or subscriber refers to p.
func (o *origin) freePublication(p *Publication) {
	t, e := o.table, p.getEntry()
	if o.isLocal() {
		t.Publishers.HandleFreedID(p.ID)
	}
	if p.WasAnnounced() && !p.isGateKeptBySibling() {
		t.freedGate = max(t.freedGate, p.GetGate())
		t.Publishers.HandleForgottenGate(p.GetName(), p.GetGate())
	}
	for _, peer := range t.peers {
		peer.forgetPublication(p)
	}
	if previous := p.leaveSiblings(); previous != nil {
		updateExemption(previous)
		previous.trimDetail()
	}
	o.removeByID(p)
	o.releaseOrdinal(p)
	o.removeFromProxySets(p)
	for _, set := range o.sets {
		if member := set.FindMember(p.ID); member != nil && member.Handle == p.getHandle() {
			member.Handle = 0
		}
	}
	p.cancelWait()
	if p.addToUncounted(-1); p.IsEnded() {
		p.addToTombstones(-1)
	} else {
		o.detachEntry(e)
	}
	*p.editDetail() = defaultDetail
	p.trimDetail()
	o.log.RemoveEntry(p.position)
	t.arena.ReleaseName(p.name)
	t.records.ReleaseValue(p.Index)
	t.compactNames(compactedNamesPerFree)
}

// compactLog keeps the log, and all that is sized like it, within twice the publications that the origin has.
func (o *origin) compactLog() {
	o.queueChanges()
	for _, r := range o.routes {
		r.pruneWithdrawnPositions()
	}
	remapping := o.log.Compact()
	if remapping == nil {
		return
	}
	for position, e := range o.log.Entries {
		o.table.getByHandle(e.Handle).position = uint32(position)
	}
	for _, r := range o.routes {
		for index, position := range r.withdrawnPositions {
			r.withdrawnPositions[index] = remapping[position]
		}
	}
	o.deferredEnds.ApplyRemapping(remapping)
	for _, c := range o.cursors {
		c.applyRemapping(remapping)
	}
	if o.queuedLength = o.log.GetLength(); o.byID != nil {
		o.byID = maps.Collect(maps.All(o.byID)) // A Go map never shrinks.
	}
}

func (s *store) compactNames(count int) {
	for ; count > 0 && (s.compactionIndex != 0 || s.arena.NeedsCompaction()); count-- {
		if p := s.GetPublication(s.compactionIndex); p != nil {
			p.name = s.arena.CompactName(p.name)
		}
		if s.compactionIndex++; s.compactionIndex >= s.GetIndexLimit() {
			s.compactionIndex = 0
		}
	}
}
