package relay

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// subscriptionMoveTimeout and drainTimeout count from the start of the drain.
	subscriptionMoveTimeout = 4200 * time.Millisecond
	drainTimeout            = 4600 * time.Millisecond
	// closeTimeout bounds the wait for WebSocket clients to answer the close.
	closeTimeout      = 300 * time.Millisecond
	drainPollInterval = 10 * time.Millisecond
	// minDeliveryDelay covers the clients, whose round trips are not known.
	minDeliveryDelay = 250 * time.Millisecond

	reasonDraining = "relay is draining"
)

// Drain ends the local publications and hands over every route. It keeps forwarding
// until the peers have moved their subscriptions, and then closes the relay. It
// takes less than 5 s.
func (r *Relay) Drain() error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	moveContext, cancelMove := context.WithTimeout(ctx, subscriptionMoveTimeout)
	defer cancelMove()

	r.logger.Info("draining")
	r.stopDialers()
	r.clientListener.StopAccepting()
	r.lockAndAdvance()
	r.isDraining = true
	r.node.GetTable().Drain()
	for _, p := range r.externalPeers {
		p.link.Load().HandleDrainLocked()
	}
	r.mutex.Unlock()

	pollUntil(moveContext, r.hasWithdrawn)
	pollUntil(moveContext, func() bool { return r.forwarder.CountPeerSubscriptions() == 0 })
	pollUntil(moveContext, r.isOutputWritten)
	// Closing a session discards what is in flight, and what its receiver has not read.
	wait.Sleep(ctx, r.getDeliveryDelay())
	r.logger.Info("drained", "peer_subscriptions", r.forwarder.CountPeerSubscriptions())

	closeResult := make(chan error, 1)
	go func() { closeResult <- r.Close() }()
	select {
	case err := <-closeResult:
		return err
	case <-time.After(closeTimeout):
		return nil
	}
}

func pollUntil(ctx context.Context, isDone func() bool) {
	for ctx.Err() == nil && !isDone() {
		wait.Sleep(ctx, drainPollInterval)
	}
}

func (r *Relay) hasWithdrawn() bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	return r.node.GetTable().HasWithdrawn()
}

func (r *Relay) isOutputWritten() bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	for _, p := range r.peers {
		if p.writer.isBusy.Load() && !p.link.IsSuspended() {
			return false
		}
	}
	return r.busyWatcherCount == 0
}

// getDeliveryDelay returns the time in which written data arrives after one retransmission.
func (r *Relay) getDeliveryDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay := minDeliveryDelay
	for _, p := range r.peers {
		delay = max(delay, 2*p.peerSession.GetStatistics().SmoothedRoundTrip+100*time.Millisecond)
	}
	return delay
}
