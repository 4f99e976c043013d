package relay

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/steering"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// minDrainDuration is the time that clients and routes share. With minCloseTimeout and the 200 ms for a blocked log it is under 5 s.
	minDrainDuration = config.DefaultDrainTimeout + minHandoverDuration
	// minHandoverDuration is the time that routes get after the longest wait for clients. The table withdraws its claims at a tick.
	minHandoverDuration = timing.HandoverTimeout + timing.Tick + deliveryReserve
	// deliveryReserve is the part of the handover that is kept for the last output to arrive.
	deliveryReserve     = minDeliveryDelay + retransmissionDelay
	retransmissionDelay = 100 * time.Millisecond
	// subscriptionIdleTimeout spares the wait for peers that have no other route.
	// One that has a route has its claims by then.
	subscriptionIdleTimeout = timing.ClaimTimeout
	// treeDepartureDelay is when a short drain that still has publications asks the peers to move their routes.
	treeDepartureDelay = 150 * time.Millisecond
	// closeTimeout bounds the wait for WebSocket clients to answer the close. A handover that uses all of its time leaves minCloseTimeout.
	closeTimeout    = 300 * time.Millisecond
	minCloseTimeout = 100 * time.Millisecond
	// maxMoveDuration leaves the whole closeTimeout to a large number of clients.
	maxMoveDuration   = minDrainDuration + minCloseTimeout - closeTimeout
	drainPollInterval = 10 * time.Millisecond
	// minDeliveryDelay covers the clients, whose round trips are not known.
	minDeliveryDelay = 250 * time.Millisecond

	reasonDraining = "relay is draining"
)

// Drain cordons the relay, asks its clients to leave and waits up to the setting drain-timeout
// for them. It then hands over every route and closes the relay. It takes
// less than 5 s with the default drain-timeout, and 3.5 s more than a longer one, unless a moveWindow, a departingHerd or a backlog prolongs it.
//
// A publisher that stays is served, and its leases are renewed, to the end. They then run out as after
// a kill, so it has a whole lease to continue at another relay or the restarted one. With a drain-timeout of 0 they end at once instead.
func (r *Relay) Drain() error {
	startTime := time.Now()
	r.mutex.Lock()
	r.health.isStopping = true
	r.clientListener.SetCordoned(true)
	clientTimeout, clients := r.health.drainTimeout, slices.Collect(maps.Keys(r.clients))
	r.mutex.Unlock()
	r.media.setDraining()
	// Subscribers need no handover, so a large number of them can use the remaining time.
	moveDuration := min(maxMoveDuration, time.Duration(len(clients))*steering.AcceptDuration)
	isShort := max(clientTimeout, moveDuration) <= config.DefaultDrainTimeout
	if isShort {
		defer time.AfterFunc(treeDepartureDelay, r.leaveTreesIfOrigin).Stop()
	}
	r.logger.Info("draining", "client_sessions", len(clients), "drain_timeout", clientTimeout)
	herd := observeDepartures(clients)
	moves, deadline := r.sendGoaways(clients, clientTimeout, moveDuration), startTime.Add(maxProlongedDuration)
	waitForLeavingClients := func(deadline time.Time) {
		if moves.waitForMoves(deadline); !isShort {
			herd.waitForDepartures(deadline)
		}
	}
	if clientTimeout = r.waitForDrainTimeout(clients, startTime); clientTimeout > 0 {
		waitForLeavingClients(deadline.Add(-minHandoverDuration)) // Until the handover, the relay serves its clients in full, and accepts links.
	}
	handoverDeadline := time.Now().Add(max(minHandoverDuration, minDrainDuration-time.Since(startTime)))
	r.handOverRoutes(time.Until(handoverDeadline), clientTimeout == 0)
	if clientTimeout > 0 {
		waitForClients(clients, moveDuration-time.Since(startTime), nil)
		waitForLeavingClients(deadline)
		r.waitForBacklogs(deadline)
	}

	closeResult := make(chan error, 1)
	go func() { closeResult <- r.Close() }()
	select {
	case err := <-closeResult:
		return err
	case <-time.After(min(closeTimeout, minCloseTimeout+max(0, time.Until(handoverDeadline)))):
		return nil
	}
}

// leaveTreesIfOrigin lets the peers move their routes while the clients still have time, which shortens the drain.
func (r *Relay) leaveTreesIfOrigin() {
	r.lockAndAdvance()
	defer r.unlockAndRun()
	if r.node.Table.GetStatistics().LocalCount > 0 {
		r.node.Table.LeaveTrees()
	}
}

