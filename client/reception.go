package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// restartTimeout is how long Subscribe waits for the next publication after one whose last frames are unconfirmed.
	// A restart of the publisher's relay looks the same, and the publisher then returns.
	restartTimeout = 15 * time.Second
	// backlogReviewInterval applies while a publication waits for the last frames of an earlier one.
	backlogReviewInterval = 100 * time.Millisecond
	maxReceptionCount     = 64
	// overlapTimeout is how long a refusal at a limit is retried after a restart, while the ended subscriptions may still count towards it.
	overlapTimeout    = 5 * time.Second
	overlapRetryDelay = 250 * time.Millisecond
)

// reception is the subscription of a Subscribe call to one publication.
type reception struct {
	publicationID uint64
	subscription  *forward.Subscription // Written under Client.mutex.
	change        <-chan struct{}       // That of the followedName at the start.
	ctx           context.Context
	cancel        context.CancelFunc
	activated     chan struct{} // Closed when the earlier receptions have ended.
	ended         chan struct{} // Closed after the last call of the handler.
	result        error
	firstFrame    atomic.Pointer[forward.Frame]
	release       atomic.Pointer[chan struct{}] // Not nil after holdFrames.
}

func (r *reception) hasEnded() bool {
	select {
	case <-r.ended:
		return true
	default:
		return false
	}
}

// trackReceiver is the state of a Subscribe call. It subscribes to each publication at its start,
// and holds its frames back until the handler has had the last frames of the earlier ones.
type trackReceiver struct {
	client          *Client
	followed        *followedName
	name, trackName string
	filter          repeatFilter
	wake            chan time.Time
	hasLoss         atomic.Bool

	receptions []*reception // Oldest first.
	position   forward.Position
	// acceptedEndTime is when the latest accepted subscription ended, and hasPublisherLeft whether its publisher was then known to have left.
	acceptedEndTime  time.Time
	hasPublisherLeft bool
	// lastChange and retryTime postpone another subscription after one has ended. retryTime may be zero.
	lastChange <-chan struct{}
	retryTime  time.Time
	// interruptionTime is when a subscription ended without a delivery report, or zero if a later one has continued it.
	interruptionTime time.Time
	isUnconfirmed    bool // The latest accepted subscription has ended with forward.ErrUnconfirmedEnd.
}

func (r *trackReceiver) requestWake() {
	select {
	case r.wake <- time.Time{}:
	default:
	}
}

// receiveTrack returns the result of Subscribe, after the last call of the handler.
func (r *trackReceiver) receiveTrack(ctx context.Context, waiter *broadcastWaiter) error {
	defer func() {
		for len(r.receptions) > 0 {
			<-r.removeReception(len(r.receptions) - 1).ended
		}
	}()
	timer := time.AfterFunc(restartTimeout, r.requestWake)
	defer timer.Stop()
	for ctx.Err() == nil {
		if len(r.receptions) > 0 && r.receptions[0].hasEnded() {
			if isFinal, err := r.finishFirstReception(); isFinal && ctx.Err() == nil {
				return err
			}
			continue
		}
		r.client.mutex.Lock()
		shown, isShown := r.followed.view.entries[r.name]
		change, hasPublisherLeft, endTime := r.followed.change, r.followed.hasPublisherLeft, r.followed.endTime
		r.client.mutex.Unlock()
		switch isTakeoverPending := r.reviewTakeovers(); {
		case isShown && r.needsReception(shown.publicationID, change):
			r.startReception(ctx, shown.publicationID, change)
			continue
		case len(r.receptions) > 1:
			r.dropExpiredBacklog()
			timer.Reset(backlogReviewInterval)
		case isTakeoverPending:
			timer.Reset(backlogReviewInterval)
		case len(r.receptions) == 1:
		case isShown && !r.retryTime.IsZero():
			timer.Reset(time.Until(r.retryTime))
		case !isShown && (r.isUnconfirmed || hasPublisherLeft && endTime.Sub(r.interruptionTime) < restartTimeout):
			if time.Since(endTime) >= restartTimeout {
				return forward.ErrUnconfirmedEnd
			}
			timer.Reset(restartTimeout - time.Since(endTime))
		}
		waiter.waitForChange(ctx, change, r.wake)
	}
	return context.Cause(ctx)
}

func (r *trackReceiver) needsReception(publicationID uint64, change <-chan struct{}) bool {
	if change == r.lastChange && (r.retryTime.IsZero() || time.Now().Before(r.retryTime)) {
		return false
	}
	return !slices.ContainsFunc(r.receptions, func(queued *reception) bool {
		return queued.ctx.Err() == nil && (queued.publicationID == publicationID || queued.subscription.IsComplete())
	})
}

