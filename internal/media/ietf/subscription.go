package ietf

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// maxPendingUpdates may wait for the answer to their SUBSCRIBE.
const maxPendingUpdates = 16

// subscription serves a SUBSCRIBE, or a TRACK_STATUS, which ends with its answer.
type subscription struct {
	trackRequest
	isStatusOnly bool
	// pending has the request and its updates until the answer.
	pending []moqt.Message

	info *media.LogInfo // Of the present log, or nil before the first.
	// shownID is the ID of the first publication, and logPublicationID that of the one whose log is being read.
	shownID, logPublicationID uint64
	// held are the events of the newest group while the answer waits for the ID of its largest object.
	held []media.Event
	// largest is valid if hasLargest is set, and joining is nil unless a FETCH can join.
	largest    moqt.Location
	hasLargest bool
	joining    *moqt.Location
	fetches    []*fetch     // Its fills and joining fetches.
	last       passedObject // That of largest, if the viewer has passed it.
	overlap    logOverlap

	filter   moqt.Range
	isPaused bool
	subgroupOutput

	result                 media.Event // The latest EventResult.
	isUnannounced, hasLoss bool
	done                   *moqt.Message // It is sent once the transport has taken all streams.
}

func (s *Session) serveSubscription(stream *driver.Stream, message *moqt.Message, track media.Track) {
	d := &subscription{isStatusOnly: message.Type == moqt.TypeTrackStatus, pending: []moqt.Message{*message}}
	d.requested, d.isAdmitted = track, true
	d.preferences = media.Preferences{Priority: invertPriority(moqt.DefaultPriority), MaxLatency: lite.MaxLatency}
	d.readPriority(&message.Parameters)
	d.startRequest(s, d, stream, message.RequestID, &message.Parameters)
	switch previous := s.subscribed[track]; {
	case d.isStatusOnly:
	case s.subscriptions[d.id] != nil: // SessionRules has forgotten the ID.
		s.failSession(moqt.CloseInvalidRequestID, errors.New("two subscriptions have the same request ID"))
		return
	case previous != nil && !previous.isEnding():
		d.endRequest(MakeRefusal(moqt.ErrorDuplicate, "the session has a subscription to this track"), 0)
		return
	default:
		if s.subscriptions[d.id] = d; !s.config.Draft.AllowsDuplicates {
			s.subscribed[track] = d
		}
	}
	d.openFlow()
	d.findPublisher()
}

// isEnding reports whether only the last objects remain. The client may have seen the next start of the name before PUBLISH_DONE.
func (d *subscription) isEnding() bool {
	if d.served.Publication.ID == 0 {
		return false // It waits for the next publication.
	}
	served := d.session.config.Directory.FindServed(d.track.Broadcast)
	return d.done != nil || d.isUnannounced || served.Publication.ID != d.served.Publication.ID && !served.Continues(d.served)
}

func (d *subscription) openViewer() {
	d.info, d.held, d.hasLargest, d.isUnannounced, d.shownID = nil, nil, false, false, d.served.Publication.ID
	d.replaceViewer(media.ViewerConfig{AcceptsPartialStart: true})
}

func (d *subscription) handleEvent(event *media.Event) {
	switch {
	case event.Kind == media.EventStart:
		d.handleStart(event)
	case !d.isAnswered && d.info != nil:
		d.holdEvent(event)
	case event.Kind == media.EventObject:
		d.handleObject(event)
	case event.Kind == media.EventEmpty:
		d.handleEmpty(event)
	case event.Kind == media.EventSkip:
		d.cancelGroups(event.Range, transport.CodeGroupTooOld)
	case event.Kind == media.EventLoss:
		d.cancelGroups(event.Range, transport.CodeReaderTooSlow)
	case event.Kind == media.EventResult:
		d.handleResult(event)
	}
}

