package testsupport

import (
	"sync"
	"time"
)

// minStallDuration is the pause of this process from which the host is taken to have stalled, with all relays and clients.
const minStallDuration = time.Second

// StallRecorder lets a test measure the relays, and not the host.
type StallRecorder struct {
	mutex    sync.Mutex
	tickTime time.Time
	stalls   []struct{ start, end time.Time }
}

// StartStallRecorder returns a recorder that runs until the process exits.
func StartStallRecorder() *StallRecorder {
	r := &StallRecorder{tickTime: time.Now()}
	go func() {
		for range time.Tick(minStallDuration / 20) {
			r.mutex.Lock()
			r.recordTickLocked()
			r.mutex.Unlock()
		}
	}()
	return r
}

func (r *StallRecorder) recordTickLocked() {
	previous := r.tickTime
	if r.tickTime = time.Now(); r.tickTime.Sub(previous) >= minStallDuration {
		r.stalls = append(r.stalls, struct{ start, end time.Time }{previous, r.tickTime})
	}
}

// MeasureLongestRun returns the longest part of an interval that has no stall. A relay restarts its timeouts after one.
func (r *StallRecorder) MeasureLongestRun(start, end time.Time) (longest time.Duration) {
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

// WaitForRun returns once the host has run for duration without a stall.
func (r *StallRecorder) WaitForRun(duration time.Duration) {
	for start := time.Now(); r.MeasureLongestRun(start, time.Now()) < duration; {
		time.Sleep(minStallDuration / 20)
	}
}

// HasStalledSince reports whether the host has stalled after start.
func (r *StallRecorder) HasStalledSince(start time.Time) bool {
	now := time.Now()
	return r.MeasureLongestRun(start, now) < now.Sub(start)
}

// WaitUntil polls isDone. It reports false once the host has run for timeout after start without a stall.
func (r *StallRecorder) WaitUntil(start time.Time, timeout time.Duration, isDone func() bool) bool {
	for {
		hasExpired := r.MeasureLongestRun(start, time.Now()) >= timeout
		if isDone() {
			return true
		} else if hasExpired {
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
}
