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

const (
	// initialMaxAgeMilliseconds lasts until SUBSCRIBE_OK. In moq-lite-06 the maximum age also selects the start, so that
	// of a cache would request all of the publisher's history. With 0, it would discard the groups of the first round trip.
	initialMaxAgeMilliseconds = uint64(pauseDuration / time.Millisecond)
	// maxIdleTrackDelay limits the wait for the SUBSCRIBE_OK of a publisher that stays busy. It leaves the viewers time before they give up.
	maxIdleTrackDelay = media.SettleTimeout * 2 / 3
	// maxStatedAge keeps a publisher's maximum age within the limits of the records between relays.
	maxStatedAge = 365 * 24 * time.Hour
)

// upstreamTrack is what a subscription of moq-lite-05 or later learns beyond one of moq-lite-04.
type upstreamTrack struct {
	stream     Stream // That of TRACK, or nil if none was sent.
	properties media.TrackProperties
	infoTime   timing.Time // When TRACK_INFO arrived, or SUBSCRIBE was sent without a TRACK. timing.Infinity until then.
	// startGroup is the start group option that SUBSCRIBE_OK has stated, or 0.
	startGroup uint64
	// endGroup is that of SUBSCRIBE_END, and droppedEnd follows the highest group of any SUBSCRIBE_DROP.
	endGroup, droppedEnd uint64
	// isSourceIdle is set once round trips have shown that no SUBSCRIBE_OK is in flight.
	isSourceIdle, isProbing bool
	upstreamRanges
}

// sendsTrackRequests reports whether the remote side gets TRACK and FETCH.
func (s *Session) sendsTrackRequests() bool {
	return s.config.Version != v1.Lite04 && !s.config.SendsOnlySubscribe
}

// requestTrack accompanies SUBSCRIBE, whose responses are read after its answer.
func (u *upstream) requestTrack() {
	host := u.feed.session.host
	if !u.feed.session.sendsTrackRequests() {
		u.track = &upstreamTrack{infoTime: u.requestTime}
		host.SetReader(u.stream, u.readResponses)
		return
	}
	u.track = &upstreamTrack{stream: host.OpenStream(), infoTime: timing.Infinity}
	host.SetReader(u.track.stream, u.readTrackInfo)
	if request := u.feed.makeTrackRequest(); u.feed.session.hasRanges() {
		u.track.stream.Write(v1.AppendTarget([]byte{v1.StreamTrack}, v1.Target{TrackRequest: request}))
	} else {
		u.track.stream.Write(v1.AppendTrackRequest([]byte{v1.StreamTrack}, request))
	}
}

func (u *upstream) readTrackInfo() {
	u.feed.session.takeMessages()
	var info v1.TrackInfo
	t := u.track
	data, readErr := t.stream.Peek()
	switch _, err := u.feed.session.config.Version.ParseTrackInfo(data, &info); {
	case err == nil:
		maxAge := time.Duration(min(info.MaxAgeMilliseconds, uint64(maxStatedAge/time.Millisecond))) * time.Millisecond
		t.properties, t.infoTime = media.TrackProperties{Timescale: info.Timescale, Priority: info.Priority, MaxAge: maxAge}, u.feed.getTime()
		t.properties.IsNumberedByTime, t.isCompressed = u.feed.session.hasRanges() && info.Timescale != 0, info.IsCompressed
		u.feed.session.host.SetReader(u.stream, u.readResponses)
	case !errors.Is(err, v1.ErrIncomplete) || errors.Is(readErr, io.EOF):
		u.err = cmp.Or(u.err, error(errMalformed))
	case readErr != nil:
		u.err = cmp.Or(u.err, readErr)
	default:
		return
	}
	t.stream.Finish()
	t.stream.CancelRead(transport.CodeCancelled)
	u.feed.reviewFeed()
}

