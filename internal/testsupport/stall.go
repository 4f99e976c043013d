package testsupport

import (
	"log"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/cpuload"
)

// minStallDuration is the pause of this process from which the host is taken to have stalled, with all relays and clients.
const minStallDuration = time.Second

// StallRecorder lets a test measure the relays, and not the host. It logs each stall.
type StallRecorder struct {
	mutex    sync.Mutex
	tickTime time.Time
	stalls   []stall
}

type stall struct{ start, end time.Time }

// StartStallRecorder returns a recorder that runs until the process exits.
func StartStallRecorder() *StallRecorder {
	r := &StallRecorder{tickTime: time.Now()}
	go func() {
		for range time.Tick(minStallDuration / 20) {
			r.listStalls()
		}
	}()
	return r
}

// listStalls includes a stall that is just ending. Virtual time has none.
func (r *StallRecorder) listStalls() []stall {
	if cpuload.IsTimeVirtual() {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.tickTime
	if r.tickTime = time.Now(); r.tickTime.Sub(previous) >= minStallDuration {
		r.stalls = append(r.stalls, stall{previous, r.tickTime})
		log.Printf("the test process has stalled for %v", r.tickTime.Sub(previous))
	}
	return r.stalls
}

// MeasureRunTime returns the length of an interval, less the stalls within it.
func (r *StallRecorder) MeasureRunTime(start, end time.Time) time.Duration {
	length := end.Sub(start)
	runTime := length
	for _, s := range r.listStalls() {
		runTime -= max(0, min(s.end.Sub(start), length)-max(s.start.Sub(start), 0))
	}
	return runTime
}

// WaitForRun returns once the host has run for duration in all.
func (r *StallRecorder) WaitForRun(duration time.Duration) {
	r.WaitUntil(time.Now(), duration, func() bool { return false })
}

// HasStalledSince reports whether the host has stalled after start.
func (r *StallRecorder) HasStalledSince(start time.Time) bool {
	now := time.Now()
	return r.MeasureRunTime(start, now) < now.Sub(start)
}

// WaitUntil polls isDone. It reports false once the host has run for timeout in all after start.
func (r *StallRecorder) WaitUntil(start time.Time, timeout time.Duration, isDone func() bool) bool {
	for {
		hasExpired := r.MeasureRunTime(start, time.Now()) >= timeout
		if isDone() {
			return true
		} else if hasExpired {
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
}
