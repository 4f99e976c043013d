package forward

import (
	"errors"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Viewers discard the frames that follow a takeover, and then unsubscribe like any that leave. The origin
// therefore precedes its FIN with a takeover notice, which states how much of the track it had at the takeover.

var errWrittenAfterTakeover = errors.New("another publisher took over the name before the last frames reached the relay")

// recordTakeoverLocked follows each route change. If the publication is shown again, its viewers fetch the groups that they have missed.
func (t *track) recordTakeoverLocked() {
	switch b := t.broadcast; {
	case b.isShownLocked(t.key.publicationID):
		t.takeoverEnd = nil
	case t.takeoverEnd == nil && b.route.PublicationID > t.key.publicationID && t.isAtOrigin() && t.isLiveLocked():
		t.takeoverEnd = &productionEnd{endSequence: t.cache.getEndSequence()}
		if g := t.cache.findGroup(t.takeoverEnd.endSequence - 1); g != nil {
			t.takeoverEnd.lastGroupBytes = uint64(g.endOffset)
		}
	}
}

// encodeTakeoverNoticeLocked returns nil unless the publication is replaced and its publisher has confirmed the delivery report.
func (u *upstream) encodeTakeoverNoticeLocked() []byte {
	end := u.track.takeoverEnd
	if end == nil || !u.isReported {
		return nil
	}
	return v1.AppendSubscribeUpdate(nil, v1.Options{
		MaxLatencyMilliseconds: v1.EncodeMarker(v1.MarkerTakeoverNotice, end.lastGroupBytes),
		StartGroup:             min(end.endSequence, v1.MaxPortableID),
	})
}

// applyTakeoverNoticeLocked reports whether the options of a SUBSCRIBE_UPDATE are a takeover notice.
func (d *downstream) applyTakeoverNoticeLocked(options v1.Options) bool {
	t := d.track
	lastGroupBytes, isNotice := options.DecodeMarker(v1.MarkerTakeoverNotice)
	if !isNotice || t.writer == nil || !d.delivery.isReported {
		return false
	}
	if d.number == t.writer.lastDownstreamNumber && !d.session.isReplaced.Load() {
		t.takeoverEnd = &productionEnd{productionID: t.writer.end.productionID, endSequence: options.StartGroup, lastGroupBytes: lastGroupBytes}
	}
	if t.isFinished {
		t.writer.reportTakeoverLossLocked()
	}
	return true
}

// reportTakeoverLossLocked reports the frames beyond a takeover notice as undelivered. w may be nil.
func (w *TrackWriter) reportTakeoverLossLocked() {
	if w != nil && w.track.takeoverEnd != nil && *w.track.takeoverEnd != w.end {
		w.track.reportUndeliveredLocked(errWrittenAfterTakeover)
	}
}

// MarkReplaced records that a later session of this publisher takes over the names, so that a takeover notice on s is no loss.
func (s *Session) MarkReplaced() { s.isReplaced.Store(true) }
