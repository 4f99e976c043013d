package relay

import "time"

const (
	// minPauseDuration is the stall from which a relay may owe its subscribers the ends of its whole table.
	minPauseDuration = 2 * time.Second
	// overdueEndsTimeout is how long its peers' input then waits for the watchers.
	overdueEndsTimeout      = time.Second
	overdueEndsPollInterval = 10 * time.Millisecond
	// lastPacketDelay is waited after them, since a write returns while QUIC still buffers its last packet.
	lastPacketDelay = 50 * time.Millisecond
)

type overdueEnds struct {
	sentAt            time.Duration // When the last of them will have left.
	handledResumeTime time.Duration // The end of the last pause for which input has waited.
}

// lockAfterOverdueEnds is lockAndAdvance for a peer's input. After a pause that input
// is a whole table from each peer, which would take the CPU time that the ends need.
func (r *Relay) lockAfterOverdueEnds() time.Duration {
	for {
		now := r.lockAndAdvance()
		table := r.node.GetTable()
		resumedAt := table.GetResumeTime()
		if resumedAt-table.GetStallTime() < minPauseDuration || r.overdueEnds.handledResumeTime == resumedAt {
			return now
		}
		if r.busyWatcherCount > 0 {
			r.overdueEnds.sentAt = now + overdueEndsPollInterval + lastPacketDelay
		}
		if now >= min(r.overdueEnds.sentAt, resumedAt+overdueEndsTimeout) {
			r.overdueEnds.handledResumeTime = resumedAt // The starts that follow hold back no input.
			return now
		}
		r.mutex.Unlock()
		time.Sleep(overdueEndsPollInterval)
	}
}
