package driver

import (
	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// SetBlocklist closes each flow of a blocked broadcast instead of its next turn.
func (l *Loop) SetBlocklist(blocked *blocklist.List) { l.blocked = blocked }

// closeIfBlocked tests the flow's namespace once for each blocklist.
func (f *Flow) closeIfBlocked() {
	blocked := f.session.loop.blocked
	if blocked == f.checkedBlocklist || f.isClosed {
		return
	}
	if f.checkedBlocklist = blocked; blocked.MatchesName(f.config.Namespace) {
		if f.Close(transport.CodeUnauthorized); f.config.OnBlock != nil {
			f.config.OnBlock()
		}
	}
}

// CountDatagram adds the payload of a datagram that the flow's owner has sent itself.
func (f *Flow) CountDatagram(payloadBytes int) {
	f.countPayload(payloadBytes)
	f.session.loop.scheduler.clientBytes += uint64(payloadBytes)
}

// countPayload accepts nil, which is the flow of any stream but that of a group.
func (f *Flow) countPayload(byteCount int) {
	if f != nil && f.payloadBytes != nil {
		f.payloadBytes.Add(uint64(byteCount))
	}
}
