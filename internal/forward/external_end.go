package forward

// hasExternalLastFramesLocked reports whether u is an external relay that may still hold frames of a publisher that has left. u may be nil.
func (u *upstream) hasExternalLastFramesLocked() bool {
	return u.isAcceptedLocked() && u.session.config.IsExternal && u.track.hasPublisherLeft
}

// isExternalEndUnconfirmedLocked reports whether the route through an external relay has failed before the end of the track, or has cut its last group.
func (t *track) isExternalEndUnconfirmedLocked(hasAllGroups bool) bool {
	session, groups := t.lastFrames.acceptedSession, t.cache.groups
	if session == nil || !session.config.IsExternal {
		return false
	}
	return !hasAllGroups || len(groups) > 0 && groups[len(groups)-1].state != groupComplete
}
