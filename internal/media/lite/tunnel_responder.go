package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moq-relay discards a group of more than 8,192 frames or 32 MiB, so a stream is continued by another at these limits.
const (
	maxTunnelStreamRecords = 4096
	maxTunnelStreamBytes   = 8 << 20
)

// cancelSequenceOffset puts the Cancel of a resumed tunnel after all groups that the external relay has. That discards a duplicate
// sequence, and can request the start group of a subscriber although it has cached later groups.
const cancelSequenceOffset = 1 << 32

// tunnelResponder serves one tunnel. To the node it is a neighbor of its own.
type tunnelResponder struct {
	session              *Session
	number               uint64
	stream               Stream
	id                   uint64
	request              tunnelRequest
	track                media.Track
	neighbor             *media.Session
	flow                 Flow
	timer                Timer
	startTime, writeTime timing.Time
	// named is the publication in the request, and publication the node's name for it. They differ at a publisher.
	named, publication media.Publication
	query              media.Query
	preferences        media.Preferences
	log                media.LogID
	nextSequence       uint64
	streams            []tunnelStream
	streamCount        int // Of all streams that the transport has not taken entirely.
	sharing            tunnelSharing
	// cancel is the latest Cancel of a receiver, from cancelTime. It applies if the external relay then unsubscribes.
	cancel               *media.Cancel
	cancelTime           timing.Time
	isAnswered, isClosed bool
}

// tunnelStream is an open stream with records of one group of the log.
type tunnelStream struct {
	stream                 Stream
	group                  uint64
	recordCount, byteCount int
}

func (s *Session) serveTunnel(stream Stream, subscribe v1.Subscribe, request tunnelRequest) {
	r := &tunnelResponder{session: s, stream: stream, id: subscribe.ID, request: request, startTime: s.host.GetTime()}
	switch message := request.message.(type) {
	case media.Query:
		r.track, r.named, r.query = message.Track, message.Publication, message
	case media.Request:
		r.track, r.named = message.Track, message.Publication
	case media.Cancel:
		if cancelled := s.responders[request.nonce]; cancelled != nil && cancelled.track.Broadcast == request.broadcast {
			cancelled.cancel, cancelled.cancelTime = &message, r.startTime
		}
	}
	r.track.Broadcast, r.preferences.Priority = request.broadcast, subscribe.Options.Priority
	switch {
	case !s.admitSubscription(stream, r.track):
	case r.named.ID == 0 || !r.resolvePublication():
		s.refuseSubscription(stream, r.track, transport.EncodeStreamCode(transport.CodeNoRoute))
	default:
		r.startResponder(subscribe.Options.StartGroup)
	}
}

// resolvePublication reports whether this side can serve the named publication. After a refusal, moq-relay tries its other routes.
func (r *tunnelResponder) resolvePublication() bool {
	s, directory := r.session, r.session.config.Directory
	if s.config.Remote == RemoteExternal {
		r.publication, _ = directory.FindPublication(r.track.Broadcast, r.named.ID)
		if r.publication.Origin == 0 {
			r.publication = r.named
		}
		route := directory.FindNextHop(r.track.Broadcast, r.publication)
		return route != media.Route{} && route.Session != s.neighbor
	}
	// A publisher's hop ID is its publication ID, to which relays add a stride when the name returns. A log ID needs no such check.
	served := directory.FindServed(r.track.Broadcast)
	r.publication = served.Publication
	isOwn := r.named.ID >= served.HopID && (r.named.ID-served.HopID)%v1.GenerationStride == 0
	return r.publication.ID != 0 && (isOwn || r.query.Kind != media.QueryCurrent)
}

