package forward

import "time"

const (
	// A client's subscription is shed once it has waited maxQueueDuration for the executor, if the writes to other clients
	// had minCompetingCost meanwhile. A pause, or a shortage of CPU time that clients do not cause, therefore sheds none.
	maxQueueDuration = 1500 * time.Millisecond
	minCompetingCost = 10_000
	// refusalDuration is how long a track refuses new clients after it has shed one.
	refusalDuration = 250 * time.Millisecond
)

// queueWait is a duration in the executor's queue, and the cost of the writes to clients that ran in it.
type queueWait struct {
	duration time.Duration
	cost     int64
}

// getQueueWaitLocked returns how far the executor has kept the subscription behind, including the current wait of w.
func (w *groupWriter) getQueueWaitLocked(now time.Time) queueWait {
	d := w.downstream
	return queueWait{
		duration: d.queueWait.duration + now.Sub(w.queueTime),
		cost:     d.queueWait.cost + d.getForwarder().executor.clientCost.Load() - w.queueCost,
	}
}

// creditQueueWaitLocked offsets the time that a write waited for the network, so a slow client is not taken for a slow relay.
func (d *downstream) creditQueueWaitLocked(writeDuration time.Duration) {
	if d.queueWait.duration -= writeDuration; d.queueWait.duration <= 0 {
		d.queueWait = queueWait{}
	}
}

// shedIfStarvedLocked resets the subscription of a client for which the relay has no CPU time.
func (w *groupWriter) shedIfStarvedLocked(now time.Time) {
	d := w.downstream
	if d.isRelay || w.queueTime.IsZero() || d.isRemoved {
		return
	}
	if wait := w.getQueueWaitLocked(now); wait.duration >= maxQueueDuration && wait.cost >= minCompetingCost {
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
