package lite

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxStatedTimescales bounds Session.statedTimescales.
const maxStatedTimescales = 1024

// singleRequest is the common part of a TRACK and a FETCH: one viewer of the publication that was announced at the request, or of its run.
type singleRequest struct {
	session  *Session
	number   uint64
	stream   Stream
	track    media.Track
	served   Served
	shownID  uint64 // That of the first publication.
	viewer   *media.Viewer
	timer    Timer
	isClosed bool
}

// admitRequest resets stream and reports false unless the request can be served.
func (r *singleRequest) admitRequest(s *Session, stream Stream, request v1.TrackRequest, owner transfer) bool {
	r.session, r.stream, r.track = s, stream, media.Track{Broadcast: request.Broadcast, Name: request.Track}
	if !s.admitSubscription(stream, r.track) {
		return false
	}
	if r.served = s.config.Directory.FindServed(r.track.Broadcast); r.served.Publication.ID == 0 {
		s.refuseSubscription(stream, r.track, transport.CodeNoRoute)
		return false
	}
	r.number, r.shownID = s.addTransfer(r.track.Broadcast, owner), r.served.Publication.ID
	return true
}

// startViewer makes onAbort be called if the remote side resets the request, or adds to it. Its FIN ends nothing.
func (r *singleRequest) startViewer(config media.ViewerConfig, onAbort func(transport.ErrorCode)) {
	config.Track = r.track
	r.viewer = r.session.adapter.node.AddViewer(config)
	r.viewer.SetAnnounced(r.served.Publication)
	r.session.host.SetReader(r.stream, func() {
		if data, err := r.stream.Peek(); len(data) > 0 {
			onAbort(transport.CodeDecodingFailed)
		} else if err != nil && !errors.Is(err, io.EOF) {
			onAbort(transport.CodeCancelled)
		}
	})
}

// isOutdated reports whether event only says that the publication before a move has no further log.
func (r *singleRequest) isOutdated(event *media.Event) bool {
	return (event.Kind == media.EventResult || event.Kind == media.EventRefusal) && event.Publication != r.served.Publication
}

// handleRouteChange follows a move, of which the client is not told. Otherwise it lets the viewer finish once its publication is no longer announced.
func (r *singleRequest) handleRouteChange() {
	s := r.session
	if served := s.config.Directory.FindServed(r.track.Broadcast); served.Continues(r.served) {
		if timescale, isStated := s.statedTimescales[feedKey{r.track, r.served.Publication.ID}]; isStated {
			s.statedTimescales[feedKey{r.track, served.Publication.ID}] = timescale
		}
		r.served = served
		r.viewer.SetAnnouncedAs(served.Publication, r.shownID)
	}
	if s.findServedState(r.track.Broadcast, r.served.Publication) != StateAnnounced {
		r.viewer.SetAnnounced(media.Publication{})
	}
}

// releaseRequest leaves the viewer and the stream's output to the caller.
func (r *singleRequest) releaseRequest() {
	r.isClosed = true
	r.timer.SetDeadline(timing.Infinity)
	r.stream.CancelRead(transport.CodeCancelled)
	r.session.removeTransfer(r.track.Broadcast, r.number)
	r.session.releaseSubscription(r.track)
}

// trackQuery answers a TRACK. Only a log has properties, so it starts one. A client subscribes a round trip
// after the answer, and that subscription takes over the viewer: it would otherwise miss the first groups of the log.
type trackQuery struct {
	singleRequest
	onReady func()
	start   media.Event // The viewer's first event, or the zero value.
}

// HandleTrack takes over a track stream. request.Broadcast is absolute, and the caller has authorized it.
func (s *Session) HandleTrack(stream Stream, request v1.TrackRequest) {
	if q := (&trackQuery{}); q.admitRequest(s, stream, request, q) {
		q.onReady, q.timer = s.host.NewTask(q.answerQuery), s.host.NewTimer(func() { q.closeQuery(transport.CodeCancelled) })
		q.startViewer(media.ViewerConfig{OnReady: func() { q.onReady() }, AcceptsPartialStart: true}, q.closeQuery)
	}
}

func (q *trackQuery) answerQuery() {
	if q.isClosed || q.start.Kind != 0 {
		return
	}
	switch event, isFound := q.viewer.TakeEvent(); {
	case event.Kind == media.EventStart:
		q.start = event
		q.sendInfo(event.Info.Properties)
	case q.isOutdated(&event):
		q.answerQuery()
	case event.Kind == media.EventRefusal:
		q.closeQuery(transport.ConvertErrorCode(event.Code))
	case isFound || q.viewer.IsIdle():
		q.closeQuery(transport.CodeNoRoute)
	}
}

// stateTimescale returns the timescale that the client is to know. In moq-lite-07, whose SUBSCRIBE can precede the answer to TRACK, the first one stays.
func (s *Session) stateTimescale(key feedKey, properties media.TrackProperties) uint64 {
	timescale, isStated := s.statedTimescales[key]
	if !s.hasRanges() {
		timescale = cmp.Or(properties.Timescale, clockTimescale)
	} else if !isStated {
		timescale = properties.Timescale
	}
	if len(s.statedTimescales) >= maxStatedTimescales || s.statedTimescales == nil {
		s.statedTimescales = map[feedKey]uint64{}
	}
	s.statedTimescales[key] = timescale
	return timescale
}

func (q *trackQuery) sendInfo(properties media.TrackProperties) {
	s, timescale := q.session, q.session.stateTimescale(feedKey{q.track, q.served.Publication.ID}, properties)
	q.stream.Write(s.config.Version.AppendTrackInfo(s.adapter.scratch[:0], v1.TrackInfo{
		Priority: properties.Priority, IsOrdered: properties.IsOrdered,
		MaxAgeMilliseconds: uint64(cmp.Or(properties.MaxAge, media.Retention) / time.Millisecond), Timescale: timescale,
	}))
	q.stream.Finish()
	q.stream.CancelRead(transport.CodeCancelled)
	if previous := s.answeredQueries[q.track]; previous != nil {
		previous.closeQuery(transport.CodeCancelled)
	} else if s.answeredQueries == nil {
		s.answeredQueries = map[media.Track]*trackQuery{}
	}
	s.answeredQueries[q.track] = q
	q.timer.SetDeadline(s.host.GetTime() + gapTimeout)
}

func (q *trackQuery) handleSessionEnd(bool) { q.closeQuery(transport.CodeCancelled) }

// closeQuery resets the stream with code unless that has its answer.
func (q *trackQuery) closeQuery(code transport.ErrorCode) {
	if q.isClosed {
		return
	}
	if q.start.Kind == 0 {
		q.stream.Reset(code)
	} else {
		delete(q.session.answeredQueries, q.track)
	}
	q.viewer.Close()
	q.releaseRequest()
}

// takeAnsweredQuery returns the query whose viewer a new subscription continues, or nil. The caller then owns that viewer.
func (s *Session) takeAnsweredQuery(track media.Track, options v1.Options) *trackQuery {
	q := s.answeredQueries[track]
	if q == nil {
		return nil
	}
	servedID := s.config.Directory.FindServed(track.Broadcast).Publication.ID
	if options.StartGroup > 0 || options.EndGroup > 0 || servedID != 0 && servedID != q.served.Publication.ID {
		return nil
	}
	delete(s.answeredQueries, track)
	q.releaseRequest()
	return q
}