func (r *tunnelResponder) startResponder(startGroup uint64) {
	s := r.session
	r.number, r.flow, r.timer = s.addTransfer(r.track.Broadcast, r), s.host.NewFlow(r.track, r), s.host.NewTimer(r.handleRouteChange)
	r.neighbor = s.adapter.node.AddSession(media.SessionConfig{
		OnReady: r.flow.RequestTurn, OnDeliveryReady: func(media.SubscriptionID) { r.flow.RequestTurn() },
	})
	s.responders[r.request.nonce] = r
	r.flow.SetPreferences(media.Preferences{Priority: r.preferences.Priority, IsOrdered: true})
	s.host.SetReader(r.stream, r.readUpdates)
	r.stream.Write(v1.AppendSubscribeOK(nil, v1.Options{}))
	switch request, isRequest := r.request.message.(media.Request); {
	case startGroup > 1: // The external relay has moved or reopened the tunnel, but only its receiver knows what it lacks.
		r.nextSequence = min(startGroup+cancelSequenceOffset, v1.MaxVarint)
		r.sendMessages(media.Cancel{Subscription: tunnelID})
	case isRequest:
		r.sendMessages(r.requestRanges(request.Log, request.Ranges))
	default:
		r.query.ID, r.query.Track, r.query.Publication, r.query.Subscription = tunnelID, r.track, r.publication, 0
		if s.config.Remote == RemoteRelay && r.query.Via.ID != 0 {
			r.query.Via = r.publication
		}
	}
	r.handleRouteChange()
}

// requestRanges subscribes at the node, and returns the message that tells the receiver so.
func (r *tunnelResponder) requestRanges(log media.LogID, ranges media.RangeSet) media.Request {
	request := media.Request{Subscription: tunnelID, Track: r.track, Log: log, Publication: r.publication, Ranges: ranges, Preferences: r.preferences}
	r.log, r.sharing.deferred = log, request
	r.session.beginDelivery(r.track, log)
	immediate := request
	if immediate.Ranges = r.shareRanges(ranges); r.neighbor.HandleMessage(immediate) != nil {
		r.closeResponder(transport.CodeProtocolViolation)
	}
	return request
}

func (r *tunnelResponder) readUpdates() {
	data, err := r.stream.Peek()
	if r.stream.Discard(len(data)); err != nil {
		r.closeResponder(transport.CodeCancelled)
	}
}

func (r *tunnelResponder) openStream(content byte) Stream {
	stream := r.session.openGroup(r.flow, v1.Group{SubscribeID: r.id, Sequence: r.nextSequence})
	stream.Write([]byte{1, content})
	r.nextSequence, r.streamCount = r.nextSequence+1, r.streamCount+1
	return stream
}

func (r *tunnelResponder) sendMessages(messages ...media.Message) {
	stream := r.openStream(contentMessages)
	r.isAnswered = true
	for _, message := range messages {
		stream.Write(mediawire.AppendMessage(nil, message))
	}
	stream.Finish()
}

// HandleTurn implements FlowHandler.
func (r *tunnelResponder) HandleTurn(maxBytes int) {
	r.writeTime = r.session.host.GetTime()
	for message := r.neighbor.TakeMessage(); message != nil; message = r.neighbor.TakeMessage() {
		if answer, isAnswer := message.(media.Answer); isAnswer {
			r.sendAnswer(answer)
		} else {
			r.sendMessages(message)
		}
	}
	for maxBytes > 0 && !r.isClosed {
		delivery, isFound := r.neighbor.TakeDelivery(tunnelID)
		if !isFound {
			break
		}
		if maxBytes -= r.sendRecord(delivery); maxBytes <= 0 {
			r.flow.RequestTurn()
		}
	}
	r.streams = slices.DeleteFunc(r.streams, func(open tunnelStream) bool {
		if r.neighbor.IsGroupPending(tunnelID, open.group) {
			return false
		}
		open.stream.Finish()
		return true
	})
}

// sendAnswer starts a following tunnel where the viewer that has caused the query probably does. The receiver requests any earlier range.
func (r *tunnelResponder) sendAnswer(answer media.Answer) {
	info := &answer.Log
	if r.session.config.Remote == RemoteRelay {
		info.Publications = []media.Publication{r.named}
	}
	if !r.request.isFollowing || r.log != 0 {
		r.sendMessages(answer)
		return
	}
	firstGroup := info.FirstGroup
	if info.Age > r.session.host.GetTime()-r.startTime+gapTimeout {
		firstGroup = max(firstGroup, info.Head.Group)
	}
	r.sendMessages(answer, r.requestRanges(info.ID, makeOpenRange(firstGroup)))
}

