package relay

import (
	"context"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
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

// setBlockedNames takes sorted, normalized prefixes, and needs settingsState.mutex. Every relay hides the names and stops their
// frames, so a block also holds for an origin that lacks it. An origin that has it ends them, which holds for every relay that lacks it.
func (r *Relay) setBlockedNames(prefixes []string) {
	if slices.Equal(prefixes, r.settings.blockedNames) {
		return
	}
	r.settings.blockedNames = prefixes
	blocked := blocklist.New(prefixes)
	previous := r.blocked.Swap(blocked)
	for _, h := range r.media {
		h.loop.Post(func() { h.loop.SetBlocklist(blocked) })
	}
	r.mutex.Lock()
	r.node.Announcer.SetBlocklist(blocked)
	r.mutex.Unlock()
	// It fails only with its context.
	_ = r.visitPublications(context.Background(), func(p *claims.Publication) {
		if isBlocked := blocked.MatchesName(p.GetName()); isBlocked != previous.MatchesName(p.GetName()) {
			name := []byte(p.GetName())
			if owner, isLocal := p.GetPublisherOwner().(*endpoint); isBlocked && isLocal && owner.owningClient != nil {
				owner.owningClient.endBlockedNameLocked(name)
			}
			r.node.Announcer.ReviewName(name)
			r.node.RequestRun()
		}
	}, func() {})
}

func (c *client) endBlockedNameLocked(name []byte) {
	if c.unpublishNameLocked(name) {
		relativeName, _ := v1.CutPrefix(string(name), c.grant.Root)
		c.namePublisher.name = name
		c.namePublisher.refuseAnnouncementLocked([]byte(relativeName), refusalBlockedAnnouncement)
	}
}
