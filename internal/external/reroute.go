package external

// A query that shows another route can have overtaken the Ended and Active with which the external relay announces that route.
// The same two messages follow if the change was unannounced and the publisher then restarts, but only then does the query's own stream get an Ended.

// watchRerouteLocked follows the answer of q, which has replaced the hint former. It reports whether it has taken over q.
func (l *Link) watchRerouteLocked(b *broadcast, q *query, former announcement) bool {
	if b.formerRelays, b.reroutedAt = former.relays, l.Table.GetTime(); former.firstHop != b.hint.firstHop {
		b.formerRelays = []uint64{} // The hint has the new generation already, so no route is a restart.
		return false                // An Ended on q would belong to the next restart, and count it twice.
	}
	if b.hint.isFromMesh() || l.hintQueryCount >= maxHintQueryCount/2 || !q.timeout.Reset(2*queryTimeout) {
		return false
	}
	l.hintQueryCount++
	route, announceCount := b.hint, b.announceCount
	go func() {
		message, err := q.readMessage()
		q.closeStream()
		l.runUnderLock(func() {
			if l.hintQueryCount--; err == nil && !message.Active {
				l.handleReroutedEndLocked(b, route, announceCount)
			}
		})
	}()
	return true
}

// handleReroutedEndLocked applies the end of route, which was the hint at announceCount, wherever the link's announce stream has got to.
func (l *Link) handleReroutedEndLocked(b *broadcast, route announcement, announceCount uint64) {
	switch {
	case b.announceCount == announceCount:
		b.formerRelays = nil
	case b.endedHint.publication == route.publication:
		b.endedHint = route
	case b.hint.publication == route.publication && !b.hint.isFromMesh():
		b.endedHint = route
		l.setHintLocked(b, b.hint)
		l.refreshBroadcastLocked(b)
	}
}
