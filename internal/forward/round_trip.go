package forward

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const acknowledgementPollInterval = 20 * time.Millisecond

// queueFINAfterRoundTripsLocked keeps the FIN or the reset of a subscriber without a delivery report behind its groups.
func (d *downstream) queueFINAfterRoundTripsLocked() {
	timer := d.sentGroups.timer
	go func() {
		d.stream.SetPriority(transport.PriorityMedia)
		ctx, cancel := context.WithTimeout(d.session.transport.Context(), stallTimeout)
		defer cancel()
		err := waitForRetransmissions(ctx, d.session.transport)
		d.track.broadcast.mutex.Lock()
		defer d.track.broadcast.mutex.Unlock()
		switch {
		case d.sentGroups.timer != timer || !d.hasSentAllLocked(): // SUBSCRIBE_UPDATE has moved the end.
		case err != nil && d.track.hasPublisherLeft:
			d.resetSubscriptionLocked(getResetCode(ErrFramesMissing))
		case err != nil:
			d.resetSubscriptionLocked(transport.CodeNoRoute)
		default:
			d.queueFINLocked()
		}
	}()
}

// mayHaveUnconfirmedWritesLocked reports whether a client may still lack written frames. A relay without reports ends the track by its own timer.
func (d *downstream) mayHaveUnconfirmedWritesLocked() bool {
	return !d.isRelay && time.Since(d.delivery.writeTime) < stallTimeout
}

func waitForRetransmissions(ctx context.Context, session transport.Session) error {
	switch session := session.(type) {
	case transport.ClientSession:
		return session.WaitForRetransmissions(ctx)
	case transport.PeerSession:
		for range transport.RetransmissionRoundTripCount {
			for dueTime := time.Now().Add(session.GetMinRoundTrip()); session.GetLastAcknowledgement().Before(dueTime); {
				if !wait.Sleep(ctx, acknowledgementPollInterval) {
					return ctx.Err()
				}
			}
		}
	}
	return nil
}

// hasAnsweredDuringPauseLocked reports whether the pause since the track's last data is not one of the
// connection, such as a cut or a wait for credit. A session that was closed on purpose has nothing more to send.
func (u *upstream) hasAnsweredDuringPauseLocked() bool {
	_, isClosed := errors.AsType[*transport.Error](context.Cause(u.session.transport.Context()))
	return isClosed || !u.end.probeTime.IsZero() && !u.end.probeTime.Before(u.track.cache.lastWriteTime)
}

// countPartialFrame updates one stream's part of Session.partialFrameCount.
func (u *upstream) countPartialFrame(isCounted *bool, isPartial bool) {
	switch {
	case isPartial == *isCounted || u.session.config.IsRelay:
	case isPartial:
		u.session.partialFrameCount.Add(1)
	default:
		u.session.partialFrameCount.Add(-1)
	}
	*isCounted = isPartial
}

func (u *upstream) probePauseLocked() {
	if u.end.isProbing {
		return
	}
	u.end.isProbing = true
	go func() {
		startTime, wasInFrame, previous := time.Now(), u.session.partialFrameCount.Load() > 0, u.measureDelivery()
		err := u.waitForAnswers()
		current := u.measureDelivery()
		hasOnlyFullPackets := current.DataPacketCount > previous.DataPacketCount && current.ShortDataPacketCount == previous.ShortDataPacketCount
		// FIN and the answers pass the groups that wait at a publisher behind those of its other tracks.
		hasBacklog := wasInFrame || u.session.partialFrameCount.Load() > 0 || hasOnlyFullPackets
		u.track.broadcast.mutex.Lock()
		defer u.track.broadcast.mutex.Unlock()
		if u.end.isProbing = false; err == nil && !hasBacklog {
			u.end.probeTime = startTime
			u.track.reviewEndLocked()
		}
	}()
}

// measureDelivery returns the zero value unless the source is a publisher.
func (u *upstream) measureDelivery() liveness.Delivery {
	if client, isClient := u.session.transport.(transport.ClientSession); isClient && !u.session.config.IsRelay {
		return client.GetPinger().GetMeasurement().Delivery
	}
	return liveness.Delivery{}
}

func (u *upstream) waitForRoundTrips() error {
	if client, isClient := u.session.transport.(transport.ClientSession); isClient {
		return client.GetPinger().WaitForRoundTrips(u.ctx, transport.RetransmissionRoundTripCount)
	}
	if peer, isPeer := u.session.transport.(transport.PeerSession); isPeer && u.session.config.IsExternal { // It has no heartbeats to acknowledge.
		wait.Sleep(u.ctx, transport.RetransmissionRoundTripCount*peer.GetStatistics().SmoothedRoundTrip)
		return u.ctx.Err()
	}
	return waitForRetransmissions(u.ctx, u.session.transport)
}
