package relay

import (
	"context"
	"sync"
	"time"
)

// The other relays accept about a thousand clients a second per core. A client that loses
// its session before it has another one must end the names that it watches or publishes.
const (
	// Each herdStepCount departures prolong a drain until herdTimeout after them. Ordinary churn is slower.
	herdStepCount = 200
	herdTimeout   = 3 * time.Second
	// The last clients of a herd have the longest backoff. For them, one in herdTailDivisor of the remaining is enough.
	herdTailDivisor = 16
	// maxProlongedDuration ends a drain before Kubernetes kills the process, after 30 s by default.
	maxProlongedDuration = 28 * time.Second
)

// departingHerd follows the clients of a drain.
type departingHerd struct {
	clients     []*client
	maxDeadline time.Time

	mutex          sync.Mutex // Guards the fields below.
	departureCount int
	// The next step is complete at nextStepCount departures. The last one was at stepTime.
	nextStepCount int
	stepTime      time.Time
}

func observeDepartures(clients []*client) *departingHerd {
	h := &departingHerd{clients: clients, maxDeadline: time.Now().Add(maxProlongedDuration), nextStepCount: herdStepCount}
	for _, c := range clients {
		context.AfterFunc(c.session.Context(), h.countDeparture)
	}
	return h
}

func (h *departingHerd) countDeparture() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.departureCount++; h.departureCount >= h.nextStepCount {
		h.stepTime, h.nextStepCount = time.Now(), h.departureCount+min(herdStepCount, (len(h.clients)-h.departureCount)/herdTailDivisor)
	}
}

func (h *departingHerd) getRemainingTime() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.departureCount == len(h.clients) {
		return 0
	}
	return min(time.Until(h.stepTime.Add(herdTimeout)), time.Until(h.maxDeadline))
}

// waitForDepartures returns once all clients have left, or they leave only slowly.
func (h *departingHerd) waitForDepartures() {
	for h.getRemainingTime() > 0 {
		time.Sleep(drainPollInterval)
	}
}