func (r *tunnelResponder) sendRecord(delivery media.Delivery) (byteCount int) {
	group := delivery.Record.Range.Start.Group
	prefix, payload := mediawire.AppendRecordPrefix(r.session.adapter.recordPrefix[:0], delivery.Record)
	byteCount = len(prefix) + len(payload) + eventOverheadBytes
	index := slices.IndexFunc(r.streams, func(open tunnelStream) bool { return open.group == group })
	if index >= 0 && (r.streams[index].recordCount == maxTunnelStreamRecords || r.streams[index].byteCount+byteCount > maxTunnelStreamBytes) {
		r.streams[index].stream.Finish()
		r.streams, index = slices.Delete(r.streams, index, index+1), -1
	}
	if r.recordFrontier(delivery.Record.Range, index < 0); index < 0 {
		index, r.streams = len(r.streams), append(r.streams, tunnelStream{stream: r.openStream(contentRecords), group: group})
	}
	open := &r.streams[index]
	open.stream.WriteFrame(prefix, payload)
	open.recordCount, open.byteCount = open.recordCount+1, open.byteCount+byteCount
	return byteCount
}

// HandleWriteEnd implements FlowHandler. The receiver notices a stream that the external relay has stopped.
func (r *tunnelResponder) HandleWriteEnd(_ Stream, err error) {
	if err != nil {
		r.stopSharing()
	}
	r.streamCount, r.writeTime = r.streamCount-1, r.session.host.GetTime()
}

// HandleFlowFailure implements FlowHandler.
func (r *tunnelResponder) HandleFlowFailure(code transport.ErrorCode) { r.closeResponder(code) }

// handleRouteChange is also called every RetryInterval, until the query is answered and after the
// end of the publication. A publisher must not wait for a receiver that has failed.
func (r *tunnelResponder) handleRouteChange() {
	s, now := r.session, r.session.host.GetTime()
	hasEnded := s.findServedState(r.track.Broadcast, r.publication) != StateAnnounced
	if hasEnded || now-r.startTime >= referralTimeout {
		r.requestDeferredRanges()
	}
	switch {
	case r.isClosed:
	case s.routesThroughRemote(r.track.Broadcast, r.publication), !r.isAnswered && r.neighbor.HandleMessage(r.query) != nil:
		r.closeResponder(transport.CodeNoRoute)
	case hasEnded && r.streamCount == len(r.streams) && now-max(r.startTime, r.writeTime) >= s.getExternalLinger():
		s.host.ConfirmWrites(func(isConfirmed bool) {
			if isConfirmed {
				r.closeResponder(transport.CodeCancelled)
			}
			r.closeResponder(transport.CodeNoRoute)
		})
	case hasEnded || !r.isAnswered || r.sharing.isDeferring:
		r.timer.SetDeadline(now + media.RetryInterval)
	}
}

func (r *tunnelResponder) handleSessionEnd(bool) { r.closeResponder(transport.CodeClosed) }

// closeResponder has the code CodeCancelled if the receiver has ended the tunnel. Unless it has sent a Cancel, it may resume elsewhere.
func (r *tunnelResponder) closeResponder(code transport.ErrorCode) {
	if r.isClosed {
		return
	}
	s := r.session
	r.isClosed = true
	r.timer.SetDeadline(timing.Infinity)
	r.stream.Reset(transport.EncodeStreamCode(code))
	r.flow.Close(transport.EncodeStreamCode(code))
	if r.stopSharing(); r.cancel != nil && s.host.GetTime()-r.cancelTime < queryTimeout {
		_ = r.neighbor.HandleMessage(*r.cancel) // An invalid one changes nothing.
	}
	r.neighbor.Close(!r.sharing.isDeferring)
	if s.responders[r.request.nonce] == r {
		delete(s.responders, r.request.nonce)
	}
	s.endDelivery(r.log, code == transport.CodeCancelled)
	s.removeTransfer(r.track.Broadcast, r.number)
	s.releaseSubscription(r.track)
}
