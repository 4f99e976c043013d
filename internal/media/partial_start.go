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

// reviewOptionalRange gives up the optional range if the cursor waits for nothing else.
func (c *cursor) reviewOptionalRange() {
	if len(c.pending) != 1 || c.getOptionalRange().End.IsBefore(c.pending[0].End) || c.canTakeRecord() {
		return
	}
	if c.viewer.track.isDue(c.requestTime + partialStartTimeout) {
		c.pending = nil
	}
}
