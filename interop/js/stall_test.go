//go:build interop

package js

import (
	"sync"
	"time"
)

// minStallDuration is the pause of this process from which the host is taken to have stalled, with all relays and clients.
const minStallDuration = time.Second

// stallRecorder lets a test measure the relays, and not the host.
type stallRecorder struct {
	mutex    sync.Mutex
	tickTime time.Time
	stalls   []struct{ start, end time.Time }
}

var hostStalls = startStallRecorder()

func startStallRecorder() *stallRecorder {
	r := &stallRecorder{tickTime: time.Now()}
	go func() {
		for range time.Tick(minStallDuration / 20) {
			r.mutex.Lock()
			r.recordTickLocked()
			r.mutex.Unlock()
		}
	}()
	return r
}

func (r *stallRecorder) recordTickLocked() {
	previous := r.tickTime
	if r.tickTime = time.Now(); r.tickTime.Sub(previous) >= minStallDuration {
		r.stalls = append(r.stalls, struct{ start, end time.Time }{previous, r.tickTime})
	}
}

// measureLongestRun returns the longest part of an interval that has no stall. A relay restarts its timeouts after one.
func (r *stallRecorder) measureLongestRun(start, end time.Time) (longest time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordTickLocked()
	for _, stall := range r.stalls {
		if stall.end.After(start) && stall.start.Before(end) {
			longest, start = max(longest, stall.start.Sub(start)), stall.end
		}
	}
	return max(longest, end.Sub(start))
}

// waitForRun returns once the host has run for duration without a stall.
func (r *stallRecorder) waitForRun(duration time.Duration) {
	for start := time.Now(); r.measureLongestRun(start, time.Now()) < duration; {
		time.Sleep(minStallDuration / 20)
	}
}
