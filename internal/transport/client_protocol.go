package transport

import "strings"

// Each protocol of clients is negotiated as an ALPN identifier, a WebTransport protocol or a WebSocket subprotocol.
const (
	// ProtocolClient is ProtocolV1 with this project's extensions for clients.
	ProtocolClient = "relaymesh-client-1"
	ProtocolLite05 = "moq-lite-05"
	ProtocolLite06 = "moq-lite-06"
	ProtocolLite07 = "moq-lite-07"
	// MoQT has no mapping to WebSocket.
	ProtocolMoQT18 = "moqt-18"
	ProtocolMoQT22 = "moqt-22"
)

// ClientProtocols are those that a relay accepts from clients, the preferred one first.
var ClientProtocols = []string{ProtocolClient, ProtocolLite07, ProtocolLite06, ProtocolLite05, ProtocolV1, ProtocolMoQT22, ProtocolMoQT18}

// SelectClientProtocol returns the protocol that a relay selects, or "" if the client offers no supported one.
func SelectClientProtocol(isOffered func(protocol string) bool) string {
	for _, protocol := range ClientProtocols {
		if isOffered(protocol) {
			return protocol
		}
	}
	return ""
}

// HasSetup reports whether a session of protocol begins with a SETUP message.
func HasSetup(protocol string) bool {
	return protocol == ProtocolLite05 || HasCodeRegistries(protocol)
}

// HasCodeRegistries reports whether protocol uses the error codes of registered_code.go.
func HasCodeRegistries(protocol string) bool {
	return protocol == ProtocolLite06 || protocol == ProtocolLite07 || IsMoQT(protocol)
}

// IsMoQT reports whether protocol is a draft of IETF MoQT.
func IsMoQT(protocol string) bool { return strings.HasPrefix(protocol, "moqt-") }