func (d *subscription) handleStart(event *media.Event) {
	previous, head, start := d.info, event.Info.Head, event.Range.Start
	hasMoved := event.Publication.ID != d.logPublicationID
	if d.info, d.logPublicationID = event.Info, event.Publication.ID; d.isAnswered {
		if previous.ID != event.Log {
			d.overlap = logOverlap{}
			if !hasMoved && d.hasLargest && start.Group <= d.largest.Group {
				d.overlap = logOverlap{isPresent: true, isAtStart: true, last: d.last}
			}
		}
		return
	}
	if stated, isStated := findStatedLargest(d.info); isStated {
		d.recordLargest(stated)
	}
	switch {
	case head.Index == 0 || start.Group < head.Group: // The viewer gets all objects of the log.
		d.sendAnswer()
	case len(d.info.Properties.Extensions) == 0:
		d.largest, d.hasLargest = moqt.Location{Group: head.Group, Object: head.Index - 1}, true
		d.sendAnswer()
	}
}

// holdEvent reads up to the head of a log whose object IDs are not its indices.
func (d *subscription) holdEvent(event *media.Event) {
	if d.held = append(d.held, *event); event.Kind == media.EventObject && event.Range.Start.IsBefore(d.info.Head) {
		var o logObject
		decodeObject(&o, event.Range.Start, event.Object, nil)
		if d.recordLargest(o.Location); event.Range.End != d.info.Head {
			return
		}
	} else if event.Kind == media.EventEmpty && event.Range.IsLeadingGap() {
		return
	}
	d.sendAnswer()
}

func (d *subscription) recordLargest(location moqt.Location) {
	if !d.hasLargest || location.Compare(d.largest) > 0 {
		d.largest, d.hasLargest = location, true
	}
}

func (d *subscription) getLargest() *moqt.Location {
	if !d.hasLargest {
		return nil
	}
	return new(d.largest)
}

func (d *subscription) sendAnswer() {
	s, pending, held := d.session, d.pending, d.held
	if d.pending, d.held = nil, nil; !d.isUnannounced {
		d.timer.SetDeadline(driver.Never)
	}
	answer := moqt.Message{Type: moqt.TypeSubscribeOK, TrackAlias: s.nextTrackAlias, Parameters: moqt.Parameters{Largest: d.getLargest()}}
	if d.isStatusOnly {
		answer.Type = moqt.TypeRequestOK
		d.answerRequest(answer, d.info)
		finishStream(d.stream)
		d.closeRequest(false)
		return
	}
	s.nextTrackAlias++
	d.answerRequest(answer, d.info)
	trackOrder, _ := decodeProperties(&d.info.Properties).FindNumber(moqt.PropertyGroupOrder)
	d.preferences.IsOrdered = pending[0].Parameters.GetNumber(moqt.ParameterGroupOrder, trackOrder) != moqt.OrderDescending
	d.trackAlias, d.filter, d.joining = answer.TrackAlias, moqt.Range{End: moqt.Unbounded}, d.getLargest()
	d.hasProperties = d.info.Properties.Timescale > 0 || len(d.info.Properties.Extensions) > 0
	for index := 0; index < len(pending) && !d.isClosed; index++ {
		d.applyUpdate(&pending[index])
	}
	s.reviewJoins()
	for index := 0; index < len(held) && d.viewer != nil; index++ {
		d.handleEvent(&held[index])
	}
}

