package lite

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
)

var (
	errNoRoute     = &transport.Error{Code: transport.CodeNoRoute}
	errMalformed   = &transport.Error{Code: transport.CodeDecodingFailed}
	errStreamLimit = &transport.Error{Code: transport.CodeLimitExceeded}
)

// getResetCode returns the code that passes err on to a subscriber.
func getResetCode(err error) transport.ErrorCode {
	if reset, isReset := errors.AsType[*transport.Error](err); isReset && !reset.IsSession {
		return transport.DecodeStreamCode(reset.Code)
	}
	return transport.CodeNoRoute
}

// isRouteFailure reports whether code comes from the route and not from the publisher, so that another attempt can succeed.
func isRouteFailure(code transport.ErrorCode) bool {
	return code == transport.CodeNoRoute || code == transport.CodeSourceDropped || code == transport.CodeClosed
}

// isUnspecificReset reports whether err has a code with which other implementations
// report a failed track, the end of its broadcast and a lost route alike.
func isUnspecificReset(err error) bool {
	reset, isReset := errors.AsType[*transport.Error](err)
	return isReset && reset.Code != transport.CodeTrackFailed && getResetCode(err) == transport.CodeCancelled
}

// encodeCode returns the code with which to reset a stream of s.
func (s *Session) encodeCode(code transport.ErrorCode) transport.ErrorCode {
	if s.config.Remote == RemoteExternal {
		return transport.EncodeStreamCode(code)
	}
	return code
}
