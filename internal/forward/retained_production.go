package forward

import (
	"cmp"
	"slices"
	"time"
)

// A start group can reach a production that the origin only retains. The relays on the way must
// not share that track with subscribers that follow a later production, or that would start one.

// isRetainedProductionLocked reports whether the track admits only subscribers that have asked for its groups.
func (t *track) isRetainedProductionLocked() bool {
	return t.production.retainedEndSequence > 0 || t.isAtOrigin() && t.isFinished && t.isComplete
}

// separateProductionLocked handles u's answer from a retained production that ends before endSequence.
// It moves the subscribers of that production to their own track, and reports whether there were any. It then releases u.
func (t *track) separateProductionLocked(u *upstream, endSequence uint64) bool {
	b, c := t.broadcast, &t.cache
	isOwnProduction := t.lastFrames.acceptedSession != nil && c.getNewestOption() <= endSequence
	if t.key.subscription != nil || t.key.endSequence != 0 || t.isEnding || u != t.current || !u.session.config.IsPeer || isOwnProduction {
		return false
	}
	moved := slices.DeleteFunc(slices.Clone(t.downstreams), func(d *downstream) bool {
		return d.isAccepted || d.options.StartGroup == 0 || d.options.StartGroup > endSequence
	})
	if len(moved) == 0 {
		return false
	}
	key := t.key
	if key.endSequence = endSequence; b.tracks[key] == nil {
		b.addTrackLocked(&track{broadcast: b, key: key, priority: t.priority})
	}
	for _, d := range moved {
		d.moveSubscriptionLocked(b.tracks[key])
	}
	if len(t.downstreams) == 0 {
		t.closeTrackLocked(nil)
		return true
	}
	if c.startGroup = c.sourceNewestGroup; len(c.groups) > 0 {
		c.startGroup = c.groups[0].sequence + 1
	}
	for _, d := range t.downstreams {
		if startGroup := d.options.StartGroup; startGroup > endSequence {
			c.startGroup = min(cmp.Or(c.startGroup, startGroup), startGroup)
		}
	}
	t.production.firstSequence, t.production.statementTime = endSequence, time.Now()
	t.replaceUpstreamLocked(u.session)
	return true
}

// moveSubscriptionLocked requires that d is not accepted.
func (d *downstream) moveSubscriptionLocked(target *track) {
	d.track.removeDownstreamLocked(d)
	d.session.moveSubscription(d.track, target)
	if d.delivery.isReported {
		d.track.lastFrames.unacknowledgedCount--
		target.lastFrames.unacknowledgedCount++
	}
	d.track = target
	target.addDownstreamLocked(d)
}

func (s *Session) moveSubscription(source, target *track) {
	s.mutex.Lock()
	s.subscriptionCount.Add(1)
	s.duplicateCounts[target]++
	s.mutex.Unlock()
	s.removeSubscription(source)
}
