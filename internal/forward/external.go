package forward

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// earlierReleaseLatencyMilliseconds is in each SUBSCRIBE from a relay of an earlier release to its publisher.
const earlierReleaseLatencyMilliseconds = 15_000

// ErrOtherPublication means that an external relay serves new subscriptions from another publication than the expected one.
var ErrOtherPublication = errors.New("the external relay serves another publication")

// errStaleFirstGroup means that an external relay may have started a subscription at the previous publication's last group.
var errStaleFirstGroup = errors.New("the external relay's first group may be another publication's")

// ExternalLink supplies what the responses of another implementation lack. Its methods are called without a lock.
type ExternalLink interface {
	// ReserveStream reports whether a subscription may hold a stream until ctx is done. onRevoked asks it to end earlier.
	ReserveStream(ctx context.Context, onRevoked func()) bool
	// ConfirmPublication asks the external relay for its current route of name. It returns
	// nil if that leads to publicationID, ErrOtherPublication, or another error without an answer.
	ConfirmPublication(ctx context.Context, name string, publicationID uint64) error
	// WatchRestart returns a context that is done once the external relay serves the open subscriptions to name from its next publication.
	// It returns nil if that cannot happen.
	WatchRestart(name string) context.Context
	// WaitForAnnouncements returns true once WatchRestart reflects the announcements that were sent before the groups that have arrived.
	// It returns false if ctx or the link is done first.
	WaitForAnnouncements(ctx context.Context) bool
	// RefreshTrack reports whether a subscription, which has just been sent and lasts until ctx is
	// done, may begin with a group of an earlier publication. If so, it first waits for later groups.
	RefreshTrack(ctx context.Context, name, trackName string) (isStale bool)
}

// watchRestart ends u when the external relay continues it with another publication.
func (u *upstream) watchRestart() {
	if link := u.session.config.ExternalLink; link != nil {
		u.generation = link.WatchRestart(u.track.broadcast.name)
	}
	if u.generation != nil {
		stop := context.AfterFunc(u.generation, func() { u.rejectPublication(ErrOtherPublication) })
		context.AfterFunc(u.ctx, func() { stop() })
	}
}

// confirmGroup ends u if the group that has just arrived may be another publication's. u is accepted.
func (u *upstream) confirmGroup() {
	u.firstGroupConfirmation.Do(u.confirmFirstGroup)
	if u.generation != nil && (!u.session.config.ExternalLink.WaitForAnnouncements(u.ctx) || u.generation.Err() != nil) {
		u.rejectPublication(ErrOtherPublication)
	}
}

func (u *upstream) rejectPublication(err error) {
	u.reportEnd(err)
	u.cancel(err)
}

// confirmPublication asks for the current publisher. An external relay serves a subscription from
// whichever publisher it prefers at that time, and its SUBSCRIBE_OK names no publication.
func (u *upstream) confirmPublication() error {
	if link := u.session.config.ExternalLink; link != nil {
		return link.ConfirmPublication(u.ctx, u.track.broadcast.name, u.track.key.publicationID)
	}
	return nil
}

// confirmSubscription follows SUBSCRIBE at once, and returns an error if u may deliver another publication's groups.
func (u *upstream) confirmSubscription() error {
	u.watchRestart()
	if link := u.session.config.ExternalLink; link != nil && link.RefreshTrack(u.ctx, u.track.broadcast.name, u.track.key.name) {
		u.skipFirstGroup()
		return errStaleFirstGroup
	}
	return u.confirmPublication()
}

// skipFirstGroup makes the next subscription start after the lowest group that waits for u's acceptance.
// That group counts as lost, because it may be this publication's. A single group is requested again as the newest.
func (u *upstream) skipFirstGroup() {
	t := u.track
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	var groups groupRange
	for _, reader := range t.readers {
		if reader.upstream == u {
			groups.extendRange(groupRange{reader.sequence, reader.sequence + 1})
		}
	}
	if t.cache.startGroup == 0 && len(t.cache.groups) == 0 && groups.end > groups.first+1 {
		t.cache.startGroup = min(groups.first+2, v1.MaxVarint)
		t.recordLossLocked(groupRange{groups.first, groups.first + 1})
	}
}

// confirmFirstGroup ends u if the publisher has changed while SUBSCRIBE travelled to it.
// A missing route does not count, because the last groups of a broadcast can follow its end.
func (u *upstream) confirmFirstGroup() {
	if err := u.confirmPublication(); errors.Is(err, ErrOtherPublication) {
		u.rejectPublication(err)
	}
	u.watchResumption()
}

// classifyExternalRefusal returns a route failure instead of err if an external relay has lost the
// route of a track without groups. Its codes 0 and 1 do not tell that from a refusal by the publisher.
// Neither does CodeNotFound, which unlike those codes would also end a track with groups.
func (u *upstream) classifyExternalRefusal(err error) error {
	code := getResetCode(err)
	if u.session.config.ExternalLink == nil || code != transport.CodeCancelled && code != transport.CodeNotFound || u.ctx.Err() != nil {
		return err
	}
	u.track.broadcast.mutex.Lock()
	hasGroups, isEnding := len(u.track.cache.groups) > 0, u.track.isEnding
	u.track.broadcast.mutex.Unlock()
	if code == transport.CodeCancelled && hasGroups || code == transport.CodeNotFound && isEnding {
		return err
	}
	return cmp.Or(u.confirmPublication(), err)
}

func (d *downstream) mayLeadToExternalRelay() bool {
	return d.mayBeExternalRelay() || (d.track.writer != nil || d.session.config.IsPeer) && d.delivery.isForExternalRelay
}

// mayBeExternalRelay is exact at a relay. A publisher recognizes the earlier releases by their maximum latency.
func (d *downstream) mayBeExternalRelay() bool {
	isEarlierRelease := d.options.MaxLatencyMilliseconds == earlierReleaseLatencyMilliseconds
	return d.session.config.IsExternal || d.track.writer != nil && !d.delivery.isReported && !isEarlierRelease
}

// MayReachExternalRelay reports whether the publisher's relay may be another implementation, or has subscribed for one.
func (w *TrackWriter) MayReachExternalRelay() bool {
	w.track.broadcast.mutex.Lock()
	defer w.track.broadcast.mutex.Unlock()
	return slices.ContainsFunc(w.track.downstreams, (*downstream).mayLeadToExternalRelay)
}
