package media

import (
	"slices"
)

// IsSendingOnlyCopy reports whether the node is the origin of an ended log whose reader has made progress within Retention.
func (n *Node) IsSendingOnlyCopy() bool {
	hasProgress := func(d *reader) bool { return n.now-d.progressTime < Retention }
	isSending := func(r *replica) bool {
		return r.hasEnded() && r.isOnlyCopy() && slices.ContainsFunc(r.readers, hasProgress)
	}
	return slices.ContainsFunc(n.schedule, func(t *track) bool { return slices.ContainsFunc(t.replicas, isSending) })
}
