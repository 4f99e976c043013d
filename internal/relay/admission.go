package relay

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// Rates are in broadcasts per second. journal/subscriptions.md has the measurements.
const (
	minAdmissionRate = 100
	// maxAdmissionRate is the last step before no limit.
	maxAdmissionRate = 6400
	admissionBurst   = 64
)

// admissionLimiter limits how fast clients add broadcasts to those that the relay forwards, each of
// which costs work at every relay up to its publisher. Peers' subscriptions are never limited: they
// were admitted at another relay, and a reroute must not wait.
type admissionLimiter struct {
	limiter *rate.Limiter
	// turn is a semaphore. Only its holder waits for a token, so a new rate applies to all that wait.
	turn chan struct{}
}

func newAdmissionLimiter() *admissionLimiter {
	return &admissionLimiter{limiter: rate.NewLimiter(rate.Inf, admissionBurst), turn: make(chan struct{}, 1)}
}

// reduceRate is called while announcements need the CPU.
func (a *admissionLimiter) reduceRate() {
	if a.limiter.Limit() != minAdmissionRate {
		a.limiter.SetLimit(minAdmissionRate)
	}
}

// increaseRate is called at each other tick.
func (a *admissionLimiter) increaseRate() {
	if limit := a.limiter.Limit(); limit < maxAdmissionRate {
		a.limiter.SetLimit(2 * limit)
	} else {
		a.limiter.SetLimit(rate.Inf)
	}
}

// admitSubscription calls subscribe, after a token unless isForwarded reports that the broadcast has subscribers already.
func (a *admissionLimiter) admitSubscription(ctx context.Context, isForwarded func() bool, subscribe func()) {
	if a.limiter.Limit() != rate.Inf && !isForwarded() {
		a.turn <- struct{}{}
		defer func() { <-a.turn }()
		if !isForwarded() && ctx.Err() == nil {
			wait.Sleep(ctx, a.limiter.Reserve().Delay())
		}
	}
	subscribe()
}

// adjustAdmissionLocked runs at each tick, before the bulk detector's.
func (r *Relay) adjustAdmissionLocked() {
	if r.isContendedLocked() {
		r.admission.reduceRate()
	} else {
		r.admission.increaseRate()
	}
}

// isContendedLocked reports whether new subscriptions would take CPU time from announcements or proofs.
func (r *Relay) isContendedLocked() bool {
	return r.bulkDetector.tickBytes >= busyTickBytes || r.node.GetTable().IsShortOfCPU()
}
