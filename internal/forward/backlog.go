package forward

import "time"

const (
	// backlogSlotTimeout keeps each ended track's progress well within stallTimeout, however many there are.
	backlogSlotTimeout = stallTimeout / 3
	// maxBackfillDuration limits how long a group is kept for a peer that is catching up.
	maxBackfillDuration = 4 * cacheDuration
)

// needsBacklogSlotLocked reports whether the subscription sends the backlog of an ended track over a congested link.
// All those of a session share one slot, so together they get the bandwidth of one live track, or half of that while a live track is behind.
func (d *downstream) needsBacklogSlotLocked() bool {
	return d.delivery.isReported && !d.track.isLiveLocked() && time.Since(d.congestionTime) < backlogSlotTimeout
}

// acquireBacklogSlot blocks until the slot is free, or for backlogSlotTimeout.
func (s *Session) acquireBacklogSlot() (releaseSlot func()) {
	timer := time.NewTimer(backlogSlotTimeout)
	defer timer.Stop()
	select {
	case s.backlogSlot <- struct{}{}:
		startTime := time.Now()
		return func() {
			if s.hasLiveBacklog.Swap(false) {
				time.AfterFunc(min(time.Since(startTime)+minTimerDelay, precedenceTimeout), func() { <-s.backlogSlot })
			} else {
				<-s.backlogSlot
			}
		}
	case <-timer.C:
		return func() {}
	}
}

// recordBacklogWriteLocked precedes each write. If a relay is sent a late group while it has all of the newest one, its link has spare capacity.
func (w *groupWriter) recordBacklogWriteLocked(now time.Time) {
	d := w.downstream
	if len(d.writers) > guaranteedStreamCount && d.track.isLiveLocked() {
		d.session.hasLiveBacklog.Store(true)
	}
	if !d.isRelay || w.group.successorTime.IsZero() {
		return
	}
	if last := d.writers[len(d.writers)-1]; !last.group.successorTime.IsZero() || last.offset >= last.group.endOffset {
		d.catchUpTime = now
	}
}

// isExpiredLocked reports whether g, which has a successor, has been cached for long enough.
func (g *group) isExpiredLocked(now time.Time) bool {
	age := now.Sub(g.activityTime)
	if age <= cacheDuration {
		return false
	}
	for _, w := range g.writers {
		if now.Sub(w.downstream.catchUpTime) < cacheDuration { // With little spare capacity, such writes are seconds apart.
			return age > maxBackfillDuration
		}
	}
	return true
}
