package relay

import (
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// refusalBlockedName has a reason that the Go package treats as final.
var refusalBlockedName = quota.Refusal{Reason: quota.ReasonUnauthorized, Description: "the operator has blocked the name"}

var refusalBlockedAnnouncement = announceRefusal{refusalBlockedName, "client_blocked_name", transport.CodeUnauthorized}

// isBlocked is safe for concurrent use, under any lock.
func (r *Relay) isBlocked(name string) bool { return r.blocked.Load().MatchesName(name) }

// isBlockedBytes is isBlocked, and copies nothing while no name is blocked.
func (r *Relay) isBlockedBytes(name []byte) bool {
	return r.blocked.Load() != nil && r.isBlocked(string(name))
}
