package transport

import "strings"

// moq-lite-06 and MoQT share two registries of error codes, one for sessions and one for streams. The relay uses ErrorCode
// for all sessions, and a transport converts each code that it sends. DecodeStreamCode converts those that arrive.

const (
	nativeCodeBit = 1 << 31
	// moq-lite has the stream codes from firstLiteCode to itself. Those from firstApplicationCode on are the publisher's.
	firstLiteCode        = 0x30
	firstApplicationCode = 0x40
)

// CodeNotSupported resets a stream of moq-lite-07.
const CodeNotSupported ErrorCode = 0x30 | nativeCodeBit

// MakeNativeCode returns the ErrorCode that a session with those registries sends as code, which is below 2^31.
func MakeNativeCode(code uint32) ErrorCode { return ErrorCode(code) | nativeCodeBit }

// registeredSessionCodes lacks the codes that become INTERNAL_ERROR.
var registeredSessionCodes = map[ErrorCode]ErrorCode{
	CodeCancelled:         0x0, // NO_ERROR
	CodeClosed:            0x0,
	CodeUnauthorized:      0x2,
	CodeDecodingFailed:    0x3, // PROTOCOL_VIOLATION
	CodeProtocolViolation: 0x3,
	CodeDuplicate:         0x3,
	CodeTimeout:           0x11, // CONTROL_MESSAGE_TIMEOUT
}

// registeredStreamCodes has INTERNAL_ERROR, which is 0, for the other codes.
var registeredStreamCodes = [firstApplicationCode]ErrorCode{
	CodeCancelled:        0x1,
	CodeGroupTooOld:      0x2, // DELIVERY_TIMEOUT
	CodeClosed:           0x3, // SESSION_CLOSED
	CodeReaderTooSlow:    0x5, // TOO_FAR_BEHIND
	CodeDecodingFailed:   0x12,
	CodeOverloaded:       0x30, // NO_CAPACITY
	CodeLimitExceeded:    0x30,
	CodeTimeout:          0x31,
	CodeNotFound:         0x33,
	CodeExternalNotFound: 0x33,
	CodeNoRoute:          0x36, // UNROUTABLE
	CodeSourceDropped:    0x36,
	CodeFrameTooLarge:    0x38,
	CodeUnauthorized:     0x3b, // Assigned after moq-lite-06. Clients that do not know it take it for an unspecified error.
}

// ConvertSessionCode returns the code with which a session of protocol is closed.
func ConvertSessionCode(protocol string, code ErrorCode) ErrorCode {
	registered, isRegistered := registeredSessionCodes[code]
	switch {
	case !HasCodeRegistries(protocol):
		return code
	case code&nativeCodeBit != 0:
		return code &^ nativeCodeBit
	case isRegistered:
		return registered
	case protocol == ProtocolLite07 && (code == CodeLimitExceeded || code == CodeOverloaded):
		return 0x7 // TOO_MANY_REQUESTS
	}
	return 0x1
}

// ConvertStreamCode returns the code with which a stream of a session of protocol is reset or stopped.
func ConvertStreamCode(protocol string, code ErrorCode) ErrorCode {
	switch {
	case !HasCodeRegistries(protocol):
		return code
	case code >= firstApplicationCode:
		return code &^ nativeCodeBit
	case registeredStreamCodes[code] >= firstLiteCode && !strings.HasPrefix(protocol, "moq-lite-"):
		return 0
	case protocol == ProtocolLite07 && registeredStreamCodes[code] == firstLiteCode: // It has no NO_CAPACITY.
		return 0
	case protocol == ProtocolLite07 && code == CodeGroupTooOld:
		return 0x34 // OLD
	}
	return registeredStreamCodes[code]
}
