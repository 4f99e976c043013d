package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// displacement is what Cancel tells a writer of the viewers that a takeover has removed from its log. It is all that
// the writer knows of those without a takeoverNotice: viewers of version 0.4, those behind adapters, and plain subscribers.
type displacement struct {
	isDisplaced bool
	head        Position    // Where they stopped.
	time        timing.Time // When the writer learned of that.
	// finalReaders are the subscriptions that were open at the end of the log, and have been neither displaced nor interrupted.
	finalReaders []*reader
}

// handleAttachment is called for a new reader. An origin also subscribes to an ended log without viewers, to fetch what it is offered.
func (w *Writer) handleAttachment(d *reader) {
	w.displacement.isDisplaced = w.displacement.isDisplaced && w.replica.hasEnded() && d.isSubscription()
	if !w.replica.hasEnded() {
		w.removeWithdrawnNotices()
	}
}

func (w *Writer) handleDeparture(d *reader, cause departure) {
	if w.IsResultFinal() {
		return
	}
	s := &w.displacement
	if cause.isDisplaced {
		s.isDisplaced, s.head, s.time = true, cause.head, w.replica.node.now
	}
	if cause.isDisplaced || cause.isInterrupted {
		s.finalReaders = removeElement(s.finalReaders, d)
	}
}

// reviewDisplacement ends a displacement if another origin still reads the live log, as after a move.
func (w *Writer) reviewDisplacement() {
	s := &w.displacement
	continuesLog := func(d *reader) bool { return d.isSubscription() && d.progressTime > s.time }
	s.isDisplaced = s.isDisplaced && (w.replica.hasEnded() || !slices.ContainsFunc(w.replica.readers, continuesLog))
}

func (w *Writer) recordFinalReaders() {
	w.displacement.finalReaders = slices.DeleteFunc(slices.Clone(w.replica.readers), func(d *reader) bool { return !d.isSubscription() })
}

// handleReturn is called when an origin subscribes without ranges: it serves the ended log to a viewer from its cache, as after a failback.
func (w *Writer) handleReturn() {
	if w.isWithheld() {
		w.displacement.isDisplaced = false
		w.removeWithdrawnNotices()
		callIfSet(w.onChange)
	}
}

// reportReturn subscribes to the publisher of an offered log for a new reader, although the cache has all records. See handleReturn.
func (r *replica) reportReturn() {
	isNew := func(d *reader) bool { return d.requestTime > r.reportTime }
	if r.offer != nil && !r.offer.session.isClosed && slices.ContainsFunc(r.readers, isNew) {
		r.reportTime = r.node.now
		r.switchUpstream(r.offer.session, r.node.makeInterruption())
		r.upstream.requestRanges(nil)
	}
}

// isWithheld reports whether objects followed a takeover of the name, and no viewer has returned for them.
func (w *Writer) isWithheld() bool {
	s := &w.displacement
	return w.hasObjectsAfterNotice() || s.isDisplaced && len(s.finalReaders) == 0 && s.head.IsBefore(w.replica.head)
}

func (d *reader) isSubscription() bool {
	_, isRemote := d.owner.(*Subscription)
	return isRemote
}
