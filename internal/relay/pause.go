package relay

import "time"

const (
	// minPauseDuration is the stall from which a relay may owe its subscribers the ends of its whole table.
	minPauseDuration = 2 * time.Second
	// overdueEndsTimeout is how long its peers' input then waits for the watchers.
	overdueEndsTimeout      = time.Second
	overdueEndsPollInterval = 10 * time.Millisecond
)

// lockAfterOverdueEnds is lockAndAdvance for a peer's input. After a pause that input
// is a whole table from each peer, which would take the CPU time that the ends need.
func (r *Relay) lockAfterOverdueEnds() time.Duration {
	for {
		now := r.lockAndAdvance()
		table := r.node.GetTable()
		resumedAt := table.GetResumeTime()
		if now-resumedAt >= overdueEndsTimeout || resumedAt-table.GetStallTime() < minPauseDuration || r.busyWatcherCount == 0 {
			return now
		}
		r.mutex.Unlock()
		time.Sleep(overdueEndsPollInterval)
	}
}
