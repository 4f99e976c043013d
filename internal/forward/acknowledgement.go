package forward

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// checkAcknowledgementLocked reports a produced track's frames as undelivered if err, which ended
// the subscription, leaves that open. A later subscription, as after a move to another relay, continues the track instead.
func (d *downstream) checkAcknowledgementLocked(err error) {
	t, sent := d.track, &d.delivery
	if t.writer == nil || errors.Is(err, io.EOF) || d.offeredBelow == 0 || d.number < t.writer.lastDownstreamNumber {
		return
	}
	reset, hasCode := errors.AsType[*transport.Error](err)
	hasSessionFailed := !d.isRemoved && (!hasCode || reset.IsSession)
	mayBeInFlight := t.isEnding || time.Since(sent.writeTime) < stallTimeout && !sent.writeTime.Before(sent.confirmedTime)
	isUnconfirmed := (sent.isReported || hasSessionFailed) && mayBeInFlight || d.countUnsentBytesLocked() > 0
	cause := fmt.Errorf("the subscription ended before the relay acknowledged its frames: %w", err)
	if !sent.isReported && d.isRelay && !hasSessionFailed && !t.isEnding {
		d.recordUnreportedResetLocked()
	}
	switch {
	case !isUnconfirmed:
	case len(d.writers) == 1 && d.writers[0].group == t.writer.group && sent.finTime.Before(sent.confirmedTime):
		t.writer.unconfirmedGroup, t.writer.unconfirmedCause = t.writer.group, cause
	default:
		t.reportUndeliveredLocked(cause)
	}
}

// resolveUnconfirmedGroupLocked runs at a new subscription and at the end of the track. It reports the group that
// an interrupted subscription has left unconfirmed, unless that is being sent again from its first frame. w may be nil.
func (w *TrackWriter) resolveUnconfirmedGroupLocked() {
	w.reportTakeoverLossLocked()
	if w.takeResendLocked() > 0 {
		w.track.reportUndeliveredLocked(errResetBeforeClose)
	}
	if w != nil && w.unconfirmedGroup != nil {
		if len(w.unconfirmedGroup.writers) == 0 {
			w.track.reportUndeliveredLocked(w.unconfirmedCause)
		}
		w.unconfirmedGroup = nil
	}
}

// ConfirmWrites blocks for a few round trips of session, after which the frames that were written to it before the call count as received.
func (f *Forwarder) ConfirmWrites(session *Session) {
	startTime := time.Now()
	if client, isClient := session.transport.(transport.ClientSession); !isClient || client.WaitForRetransmissions(client.Context()) != nil {
		return
	}
	f.visitTracks(func(t *track) {
		for _, d := range t.downstreams {
			if d.session == session {
				d.delivery.confirmedTime = startTime
			}
		}
	})
}

// ReportUnconfirmedGroups calls OnUndelivered for the produced groups that wait for a subscription to be sent again.
func (f *Forwarder) ReportUnconfirmedGroups() {
	f.visitTracks(func(t *track) { t.writer.resolveUnconfirmedGroupLocked() })
}

func (f *Forwarder) visitTracks(visitLocked func(*track)) {
	for _, b := range f.listBroadcasts() {
		b.mutex.Lock()
		for _, t := range b.openTracks {
			visitLocked(t)
		}
		b.mutex.Unlock()
	}
}
