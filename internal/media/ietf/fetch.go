package ietf

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

const (
	// maxJoinedFetches limits the fills and joining fetches of one subscription, which have no quota of their own.
	maxJoinedFetches = 4
	// maxFetchBytes limits the objects that one fetch collects, and maxSessionFetchBytes those of all fetches of a session.
	maxFetchBytes        = media.DefaultMaxLogBytes
	maxSessionFetchBytes = 2 * maxFetchBytes
	// maxWaitingJoins may wait for the answers to their subscriptions.
	maxWaitingJoins = 256
	// A log that a FETCH has started is asked for its head every headPollInterval, until it has the requested start or youngLogAge.
	headPollInterval = 50 * time.Millisecond
	youngLogAge      = time.Second
	// minFillTimeout lets the cache be read, also if the client asks not to wait.
	minFillTimeout = 100 * time.Millisecond
)

// fetch serves a FETCH, or the fill of a subscription. It collects the range and then writes it, since a log has the order of arrival.
type fetch struct {
	trackRequest
	joinedID     uint64
	joined       *subscription // Nil for a standalone fetch.
	filter       *moqt.Filter
	isDescending bool
	timeout      time.Duration

	info           *media.LogInfo // Nil until the range is known.
	isPolling      bool
	locations      moqt.Range
	uncovered      media.RangeSet
	entries        []fetchEntry
	collectedBytes int
	hasDataStream  bool
}

// fetchEntry is an object, or the end of a range of unknown objects if object is nil.
type fetchEntry struct {
	moqt.Location
	index  uint64
	object *media.Object
}

func (s *Session) newFetch(stream *driver.Stream, id uint64, parameters *moqt.Parameters, priority uint8) *fetch {
	f := &fetch{filter: parameters.Filter, isDescending: parameters.GetNumber(moqt.ParameterGroupOrder, 0) == moqt.OrderDescending}
	f.timeout = max(convertMilliseconds(parameters.GetNumber(moqt.ParameterFillTimeout, moqt.Unbounded.Object), media.SettleTimeout), minFillTimeout)
	f.preferences = media.Preferences{Priority: priority, IsOrdered: true}
	f.readPriority(parameters)
	f.startRequest(s, f, stream, id, parameters)
	return f
}

func (s *Session) serveFetch(stream *driver.Stream, message *moqt.Message, track media.Track) {
	f := s.newFetch(stream, message.RequestID, &message.Parameters, invertPriority(moqt.DefaultPriority))
	f.requested, f.isAdmitted, f.locations = track, true, f.filter.ComputeRange(nil)
	f.openFlow()
	f.findPublisher()
}

// HandleJoiningFetch takes over the stream of a FETCH that refers to a subscription, which it can have overtaken.
func (s *Session) HandleJoiningFetch(stream *driver.Stream, message moqt.Message) {
	f := s.newFetch(stream, message.RequestID, &message.Parameters, invertPriority(moqt.DefaultPriority))
	if f.joinedID = message.JoinedRequestID; len(s.waitingJoins) == maxWaitingJoins {
		f.failRequest(transport.CodeLimitExceeded)
		return
	}
	s.waitingJoins = append(s.waitingJoins, f)
	f.timer.SetDeadline(f.getTime() + maxGateWait)
	s.reviewJoins()
}

func (s *Session) reviewJoins() {
	for _, f := range slices.Clone(s.waitingJoins) {
		switch d := s.subscriptions[f.joinedID]; {
		case d == nil || !d.isAnswered:
		case d.isPaused || d.joining == nil:
			f.refuseRange("the subscription is paused, or has begun before the first object")
		default:
			f.stopWaitingForJoin()
			f.joinSubscription(d, d.joining)
		}
	}
}

func (s *Session) refuseJoins(id uint64) {
	for _, f := range slices.Clone(s.waitingJoins) {
		if f.joinedID == id {
			f.endRequest(MakeRefusal(moqt.ErrorInvalidJoin, "the session has no subscription with the joining request ID"), 0)
		}
	}
}

func (f *fetch) stopWaitingForJoin() {
	f.session.waitingJoins = slices.DeleteFunc(f.session.waitingJoins, func(other *fetch) bool { return other == f })
}

