package forward

import (
	"errors"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// ErrBroadcastEnded means that the publication ended, was replaced or has no route.
var ErrBroadcastEnded = errors.New("broadcast is not announced")

// ErrFramesMissing means that a track has ended without frames that the maximum latency does not account for.
var ErrFramesMissing = errors.New("incomplete delivery")

// errIncomplete is the result of a local Subscription whose track has ended with lost groups.
var errIncomplete = fmt.Errorf("%w of the track: frames exceeded the limits of a cache before they were delivered, or their route failed", ErrFramesMissing)

// ErrUnconfirmedEnd means that a publisher has left, and that no route has delivered the report of its track. It wraps ErrFramesMissing.
var ErrUnconfirmedEnd = fmt.Errorf("%w of the track: the publisher has left, and no route has delivered the end of the track", ErrFramesMissing)

// getResetCode returns the code that passes err on to a subscriber.
func getResetCode(err error) transport.ErrorCode {
	if reset, ok := errors.AsType[*transport.Error](err); ok && !reset.IsSession {
		return transport.DecodeStreamCode(reset.Code)
	}
	if errors.Is(err, ErrFramesMissing) {
		return transport.CodeReaderTooSlow
	}
	return transport.CodeNoRoute
}

// IsRouteFailure reports whether err comes from the route and not from the
// publisher, so that another attempt or another route can succeed.
func IsRouteFailure(err error) bool {
	code := getResetCode(err)
	return code == transport.CodeNoRoute || code == transport.CodeSourceDropped || code == transport.CodeClosed
}

// mayBeTransient reports whether err, from the relay of s, should not end a track that has had groups: that
// relay is at a limit, or is another implementation, whose codes 0 and 1 do not tell the route from the publisher.
func (s *Session) mayBeTransient(err error) bool {
	code := getResetCode(err)
	return s.config.IsPeer && (code == transport.CodeOverloaded || code == transport.CodeLimitExceeded) ||
		s.config.IsExternal && isUnspecificReset(err)
}

func isUnspecificReset(err error) bool {
	reset, ok := errors.AsType[*transport.Error](err)
	return ok && reset.Code != transport.CodeTrackFailed && getResetCode(err) == transport.CodeCancelled
}

// mayPrecedeDepartureLocked reports whether err is the reset with which a publisher of another implementation also refuses a name that it has just ended.
func (t *track) mayPrecedeDepartureLocked(err error) bool {
	return t.isAtOrigin() && !t.current.isReported && isUnspecificReset(err)
}

// mayHaveLostPublisherLocked reports whether u is a client's subscription to another implementation, where err can result from the publisher's session
// instead of its track. moq-relay resets with code 0 when that session fails, and may continue a group with the next publisher's. u may be nil.
func (u *upstream) mayHaveLostPublisherLocked(err error) bool {
	return u != nil && u.isUntagged && u.track.key.subscription != nil && (isUnspecificReset(err) || errors.Is(err, errRenumbered))
}

// MayHaveLostPublisher reports whether the subscription has ended with an error that its relay also causes when it loses the publisher. It is valid from OnEnd on.
func (s *Subscription) MayHaveLostPublisher() bool {
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	return s.track.current.mayHaveLostPublisherLocked(s.result)
}

// encodeCode returns the code with which to reset a stream of s.
func (s *Session) encodeCode(code transport.ErrorCode) transport.ErrorCode {
	if s.config.IsExternal {
		return transport.EncodeStreamCode(code)
	}
	return code
}
