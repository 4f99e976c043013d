package relay

import (
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// latenessProbe measures how long a handler of a client loop waits for its turn, as the ends for the loop's subscribers do.
type latenessProbe struct {
	wake       func()
	isPending  bool        // Relay.mutex guards it and sentAt.
	sentAt     timing.Time // When wake was last called.
	answeredAt atomic.Int64
}

// startLatenessProbes leaves out the peers' loop, whose lateness the core measures.
func (r *Relay) startLatenessProbes() {
	for _, eventLoop := range r.socketLoops {
		if eventLoop != r.peerEndpoint.Loop {
			probe := &latenessProbe{}
			probe.wake = eventLoop.AddUrgentHandler(func() (next time.Time) {
				probe.answeredAt.Store(int64(r.clock.ReadElapsed()))
				return time.Time{}
			})
			r.latenessProbes = append(r.latenessProbes, probe)
		}
	}
}

// probeClientLoopsLocked runs at each tick. It wakes no loop of a relay without clients.
func (r *Relay) probeClientLoopsLocked(now timing.Time) {
	var lateness time.Duration
	for _, probe := range r.latenessProbes {
		answeredAt := timing.Time(probe.answeredAt.Load())
		if answeredAt < probe.sentAt {
			lateness = max(lateness, now-probe.sentAt)
			continue
		}
		if probe.isPending {
			lateness = max(lateness, answeredAt-probe.sentAt)
		}
		if probe.isPending = len(r.clients) > 0; probe.isPending {
			probe.sentAt = now
			probe.wake()
		}
	}
	r.node.RecordClientLateness(lateness)
}
