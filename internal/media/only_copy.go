package media

import (
	"slices"
)

// SetSending states whether the consumer, an adapter, has had its result but still sends the last objects to its subscriber.
func (v *Viewer) SetSending(isSending bool) { v.isSending = isSending }

// IsSendingOnlyCopy reports whether the node is the origin of an ended log whose reader has made progress
// within Retention, or has finished within that time while its last objects have yet to arrive.
func (n *Node) IsSendingOnlyCopy() bool {
	return slices.ContainsFunc(n.schedule, func(t *track) bool { return slices.ContainsFunc(t.replicas, (*replica).isSendingOnlyCopy) })
}

func (r *replica) isSendingOnlyCopy() bool {
	if !r.hasEnded() || !r.node.isOriginOf(r.getLocation()) {
		return false
	}
	hasProgress := func(d *reader) bool { return r.node.now-d.progressTime < Retention }
	// A cursor leaves r.readers when it settles, and its adapter calls SetSending only once it has taken the result.
	hasResultToTake := func(c *cursor) bool { return c.progress != nil && c.header.ID == r.header.ID && hasProgress(&c.reader) }
	isSending := func(v *Viewer) bool {
		return v.isSending && v.findProgress(r.header.ID) != nil || slices.ContainsFunc(v.cursors, hasResultToTake)
	}
	return slices.ContainsFunc(r.readers, hasProgress) || !r.isStopped && slices.ContainsFunc(r.track.viewers, isSending)
}
