package forward

import "time"

const (
	// A client's subscription is shed once it has waited maxQueueDuration for the executor, if the writes to other clients
	// had minCompetingCost meanwhile. A pause, or a shortage of CPU time that handshakes or announcements cause, therefore sheds none.
	maxQueueDuration = 1500 * time.Millisecond
	minCompetingCost = 40_000 // About half of what one core can do in that time.
	// refusalDuration is how long a track refuses new clients after it has shed one.
	refusalDuration = 250 * time.Millisecond
)

// queueWait is a duration in the executor's queue, and the cost of the writes to clients that ran in it.
type queueWait struct {
	duration time.Duration
	cost     int64
}

// queueState measures the wait of a subscription. A time in which several of its writers are queued counts once.
type queueState struct {
	queueWait   queueWait // Since the subscription last had no unsent data, and up to queueTime.
	queuedCount int
	queueTime   time.Time
	queueCost   int64 // The executor's clientCost at queueTime.
}

// updateQueueWaitLocked extends queueWait up to now. It must precede each change of queuedCount.
func (d *downstream) updateQueueWaitLocked(now time.Time) {
	cost := d.getForwarder().executor.clientCost.Load()
	if d.queuedCount > 0 {
		d.queueWait.duration += now.Sub(d.queueTime)
		d.queueWait.cost += cost - d.queueCost
	}
	d.queueTime, d.queueCost = now, cost
}

// creditQueueWaitLocked offsets the time that a write waited for the network, so a slow client is not taken for a slow relay.
func (d *downstream) creditQueueWaitLocked(writeDuration time.Duration) {
	if d.queueWait.duration -= writeDuration; d.queueWait.duration <= 0 {
		d.queueWait = queueWait{}
	}
}

// shedIfStarvedLocked resets the subscription of a client for which the relay has no CPU time.
func (d *downstream) shedIfStarvedLocked(now time.Time) {
	if d.isRelay || d.queuedCount == 0 || d.isRemoved {
		return
	}
	if d.updateQueueWaitLocked(now); d.queueWait.duration >= maxQueueDuration && d.queueWait.cost >= minCompetingCost {
		d.track.shedTime = now
		d.resetSubscriptionLocked(d.getForwarder().recordRefusal(refusalShed, d.track.broadcast.name))
	}
}

// getRemainingQueueWaitLocked returns the subscription's wait after finished has caught up: none, unless another writer has not.
func (d *downstream) getRemainingQueueWaitLocked(finished *groupWriter) queueWait {
	for _, w := range d.writers {
		if w != finished && w.isRunning {
			return d.queueWait
		}
	}
	return queueWait{}
}
