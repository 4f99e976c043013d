package media

// An adapter that has joined a log knows neither its age nor its first group. A viewer that has been
// waiting therefore requests all earlier groups. Those before the first one that arrives may never have existed.

// partialStartTimeout is how long those groups delay a result. Their request can meet a change of route.
const partialStartTimeout = routeTimeout

// needsEarlierGroups reports whether r may have begun after the viewer, and before an adapter joined it.
func (v *Viewer) needsEarlierGroups(r *replica) bool {
	hasWaited := v.track.node.now-v.startTime >= RetryInterval
	return hasWaited && r.header.IsPartial && r.header.HasConsecutiveGroups && !v.config.AcceptsPartialStart
}

// getOptionalRange returns the positions that are requested although the log may not have them.
func (p *progress) getOptionalRange() Range {
	if len(p.passed) == 0 {
		return Range{End: p.optionalEnd}
	}
	return Range{End: getEarlier(p.optionalEnd, p.passed[0].Start)}
}

// reviewOptionalRange gives up the optional range if the cursor waits for nothing else, or must pass it first.
func (c *cursor) reviewOptionalRange() {
	optional := c.getOptionalRange()
	if !c.pending.Overlaps(optional) || c.canTakeRecord() {
		return
	}
	isAlone := len(c.pending) == 1 && !optional.End.IsBefore(c.pending[0].End)
	if (isAlone || c.isSequential) && c.viewer.track.isDue(c.requestTime+partialStartTimeout) {
		if first, isStored := c.replica.stored.FindOverlap(optional); isStored && c.isSequential {
			optional.End = first.Start.GetGroupStart()
		}
		c.pending.Remove(optional)
		c.wakeOwner()
	}
}

// mayStartBeforeLog reports whether a subscriber has named a start that the log may not have. Nothing
// states that it has not, so the later groups cannot wait for it. A relay that asks thus orders them itself.
func (c *cursor) mayStartBeforeLog(r *replica) bool {
	return c.viewer.config.HasStart && r.header.IsPartial && c.start.Group < r.header.FirstGroup
}
