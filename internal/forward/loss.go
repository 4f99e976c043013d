package forward

import (
	"errors"
	"fmt"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// groupRange holds the sequences from first to end - 1.
type groupRange struct{ first, end uint64 }

// allGroups stands for lost groups whose sequences are unknown.
var allGroups = groupRange{0, v1.MaxVarint + 1}

var errEvictedUnsent = errors.New("frames exceeded the limits of the track's cache before they were sent")

func (g *group) getRange() groupRange { return groupRange{g.sequence, g.sequence + 1} }

func (r groupRange) isEmpty() bool { return r.first >= r.end }

func (r groupRange) coversRange(other groupRange) bool {
	return !r.isEmpty() && r.first <= other.first && other.end <= r.end
}

// extendRange makes r cover other, which is not empty.
func (r *groupRange) extendRange(other groupRange) {
	if r.isEmpty() {
		*r = other
	}
	r.first, r.end = min(r.first, other.first), max(r.end, other.end)
}

// recordLossLocked notes that frames of the groups in lost will never be in the cache. The
// track continues, but the subscriptions that needed them cannot end with success.
func (t *track) recordLossLocked(lost groupRange) {
	subscription := t.key.subscription
	if subscription != nil && subscription.optionalGroups.coversRange(lost) {
		return
	}
	if t.lostGroups.extendRange(lost); subscription != nil {
		subscription.startDeliveryLocked()
	}
	for _, d := range t.downstreams {
		d.recordLossLocked(lost)
	}
}

// recordLossLocked notes that the subscriber misses frames of the groups in lost, for another reason than its maximum latency.
func (d *downstream) recordLossLocked(lost groupRange) {
	if lost.first = max(lost.first, d.minSequence); lost.isEmpty() || !d.isAccepted || d.isRemoved {
		return
	}
	if !d.delivery.hasLoss {
		d.delivery.hasLoss = true
		d.track.reportUndeliveredLocked(errEvictedUnsent)
	}
	if d.delivery.isReported { // At once, because the subscriber may complete the track on another route.
		if lost.end == allGroups.end { // Strict decoders accept no integer above v1.MaxPortableID.
			lost.end = min(max(v1.MaxPortableID, lost.first, d.track.cache.getNewestOption())+1, allGroups.end)
		}
		d.delivery.unsentLoss.extendRange(lost)
		d.flushResponsesLocked()
	}
}

// recordTruncationLocked records the loss for the subscribers that still need bytes of g before offset.
func (t *track) recordTruncationLocked(g *group, offset int) {
	for _, w := range g.writers {
		if w.offset < offset {
			w.downstream.recordLossLocked(g.getRange())
		}
	}
	if t.key.subscription != nil && g.deliveredOffset < offset {
		t.recordLossLocked(g.getRange())
	}
}

// reportUndeliveredLocked calls Forwarder.OnUndelivered if this process produces the track.
func (t *track) reportUndeliveredLocked(cause error) {
	if onUndelivered := t.broadcast.forwarder.OnUndelivered; onUndelivered != nil && t.writer != nil {
		onUndelivered(fmt.Errorf("%w of track %q of %q: %w", ErrFramesMissing, t.key.name, t.broadcast.name, cause))
	}
}
