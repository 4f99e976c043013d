package forward

import (
	"cmp"
	"context"
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// ErrOtherPublication means that an external relay serves new subscriptions from another publication than the expected one.
var ErrOtherPublication = errors.New("the external relay serves another publication")

// ExternalLink supplies what the responses of another implementation lack. Its methods are called without a lock.
type ExternalLink interface {
	// ReserveStream reports whether a subscription may hold a stream until ctx is done. onRevoked asks it to end earlier.
	ReserveStream(ctx context.Context, onRevoked func()) bool
	// ConfirmPublication asks the external relay for its current route of name. It returns
	// nil if that leads to publicationID, ErrOtherPublication, or another error without an answer.
	ConfirmPublication(ctx context.Context, name string, publicationID uint64) error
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
		u.reportEnd(err)
		u.cancel(err)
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
