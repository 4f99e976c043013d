package ietf

import (
	"unsafe"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// groupBytes includes the entries of a group in logWriter.groups, logWriter.finished and logWriter.begun.
const groupBytes = int(unsafe.Sizeof(group{})) + 80

// addHeldBytes charges the publisher's session for state outside the cache, until the upstream is closed.
func (u *upstream) addHeldBytes(byteCount int) {
	if !u.isClosed {
		u.heldBytes += byteCount
		u.session.driver.AddHeldBytes(byteCount)
	}
}

// updateGroupBytes follows the growth of g. A stream can outlast the entry of its group in logWriter.groups.
func (u *upstream) updateGroupBytes(g *group) {
	if heldBytes := groupBytes + cap(g.ids)*media.RangeBytes + cap(g.finishedSubgroups); heldBytes > g.heldBytes && u.groups[g.next.Group] == g {
		u.addHeldBytes(heldBytes - g.heldBytes)
		g.heldBytes = heldBytes
	}
}

// GetBroadcast implements driver.InputTransfer.
func (u *upstream) GetBroadcast() string {
	if u.isClosed {
		return ""
	}
	return u.track.Broadcast
}

// Shed implements driver.InputTransfer. The session keeps its other tracks.
func (u *upstream) Shed(*driver.Stream) {
	if !u.isClosed {
		u.failTrack(transport.CodeOverloaded)
	}
}

// ReleaseMemory implements driver.MemoryReleaser. Each track keeps its last closed group, which may be a catalog that gets updates.
func (s *Session) ReleaseMemory() {
	for _, u := range s.aliases {
		u.limitClosedGroups(1)
	}
}