// waitForDrainTimeout returns when the sessions of clients have ended, or drain-timeout after
// startTime. It follows reloads of that setting, and returns the value that has applied.
func (r *Relay) waitForDrainTimeout(clients []*client, startTime time.Time) time.Duration {
	for {
		r.mutex.Lock()
		timeout := r.health.drainTimeout
		r.mutex.Unlock()
		if isInterrupted := waitForClients(clients, timeout-time.Since(startTime), r.health.drainTimeoutChange); !isInterrupted {
			return timeout
		}
	}
}

// waitForClients returns when the sessions of clients have ended, after timeout, or at a value from interruption, which may be nil.
func waitForClients(clients []*client, timeout time.Duration, interruption <-chan struct{}) (isInterrupted bool) {
	expiry := time.After(timeout)
	for _, c := range clients {
		select {
		case <-c.session.Context().Done():
		case <-expiry:
			return false
		case <-interruption:
			return true
		}
	}
	return false
}

// handOverRoutes forwards frames until the peers have moved their subscriptions. If endsPublications
// is set, it also closes the publishers' sessions, so that they reconnect while their broadcasts end.
func (r *Relay) handOverRoutes(timeout time.Duration, endsPublications bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	moveContext, cancelMove := context.WithTimeout(ctx, timeout-deliveryReserve)
	defer cancelMove()

	r.stopDialers()
	r.lockAndAdvance()
	r.isDraining = true
	if endsPublications {
		for c := range r.publishingClients {
			go c.session.Close(transport.CodeClosed, reasonDraining)
		}
		r.node.Table.Drain()
	} else {
		r.node.Table.HandOverRoutes()
	}
	for _, p := range r.externalPeers {
		p.link.Load().HandleDrainLocked()
	}
	r.unlockAndRun()

	pollUntil(moveContext, r.hasWithdrawn)
	r.waitForSubscriptionsToMove(moveContext)
	pollUntil(moveContext, r.isOutputWritten)
	// Closing a session discards what is in flight, and what its receiver has not read.
	wait.Sleep(ctx, r.getDeliveryDelay())
	pollUntil(ctx, func() bool { return !r.mustKeepFrames((*media.Node).HasOnlyCopy) })
	r.logger.Info("drained", "peer_subscriptions", r.media.getStatistics().peerSubscriptionCount)
}

// waitForSubscriptionsToMove returns when peers have no subscription left. If some may
// have no other route, it also returns when none has left for subscriptionIdleTimeout.
func (r *Relay) waitForSubscriptionsToMove(ctx context.Context) {
	r.lockAndAdvance()
	hasPublications := r.node.Table.GetStatistics().LocalCount > 0
	canAllMove := r.node.Table.HaveAllPeersMoved() && !hasPublications && len(r.externalPeers) == 0
	r.mutex.Unlock()
	leastCount, progressTime := math.MaxInt, time.Now()
	pollUntil(ctx, func() bool {
		if count := r.media.getStatistics().peerSubscriptionCount; count < leastCount {
			leastCount, progressTime = count, time.Now()
		}
		return leastCount == 0 || !canAllMove && time.Since(progressTime) >= subscriptionIdleTimeout
	})
}

// waitForBacklogs returns once no subscriber is still receiving an ended track that only this relay has, or at deadline.
func (r *Relay) waitForBacklogs(deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	pollUntil(ctx, func() bool { return !r.mustKeepFrames((*media.Node).IsSendingOnlyCopy) })
}

// mustKeepFrames reports whether the drain must wait for a media node that hasFrames.
// A publisher that has stayed takes precedence, since it gets no new name or viewer until it has reconnected.
func (r *Relay) mustKeepFrames(hasFrames func(*media.Node) bool) bool {
	r.lockAndAdvance()
	localCount := r.node.Table.GetStatistics().LocalCount
	r.mutex.Unlock()
	return localCount == 0 && r.media.matchesAnyNode(hasFrames)
}

func pollUntil(ctx context.Context, isDone func() bool) {
	for ctx.Err() == nil && !isDone() {
		wait.Sleep(ctx, drainPollInterval)
	}
}

func (r *Relay) hasWithdrawn() bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	return r.node.Table.HasWithdrawn()
}

func (r *Relay) isOutputWritten() bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	for _, p := range r.peers {
		if p.link.HasOutput() {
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
		delay = max(delay, 2*p.peerSession.GetStatistics().SmoothedRoundTrip+retransmissionDelay)
	}
	return delay
}