// startReception does nothing if another publication is shown by now.
func (r *trackReceiver) startReception(ctx context.Context, publicationID uint64, change <-chan struct{}) {
	c, isClosed := r.client, make(chan struct{})
	next := &reception{publicationID: publicationID, change: change, activated: make(chan struct{}), ended: make(chan struct{})}
	next.ctx, next.cancel = context.WithCancel(ctx)
	c.mutex.Lock()
	r.followed.receptions = append(r.followed.receptions, next)
	c.mutex.Unlock()
	r.receptions = append(r.receptions, next)
	subscription, err := c.receiver.Subscribe(r.name, r.trackName, forward.Handler{
		OnFrame: func(frame forward.Frame) {
			if next.firstFrame.Load() == nil {
				next.firstFrame.Store(&forward.Frame{ProductionID: frame.ProductionID, Group: frame.Group})
				r.requestWake()
			}
			waitForEither(next.activated, isClosed)
			if release := next.release.Load(); release != nil {
				waitForEither(*release, isClosed)
			}
			if next.ctx.Err() == nil {
				r.filter.passFrame(frame)
			} else {
				<-isClosed // The frame must not count as handled.
			}
		},
		OnLoss: r.recordLoss,
		OnEnd: func(err error) {
			next.result = err
			close(next.ended)
			r.requestWake()
		},
	})
	if err == nil {
		context.AfterFunc(next.ctx, func() {
			subscription.Close()
			close(isClosed)
		})
	}
	if err != nil || subscription.GetPublicationID() != publicationID {
		r.removeReception(len(r.receptions) - 1)
		return
	}
	c.mutex.Lock()
	next.subscription = subscription
	c.mutex.Unlock()
	if len(r.receptions) == 1 {
		r.activateFirstReception()
	} else if len(r.receptions) > maxReceptionCount {
		r.removeReception(1)
		r.recordLoss()
	}
}

func waitForEither(first, second <-chan struct{}) {
	select {
	case <-first:
	case <-second:
	}
}

func (r *trackReceiver) recordLoss() {
	r.hasLoss.Store(true)
	r.client.logger.Warn("frames were lost", "name", r.name, "track", r.trackName)
}

func (r *trackReceiver) removeReception(index int) *reception {
	removed := r.receptions[index]
	removed.cancel()
	r.receptions = slices.Delete(r.receptions, index, index+1)
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	r.followed.receptions = slices.DeleteFunc(r.followed.receptions, func(other *reception) bool { return other == removed })
	return removed
}

func (r *trackReceiver) activateFirstReception() {
	first := r.receptions[0]
	if !first.subscription.ContinueProduction(r.position) {
		r.recordLoss()
	}
	r.filter.recordSubscriptionStart()
	close(first.activated)
}

// finishFirstReception requires that it has ended. isFinal is set if Subscribe returns err.
func (r *trackReceiver) finishFirstReception() (isFinal bool, err error) {
	first := r.removeReception(0)
	err = first.result
	subscription, isUnconfirmed := first.subscription, errors.Is(err, forward.ErrUnconfirmedEnd)
	isAccepted, position := subscription.GetStartGroup() != 0, subscription.GetPosition()
	if r.isUnconfirmed && isAccepted && !position.HasSameProduction(r.position) {
		r.hasLoss.Store(true)
	}
	if isAccepted && !r.hasPublisherLeft && r.position.MayPrecedeGap(position, subscription.GetStartGroup()) {
		r.hasLoss.Store(true)
	}
	isRefusedInOverlap := !isAccepted && time.Since(r.acceptedEndTime) < overlapTimeout &&
		(hasErrorCode(err, transport.CodeOverloaded) || hasErrorCode(err, transport.CodeLimitExceeded))
	r.filter.recordSubscriptionEnd(first.publicationID, subscription.GetStartGroup(), err == nil)
	switch {
	case err == nil && r.filter.hasGap:
		return true, fmt.Errorf("%w of the track: the broadcast was unreachable for too long to resume it", ErrFramesMissing)
	case err == nil && r.hasLoss.Load():
		return true, fmt.Errorf("%w of the track: frames were lost before a restart of the broadcast", ErrFramesMissing)
	case isUnconfirmed:
		r.client.logger.Warn("the last frames of an ended publication may be lost", "name", r.name, "track", r.trackName)
	case isRefusedInOverlap:
	case err == nil || !forward.IsRouteFailure(err):
		return true, translateError(err)
	}
	if isAccepted {
		if subscription.IsInterrupted() {
			r.interruptionTime = time.Now()
		} else if !position.IsLaterProduction(r.position) {
			r.interruptionTime = time.Time{}
		}
		r.position, r.isUnconfirmed = position, isUnconfirmed
		r.acceptedEndTime, r.hasPublisherLeft = time.Now(), r.client.hasPublisherLeft(r.name, first.publicationID)
	}
	if r.lastChange, r.retryTime = first.change, (time.Time{}); isRefusedInOverlap {
		r.retryTime = time.Now().Add(overlapRetryDelay)
	} else if !errors.Is(err, forward.ErrBroadcastEnded) && !isUnconfirmed {
		r.retryTime = time.Now().Add(maxRetryDelay)
	}
	if len(r.receptions) > 0 {
		r.activateFirstReception()
	}
	return false, nil
}

func (r *trackReceiver) dropExpiredBacklog() {
	first, latest := r.receptions[0], r.receptions[len(r.receptions)-1]
	if first.ctx.Err() == nil && first.subscription.ReviewBacklog(latest.subscription) {
		r.client.logger.Warn("skipped the frames of an ended publication that were over 5 s behind", "name", r.name, "track", r.trackName)
		first.cancel()
	}
}
