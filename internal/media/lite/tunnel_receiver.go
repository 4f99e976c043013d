package lite

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxTunnelRanges keeps a Request within the limit of a track name.
	maxTunnelRanges = 8
	// maxQueuedReplies limits the messages that overtake a tunnel's answer.
	maxQueuedReplies = 1024
)

// tunnelState is the receiving side of a tunnel.
type tunnelState struct {
	nonce uint64
	query media.Query // The zero value if the tunnel holds a Request.
	// answer is the Answer or the Refusal of query, or nil.
	answer media.Message
	// isStreaming is set once the other side has stated the ranges that it sends.
	isStreaming bool
	// replies are the other messages that the feed has not applied yet.
	replies []media.Message
	// referral names a tunnel that has the ranges referredRanges, and joined is the subscription to that. isJoined is set in its state.
	referral       v1.Subscribe
	referredRanges media.RangeSet
	joined         *upstream
	isJoined       bool
}

func (t *tunnelState) isAnswered() bool {
	_, isRefused := t.answer.(media.Refusal)
	return isRefused || t.isStreaming
}

// openTunnel returns nil unless the remote side is a foreign relay.
func (f *feed) openTunnel() *upstream {
	if !f.session.isForeignRelay() || f.publication == media.AnyPublication {
		return nil
	}
	// An empty log that a plain subscription has started is unknown to the other side.
	isOwnLog := f.log.isEmpty() && f.log.info.IsUnverified
	if len(f.request.pending) > 0 && !isOwnLog {
		return f.sendTunnelRequest(tunnelRequest{message: media.Request{
			Subscription: tunnelID, Track: media.Track{Name: f.track.Name}, Log: f.log.info.ID, Publication: f.publication,
			Ranges: limitRanges(f.request.pending, maxTunnelRanges), Preferences: media.Preferences{Priority: f.request.priority},
		}})
	}
	query := media.Query{Kind: media.QueryCurrent, Track: f.track, Publication: f.publication}
	if q := f.findOpeningQuery(); q != nil {
		query = q.Query
	}
	return f.sendTunnelQuery(query, true)
}

func (f *feed) sendTunnelQuery(query media.Query, isFollowing bool) *upstream {
	message := query
	message.ID, message.Track.Broadcast = tunnelID, ""
	u := f.sendTunnelRequest(tunnelRequest{message: message, isFollowing: isFollowing})
	if u != nil {
		u.tunnel.query = query
	}
	return u
}

// sendTunnelRequest returns nil if the names leave no room for a tunnel.
func (f *feed) sendTunnelRequest(t tunnelRequest) *upstream {
	if t.broadcast, t.isPrivate = f.track.Broadcast, f.retry.hasReferralFailed; t.nonce == 0 {
		t.nonce = f.session.host.GetRandomNumber() | 1
	}
	request, isValid := t.encodeSubscribe()
	if !isValid {
		return nil
	}
	request.Options.Priority = f.request.priority
	u := f.sendSubscribe(request)
	u.tunnel = &tunnelState{nonce: t.nonce}
	return u
}

// parseTunnelFrame is parseFrame for a tunnel.
func (r *groupReader) parseTunnelFrame(data []byte) (byteCount int) {
	u := r.upstream
	var err error
	switch {
	case r.content == contentMessages:
		var message mediawire.Message
		if message, byteCount, err = mediawire.ParseMessage(data); err == nil {
			err = u.receiveTunnelMessage(message)
		}
	case r.content == contentReferral:
		byteCount, err = u.parseReferral(data)
	case r.content == contentRecords && u.isActive:
		var record media.Record
		if record, byteCount, err = mediawire.ParseRecord(data); err == nil {
			err = u.feed.emitRecord(record)
		}
	case r.content == contentRecords || len(data) < 2:
	case data[0] == 1 && data[1] >= contentMessages && data[1] <= contentReferral:
		r.content, byteCount = data[1], 2
	default:
		err = errMalformed
	}
	if err == nil {
		return byteCount
	}
	if !errors.Is(err, v1.ErrIncomplete) {
		u.err = errMalformed
		r.closeReader(transport.CodeDecodingFailed)
	}
	return 0
}

func (u *upstream) receiveTunnelMessage(message mediawire.Message) error {
	t := u.tunnel
	switch message := message.(type) {
	case media.Answer:
		t.answer = message
	case media.Refusal:
		t.answer = message
	case media.Request:
		if t.isJoined {
			break
		}
		if _, hasAnswer := t.answer.(media.Answer); t.isStreaming || t.query.Kind != 0 && !hasAnswer {
			return errMalformed
		}
		t.isStreaming, u.served = true, message.Ranges
	case media.Cancel: // The external relay has changed its route.
		u.err = errNoRoute
	case media.Message:
		if t.replies = append(t.replies, message); len(t.replies) > maxQueuedReplies {
			return errMalformed
		}
	}
	return nil
}

