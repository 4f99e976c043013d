package relay

import (
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// The event loop probes each publisher once per tick, and reads the answers itself. A relay that is short
// of CPU time has fewer ticks and so sends fewer probes, and no answer waits for Relay.mutex.

// minPollInterval is the least time between two polls outside a tick.
const minPollInterval = 25 * time.Millisecond

// pingRound is guarded by Relay.mutex.
type pingRound struct {
	unansweredClients []*client
	polledAt          timing.Time
}

// clientEvidence holds times on the core's clock at or after which a client was alive.
type clientEvidence struct {
	latestAt atomic.Int64
	// While hasBacklog is set, the ends in the backlog may precede any evidence after drainedAt.
	hasBacklog atomic.Bool
	drainedAt  atomic.Int64
}

func (r *Relay) pingPublishersLocked() {
	clear(r.pings.unansweredClients)
	r.pings.unansweredClients = r.pings.unansweredClients[:0]
	for c := range r.publishingClients {
		if c.countBroadcastsLocked() > 0 {
			c.pollPingLocked()
			c.clientSession.GetPinger().SendProbe()
			r.pings.unansweredClients = append(r.pings.unansweredClients, c)
		}
	}
}

// pollPingsLocked precedes a round, so that its stamps and proofs have the latest answers.
func (r *Relay) pollPingsLocked(now timing.Time) {
	if now-r.pings.polledAt >= minPollInterval {
		r.pings.polledAt = now
		r.pings.unansweredClients = slices.DeleteFunc(r.pings.unansweredClients, (*client).pollPingLocked)
	}
}

// pollPingLocked reports whether the client has evidence from within the last tick.
func (c *client) pollPingLocked() bool {
	if c.publisher == nil {
		return true
	}
	aliveAt := c.clientSession.GetPinger().PollAliveTime().Sub(c.relay.startTime)
	if int64(aliveAt) <= c.evidence.latestAt.Load() {
		return false
	}
	if c.evidence.latestAt.Store(int64(aliveAt)); c.evidence.hasBacklog.Load() {
		c.publisher.HandlePingAnswer(timing.Time(c.evidence.drainedAt.Load()))
	} else {
		c.publisher.HandlePingAnswer(aliveAt)
	}
	return c.relay.node.Table.GetTime()-aliveAt < timing.Tick
}

// backlogReader records whether a client has announcements that have arrived and are not applied yet.
// The caller applies the result of one Read before the next.
type backlogReader struct {
	stream    io.Reader
	evidence  *clientEvidence
	drainedAt int64 // The evidence as of the last Read that emptied the stream.
}

func (b *backlogReader) Read(buffer []byte) (int, error) {
	b.evidence.drainedAt.Store(b.drainedAt)
	b.evidence.hasBacklog.Store(false)
	byteCount, err := b.stream.Read(buffer)
	if b.evidence.hasBacklog.Store(true); byteCount < len(buffer) {
		b.drainedAt = b.evidence.latestAt.Load()
	}
	return byteCount, err
}
