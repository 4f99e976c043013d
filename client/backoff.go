package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

const (
	firstRetryDelay = 50 * time.Millisecond
	maxRetryDelay   = time.Second
	// After refusals the delay is maxRetryDelay, or the time since the first one divided by refusalGrowthDivisor.
	// Doubling would leave the last clients of a herd waiting long after the relay has room.
	refusalGrowthDivisor = 6
	maxRefusalDelay      = 8 * time.Second
	// maxExitDelay is how long a draining relay may run after it has closed a publisher's session.
	maxExitDelay = 3500 * time.Millisecond
	// quickRetryCount attempts follow at once when the only address is out of service.
	// Behind a load balancer, each has a new source port and so may reach another relay.
	quickRetryCount = 8
	// minBusyDelay applies when a busy relay names a shorter one.
	minBusyDelay = 250 * time.Millisecond
	// maxBusyDialTime is how long Dial repeats a handshake that a relay refuses because it is busy.
	maxBusyDialTime = time.Minute
)

// backoff spaces the attempts to connect to one address during one outage. Its jitter spreads the clients of a restarted relay.
type backoff struct {
	nextDelay        time.Duration
	firstRefusalTime time.Time
	refusalCount     int
	hasQuickRetries  bool
	// drainEndTime is until when a refusal means that the relay is about to restart, not that it is busy.
	drainEndTime time.Time
}

// getDelay returns the time to wait after a session or an attempt has failed with err.
func (b *backoff) getDelay(err error) time.Duration {
	if !hasErrorCode(err, transport.CodeLimitExceeded) || time.Now().Before(b.drainEndTime) {
		delay := b.nextDelay
		b.nextDelay = min(max(2*delay, firstRetryDelay), maxRetryDelay)
		return delay - rand.N(delay/2+1)
	}
	if b.firstRefusalTime.IsZero() {
		b.firstRefusalTime = time.Now()
	}
	if busy, isBusy := errors.AsType[*clientquic.BusyError](err); isBusy {
		return max(minBusyDelay+rand.N(minBusyDelay), busy.RetryDelay)
	}
	if b.refusalCount++; b.hasQuickRetries && b.refusalCount <= quickRetryCount && errors.Is(err, clientquic.ErrHandshakeRefused) {
		return firstRetryDelay + rand.N(firstRetryDelay)
	}
	delay := min(max(maxRetryDelay, time.Since(b.firstRefusalTime)/refusalGrowthDivisor), maxRefusalDelay)
	return delay - rand.N(delay/2)
}