// handleTunnelLoss follows a group that the external relay has discarded. The next tunnel requests what is still missing.
func (u *upstream) handleTunnelLoss() {
	if u.served = nil; !u.isActive {
		u.err = errNoRoute
	}
}

// forwardTunnelAnswer passes the reply to a query on to the node.
func (f *feed) forwardTunnelAnswer(t *tunnelState) {
	switch reply := t.answer.(type) {
	case media.Answer:
		f.sendAnswer(t.query, reply)
	case media.Refusal:
		reply.Query = t.query.ID
		f.session.sendToNode(reply)
	}
}

func (f *feed) acceptTunnel(u *upstream) {
	t := u.tunnel
	answer, hasAnswer := t.answer.(media.Answer)
	if t.query.ID != 0 {
		f.forwardTunnelAnswer(t)
		f.removeQueries(func(q *pendingQuery) bool { return q.ID == t.query.ID })
	}
	if !t.isStreaming || hasAnswer && f.log.info.ID != 0 && f.log.info.ID != answer.Log.ID {
		u.closeUpstream(false)
		f.abandonLog()
		return
	}
	if hasAnswer {
		f.log.info.ID, f.log.info.HasEnded = answer.Log.ID, answer.Log.HasEnded
	}
	u.followReferral() // Before the previous tunnel ends, which may be the same one.
	f.setActive(u)
}

// reviewTunnelQuery sends a query for a log that a tunnel delivers in a tunnel of its own.
func (f *feed) reviewTunnelQuery(q *pendingQuery) (isAnswered bool) {
	switch u := q.tunnel; {
	case u != nil && u.tunnel.answer != nil:
		f.forwardTunnelAnswer(u.tunnel)
		return true
	case u == nil || u.err != nil && f.getTime()-u.requestTime >= media.RetryInterval:
		u.closeUpstream(false)
		q.tunnel = f.sendTunnelQuery(q.Query, false)
	}
	return false
}

func (f *feed) reviewTunnel() {
	u, t, now := f.active, f.active.tunnel, f.getTime()
	for _, reply := range t.replies {
		switch reply := reply.(type) {
		case media.Unavailable:
			for _, lost := range reply.Ranges {
				f.reportUnavailable(lost, reply)
				reply.HasObject = false
			}
			if reply.Ranges.IsUnbounded() {
				f.closeFeed()
			}
		case media.Reset:
			if reply.Subscription = f.request.id; reply.Subscription != 0 {
				f.session.sendToNode(reply)
			}
			f.closeFeed()
		}
	}
	t.replies = nil
	switch mark := u.gapMark; { // The other side numbers its streams consecutively.
	case mark.time != 0 && u.sequences.Covers(media.Range{End: media.Position{Group: mark.endSequence}}):
		u.gapMark = gapMark{}
	case mark.time != 0 && now-mark.time >= gapTimeout:
		u.sequences.Add(media.Range{End: media.Position{Group: mark.endSequence}})
		u.handleTunnelLoss()
	}
	if u.gapMark.time == 0 && !u.sequences.Covers(media.Range{End: media.Position{Group: u.endSequence}}) {
		u.gapMark = gapMark{now, u.sequences[len(u.sequences)-1].Start.Group}
	}
	switch {
	case f.isClosed:
	case u.err != nil:
		f.retrySubscription()
	default:
		f.reviewReferral()
	}
}

// cancelTunnel states why the tunnel ends, since the external relay forwards a departure like a failed route.
// The other side answers by refusing the Cancel's subscription.
func (u *upstream) cancelTunnel(cancel media.Cancel) {
	f := u.feed
	cancel.Subscription = tunnelID
	notice := f.sendTunnelRequest(tunnelRequest{nonce: u.tunnel.nonce, message: cancel})
	var timer Timer
	closeTunnels := func() {
		timer.SetDeadline(timing.Infinity)
		notice.closeUpstream(false)
		u.closeUpstream(false)
	}
	timer = f.session.host.NewTimer(closeTunnels)
	if timer.SetDeadline(f.getTime() + gapTimeout); notice.stream == nil {
		closeTunnels()
		return
	}
	f.session.host.SetReader(notice.stream, func() {
		data, err := notice.stream.Peek()
		if notice.stream.Discard(len(data)); err != nil {
			closeTunnels()
		}
	})
}