// applyUpdate also takes the SUBSCRIBE itself.
func (d *subscription) applyUpdate(message *moqt.Message) {
	if !d.isAnswered {
		if d.pending = append(d.pending, *message); len(d.pending) > maxPendingUpdates {
			d.failRequest(transport.CodeLimitExceeded)
		}
		return
	}
	parameters, wasPaused := &message.Parameters, d.isPaused
	if message.Type == moqt.TypeRequestUpdate {
		d.session.sendMessage(d.stream, moqt.Message{Type: moqt.TypeRequestOK, Parameters: moqt.Parameters{Largest: d.getLargest()}})
	}
	if d.done != nil {
		return
	}
	if forward, isStated := parameters.Numbers[moqt.ParameterForward]; isStated {
		if d.isPaused = forward == 0; wasPaused {
			d.joining = d.getLargest()
		}
	}
	if _, isStated := parameters.Numbers[moqt.ParameterNewGroupRequest]; isStated {
		d.session.config.LogProblem("ignored a NEW_GROUP_REQUEST, which the mesh does not pass to a publisher", "name", d.requested.Broadcast)
	}
	if parameters.Filter != nil {
		d.filter = parameters.Filter.ComputeRange(d.getLargest())
	}
	d.preferences.MaxLatency = min(readDeliveryTimeout(parameters, d.preferences.MaxLatency), findPublisherTimeout(d.info))
	d.applyPreferences()
	d.viewer.SetEnd(d.getEnd())
	d.cancelSubgroups(transport.CodeCancelled, func(o *outgoingSubgroup) bool {
		return d.isPaused || o.Group < d.filter.Start.Group || o.Group > d.filter.End.Group
	})
	if parameters.Fill != nil && !d.isPaused {
		d.startFill(message)
	}
}

// readDeliveryTimeout returns the lower of the stated timeouts, or else previous.
func readDeliveryTimeout(parameters *moqt.Parameters, previous time.Duration) time.Duration {
	var timeouts []time.Duration
	for _, parameterType := range [...]moqt.ParameterType{moqt.ParameterObjectTimeout, moqt.ParameterSubgroupTimeout} {
		if milliseconds, isStated := parameters.Numbers[parameterType]; isStated {
			timeouts = append(timeouts, cmp.Or(convertMilliseconds(milliseconds, lite.MaxLatency), lite.MaxLatency))
		}
	}
	if len(timeouts) == 0 {
		return previous
	}
	return slices.Min(timeouts)
}

// findPublisherTimeout returns the lower of the track's delivery timeouts.
func findPublisherTimeout(info *media.LogInfo) time.Duration {
	timeout, properties := lite.MaxLatency, decodeProperties(&info.Properties)
	for _, propertyType := range [...]uint64{moqt.PropertyObjectTimeout, moqt.PropertySubgroupTimeout} {
		if milliseconds, _ := properties.FindNumber(propertyType); milliseconds > 0 {
			timeout = convertMilliseconds(milliseconds, timeout)
		}
	}
	return timeout
}

// getEnd returns the position at which the subscription ends by itself.
func (d *subscription) getEnd() media.Position {
	if !d.session.config.Draft.EndsAtFilterEnd || d.filter.End.Group >= media.MaxNumber {
		return media.Infinity
	}
	return media.Position{Group: d.filter.End.Group + 1}
}

func (d *subscription) handleObject(event *media.Event) {
	var o logObject
	decodeObject(&o, event.Range.Start, event.Object, d.session.propertyScratch[:])
	if event.ShownID != d.shownID && d.hasLargest && o.Compare(d.largest) <= 0 {
		d.finishTrack(moqt.DoneInternalError, "the publisher has restarted the track")
		return
	}
	if d.overlap.isPresent && d.overlap.showsRestart(event, o.Location, d.largest) {
		d.finishTrack(moqt.DoneInternalError, "the publisher has restarted the track with the same group IDs")
		return
	}
	d.shownID = event.ShownID
	if d.recordLargest(o.Location); o.Location == d.largest {
		d.last = passedObject{event.Range.Start, o.Location, event.Object}
	}
	if !event.MayBeRepeated {
		d.writeObject(&o)
	}
}

// followRoute continues with the announced publication if its publisher has moved. Otherwise the log is read to its end.
func (d *subscription) followRoute() {
	directory := d.session.config.Directory
	served := directory.FindServed(d.track.Broadcast)
	if !d.isUnannounced && served.Continues(d.served) {
		d.served = served
		d.viewer.SetAnnouncedAs(served.Publication, d.shownID)
	}
	if served.Publication.ID == d.served.Publication.ID && !d.isUnannounced {
		return
	}
	d.isUnannounced = true
	d.viewer.SetAnnounced(media.Publication{})
	if _, state := directory.FindPublication(d.track.Broadcast, d.served.Publication.ID); state != lite.StateLeft || served.Publication.ID != 0 {
		if !d.isAnswered || !d.timer.IsRunning() {
			d.timer.SetDeadline(d.getTime() + media.UnansweredSuccessorDelay)
		}
	}
	d.flow.RequestTurn()
}

