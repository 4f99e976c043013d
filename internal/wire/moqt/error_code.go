package moqt

// The codes of REQUEST_ERROR.
const (
	ErrorInternal             = 0x00
	ErrorUnauthorized         = 0x01
	ErrorTimeout              = 0x02
	ErrorNotSupported         = 0x03
	ErrorGoingAway            = 0x06
	ErrorExcessiveLoad        = 0x09
	ErrorDoesNotExist         = 0x10
	ErrorInvalidRange         = 0x11
	ErrorDuplicate            = 0x19 // Only without Draft.AllowsDuplicates.
	ErrorUninterested         = 0x20
	ErrorPrefixOverlap        = 0x30
	ErrorInvalidJoin          = 0x32 // Only without Draft.HasFill.
	ErrorUnsupportedExtension = 0x33
	ErrorRedirect             = 0x34
	ErrorInvalidFilter        = 0x36 // Only for Parameters.HasRangeFilter.
)

// The status codes of PUBLISH_DONE.
const (
	DoneInternalError     = 0x00
	DoneUnauthorized      = 0x01
	DoneTrackEnded        = 0x02
	DoneSubscriptionEnded = 0x03 // Only with Draft.EndsAtFilterEnd.
	DoneGoingAway         = 0x04
	DoneTooFarBehind      = 0x05
	DoneUpdateFailed      = 0x08
	DoneExcessiveLoad     = 0x09
)

// The codes of a stream's reset. There is none for a missing authorization.
const (
	ResetCancelled     = 0x01
	ResetExcessiveLoad = 0x09
)

// The codes that close a session.
const (
	CloseProtocolViolation   = 0x03
	CloseInvalidRequestID    = 0x04
	CloseDuplicateTrackAlias = 0x05
	CloseInvalidPath         = 0x08
	CloseTokenCacheOverflow  = 0x13
	CloseInvalidAuthority    = 0x19
)
