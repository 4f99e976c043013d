package relay

import (
	"context"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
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
	clients   []*client
	startTime time.Time

	mutex          sync.Mutex // Guards the fields below.
	departureCount int
	// The next step is complete at nextStepCount departures. The last one was at stepTime.
	nextStepCount int
	stepTime      time.Time
}

func observeDepartures(clients []*client) *departingHerd {
	h := &departingHerd{clients: clients, startTime: time.Now(), nextStepCount: herdStepCount}
	for _, c := range clients {
		context.AfterFunc(c.session.Context(), func() { h.countDeparture(c.session.GetProtocol() == transport.ProtocolClient) })
	}
	return h
}

// countDeparture takes each early departure of the Go package for a step. It closes its session 3 s
// after its move, so an ordinary drain would end before a whole step of those clients has shown.
func (h *departingHerd) countDeparture(isGoPackage bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.departureCount++; h.departureCount >= h.nextStepCount {
		h.stepTime, h.nextStepCount = time.Now(), h.departureCount+min(herdStepCount, (len(h.clients)-h.departureCount)/herdTailDivisor)
	} else if isGoPackage && time.Since(h.startTime) < maxMoveDuration {
		h.stepTime = time.Now()
	}
}

func (h *departingHerd) isLeaving() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.departureCount < len(h.clients) && time.Since(h.stepTime) < herdTimeout
}

// waitForDepartures returns once all clients have left or they leave only slowly, or at deadline.
func (h *departingHerd) waitForDepartures(deadline time.Time) {
	for h.isLeaving() && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}