// applyTrackResponse is applyResponse for those versions. A track that has ended without a group has no SUBSCRIBE_OK.
func (u *upstream) applyTrackResponse(response v1.SubscribeResponse) error {
	switch t := u.track; {
	case response.Type == v1.ResponseDrop:
		t.droppedEnd = max(t.droppedEnd, response.Drop.LastGroup+1)
	case response.Type == v1.ResponseEnd:
		t.endGroup = response.Options.EndGroup
	case t.startGroup == 0:
		if t.startGroup = response.Options.StartGroup; u.options.MaxLatencyMilliseconds == initialMaxAgeMilliseconds {
			u.options.MaxLatencyMilliseconds = requestedLatencyMilliseconds
			u.sendUpdate()
		}
	}
	if u.hasOK {
		return nil
	}
	return u.applyOK(v1.Options{})
}

// acceptIdleTrack does without SUBSCRIBE_OK, which a publisher withholds until it has a group. u may be nil.
func (u *upstream) acceptIdleTrack() {
	if u == nil || u.track == nil || u.hasOK || !u.isConfirmed || u.err != nil {
		return
	}
	f, t := u.feed, u.track
	needsStartGroup := f.session.sendsTrackRequests() && u.options.StartGroup == 0 // See describeTrack.
	switch waitDuration := f.getTime() - t.infoTime; {
	case waitDuration < reviewInterval:
	case t.isSourceIdle || !needsStartGroup || waitDuration >= maxIdleTrackDelay:
		u.err = u.applyOK(v1.Options{})
	case !t.isProbing: // Congestion may only have delayed SUBSCRIBE_OK.
		t.isProbing = true
		f.session.host.ProbeSource(f.track.Broadcast, func(isIdle bool) {
			if t.isProbing, t.isSourceIdle = false, isIdle; isIdle {
				f.handleTimer()
			}
		})
	}
}

func (u *upstream) hasTrackStream() bool { return u.track != nil && u.track.stream != nil }

// describeTrack marks the log as partial, so that a request for an earlier group reaches the feed.
func (u *upstream) describeTrack(info *media.LogInfo) {
	if info.Properties = u.track.properties; u.feed.session.sendsTrackRequests() && u.options.StartGroup == 0 && u.track.startGroup > 0 {
		info.FirstGroup, info.IsPartial = u.track.startGroup-1, true
	} else if u.feed.canFetch() && u.options.StartGroup > 1 {
		info.IsPartial = true
	}
}

// lacksLastGroup reports whether SUBSCRIBE_END is beyond all groups that have arrived or were dropped.
func (u *upstream) lacksLastGroup() bool {
	return u.track != nil && u.track.endGroup > max(u.endSequence, u.track.droppedEnd, max(u.options.StartGroup, 1)-1) && u.hasFIN()
}

// hasWholeTrack reports whether FIN and every group up to SUBSCRIBE_END have arrived, so that nothing can be in flight.
func (f *feed) hasWholeTrack() bool {
	u := f.active
	return u.track != nil && u.hasFIN() && u.endSequence > 0 && (u.track.endGroup == u.endSequence || f.session.hasRanges() && !u.lacksLastGroup()) &&
		len(u.readers)+len(f.fetches)+len(f.findGaps(media.Position{Group: max(u.endSequence, u.track.endGroup)})) == 0
}

// HandleDatagram takes a group of one frame. It is dropped like a lost one if it is malformed, repeated or precedes its log.
func (s *Session) HandleDatagram(data []byte) {
	var datagram v1.Datagram
	if s.takeMessages(); v1.ParseDatagram(data, &datagram) != nil {
		return
	}
	u, position := s.upstreams[datagram.SubscribeID], media.Position{Group: datagram.Sequence}
	if u == nil || !u.isActive || u.sequences.Contains(position) {
		return
	}
	u.recordGroup(position.Group)
	u.feed.emitObject(position, s.copyObject(datagram.Payload, int64(datagram.Timestamp)))
	u.feed.emitEmpty(media.Range{Start: position.GetNextIndex(), End: position.GetNextGroup()}, 0, false)
	u.hasDatagrams = true
	u.feed.reviewFeed()
}