// startFill opens no stream for an empty range.
func (d *subscription) startFill(message *moqt.Message) {
	parameters := *message.Parameters.Fill
	if parameters.Filter == nil {
		parameters.Filter = &moqt.Filter{Kind: moqt.FilterAbsolute, Start: d.filter.Start, End: d.filter.End}
	}
	if order, isStated := message.Parameters.Numbers[moqt.ParameterGroupOrder]; isStated {
		parameters.SetNumber(moqt.ParameterGroupOrder, parameters.GetNumber(moqt.ParameterGroupOrder, order))
	}
	if r := parameters.Filter.ComputeRange(d.getLargest()); d.hasLargest && r.Start.Compare(d.largest) <= 0 && r.Start.Compare(r.End) <= 0 {
		f := d.session.newFetch(nil, message.RequestID, &parameters, d.preferences.Priority)
		f.isAnswered, d.streamCount = true, d.streamCount+1
		f.joinSubscription(d, d.getLargest())
	}
}

func (d *subscription) hasOpenFill() bool {
	return slices.ContainsFunc(d.fetches, func(f *fetch) bool { return f.stream == nil })
}

func (f *fetch) joinSubscription(d *subscription, largest *moqt.Location) {
	f.joined, f.requested, f.track, f.served, f.locations = d, d.requested, d.track, d.served, f.filter.ComputeRange(largest)
	if f.locations.End.Compare(*largest) > 0 {
		f.locations.End = *largest
	}
	if d.fetches = append(d.fetches, f); len(d.fetches) > maxJoinedFetches {
		f.failRequest(transport.CodeLimitExceeded)
		return
	}
	f.openFlow()
	f.timer.SetDeadline(f.getTime() + media.SettleTimeout)
	f.openViewer()
}

func (f *fetch) isRelative() bool {
	return f.joined == nil && f.filter != nil && f.filter.Kind != moqt.FilterAbsolute && f.filter.Kind != moqt.FilterNone
}

// openViewer has no start while that depends on the head.
func (f *fetch) openViewer() {
	start := media.Position{Group: min(f.locations.Start.Group, media.MaxNumber-1)}
	f.replaceViewer(media.ViewerConfig{Start: start, HasStart: !f.isRelative()})
	if end := f.locations.End.Group; !f.isRelative() && end < media.MaxNumber { // An origin fetches only the last groups of an unbounded range.
		f.viewer.SetEnd(media.Position{Group: end + 1})
	}
}

func (f *fetch) handleEvent(event *media.Event) {
	switch {
	case f.isPolling:
	case event.Kind == media.EventStart && f.info == nil:
		f.handleStart(event.Info)
	case event.Kind == media.EventObject:
		var o logObject
		decodeObject(&o, event.Range.Start, event.Object, f.session.propertyScratch[:])
		if f.uncovered.Remove(event.Range); o.flags&flagFollowsUnknown != 0 && o.Object.Object > 0 {
			f.entries = append(f.entries, fetchEntry{Location: moqt.Location{Group: o.Group, Object: o.Object.Object - 1}})
		}
		f.entries = append(f.entries, fetchEntry{o.Location, event.Range.Start.Index, event.Object})
		f.addCollectedBytes((&media.Record{Object: event.Object}).GetCachedBytes())
	case event.Kind == media.EventEmpty && event.Reason != media.EndFailed:
		if start := event.Range.Start; !event.IsAssumed {
			f.uncovered.Remove(event.Range)
		} else if start.Index > 0 { // A group that has not arrived may exist.
			f.uncovered.Remove(event.Range.Intersect(media.Range{Start: start, End: start.GetNextGroup()}))
		}
	case event.Kind == media.EventResult && f.info == nil:
		f.failRequest(transport.CodeNoRoute)
	case event.Kind == media.EventResult, event.Kind == media.EventStart:
		f.writeEntries()
	}
}

// addCollectedBytes ends a fetch at its limit. The response states that the rest is unknown, so the client can ask for that again.
func (f *fetch) addCollectedBytes(byteCount int) {
	s := f.session
	if f.setCollectedBytes(f.collectedBytes + byteCount); len(f.uncovered) > 0 && (f.collectedBytes > maxFetchBytes || s.collectedBytes > maxSessionFetchBytes) {
		s.config.LogProblem("shortened the response to a FETCH", "name", f.requested.Broadcast, "bytes", f.collectedBytes)
		f.writeEntries()
	}
}

