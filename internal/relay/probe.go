package relay

import (
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// getProbeCode returns the code that resets a probe stream. It tells the Go package whether another relay would serve it better.
func getProbeCode(handler streamHandler) transport.ErrorCode {
	c, isClient := handler.(*client)
	if !isClient || c.session.GetProtocol() != transport.ProtocolClient {
		return transport.CodeCancelled
	}
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	if c.relay.getStateLocked() == admin.StateIsolated {
		return transport.CodeNoRoute
	}
	return transport.CodeCancelled
}
