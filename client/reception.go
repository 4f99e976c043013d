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
	// startReviewDelay lets the groups arrive that the first frame of a reception has overtaken.
	startReviewDelay  = 2 * time.Second
	maxReceptionCount = 64
	// overlapTimeout is how long a refusal at a limit is retried after a restart, while the ended subscriptions may still count towards it.
	overlapTimeout    = 5 * time.Second
	overlapRetryDelay = 250 * time.Millisecond
)

// reception is the subscription of a Subscribe call to one publication.
type reception struct {
	publicationID   uint64
	subscription    *forward.Subscription // Written under Client.mutex.
	change          <-chan struct{}       // That of the followedName at the start.
	ctx             context.Context
	cancel          context.CancelFunc
	activated       chan struct{} // Closed when the earlier receptions have ended.
	ended           chan struct{} // Closed after the last call of the handler.
	result          error
	isStartSettled  atomic.Bool // Set startReviewDelay after the first frame.
	isStartReviewed bool
	firstFrame      atomic.Pointer[forward.Frame]
	release         atomic.Pointer[chan struct{}] // Not nil after holdFrames.
}

func (r *reception) hasEnded() bool { return isChannelClosed(r.ended) }

// hasLostPublisher tells a lost publisher from a failed track, which another implementation ends with the same code.
// The next subscription to a failed track gets no frame, and the name stays announced.
func (r *reception) hasLostPublisher() bool {
	return r.subscription.MayHaveLostPublisher() && (r.firstFrame.Load() != nil || isChannelClosed(r.change))
}

// hasDiscardedLastFrames reports whether a reception that is not yet activated was cancelled with frames that no later one can fetch.
func (r *reception) hasDiscardedLastFrames() bool {
	return r.ctx.Err() != nil && r.firstFrame.Load() != nil && r.subscription.HasPublisherLeft()
}

func isChannelClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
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
	continuity continuity
	standbys   []standby // Oldest first.
	// lastChange and retryTime postpone another subscription after one has ended. retryTime may be zero.
	lastChange <-chan struct{}
	retryTime  time.Time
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
		if len(r.receptions) > 0 && r.receptions[0].isStartSettled.Load() {
			r.reviewStart(r.receptions[0])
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
		case !isShown && (r.continuity.isUnconfirmed || hasPublisherLeft && endTime.Sub(r.continuity.interruptionTime) < restartTimeout):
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
		if queued.ctx.Err() != nil { // The first one is about to yield its position. A later one waits for a backlog of any length.
			return queued.publicationID == publicationID && queued == r.receptions[0]
		}
		return queued.publicationID == publicationID || queued.subscription.IsComplete()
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
	var position forward.Position
	if r.receptions = append(r.receptions, next); len(r.receptions) == 1 {
		position = r.continuity.position
	}
	subscription, err := c.receiver.ResumeSubscription(r.name, r.trackName, position, forward.Handler{
		OnFrame: func(frame forward.Frame) {
			isFirstFrame := next.firstFrame.Load() == nil
			if isFirstFrame {
				next.firstFrame.Store(&forward.Frame{ProductionID: frame.ProductionID, Group: frame.Group})
				r.requestWake()
				time.AfterFunc(startReviewDelay, func() {
					next.isStartSettled.Store(true)
					r.requestWake()
				})
			}
			waitForEither(next.activated, isClosed)
			if release := next.release.Load(); release != nil {
				waitForEither(*release, isClosed)
			}
			if next.ctx.Err() == nil {
				if isFirstFrame {
					r.restoreHandledFrames(frame.ProductionID)
				}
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
	r.switchPublication(first.publicationID)
	if !first.subscription.ContinueProduction(r.continuity.position, r.listStandbyPositions()...) || first.hasDiscardedLastFrames() {
		r.recordLoss()
	}
	r.filter.recordSubscriptionStart()
	close(first.activated)
}

// reviewStart records, once, the loss of frames between the previous reception and first.
func (r *trackReceiver) reviewStart(first *reception) (hasStarted bool) {
	start, hasStarted := first.subscription.GetStart()
	if hasStarted && !first.isStartReviewed && (r.continuity.hasLossBefore(start) || r.hasStandbyLossBefore(start)) {
		r.recordLoss()
	}
	first.isStartReviewed = true
	return hasStarted
}

// finishFirstReception requires that it has ended. isFinal is set if Subscribe returns err.
func (r *trackReceiver) finishFirstReception() (isFinal bool, err error) {
	first := r.removeReception(0)
	hasStarted := r.reviewStart(first)
	if hasStarted {
		r.continuity.recordEnd(first, r.client.hasPublisherLeft(r.name, first.publicationID))
	}
	if first.subscription.HasPublisherLeft() {
		r.filter.recordDeparture()
	}
	r.lastChange, r.retryTime, err = first.change, time.Time{}, first.result
	isAtLimit := hasErrorCode(err, transport.CodeOverloaded) || hasErrorCode(err, transport.CodeLimitExceeded)
	switch {
	case err == nil && r.hasLoss.Load():
		return true, fmt.Errorf("%w of the track: frames were lost before a restart of the broadcast", ErrFramesMissing)
	case errors.Is(err, forward.ErrBroadcastEnded):
	case errors.Is(err, forward.ErrUnconfirmedEnd):
		r.client.logger.Warn("the last frames of an ended publication may be lost", "name", r.name, "track", r.trackName)
	case isAtLimit && !hasStarted && time.Since(r.continuity.endTime) < overlapTimeout:
		r.retryTime = time.Now().Add(overlapRetryDelay)
	case first.hasLostPublisher():
		if hasErrorCode(err, transport.CodeDuplicate) { // The relay has skipped the first groups of the next publisher.
			r.recordLoss()
		}
		r.retryTime = time.Now().Add(overlapRetryDelay)
	case err != nil && forward.IsRouteFailure(err):
		r.retryTime = time.Now().Add(maxRetryDelay)
	default:
		return true, translateError(err)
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
