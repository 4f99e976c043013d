package transport

// ProtocolClient is ProtocolV1 with this project's extensions for clients. It is
// negotiated as an ALPN identifier, a WebTransport protocol or a WebSocket subprotocol.
const ProtocolClient = "relaymesh-client-1"

// SelectClientProtocol returns the protocol that a relay selects, or "" if the client offers no supported one.
func SelectClientProtocol(isOffered func(protocol string) bool) string {
	for _, protocol := range []string{ProtocolClient, ProtocolV1} {
		if isOffered(protocol) {
			return protocol
		}
	}
	return ""
}
