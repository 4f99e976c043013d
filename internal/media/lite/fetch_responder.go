package lite

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// fetchResponder answers a FETCH. The answer has no header, so it is either exactly the requested frames or a reset.
type fetchResponder struct {
	singleRequest
	flow                   Flow
	encoder                frameEncoder
	log                    media.LogID
	requested              media.Range
	next                   media.Position
	timestamp              int64
	isFromMoQT, isFinished bool
}

// HandleFetch takes over a fetch stream. request.Broadcast is absolute, and the caller has authorized it.
func (s *Session) HandleFetch(stream Stream, request v1.Fetch) {
	r := &fetchResponder{next: media.Position{Group: request.Sequence, Index: request.StartFrame}}
	if !r.admitRequest(s, stream, request.TrackRequest, r) {
		return
	}
	if r.requested = (media.Range{Start: r.next, End: r.next.GetNextGroup()}); request.EndFrame > 0 {
		r.requested.End = media.Position{Group: request.Sequence, Index: request.EndFrame}
	}
	preferences := media.Preferences{Priority: request.Priority, IsOrdered: true}
	r.flow, r.timer = s.host.NewFlow(r.track, r), s.host.NewTimer(func() { r.closeFetch(transport.CodeNotFound) })
	r.flow.SetPreferences(preferences)
	r.flow.AdoptStream(stream)
	r.startViewer(media.ViewerConfig{Preferences: preferences, OnReady: r.flow.RequestTurn, Start: r.next, HasStart: true}, r.closeFetch)
	r.viewer.SetEnd(r.requested.End)
}

// HandleTurn implements FlowHandler.
func (r *fetchResponder) HandleTurn(maxBytes int) {
	for ; maxBytes > 0; maxBytes -= eventOverheadBytes {
		if r.isClosed || r.isFinished {
			return
		}
		event, isFound := r.viewer.TakeEvent()
		switch {
		case !isFound && r.viewer.IsIdle():
			r.closeFetch(transport.CodeNoRoute)
		case !isFound:
			return
		case r.log == 0 && r.isOutdated(&event):
		case event.Kind == media.EventStart:
			r.handleStart(&event)
		case event.Kind == media.EventObject && r.isFromMoQT && event.Object.FollowsUnknownObjects():
			r.closeFetch(transport.CodeSourceDropped)
		case event.Kind == media.EventObject && event.Range.Start == r.next:
			maxBytes -= len(event.Object.Payload)
			r.writeObject(event.Object)
		case event.Kind == media.EventRefusal:
			r.closeFetch(transport.ConvertErrorCode(event.Code))
		case r.next.Index > 0 && endsGroup(&event):
			r.finishFetch()
		case r.next == r.requested.Start:
			r.closeFetch(transport.CodeNotFound)
		default:
			r.closeFetch(transport.CodeSourceDropped)
		}
	}
	r.flow.RequestTurn()
}

// endsGroup reports whether event says that the open group has no further frame.
func endsGroup(event *media.Event) bool {
	hasLogEnded := event.Reason == media.EndCompleted || event.Reason == media.EndLeft
	return event.Kind == media.EventEmpty && event.Reason != media.EndFailed ||
		event.Kind == media.EventResult && event.Result <= media.ResultUnverified && hasLogEnded
}

// handleStart waits for a group beyond the head only as long as that can be in transit.
func (r *fetchResponder) handleStart(start *media.Event) {
	s, info := r.session, start.Info
	switch {
	case r.log != 0:
		r.closeFetch(transport.CodeSourceDropped)
	case start.Range.Start != r.next:
		r.closeFetch(transport.CodeNotFound)
	case r.next.Group > max(info.Head.Group, info.FirstGroup), info.Head.Index == 0 && !info.IsPartial:
		r.timer.SetDeadline(s.host.GetTime() + gapTimeout)
	}
	r.log, r.isFromMoQT = start.Log, info.IsFromMoQT()
	r.encoder.switchLog(s, feedKey{r.track, r.served.Publication.ID}, info.Properties)
}

func (r *fetchResponder) writeObject(object *media.Object) {
	if r.next == r.requested.Start {
		r.timer.SetDeadline(timing.Infinity)
	}
	r.stream.WriteFrame(r.encoder.encodePrefix(r.session, object, &r.timestamp), object.Payload)
	if r.next = r.next.GetNextIndex(); r.next == r.requested.End {
		r.finishFetch()
	}
}

func (r *fetchResponder) finishFetch() {
	r.isFinished = true
	r.timer.SetDeadline(timing.Infinity)
	r.stream.Finish()
}

// HandleWriteEnd implements FlowHandler.
func (r *fetchResponder) HandleWriteEnd(Stream, error) { r.closeFetch(transport.CodeCancelled) }

// HandleFlowFailure implements FlowHandler.
func (r *fetchResponder) HandleFlowFailure(code transport.ErrorCode) {
	if code == transport.CodeOverloaded {
		notifyTrack(r.session.config.OnShed, r.track)
	}
	r.closeFetch(code)
}

func (r *fetchResponder) handleSessionEnd(bool) { r.closeFetch(transport.CodeCancelled) }

// closeFetch resets the stream with code unless the transport has taken all of the answer.
func (r *fetchResponder) closeFetch(code transport.ErrorCode) {
	if !r.isClosed {
		r.flow.Close(code)
		r.viewer.Close()
		r.releaseRequest()
	}
}
