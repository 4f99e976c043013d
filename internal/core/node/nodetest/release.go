package nodetest

import "github.com/relaymesh/relaymesh/internal/wire/control"

// ReconnectAsRelease replaces the session by one on which each side lists only the capabilities of 7e914c8.
func (e *Endpoint) ReconnectAsRelease() {
	e.EditFrame = func(frame *control.Frame) {
		frame.Capabilities &= control.CapabilityLeases | control.CapabilityAllClaims
	}
	e.Remote.EditFrame = e.EditFrame
	e.Reconnect()
}
