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
	// shortHandoverDuration is what routes get at least if the local leases must outlast a restart behind a long link.
	shortHandoverDuration = timing.Tick + deliveryReserve
	// deliveryReserve is the part of the handover that is kept for the last output to arrive.
	deliveryReserve     = minDeliveryDelay + retransmissionDelay
	retransmissionDelay = 100 * time.Millisecond
	// subscriptionIdleTimeout spares the wait for peers that have no other route, whose leases are running out.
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
// less than 5 s with the default drain-timeout, and 3.5 s more than a longer one, unless a departingHerd or a backlog prolongs it.
//
// A publisher that stays is served to the end, and its broadcasts keep their leases, as after a kill.
// So it can take them over from the restarted relay. With a drain-timeout of 0 they end at once instead.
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
	maxClientTimeout, maxClientWait := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	stopsRenewals := max(clientTimeout, moveDuration) <= config.DefaultDrainTimeout
	if stopsRenewals {
		maxClientTimeout = config.DefaultDrainTimeout                                        // The leases that are no longer renewed would expire in a longer drain.
		maxClientWait = max(clientTimeout/2, r.getTimeBeforeRestart()-shortHandoverDuration) // All have had GOAWAY by then.
		r.stopLocalRenewals()
		defer time.AfterFunc(treeDepartureDelay, r.leaveTreesIfOrigin).Stop()
	}
	r.logger.Info("draining", "client_sessions", len(clients), "drain_timeout", clientTimeout)
	herd := observeDepartures(clients)
	r.sendGoaways(clients, clientTimeout, moveDuration)
	clientTimeout = r.waitForDrainTimeout(clients, startTime, maxClientTimeout, maxClientWait)
	handoverDeadline := time.Now().Add(max(minHandoverDuration, minDrainDuration-time.Since(startTime)))
	handoverTimeout := time.Until(handoverDeadline)
	if stopsRenewals && clientTimeout > 0 {
		handoverTimeout = min(handoverTimeout, max(shortHandoverDuration, r.getTimeBeforeRestart()-time.Since(startTime)))
	}
	r.handOverRoutes(handoverTimeout, clientTimeout == 0, stopsRenewals)
	if clientTimeout > 0 {
		waitForClients(clients, moveDuration-time.Since(startTime), nil)
		if !stopsRenewals {
			herd.waitForDepartures()
		}
		r.waitForBacklogs(startTime.Add(maxProlongedDuration))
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

// stopLocalRenewals leaves a publisher that stays one lease for the drain, the restart and its takeover.
// Otherwise its broadcasts end within 5 s, as they would after a kill.
func (r *Relay) stopLocalRenewals() {
	r.lockAndAdvance()
	defer r.unlockAndRun()
	r.node.Table.StopLocalRenewals()
}

// leaveTreesIfOrigin lets the peers move their routes while the clients still have time, which shortens the drain.
func (r *Relay) leaveTreesIfOrigin() {
	r.lockAndAdvance()
	defer r.unlockAndRun()
	if r.node.Table.GetStatistics().LocalCount > 0 {
		r.isDraining = true
		r.node.Table.LeaveTrees()
	}
}

// waitForDrainTimeout returns when the sessions of clients have ended, or drain-timeout after
// startTime. It follows reloads of that setting up to maxTimeout, and returns the value that has applied. It waits for at most maxWait.
func (r *Relay) waitForDrainTimeout(clients []*client, startTime time.Time, maxTimeout, maxWait time.Duration) time.Duration {
	for {
		r.mutex.Lock()
		timeout := r.health.drainTimeout
		r.mutex.Unlock()
		if timeout > maxTimeout {
			r.logger.Warn("drain-timeout cannot prolong a short drain in progress", "drain_timeout", timeout, "applied", maxTimeout)
			timeout = maxTimeout
		}
		if isInterrupted := waitForClients(clients, min(timeout, maxWait)-time.Since(startTime), r.health.drainTimeoutChange); !isInterrupted {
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
func (r *Relay) handOverRoutes(timeout time.Duration, endsPublications, stopsRenewals bool) {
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
	r.waitForSubscriptionsToMove(moveContext, stopsRenewals)
	pollUntil(moveContext, r.isOutputWritten)
	// Closing a session discards what is in flight, and what its receiver has not read.
	wait.Sleep(ctx, r.getDeliveryDelay())
	pollUntil(ctx, func() bool { return !r.mustKeepFrames((*media.Node).HasOnlyCopy) })
	r.logger.Info("drained", "peer_subscriptions", r.media.getStatistics().peerSubscriptionCount)
}

// getTimeBeforeRestart returns how long a short drain may take if the leases of the local publications must also last for a restart.
// Their evidence is a round trip old, and after the start of the process a new session and a new link each need four to carry their move.
func (r *Relay) getTimeBeforeRestart() time.Duration {
	const processStartDuration, restartRoundTripCount = 500 * time.Millisecond, 5
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	if r.node.Table.GetStatistics().LocalCount == 0 {
		return math.MaxInt64
	}
	var publisherRoundTrip time.Duration
	for c := range r.publishingClients {
		publisherRoundTrip = max(publisherRoundTrip, c.clientSession.GetPinger().GetMeasurement().LatestRoundTrip)
	}
	return timing.Lease - processStartDuration - restartRoundTripCount*(r.getMaxPeerRoundTripLocked()+publisherRoundTrip)
}

// waitForSubscriptionsToMove returns when peers have no subscription left. If some may
// have no other route, it also returns when none has left for subscriptionIdleTimeout.
// stopsRenewals says that the leases of the local publications run from the start of the drain.
func (r *Relay) waitForSubscriptionsToMove(ctx context.Context, stopsRenewals bool) {
	r.lockAndAdvance()
	hasPublications := r.node.Table.GetStatistics().LocalCount > 0
	canAllMove := r.node.Table.HaveAllPeersMoved() && !hasPublications && len(r.externalPeers) == 0
	r.mutex.Unlock()
	if hasPublications && stopsRenewals {
		// The count also falls when a viewer leaves, which must not use up the leases that have to outlast the restart.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, subscriptionIdleTimeout)
		defer cancel()
	}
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
// A publisher that has stayed takes precedence, since its lease must outlast the restart.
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
	return max(minDeliveryDelay, 2*r.getMaxPeerRoundTripLocked()+retransmissionDelay)
}

func (r *Relay) getMaxPeerRoundTripLocked() (roundTrip time.Duration) {
	for _, p := range r.peers {
		roundTrip = max(roundTrip, p.peerSession.GetStatistics().SmoothedRoundTrip)
	}
	return roundTrip
}