func (d *subscription) handleResult(result *media.Event) {
	d.result, d.hasLoss = *result, d.hasLoss || result.Result > media.ResultUnverified
	switch {
	case !d.isAnswered || result.PrecedesCompletion:
	case result.Reason == media.EndFailed:
		f := findFailure(transport.DecodeStreamCode(transport.ConvertErrorCode(result.Code)))
		d.finishTrack(f.done, f.reason)
	case result.Reason == media.EndCompleted:
		d.finishTrack(moqt.DoneTrackEnded, "")
	case result.Reason == 0 && !d.isUnannounced && result.Publication == d.served.Publication && d.getEnd() != media.Infinity:
		d.finishTrack(moqt.DoneSubscriptionEnded, "")
	}
}

// handleIdle ends the subscription with its publication. Until then another log can follow, or the publisher can move.
func (d *subscription) handleIdle() {
	switch {
	case !d.isUnannounced || !d.viewer.IsIdle():
	case !d.isAnswered:
		d.findPublisher()
	case d.result.Reason == media.EndLeft:
		d.finishTrack(moqt.DoneTrackEnded, "")
	default:
		d.handleTimer()
	}
}

func (d *subscription) handleTimer() {
	switch {
	case d.isAnswered:
		d.endWithError(moqt.Message{Type: moqt.TypePublishDone, Reason: "the publisher is unreachable, or another has replaced it"})
	case d.isUnannounced:
		d.findPublisher()
	default:
		d.failRequest(transport.CodeTimeout)
	}
}

// finishTrack lets the queued objects leave before PUBLISH_DONE.
func (d *subscription) finishTrack(code uint64, reason string) {
	if d.hasLoss && reason == "" {
		code, reason = moqt.DoneInternalError, "the track has ended, and objects of it are missing or unknown"
	}
	d.done, d.preferences.MaxLatency = &moqt.Message{Type: moqt.TypePublishDone, Code: code, Reason: reason}, 0
	d.timer.SetDeadline(driver.Never)
	d.closeViewer(false)
	d.applyPreferences()
	if reason == "" {
		d.finishGroups(media.Range{End: media.Infinity})
	} else {
		d.cancelGroups(media.Range{End: media.Infinity}, transport.CodeCancelled)
	}
	d.sendDoneIfFlushed()
}

func (d *subscription) endWithError(done moqt.Message) {
	d.isCountUnknown = d.isCountUnknown || len(d.subgroups) > 0 || d.hasOpenFill()
	if !d.isClosed {
		d.sendDone(done)
	}
}

func (d *subscription) sendDoneIfFlushed() {
	if d.done != nil && !d.isClosed && len(d.subgroups) == 0 && !d.hasOpenFill() {
		d.sendDone(*d.done)
	}
}

func (d *subscription) sendDone(done moqt.Message) {
	if done.StreamCount = d.streamCount; d.isCountUnknown {
		done.StreamCount = d.session.config.Draft.UnknownStreamCount
	}
	d.session.sendMessage(d.stream, done)
	finishStream(d.stream)
	d.closeRequest(false)
}

func (d *subscription) handleClose() {
	s := d.session
	if s.subscriptions[d.id] != d {
		return
	}
	delete(s.subscriptions, d.id)
	if s.subscribed[d.requested] == d {
		delete(s.subscribed, d.requested)
	}
	for _, f := range slices.Clone(d.fetches) {
		if f.stream == nil {
			f.closeRequest(false)
		}
	}
	s.refuseJoins(d.id)
}
