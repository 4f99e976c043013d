package forward

// A relay that has just started has no record of a publication that ended before its links formed, and so does not
// know the origin. Its peers may, so it passes a client's request for the last frames to each of them in turn.

// isEndedOrUnknown reports whether an absent route admits a request for last frames.
func (r Route) isEndedOrUnknown() bool { return r.HasPublisherLeft || len(r.SearchUpstreams) > 0 }

// startSearchLocked starts a new track without a route. Only a peer's end notice or report shows that the publisher has left.
func (t *track) startSearchLocked(sessions []*Session) {
	t.lastFrames.isSearched, t.lastFrames.untriedSessions = true, sessions
	t.leaveRouteLocked(false)
	t.setRetainedLocked(!t.isFinished)
}

// continueSearchLocked subscribes at the next peer if the current one has failed, or could not reach the origin.
func (t *track) continueSearchLocked() {
	last := &t.lastFrames
	for len(last.untriedSessions) > 0 && !t.isFinished && (t.current.hasFailedLocked() || t.current.end.isUnconfirmed) {
		t.hasPublisherLeft = t.hasPublisherLeft || t.current != nil && t.current.end.isUnconfirmed
		t.current.releaseSubscription()
		t.current, last.untriedSessions = t.startUpstreamLocked(last.untriedSessions[0]), last.untriedSessions[1:]
	}
}
