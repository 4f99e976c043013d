package forward

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// ErrBroadcastEnded means that the publication ended, was replaced or has no route.
var ErrBroadcastEnded = errors.New("broadcast is not announced")

// getResetCode returns the code that passes err on to a subscriber.
func getResetCode(err error) transport.ErrorCode {
	if reset, ok := errors.AsType[*transport.Error](err); ok && !reset.IsSession {
		return reset.Code
	}
	return transport.CodeNoRoute
}

// IsRouteFailure reports whether err comes from the route and not from the
// publisher, so that another attempt or another route can succeed.
func IsRouteFailure(err error) bool {
	code := getResetCode(err)
	return code == transport.CodeNoRoute || code == transport.CodeSourceDropped || code == transport.CodeClosed
}
