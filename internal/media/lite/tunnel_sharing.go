package lite

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Each tunnel has a track name of its own, so each receiver would cost a publisher one more copy of the log. A responder therefore
// refers further receivers to a tunnel that it serves already. They subscribe to the same name, and the external relay fans it out.

// referralTimeout is how long a receiver has to follow a referral. Its own tunnel then delivers the referred ranges too.
const referralTimeout = 3 * time.Second

type sharedKey struct {
	track media.Track
	log   media.LogID
}

// tunnelSharing is a responder's part in that.
type tunnelSharing struct {
	// The streams from entrySequence on, the first of which was opened at entryTime, have all records from entry on.
	entry         media.Position
	entrySequence uint64
	entryTime     timing.Time
	frontier      media.Position // Follows all records that were sent.
	// deferred is the request for the referred ranges, while isDeferring is set.
	deferred    media.Request
	isDeferring bool
}

// shareRanges returns the ranges that this tunnel must send at once. It refers the receiver to another tunnel, or offers this one.
func (r *tunnelResponder) shareRanges(ranges media.RangeSet) media.RangeSet {
	if !ranges.IsUnbounded() || r.request.isPrivate {
		return ranges
	}
	s, key, now := r.session, sharedKey{r.track, r.log}, r.session.host.GetTime()
	other := s.sharedResponders[key]
	// An external relay keeps the newest group of a track, and the others for a few seconds.
	if other == nil || other.sharing.entrySequence+1 < other.nextSequence && now-other.sharing.entryTime >= gapTimeout {
		start := ranges[len(ranges)-1].Start
		s.sharedResponders[key], r.sharing.entry, r.sharing.frontier, r.sharing.entryTime = r, start, start, now
		return ranges
	}
	referral, _ := other.request.encodeSubscribe()
	// Group 0 has no records. Without it, the start group identifies a subscription that reopens the tunnel after its end.
	referral.Broadcast, referral.Options.StartGroup = "", max(other.sharing.entrySequence, 1)+1
	r.sharing.deferred.Ranges, r.sharing.isDeferring = media.RangeSet{{Start: other.sharing.entry, End: media.Infinity}}, true
	stream := r.openStream(contentReferral)
	stream.Write(mediawire.AppendMessage(v1.AppendSubscribe(nil, referral), r.sharing.deferred))
	stream.Finish()
	r.timer.SetDeadline(now)
	return ranges.Subtract(r.sharing.deferred.Ranges)
}

// recordFrontier precedes the sending of a record of the range sent.
func (r *tunnelResponder) recordFrontier(sent media.Range, opensStream bool) {
	if h := &r.sharing; !sent.Start.IsBefore(h.frontier) {
		if h.frontier = sent.End; opensStream {
			h.entry, h.entrySequence, h.entryTime = sent.Start, r.nextSequence, r.session.host.GetTime()
		}
	}
}

// requestDeferredRanges is called when the receiver can no longer be expected to follow its referral.
func (r *tunnelResponder) requestDeferredRanges() {
	if r.sharing.isDeferring && !r.isClosed {
		r.sharing.isDeferring = false
		_ = r.neighbor.HandleMessage(r.sharing.deferred) // It is as valid as the first request.
	}
}

func (r *tunnelResponder) stopSharing() {
	if key := (sharedKey{r.track, r.log}); r.session.sharedResponders[key] == r {
		delete(r.session.sharedResponders, key)
	}
}

// parseReferral reads one of the two frames of a referral: a SUBSCRIBE, and a Request.
func (u *upstream) parseReferral(data []byte) (byteCount int, err error) {
	t := u.tunnel
	if t.isJoined { // The external relay has not shared the track, so a further referral could lead to the same one.
		u.feed.retry.hasReferralFailed = true
		return 0, errMalformed
	}
	if t.referral.Track == "" {
		var referral v1.Subscribe
		if byteCount, err = v1.ParseSubscribe(data, &referral); err == nil {
			t.referral = referral
		}
		return byteCount, err
	}
	message, byteCount, err := mediawire.ParseMessage(data)
	if request, isRequest := message.(media.Request); isRequest && err == nil {
		t.referredRanges = request.Ranges
	}
	return byteCount, err
}

// followReferral subscribes to the referred tunnel once the whole referral has arrived.
func (u *upstream) followReferral() {
	f, t := u.feed, u.tunnel
	if t.joined != nil || len(t.referredRanges) == 0 {
		return
	}
	request := t.referral
	request.Broadcast, request.Options.Priority = f.track.Broadcast+tunnelBroadcastSuffix, f.request.priority
	shared, _ := parseTunnelRequest(request)
	t.joined = f.sendSubscribe(request)
	t.joined.tunnel, t.joined.served, t.joined.isActive = &tunnelState{nonce: shared.nonce, isJoined: true}, t.referredRanges, true
	t.joined.sequences.Add(media.Range{End: media.Position{Group: max(request.Options.StartGroup, 1) - 1}})
}

// reviewReferral replaces the active tunnel by the referred one once that works and has all that is pending.
func (f *feed) reviewReferral() {
	u := f.active
	u.followReferral()
	switch joined := u.tunnel.joined; {
	case joined == nil:
	case joined.err != nil || joined.served == nil:
		joined.closeUpstream(false)
		if f.retry.hasReferralFailed = true; f.getTime()-u.requestTime < referralTimeout {
			u.handleTunnelLoss()
		}
	case joined.groupCount > 0 && f.request.id != 0 && joined.servesRanges(f.request.pending):
		u.tunnel.joined = nil
		f.setActive(joined)
		f.reviewTunnel()
	}
}
