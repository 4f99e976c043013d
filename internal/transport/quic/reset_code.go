package quic

import "github.com/relaymesh/relaymesh/internal/transport"

// decodeReset converts the code of a RESET_STREAM or STOP_SENDING frame, and records the peer's encoding.
func (t *streamTable) decodeReset(code int64) *transport.Error {
	t.usesWebTransportCodes = t.usesWebTransportCodes || transport.IsWebTransportCode(uint64(code))
	return newRemoteReset(code)
}

// encodeReset returns the code of reset in the peer's encoding.
func (t *streamTable) encodeReset(reset *transport.Error) int64 {
	if t.usesWebTransportCodes {
		return int64(transport.EncodeWebTransportCode(reset.Code))
	}
	return int64(reset.Code)
}