// setCollectedBytes charges the session, because the entries outlast their eviction from the cache.
func (f *fetch) setCollectedBytes(byteCount int) {
	f.session.driver.AddHeldBytes(byteCount - f.collectedBytes)
	f.session.collectedBytes += byteCount - f.collectedBytes
	f.collectedBytes = byteCount
}

func (f *fetch) handleStart(info *media.LogInfo) {
	if stated, isStated := findStatedLargest(info); isStated && info.Head.Index == 0 {
		info.Head = media.Position{Group: stated.Group, Index: 1}
	}
	head, r := info.Head, &f.locations
	switch isAhead := head.Index == 0 || r.Start.Group > head.Group; {
	case isAhead && info.Age < youngLogAge && !info.HasEnded:
		f.isPolling = true
		f.timer.SetDeadline(f.getTime() + headPollInterval)
	case isAhead || r.Start.Compare(r.End) > 0 || f.isRelative() && f.filter.Kind == moqt.FilterNextObject:
		f.refuseRange("the range begins after its end, or after the largest object")
	case f.isRelative():
		*r, f.filter = f.filter.ComputeRange(&moqt.Location{Group: head.Group}), nil
		f.openViewer()
	default:
		if r.End.Group < head.Group {
			head = media.Position{Group: r.End.Group + 1}
		}
		f.info, f.uncovered = info, media.RangeSet{{Start: media.Position{Group: r.Start.Group}, End: head}}
		f.viewer.SetEnd(head)
		f.timer.SetDeadline(f.getTime() + f.timeout)
	}
}

func (f *fetch) refuseRange(reason string) {
	f.endRequest(MakeRefusal(moqt.ErrorInvalidRange, reason), 0)
}

func (*fetch) handleIdle() {}

func (f *fetch) handleTimer() {
	switch {
	case f.isPolling:
		f.isPolling = false
		f.timer.SetDeadline(f.getTime() + media.SettleTimeout)
		f.openViewer()
	case f.info != nil:
		f.writeEntries()
	case f.flow != nil:
		f.failRequest(transport.CodeTimeout)
	case f.session.subscriptions[f.joinedID] == nil: // Otherwise it ends with that subscription.
		f.session.refuseJoins(f.joinedID)
	}
}

// addUnknownRanges gives each range the location at which it ends in the order of the response.
func (f *fetch) addUnknownRanges() {
	addEnd := func(group uint64) {
		f.entries = append(f.entries, fetchEntry{Location: moqt.Location{Group: group, Object: media.MaxNumber}})
	}
	f.addUnknownGaps()
	for _, r := range f.uncovered {
		if r.End.Index > 0 {
			r.End = r.End.GetNextGroup()
		}
		if r.Start.Index > 0 {
			addEnd(r.Start.Group)
			r.Start = r.Start.GetNextGroup()
		}
		if !r.IsEmpty() && f.isDescending {
			addEnd(r.Start.Group)
		} else if !r.IsEmpty() {
			addEnd(r.End.Group - 1)
		}
	}
}

// addUnknownGaps marks the gaps between the object IDs of each incomplete group and of the newest, since a subgroup that was cut or lags may have those.
func (f *fetch) addUnknownGaps() {
	present := map[moqt.Location]bool{}
	var incomplete []moqt.Location
	for _, entry := range f.entries {
		group := media.Range{Start: media.Position{Group: entry.Group}, End: media.Position{Group: entry.Group + 1}}
		if f.uncovered.Overlaps(group) || f.info != nil && group.Contains(f.info.Head) {
			if present[entry.Location] = true; entry.object != nil && entry.Object > 0 {
				incomplete = append(incomplete, entry.Location)
			}
		}
	}
	for _, location := range incomplete {
		if location.Object--; !present[location] && f.locations.Contains(location) {
			f.entries = append(f.entries, fetchEntry{Location: location})
		}
	}
}

// findLargest returns the location of the log's largest object, if the range reaches its group.
func (f *fetch) findLargest() moqt.Location {
	largest := moqt.Location{Group: f.info.Head.Group, Object: f.info.Head.Index - 1}
	isInHeadGroup := func(entry fetchEntry) bool { return entry.Group == largest.Group }
	if f.info.IsFromMoQT() && slices.ContainsFunc(f.entries, isInHeadGroup) {
		largest.Object = 0 // An index can exceed each ID.
	}
	for _, entry := range f.entries {
		if entry.Compare(largest) > 0 {
			largest = entry.Location
		}
	}
	return largest
}

