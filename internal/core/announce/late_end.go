package announce

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// endDeliveryTime is what a lease leaves of the promised 5 s for a subscriber to read an end.
	endDeliveryTime = 400 * time.Millisecond
	// maxPromptEndCount is the number of ends that a subscriber reads without a notable delay.
	maxPromptEndCount = 1024
	// packetBytes of output reach a subscriber together.
	packetBytes = 1200
)

// A broadcast starts again only if its publisher was heard after the end was queued. A slow
// reader gets that end much later, perhaps after the publisher has left, and the start would
// be a reappearance. The starts of that name therefore wait for evidence from after the delivery.
// The Gate of a publication tells when its name last ended, so a watcher keeps no record per name.
type lateEndGate struct {
	// queuedEnds describes the ends that were output while others were unread, and writtenEnds a whole such batch, which the reader may still be writing.
	queuedEnds, writtenEnds endBatch
	// promptUntil is the time by which writtenEnds must be sent to count as prompt. It is timing.Never if they are late or exceed a packet.
	promptUntil    timing.Time
	lateDeliveries []endDelivery // Oldest first.
	heldStarts     indexQueue
	isRetryDue     bool // A tick has passed since the first of heldStarts.
}

type endBatch struct {
	queuedAt              timing.Time // Of the first end.
	byteCount, faultCount int
}

// endDelivery says that the subscriber had read, by deliveredAt, the ends from queuedAt until then.
type endDelivery struct{ queuedAt, deliveredAt timing.Time }

func (b *endBatch) addEnd(endedAt timing.Time, byteCount int, isFault bool) {
	if b.byteCount == 0 || endedAt < b.queuedAt {
		b.queuedAt = endedAt
	}
	if b.byteCount += byteCount; isFault {
		b.faultCount++
	}
}

func (w *Watcher) handleEndsOutput() {
	now := w.announcer.clock.Now
	w.writtenEnds, w.queuedEnds, w.promptUntil = w.queuedEnds, endBatch{}, timing.Never
	if w.writtenEnds.byteCount <= packetBytes && now-w.writtenEnds.queuedAt <= timing.Tick {
		w.promptUntil = now + timing.Tick
	}
}

// recordDelivery runs when the reader asks for more output, which shows that its transport has sent the previous one.
func (w *Watcher) recordDelivery() {
	now := w.announcer.clock.Now
	deliveredAt := now
	if w.writtenEnds.faultCount > maxPromptEndCount {
		deliveredAt += endDeliveryTime
	}
	for len(w.lateDeliveries) > 0 && now-w.lateDeliveries[0].deliveredAt > timing.Lease {
		w.lateDeliveries = w.lateDeliveries[1:]
	}
	if w.writtenEnds.byteCount > 0 && now > w.promptUntil && deliveredAt-w.writtenEnds.queuedAt > timing.Resolution {
		w.lateDeliveries = append(w.lateDeliveries, endDelivery{w.writtenEnds.queuedAt, deliveredAt})
	}
	w.writtenEnds = endBatch{}
}

// mayHaveEnded reports whether the name of p can have ended between two times. The table forgets an end after timing.Retention at the latest.
func (w *Watcher) mayHaveEnded(p *claims.Publication, from, until timing.Time) bool {
	return max(p.GetGate(), w.announcer.table.GetFreedGate()) >= from || until-from >= timing.Retention-timing.FreshAge
}

// isAwaitingWrite reports whether the start of p must not join the current output, which can take any time to send.
func (w *Watcher) isAwaitingWrite(p *claims.Publication) bool {
	return p != nil && w.writtenEnds.byteCount > 0 && w.promptUntil == timing.Never && w.mayHaveEnded(p, w.writtenEnds.queuedAt, w.announcer.clock.Now)
}

// hasPassedGate reports whether a start is no reappearance, either of the name or of the
// publication. For the name any publisher suffices: a silent one may stay announced for its
// whole lease, and a live standby must not be missing for that long.
func (w *Watcher) hasPassedGate(p *claims.Publication) bool {
	for _, delivery := range slices.Backward(w.lateDeliveries) {
		if !w.mayHaveEnded(p, delivery.queuedAt, delivery.deliveredAt) {
			continue
		}
		gate := w.announcer.deferPastStall(delivery.deliveredAt)
		for sibling := range p.IterateSiblings() {
			if (sibling == p || p.GetOwnGate() < delivery.queuedAt) && w.confirmPublisher(sibling, gate) {
				return true
			}
		}
		return false
	}
	return true
}

// confirmPublisher reports whether the publisher was heard at gate or later, and asks for evidence if not.
func (w *Watcher) confirmPublisher(p *claims.Publication, gate timing.Time) bool {
	isConfirmed := p.GetHeardAt() >= gate
	if !isConfirmed && gate <= w.announcer.clock.Now {
		p.RequestEvidence(gate)
	}
	return isConfirmed
}
