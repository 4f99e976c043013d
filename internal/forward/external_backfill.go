package forward

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moq-relay shares one upstream subscription, whose start group is absent if any subscriber has none. It then serves a resumed
// subscription only from its own cache, and reports no gap. The missing groups are therefore requested under a track name of their own.

// backfillPrefix is followed by the start group, a slash and the name of the track.
const backfillPrefix = v1.ReservedPrefix + "/backfill/"

// ResolveBackfillTrack returns the track for which an external relay's trackName stands.
func ResolveBackfillTrack(trackName string) string {
	if rest, isBackfill := strings.CutPrefix(trackName, backfillPrefix); isBackfill {
		_, trackName, _ = strings.Cut(rest, "/")
	}
	return trackName
}

// getTrackName returns the name in SUBSCRIBE.
func (u *upstream) getTrackName() string {
	if u.isBackfill() {
		return fmt.Sprintf("%s%d/%s", backfillPrefix, u.startGroup, u.track.key.name)
	}
	return u.track.key.name
}

func (u *upstream) isBackfill() bool { return u.session.config.IsExternal && u.endGroup > 0 }

// resumption is the state of an upstream that has asked an external relay for a start group.
type resumption struct {
	firstGroupTime time.Time // Zero before the first group, and after the last review.
	// endSequence is that of the cache at gapTimeout after the first group. Later gaps have other causes.
	endSequence  uint64
	missing      groupRange // At progressTime.
	progressTime time.Time
	backfill     *upstream
}

// watchResumption follows the first group of u.
func (u *upstream) watchResumption() {
	if b := u.track.broadcast; u.startGroup > 0 && !u.isBackfill() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		u.resumption.firstGroupTime = time.Now()
		b.runAfter(teardownDelay, u.reviewResumptionLocked)
	}
}

func (u *upstream) reviewResumptionLocked() {
	t, r := u.track, &u.resumption
	missing, _ := u.findMissingGroupsLocked()
	if missing != r.missing {
		r.missing, r.progressTime = missing, time.Now()
	}
	switch {
	case t.isFinished, missing.isEmpty() && time.Since(r.firstGroupTime) >= gapTimeout, !missing.isEmpty() && time.Since(r.progressTime) >= maxClientLag:
		u.endResumptionLocked()
		return
	case !missing.isEmpty() && r.backfill == nil && u == t.current && u.generation == nil: // A foreign publisher has no such track.
		r.backfill = &upstream{track: t, session: u.session, accepted: make(chan struct{}), startGroup: missing.first + 1, endGroup: missing.end}
		r.backfill.ctx, r.backfill.cancel = context.WithCancelCause(u.ctx)
		r.backfill.requestSubscription()
	}
	t.broadcast.runAfter(teardownDelay, u.reviewResumptionLocked)
}

// endResumptionLocked reports the groups that are still missing as lost.
func (u *upstream) endResumptionLocked() {
	if missing, isLost := u.findMissingGroupsLocked(); isLost && !u.track.isFinished {
		u.track.recordLossLocked(missing)
	}
	u.resumption.backfill.releaseSubscription()
	u.resumption = resumption{}
}

// findMissingGroupsLocked covers the sequences from u's start group that have no group, or an open one without a stream.
// isLost is false if they may be unused, because the publisher does not number most groups consecutively.
func (u *upstream) findMissingGroupsLocked() (missing groupRange, isLost bool) {
	t, r := u.track, &u.resumption
	if time.Since(r.firstGroupTime) < gapTimeout {
		r.endSequence = t.cache.getEndSequence()
	}
	next, consecutiveCount := max(u.startGroup-1, t.cache.evictedBelow), 0
	for index, g := range t.cache.groups {
		if index > 0 && t.cache.groups[index-1].sequence+1 == g.sequence {
			consecutiveCount++
		} else if index == 0 && u.startGroup == startAtOldestGroup {
			next = g.sequence
		}
		if g.sequence < next || g.sequence >= r.endSequence {
			continue
		}
		if g.sequence > next {
			missing.extendRange(groupRange{next, g.sequence})
		}
		if next = g.sequence + 1; g.state == groupOpen && !slices.ContainsFunc(t.readers, func(reader *groupReader) bool { return reader.group == g }) {
			missing.extendRange(g.getRange())
		}
	}
	return missing, !missing.isEmpty() && 2*consecutiveCount >= len(t.cache.groups)-1
}
