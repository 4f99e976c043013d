package ietf

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// retryInterval is a second, in the encoding of REQUEST_ERROR.
const retryInterval = 1001

// failure is one cause of the end of a request, in the codes of the mesh and of both messages of MoQT.
type failure struct {
	own             transport.ErrorCode
	request, done   uint64
	isWorthRetrying bool
	reason          string
}

// failures has the preferred code of the mesh first.
var failures = [...]failure{
	{transport.CodeCancelled, moqt.ErrorInternal, moqt.DoneInternalError, false, "the publisher has failed the track"},
	{transport.CodeNotFound, moqt.ErrorDoesNotExist, moqt.DoneInternalError, false, "track not found"},
	{transport.CodeNoRoute, moqt.ErrorDoesNotExist, moqt.DoneInternalError, true, "publisher not found"},
	{transport.CodeUnauthorized, moqt.ErrorUnauthorized, moqt.DoneUnauthorized, false, "the credentials do not grant the name, or it is blocked"},
	{transport.CodeOverloaded, moqt.ErrorExcessiveLoad, moqt.DoneExcessiveLoad, true, "the relay or the publisher is overloaded"},
	{transport.CodeLimitExceeded, moqt.ErrorExcessiveLoad, moqt.DoneExcessiveLoad, true, "a limit of the session or its credentials is reached"},
	{transport.CodeTimeout, moqt.ErrorTimeout, moqt.DoneInternalError, true, "no publisher has answered in time"},
	{transport.CodeReaderTooSlow, moqt.ErrorInternal, moqt.DoneTooFarBehind, true, "the subscriber does not read its streams"},
	{transport.CodeFrameTooLarge, moqt.ErrorInternal, moqt.DoneInternalError, false, "an object of the track exceeds the size limit"},
	{transport.CodeProtocolViolation, moqt.ErrorNotSupported, moqt.DoneInternalError, false, "the relay cannot carry this name or track"},
	{transport.CodeUnsupported, moqt.ErrorUnsupportedExtension, moqt.DoneInternalError, false, "the track needs an extension that the relay does not implement"},
}

func findFailure(code transport.ErrorCode) failure {
	for _, f := range failures {
		if f.own == code {
			return f
		}
	}
	return failure{reason: fmt.Sprintf("the publisher has failed the track with code %d", code)}
}

// MakeRequestError returns the REQUEST_ERROR for a code of the mesh.
func MakeRequestError(code transport.ErrorCode) moqt.Message {
	f := findFailure(code)
	message := MakeRefusal(f.request, f.reason)
	if f.isWorthRetrying {
		message.RetryInterval = retryInterval
	}
	return message
}

// MakeRefusal returns a final REQUEST_ERROR.
func MakeRefusal(code uint64, reason string) moqt.Message {
	return moqt.Message{Type: moqt.TypeRequestError, Code: code, Reason: reason}
}

// convertError returns the code of the mesh for a REQUEST_ERROR or a PUBLISH_DONE.
func convertError(message *moqt.Message) transport.ErrorCode {
	for _, f := range failures {
		if message.Type == moqt.TypeRequestError && f.request == message.Code || message.Type == moqt.TypePublishDone && f.done == message.Code {
			return f.own
		}
	}
	return transport.CodeCancelled
}

// CheckParameters returns the REQUEST_ERROR for parameters that the relay has not offered in its SETUP.
func CheckParameters(parameters *moqt.Parameters) (refusal moqt.Message, isRefused bool) {
	isRefused = parameters.HasRangeFilter || parameters.Fill != nil && parameters.Fill.HasRangeFilter
	return MakeRefusal(moqt.ErrorInvalidFilter, "range filters are not supported: MAX_FILTER_RANGES is 0"), isRefused
}
