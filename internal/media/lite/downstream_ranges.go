package lite

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A subscription of moq-lite-07 is a set of ranges. One viewer reads from the first to the last of their groups, and the others are not sent.

// MaxRangeCount limits the ranges of one subscription.
const MaxRangeCount = 64

var (
	errTimeStart     = errors.New("a range cannot start at a time: expected a position, the live edge or the oldest group")
	errTooManyRanges = fmt.Errorf("a subscription has over %d ranges", MaxRangeCount)
)

// subscribedRange is a range that the subscriber has not removed.
type subscribedRange struct {
	v1.Range
	// groups are the sequences that it selects, if isResolved is set.
	groups media.Range
	// end is its end in sequences. With a groupClock, that is media.Infinity until a group has shown it.
	end                    media.Position
	answeredStart          uint64 // That of its SUBSCRIBE_START. Until then it is what a search has found, or v1.Unlimited.
	isResolved, isAnswered bool
}

// rangeState is what a downstream of moq-lite-07 has beyond the others.
type rangeState struct {
	ranges               []subscribedRange
	nextID               uint64
	omitsPayload, hasFIN bool
	search               *groupSearch // Nil unless the viewer is looking for a start.
	rangeOutput
}

// groupSearch reads the cache from its oldest group on, for the first group that starts at minStart or later.
type groupSearch struct {
	minStart, found uint64 // found is v1.Unlimited until there is a candidate.
	foundStart      uint64 // That of the candidate.
	unseen          media.RangeSet
}

// HandleRangeSubscribe is HandleSubscribe for moq-lite-07.
func (s *Session) HandleRangeSubscribe(stream Stream, request v1.RangeSubscribe) {
	if s.refuseOtherIdentity(stream, request.Target) {
		return
	}
	r := &rangeState{omitsPayload: request.OmitsPayload}
	r.addRanges(request.Ranges)
	s.serveSubscription(stream, v1.Subscribe{ID: request.ID, Broadcast: request.Broadcast, Track: request.Track}, r)
}

func (r *rangeState) addRanges(added []v1.Range) {
	for _, next := range added {
		next.ID, r.nextID = r.nextID, r.nextID+1
		r.ranges = append(r.ranges, subscribedRange{Range: next, end: media.Infinity, answeredStart: v1.Unlimited})
	}
}

// applyUpdate reports false if update is invalid.
func (r *rangeState) applyUpdate(update *v1.RangeUpdate) bool {
	findRange := func(id uint64) int {
		return slices.IndexFunc(r.ranges, func(other subscribedRange) bool { return other.ID == id })
	}
	for _, id := range update.RemovedIDs {
		index := findRange(id)
		if index < 0 {
			return false
		}
		r.ranges = slices.Delete(r.ranges, index, index+1)
	}
	for _, retuned := range update.Retuned {
		index := findRange(retuned.ID)
		if index < 0 {
			return false
		}
		changed := &r.ranges[index]
		changed.Priority, changed.IsOrdered, changed.Start.MaxAgeMilliseconds = retuned.Priority, retuned.IsOrdered, retuned.Start.MaxAgeMilliseconds
	}
	r.addRanges(update.Added)
	return len(r.ranges) > 0
}

// readRangeUpdates replaces readUpdates. The subscriber's FIN ends only its updates.
func (d *downstream) readRangeUpdates() {
	data, readErr := d.stream.Peek()
	for r := d.ranges; !d.isClosed; {
		var update v1.RangeUpdate
		switch byteCount, err := v1.ParseRangeUpdate(data, &update); {
		case err == nil && r.applyUpdate(&update):
			data = data[byteCount:]
			d.stream.Discard(byteCount)
			d.reviewRanges()
		case !errors.Is(err, v1.ErrIncomplete) || len(data) > 0 && errors.Is(readErr, io.EOF):
			d.resetSubscription(transport.CodeDecodingFailed)
		case errors.Is(readErr, io.EOF):
			if r.hasFIN = true; d.end.hasFIN {
				d.sendFIN()
			}
			return
		case readErr != nil:
			d.handleUnsubscribe(false)
		default:
			return
		}
	}
}

