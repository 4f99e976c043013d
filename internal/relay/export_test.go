package relay

import "time"

// CountLostPeers includes those that the list of peers shows under their dialer, until DNS or the source removes that.
func (r *Relay) CountLostPeers() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.health.lostPeers)
}

// DelayClientLoops makes each iteration of the client loops take duration, until the relay is closed.
func (r *Relay) DelayClientLoops(duration time.Duration) {
	for _, eventLoop := range r.socketLoops {
		eventLoop.AddHandler(func() (next time.Time) {
			select {
			case <-time.After(duration):
				return time.Now()
			case <-r.closed:
				return time.Time{}
			}
		})()
	}
}

// MoveWindowSize is the number of clients without names that a drain moves at once.
const MoveWindowSize = moveWindowSize

// HerdStepCount departures prolong a drain.
const HerdStepCount = herdStepCount
