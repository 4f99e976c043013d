package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// After a move, a cursor of an objectSplice takes over what the earlier logs have left incomplete, and asks the publisher for it.

// recentInput describes the records of a log from maxSubgroupLag before its last input on. Others of that time may have been lost in flight.
type recentInput struct {
	start          Position // That of their first group.
	hasSubgroups   bool
	hasOlderRecord bool
}

// getInputTime is arrivalTime without the assumed records, which an origin also writes while its publisher is silent.
func (r *replica) getInputTime() timing.Time {
	for index, a := range slices.Backward(r.arrivals) {
		if index == len(r.arrivals)-1 && a.time < r.arrivalTime { // A large object is arriving.
			return r.arrivalTime
		} else if e := r.resolveArrival(a); e != nil && !e.IsAssumed {
			return a.time
		}
	}
	return r.startTime
}

func (v *Viewer) findRecentInput(p *progress) recentInput {
	recent := recentInput{start: Position{Group: max(p.tail.endGroup, 1) - 1}}
	r := v.track.findReplica(p.header.ID)
	if r == nil {
		return recent
	}
	startTime := r.getInputTime() - maxSubgroupLag
	if r.startTime >= startTime {
		recent.start = Position{}
	}
	for _, a := range slices.Backward(r.arrivals) {
		if recent.hasOlderRecord = a.time < startTime; recent.hasOlderRecord {
			break
		} else if e := r.resolveArrival(a); e != nil {
			recent.start = getEarlier(recent.start, a.position.GetGroupStart())
			recent.hasSubgroups = recent.hasSubgroups || e.hasOtherSubgroup()
		}
	}
	return recent
}

func (e *entry) hasOtherSubgroup() bool { return e.Object != nil && e.Object.Subgroup != 0 }

// mayLackSubgroup reports whether the consumer has had a group with a gap in its IDs, or the log of p has only its subgroup 0.
func (c *cursor) mayLackSubgroup(p *progress, number uint64) bool {
	g := c.viewer.findSplicedGroup(c.progress, number)
	return g != nil && (len(g.ids) > 1 || !slices.ContainsFunc(slices.Collect(c.viewer.iterateCachedGroup(p, number)), (*entry).hasOtherSubgroup))
}

// listIncompleteRanges returns the positions that the viewer lacks of the log of p, and those that are only assumed to be empty.
func (c *cursor) listIncompleteRanges(p *progress) (missed, assumed RangeSet) {
	unread, taken := p.remainder, p.settledAssumed
	for _, other := range c.viewer.cursors {
		if other.progress == p && other.state == cursorReading {
			unread, taken = other.pending, other.assumed
		}
	}
	recent := c.viewer.findRecentInput(p)
	missed, assumed = unread.Subtract(p.rechecked), unread.Intersect(p.rechecked)
	missed.Add(p.end.Range, Range{p.limit, Infinity})
	missed.Add(p.lost.Intersect(RangeSet{{recent.start, Infinity}})...)
	for _, r := range taken.Intersect(RangeSet{{recent.start, Infinity}}) {
		switch {
		case r.Start.Index == 0:
		case recent.hasSubgroups:
			if c.mayLackSubgroup(p, r.Start.Group) {
				missed.Add(Range{r.Start, r.Start.GetNextGroup()})
			}
		case recent.hasOlderRecord && r.Start.Group+1 < p.tail.endGroup: // The group's only stream has had its FIN.
			r.Start = r.Start.GetNextGroup()
		}
		assumed.Add(r)
	}
	return missed, assumed
}

// expandToGroups returns the whole groups that overlap s before end.
func (s RangeSet) expandToGroups(end Position) (groups RangeSet) {
	for _, r := range s.Intersect(RangeSet{{End: end}}) {
		if r.End.Index > 0 {
			r.End = r.End.GetNextGroup()
		}
		groups.Add(Range{r.Start.GetGroupStart(), r.End})
	}
	return groups
}

// requestMissedGroups asks for the groups before the cursor's start that the earlier logs have left incomplete, as
// in an outage. It is called once those have had their turn, since the publisher may refuse what the viewer has had.
func (c *cursor) requestMissedGroups() {
	if c.splice == nil || c.splicedLog == 0 || c.hasRequestedMissedGroups || c.state != cursorReading {
		return
	}
	c.hasRequestedMissedGroups = true
	var missed, assumed, lost RangeSet
	for _, p := range c.viewer.history[:max(slices.Index(c.viewer.history, c.progress), 0)] {
		if p.splice == c.splice {
			ownMissed, ownAssumed := c.listIncompleteRanges(p)
			for _, earlier := range [...]*RangeSet{&missed, &assumed, &lost} {
				earlier.Remove(Range{p.start, Infinity})
			}
			missed.Add(ownMissed...)
			assumed.Add(ownAssumed...)
			lost.Add(p.lost...)
		}
	}
	end := getEarlier(c.start, c.viewer.end)
	requested, start := uniteRanges(slices.Concat(missed, assumed)).expandToGroups(end), c.start
	if len(requested) > 0 {
		start = requested[0].Start
	}
	c.splice.forgetGroupsBefore(start.Group)
	if c.header.IsPartial {
		missed.Add(lost.Intersect(RangeSet{{start, Infinity}})...) // limitSplicedLogs erases those losses.
		missed = missed.expandToGroups(end)
		c.start, c.rechecked = start, requested.Subtract(missed)
		c.addRanges(uniteRanges(slices.Concat(requested, missed))...)
	}
}

// keepAssumptions removes from unavailable what the cursor has only rechecked. It stays assumed to be empty.
func (c *cursor) keepAssumptions(unavailable *RangeSet) {
	c.assumed.addRecent(unavailable.Intersect(c.rechecked)...)
	unavailable.Remove(c.rechecked...)
}
