package forward

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// restartAnnouncementDelay lets the announcement of a restart be applied before a group that has arrived together with it. QUIC does not order their streams.
const restartAnnouncementDelay = 10 * time.Millisecond

// ErrOtherPublication means that an external relay serves new subscriptions from another publication than the expected one.
var ErrOtherPublication = errors.New("the external relay serves another publication")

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
	if u.generation != nil && !wait.Sleep(u.generation, restartAnnouncementDelay) {
		u.rejectPublication(ErrOtherPublication)
	}
}

func (u *upstream) rejectPublication(err error) {
	u.reportEnd(err)
	u.cancel(err)
}

// confirmPublication follows SUBSCRIBE at once. An external relay serves a subscription from
// whichever publisher it prefers at that time, and its SUBSCRIBE_OK names no publication.
func (u *upstream) confirmPublication() error {
	if link := u.session.config.ExternalLink; link != nil {
		return link.ConfirmPublication(u.ctx, u.track.broadcast.name, u.track.key.publicationID)
	}
	return nil
}

// confirmFirstGroup ends u if the publisher has changed while SUBSCRIBE travelled to it.
// A missing route does not count, because the last groups of a broadcast can follow its end.
func (u *upstream) confirmFirstGroup() {
	if err := u.confirmPublication(); errors.Is(err, ErrOtherPublication) {
		u.rejectPublication(err)
	}
}

// classifyExternalRefusal returns a route failure instead of err if an external relay has lost the
// route of a track without groups. Its codes 0 and 1 do not tell that from a refusal by the publisher.
func (u *upstream) classifyExternalRefusal(err error) error {
	if u.session.config.ExternalLink == nil || getResetCode(err) != transport.CodeCancelled || u.ctx.Err() != nil {
		return err
	}
	u.track.broadcast.mutex.Lock()
	hasGroups := len(u.track.cache.groups) > 0
	u.track.broadcast.mutex.Unlock()
	if hasGroups {
		return err
	}
	return cmp.Or(u.confirmPublication(), err)
}

func (d *downstream) mayLeadToExternalRelay() bool {
	return d.session.config.IsExternal || d.track.writer != nil && (!d.delivery.isReported || d.delivery.isForExternalRelay)
}

// MayReachExternalRelay reports whether the publisher's relay may be another implementation, or has subscribed for one.
func (w *TrackWriter) MayReachExternalRelay() bool {
	w.track.broadcast.mutex.Lock()
	defer w.track.broadcast.mutex.Unlock()
	return slices.ContainsFunc(w.track.downstreams, (*downstream).mayLeadToExternalRelay)
}