func (f *fetch) writeEntries() {
	r, largest := &f.locations, f.findLargest()
	if stated, isStated := findStatedLargest(f.info); isStated && stated.Compare(largest) > 0 {
		largest = stated
		f.uncovered.Add(media.Range{Start: f.info.Head, End: f.info.Head.GetNextGroup()}.Intersect(media.Range{End: media.Position{Group: min(r.End.Group, stated.Group) + 1}}))
	}
	if r.End.Compare(largest) > 0 {
		r.End = largest
	}
	if r.Start.Compare(r.End) > 0 {
		f.refuseRange("the range begins after the largest object")
		return
	}
	if f.stream != nil {
		f.answerRequest(moqt.Message{Type: moqt.TypeFetchOK, End: r.End, IsEndOfTrack: f.info.HasEnded && !f.info.IsStopped && r.End == largest}, f.info)
	}
	f.writeDataStream(invertPriority(f.info.Properties.Priority))
}

func (f *fetch) writeDataStream(defaultPriority uint8) {
	f.closeViewer(false)
	f.timer.SetDeadline(driver.Never)
	f.addUnknownRanges()
	slices.SortFunc(f.entries, func(a, b fetchEntry) int {
		if f.isDescending {
			a.Group, b.Group = b.Group, a.Group
		}
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Object, b.Object))
	})
	s, encoder, r := f.session, moqt.FetchStream{IsDescending: f.isDescending}, f.locations
	stream := f.flow.OpenGroup(0, f)
	stream.Write(moqt.AppendFetchHeader(s.scratch[:0], f.id))
	for _, entry := range f.entries {
		var o logObject
		switch {
		case entry.object == nil && entry.Compare(r.Start) >= 0:
			if entry.Compare(r.End) > 0 {
				entry.Location = r.End
			}
			s.scratch = encoder.AppendUnknownRange(s.scratch[:0], entry.Location)
		case entry.object != nil && r.Contains(entry.Location):
			if decodeObject(&o, media.Position{Group: entry.Group, Index: entry.index}, entry.object, s.propertyScratch[:]); !o.HasPriority {
				o.Priority = defaultPriority
			}
			s.scratch = encoder.AppendObjectPrefix(s.scratch[:0], &o.Object)
		default:
			continue
		}
		stream.WriteFrame(s.scratch, o.Payload)
	}
	stream.Finish()
	f.setCollectedBytes(0) // The stream counts them now.
	f.entries, f.hasDataStream = nil, true
}

// HandleWriteEnd implements driver.WriteObserver for the data stream.
func (f *fetch) HandleWriteEnd(*driver.Stream, error) {
	if f.stream != nil {
		finishStream(f.stream)
	}
	f.closeRequest(false)
}

func (f *fetch) applyUpdate(*moqt.Message) {
	if f.applyPreferences(); f.isAnswered {
		f.session.sendMessage(f.stream, moqt.Message{Type: moqt.TypeRequestOK})
	} else {
		f.endRequest(MakeRefusal(moqt.ErrorNotSupported, "a FETCH cannot be updated before its answer"), 0)
	}
}

// endWithError resets the streams. A fill has no other stream for an error, so it states that its range is unknown.
func (f *fetch) endWithError(done moqt.Message) {
	switch {
	case f.stream != nil:
		f.stream.Reset(transport.CodeCancelled)
	case f.flow != nil && !f.hasDataStream && done.Code == moqt.DoneInternalError:
		f.entries, f.uncovered = []fetchEntry{{Location: f.locations.End}}, nil
		f.writeDataStream(0)
		return
	default:
		f.joined.endWithError(done)
	}
	f.closeRequest(false)
}

func (f *fetch) handleClose() {
	f.setCollectedBytes(0)
	if f.stopWaitingForJoin(); f.joined != nil {
		f.joined.fetches = slices.DeleteFunc(f.joined.fetches, func(other *fetch) bool { return other == f })
		f.joined.sendDoneIfFlushed()
	}
}