// handleRangeStart replaces handleStart. The first viewer has no start, since only its log shows what an anchor means.
func (d *downstream) handleRangeStart(event *media.Event) {
	r, info, isFirstLog := d.ranges, event.Info, d.output.log == 0
	if d.switchLog(event); r.head.IsBefore(info.Head) || isFirstLog {
		r.head = info.Head
	}
	if r.search != nil {
		r.search.unseen = makeOpenRange(event.Range.Start.Group)
	}
	if isFirstLog {
		r.liveGroup, r.hasLiveGroup = event.Range.Start.Group, info.HasConsecutiveGroups || info.IsPartial
		if d.output.encoder.timescale != 0 && !info.Properties.IsNumberedByTime {
			r.clock = &groupClock{endSequence: r.liveGroup}
		}
		d.reviewRanges()
	}
}

// checkRanges returns why the relay cannot serve the ranges.
func (r *rangeState) checkRanges() error {
	if len(r.ranges) > MaxRangeCount {
		return errTooManyRanges
	}
	if slices.ContainsFunc(r.ranges, func(checked subscribedRange) bool { return checked.Start.Type == v1.AnchorTime }) {
		return errTimeStart
	}
	return nil
}

// reviewRanges resolves the new ranges, and moves the viewer if they need that.
func (d *downstream) reviewRanges() {
	r, out := d.ranges, &d.output
	if err := r.checkRanges(); err != nil {
		d.session.config.OnUnsupported(err)
		d.resetSubscription(transport.CodeNotSupported)
		return
	} else if out.log == 0 {
		return
	}
	needsViewer, hadSearch := false, r.search != nil
	for index := range r.ranges {
		added := &r.ranges[index]
		if !added.isResolved {
			r.resolveEnd(added)
		}
		switch isAddressed := r.clock == nil && added.Start.Type != v1.AnchorNone; {
		case added.isResolved:
		case added.Start.Type == v1.AnchorLive, r.clock != nil && out.endSequence > 0:
			added.resolveStart(max(r.liveGroup+1, out.endSequence) - 1)
			needsViewer = needsViewer || d.end.hasResult
		case isAddressed:
			added.resolveStart(added.Start.Group)
			needsViewer = true
		case r.search == nil:
			r.search = &groupSearch{minStart: added.Start.Group, found: v1.Unlimited}
		default:
			r.search.minStart = min(r.search.minStart, added.Start.Group)
		}
	}
	switch d.options = r.convertToOptions(); {
	case r.search != nil && !hadSearch:
		d.replaceViewer(1)
	case r.search != nil:
	case needsViewer:
		d.restartViewer()
	default:
		d.applyOptions()
	}
	if out.endSequence > 0 {
		d.answerRanges(out.endSequence - 1)
	}
}

func (r *subscribedRange) resolveStart(sequence uint64) {
	r.groups.Start, r.isResolved = media.Position{Group: sequence}, true
	r.setEnd(r.end)
}

func (r *subscribedRange) setEnd(end media.Position) {
	if r.end = end; r.isResolved {
		r.groups.End = media.Position{Group: end.Group + min(end.Index, 1)}
	}
}

func (r *rangeState) resolveEnd(added *subscribedRange) {
	if r.clock == nil {
		added.setEnd(added.getEnd())
		return
	}
	for _, g := range r.clock.groups {
		added.lowerEnd(g.sequence, g.start)
	}
}

// lowerEnd takes a group of a log with a groupClock, and reports whether that has shown the end.
func (r *subscribedRange) lowerEnd(sequence, start uint64) bool {
	var end media.Position
	switch requested := r.getEnd(); {
	case start >= requested.Group:
		if end.Group = sequence; start == requested.Group {
			end.Index = requested.Index
		}
	case requested == media.Position{Group: start + 1}:
		end.Group = sequence + 1
	default:
		return false
	}
	if !end.IsBefore(r.end) {
		return false
	}
	r.setEnd(end)
	return true
}

