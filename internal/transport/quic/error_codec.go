package quic

import "github.com/relaymesh/relaymesh/internal/transport"

// ErrorCodec converts between the application error codes on the wire and the errors of a connection. It must not call the connection.
type ErrorCodec interface {
	// DecodeReset converts the code of a RESET_STREAM or STOP_SENDING frame. A nil result
	// makes the connection ignore the frame, and obliges the codec's owner to close the connection soon.
	DecodeReset(code int64) *transport.Error
	EncodeReset(reset *transport.Error) int64
	DecodeClose(code int64, reason string) error
}

// SetErrorCodec replaces the conversion of raw QUIC.
func (c *Connection) SetErrorCodec(codec ErrorCodec) { c.codec = codec }

// rawCodec answers in the encoding that the peer uses.
type rawCodec struct {
	isForClient bool
	// usesWebTransportCodes is set once a relay has reset or stopped a stream with a code in that range.
	usesWebTransportCodes bool
}

func (c *rawCodec) DecodeReset(code int64) *transport.Error {
	c.usesWebTransportCodes = c.usesWebTransportCodes || !c.isForClient && transport.IsWebTransportCode(uint64(code))
	return &transport.Error{Code: transport.ConvertErrorCode(uint64(code)), IsRemote: true}
}

func (c *rawCodec) EncodeReset(reset *transport.Error) int64 {
	isForExternalRelay := reset.Code == transport.CodeTrackFailed || reset.Code == transport.CodeExternalNotFound
	if c.usesWebTransportCodes || c.isForClient && isForExternalRelay {
		return int64(transport.EncodeWebTransportCode(reset.Code))
	}
	return int64(reset.Code)
}

func (*rawCodec) DecodeClose(code int64, reason string) error {
	return &transport.Error{Code: transport.ConvertErrorCode(uint64(code)), Reason: reason, IsSession: true, IsRemote: true}
}

// RegistryCodec is the ErrorCodec of raw QUIC for a protocol with transport.HasCodeRegistries.
type RegistryCodec struct{ rawCodec }

// EncodeReset maps no code into the range of WebTransport, since a registered code can equal transport.CodeExternalNotFound.
func (*RegistryCodec) EncodeReset(reset *transport.Error) int64 { return int64(reset.Code) }

func (s *Stream) encodeReset(reset *transport.Error) int64 {
	if s.hasWireCodes {
		return int64(reset.Code)
	}
	return s.connection.codec.EncodeReset(reset)
}
