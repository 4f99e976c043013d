package driver

import "runtime"

// streamsPerYield is the number of goroutines that one loop makes runnable at a time.
const streamsPerYield = 8

// Yielder limits a loop that starts a goroutine per stream to the rate at which those
// goroutines run. Go's scheduler has no priorities, so without it a backlog of streams
// becomes a run queue in which heartbeats and proofs wait. The zero value is ready to use.
type Yielder struct {
	// Turns, if not nil, is a semaphore that bounds how many loops continue in one round of the scheduler.
	Turns       chan struct{}
	streamCount int
}

// CountStream is called once per stream, and yields the processor at every streamsPerYield-th.
func (y *Yielder) CountStream() {
	if y.streamCount++; y.streamCount%streamsPerYield == 0 {
		if y.Turns != nil {
			y.Turns <- struct{}{}
			defer func() { <-y.Turns }()
		}
		runtime.Gosched()
	}
}