// lowerEnds precedes the opening of a group with a groupClock.
func (d *downstream) lowerEnds(sequence, start uint64) {
	for index := range d.ranges.ranges {
		if d.ranges.ranges[index].lowerEnd(sequence, start) {
			options := d.ranges.convertToOptions()
			d.options.EndGroup, d.options.EndFrame = options.EndGroup, options.EndFrame
			d.applyOptions()
		}
	}
}

// getEnd returns the requested end, in starts.
func (r *subscribedRange) getEnd() media.Position {
	switch r.End.Type {
	case v1.AnchorTime:
		return media.Position{Group: r.End.Group + 1}
	case v1.AnchorPosition:
		return media.Position{Group: r.End.Group, Index: r.End.Frame}
	}
	return media.Infinity
}

// convertToOptions returns the widest preferences and the last end of the ranges, without a start.
func (r *rangeState) convertToOptions() v1.Options {
	options, end := v1.Options{Ordered: true}, media.Position{Index: 1} // Options cannot state an earlier end.
	for _, next := range r.ranges {
		maxAge := uint64(v1.Unlimited)
		if next.Start.IsLive() {
			maxAge = next.Start.MaxAgeMilliseconds
		}
		options.Priority, options.Ordered = max(options.Priority, next.Priority), options.Ordered && next.IsOrdered
		if options.MaxLatencyMilliseconds = max(options.MaxLatencyMilliseconds, maxAge); end.IsBefore(next.end) {
			end = next.end
		}
	}
	if end != media.Infinity {
		options.EndGroup, options.EndFrame = end.Group+min(end.Index, 1), end.Index
	}
	return options
}

// listOwedGroups returns the selected sequences that have been neither opened nor named.
func (r *rangeState) listOwedGroups() (owed media.RangeSet) {
	for _, next := range r.ranges {
		if next.isAnswered && r.clock == nil { // The answer accounts for the groups before it.
			next.groups.Start.Group = next.answeredStart
		}
		if !next.groups.IsEmpty() {
			owed.Add(next.groups)
		}
	}
	return owed.Subtract(r.settled)
}

// restartViewer starts at the first group that is owed or open.
func (d *downstream) restartViewer() {
	out, first := &d.output, max(d.output.endSequence, d.ranges.liveGroup)
	if owed := d.ranges.listOwedGroups(); len(owed) > 0 {
		first = owed[0].Start.Group
	}
	for _, g := range out.groups {
		first = min(first, g.sequence)
	}
	if clock := d.ranges.clock; clock != nil && len(clock.groups) == 0 {
		clock.endSequence = first
	}
	d.options.StartGroup = max(first, out.sequenceOffset) - out.sequenceOffset + 1
	d.replaceViewer(d.options.StartGroup)
}

// continueSearch takes the events of the searching viewer. A new one then starts at the result, so that the evicted groups are no loss.
func (d *downstream) continueSearch(event *media.Event) {
	r, search, group := d.ranges, d.ranges.search, event.Range.Start.Group
	isDone := event.Kind == media.EventResult
	if !isDone {
		search.unseen.Remove(event.Range, makeGroupRange(group, group))
	}
	if event.Kind == media.EventObject && event.Range.Start.Index == 0 {
		if start := getTimestamp(event); group < search.found && (r.clock == nil || start >= search.minStart) {
			search.found, search.foundStart, isDone = group, start, r.clock != nil && start == search.minStart
		}
	}
	if !isDone && (search.found == v1.Unlimited || len(search.unseen) > 0 && search.unseen[0].Start.Group < search.found) {
		return
	}
	if r.search = nil; search.found == v1.Unlimited {
		search.found, search.foundStart = r.head.Group+1, v1.Unlimited
	}
	for index := range r.ranges {
		if !r.ranges[index].isResolved {
			r.ranges[index].resolveStart(search.found + d.output.sequenceOffset)
			r.ranges[index].answeredStart = search.foundStart
		}
	}
	d.options = r.convertToOptions()
	d.restartViewer()
}
