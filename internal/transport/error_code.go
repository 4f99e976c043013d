package transport

import "math"

// ErrorCode is an application error code of a stream reset or a session close.
// The values are those of moq-dev's table for moq-lite-04, which every release of relaymesh understands.
type ErrorCode uint32

// Error codes that relaymesh sends.
const (
	CodeCancelled      ErrorCode = 0
	CodeGroupTooOld    ErrorCode = 2
	CodeTimeout        ErrorCode = 3
	CodeDecodingFailed ErrorCode = 5
	CodeUnauthorized   ErrorCode = 6
	// CodeOverloaded refuses or ends a request for which the relay lacks CPU time or memory. That table
	// leaves 7 unused, and the current one has it for a session's "too many requests".
	CodeOverloaded        ErrorCode = 7
	CodeLimitExceeded     ErrorCode = 11
	CodeDuplicate         ErrorCode = 12
	CodeNotFound          ErrorCode = 13
	CodeProtocolViolation ErrorCode = 15
	CodeUnsupported       ErrorCode = 17
	CodeSourceDropped     ErrorCode = 24
	CodeClosed            ErrorCode = 25
	CodeReaderTooSlow     ErrorCode = 26
	CodeFrameTooLarge     ErrorCode = 27
	CodeNoRoute           ErrorCode = 30
	// CodeExternalNotFound is CodeNotFound in the current table of moq-dev.
	CodeExternalNotFound ErrorCode = 51
	// CodeTrackFailed replaces CodeCancelled across an external relay, whose own code 0 can also mean a failed
	// route. It is one of moq-lite's application codes, which relays forward unchanged.
	CodeTrackFailed ErrorCode = 0x726d
)

// WebTransport maps the 32-bit codes into this range of HTTP/3, in which every 31st value is reserved.
// moq-relay 0.17 does so on raw QUIC too, and understands no other codes.
const (
	firstWebTransportCode = 0x52e4a40fa8db
	lastWebTransportCode  = 0x52e5ac983162
)

// IsWebTransportCode reports whether a QUIC application error code is in the range of WebTransport.
func IsWebTransportCode(code uint64) bool {
	return code >= firstWebTransportCode && code <= lastWebTransportCode
}

// EncodeWebTransportCode maps code into the range of WebTransport.
func EncodeWebTransportCode(code ErrorCode) uint64 {
	return firstWebTransportCode + uint64(code) + uint64(code)/30
}

// ConvertErrorCode decodes the range of WebTransport. It saturates any other code beyond 32 bits, so that it is not taken for a known one.
func ConvertErrorCode[Code ~uint32 | ~uint64](code Code) ErrorCode {
	if IsWebTransportCode(uint64(code)) {
		offset := uint64(code) - firstWebTransportCode
		return ErrorCode(offset - offset/31)
	}
	return ErrorCode(min(code, math.MaxUint32))
}

// currentStreamCodes pairs the codes of relaymesh with the stream codes that moq-dev has sent since moq-lite-06, in every
// protocol version. Both tables are understood from any session. The first pair of a code is the one that is sent.
var currentStreamCodes = [...]struct{ own, current ErrorCode }{
	{CodeNoRoute, 54},
	{CodeNoRoute, 3},  // The session has closed; in the older table, a timeout.
	{CodeNoRoute, 4},  // The session is going away; in the older table, a transport error.
	{CodeNoRoute, 49}, // The request has timed out.
	{CodeNotFound, CodeExternalNotFound},
	{CodeGroupTooOld, 52},
	{CodeReaderTooSlow, 53}, // Evicted from the cache.
	{CodeReaderTooSlow, 50}, // The group exceeds the limits of the cache.
	{CodeFrameTooLarge, 56},
	{CodeUnauthorized, 59},
	{CodeCancelled, 1},
	{CodeCancelled, CodeTrackFailed},
}

// DecodeStreamCode converts a stream's reset code from the current table of moq-dev. It returns any other code unchanged.
func DecodeStreamCode(code ErrorCode) ErrorCode {
	for _, pair := range currentStreamCodes {
		if pair.current == code {
			return pair.own
		}
	}
	return code
}

// EncodeStreamCode converts code to the current table of moq-dev, if that has it.
func EncodeStreamCode(code ErrorCode) ErrorCode {
	for _, pair := range currentStreamCodes {
		if pair.own == code && code != CodeCancelled { // Every implementation takes 0 for a transient failure or a cancellation.
			return pair.current
		}
	}
	return code
}
