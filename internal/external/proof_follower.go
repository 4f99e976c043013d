package external

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// When moq-relay changes its route, it continues an open group at the same frame index, so a proof track stalls. A follower
// whose frames are overdue therefore subscribes again beside it, and keeps the newest subscription that delivers.
const (
	frameOverdueDuration   = maxFrameInterval + 3*proofInterval
	resubscriptionInterval = 250 * time.Millisecond
	// maxResubscriptionRate is per second and link. It keeps frames that are late through overload from adding to it.
	maxResubscriptionRate = 250
)

// proofFollower holds the proof subscriptions of one call of followProofTrack.
type proofFollower struct {
	*verifier
	route  announcement
	events chan proofEvent
	// subscriptions are in the order of their sending. Only the first can have delivered a frame.
	subscriptions []*proofSubscription
	lastFrameTime time.Time // Zero before the first frame.
	overdueTimer  *time.Timer
}

type proofSubscription struct {
	subscribedAt timing.Time
	cancel       context.CancelFunc
	hasFrames    bool
}

// proofEvent is a frame of a subscription, or the error that has ended it.
type proofEvent struct {
	subscription *proofSubscription
	frame        frame
	err          error
}

// errRenewalDue means that the route must be queried again, during which the claim may be held.
var errRenewalDue = errors.New("the proof track must be renewed")

// followProofTrack subscribes through the external relay to the nearest mesh relay
// on route. It returns nil if a track that has delivered evidence must be renewed.
func (v *verifier) followProofTrack(route announcement) (err error) {
	l := v.link
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	f := &proofFollower{verifier: v, route: route, events: make(chan proofEvent), overdueTimer: time.NewTimer(evidenceTimeout)}
	l.runUnderLock(func() {
		v.isFollowing = true
		l.followerCount++
		f.subscribeLocked(ctx)
	})
	defer l.runUnderLock(func() {
		v.isFollowing = false
		l.followerCount--
	})
	for err == nil {
		select {
		case event := <-f.events:
			v.runUnderLock(func() { err = f.handleEventLocked(ctx, event) })
		case <-f.overdueTimer.C:
			v.runUnderLock(func() { err = f.handleOverdueFrameLocked(ctx) })
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if errors.Is(err, errRenewalDue) {
		return nil
	}
	return fmt.Errorf("proof track: %w", err)
}

// subscribeLocked adds a subscription, which ends with ctx or after evidenceTimeout without a first frame.
func (f *proofFollower) subscribeLocked(ctx context.Context) {
	trackContext, cancel := context.WithCancel(ctx)
	// The subscription arrives after it is sent, so times that count from here are never too late.
	s := &proofSubscription{subscribedAt: f.link.Table.GetTime(), cancel: cancel}
	f.subscriptions = append(f.subscriptions, s)
	go func() {
		defer cancel()
		timeout := time.AfterFunc(evidenceTimeout, cancel)
		defer timeout.Stop()
		group, err := f.link.openProofTrack(trackContext, f.broadcast.name, f.publication)
		for event := (proofEvent{subscription: s, err: err}); ; {
			if event.err == nil {
				var payload []byte
				if payload, event.err = v1.ReadFrame(group, maxFrameBytes); event.err == nil {
					event.frame, event.err = parseFrame(payload)
				}
				timeout.Stop()
			}
			select {
			case f.events <- event:
			case <-ctx.Done():
				return
			}
			if event.err != nil {
				return
			}
		}
	}()
}

// resubscribeLocked reports whether maxResubscriptionRate has allowed another subscription.
func (f *proofFollower) resubscribeLocked(ctx context.Context) bool {
	isAllowed := f.link.resubscriptions.Allow()
	if isAllowed {
		f.subscribeLocked(ctx)
	}
	return isAllowed
}

func (f *proofFollower) handleEventLocked(ctx context.Context, event proofEvent) error {
	s, now := event.subscription, f.link.Table.GetTime()
	index := slices.Index(f.subscriptions, s)
	switch {
	case event.err == nil && event.frame.kind == frameEnded:
		f.endPublicationLocked()
		return errNoRoute
	case index < 0:
		return nil
	case event.err != nil:
		return f.removeSubscription(index, event.err)
	case event.frame.kind == frameLost:
		return errNoRoute
	}
	live := event.frame
	s.subscribedAt = min(s.subscribedAt, now-live.elapsed) // The responder's clock may run faster.
	sentAt, isSampleDue := f.link.dateFrameLocked(live, s.subscribedAt)
	if now-sentAt >= evidenceTimeout {
		return nil
	}
	for _, older := range f.subscriptions[:index] {
		older.cancel()
	}
	f.subscriptions, s.hasFrames, f.lastFrameTime = f.subscriptions[index:], true, time.Now()
	f.overdueTimer.Reset(frameOverdueDuration)
	f.handleEvidenceLocked(f.completeChainLocked(live.chain), live.getEvidence(sentAt))
	if isSampleDue {
		f.resubscribeLocked(ctx)
	}
	return nil
}

// removeSubscription handles the end of a subscription with cause. It returns nil if the others continue.
func (f *proofFollower) removeSubscription(index int, cause error) error {
	switch {
	case f.subscriptions[index].hasFrames && !errors.Is(cause, v1.ErrMalformed):
		return errRenewalDue // The group is complete, or the external relay has changed its route.
	case len(f.subscriptions) == 1:
		return cause
	}
	f.subscriptions = slices.Delete(f.subscriptions, index, index+1)
	return nil
}

// completeChainLocked uses the latest hint that leads to the responder, and asks for one if there is none.
func (f *proofFollower) completeChainLocked(responderChain []uint64) []uint64 {
	responderID := responderChain[len(responderChain)-1]
	if hint := f.broadcast.hint; hint.leadsTo(responderID) {
		f.route = hint
	} else if !f.route.leadsTo(responderID) {
		f.link.queryHintLocked(f.broadcast)
	}
	return f.route.completeChain(responderChain)
}

// handleOverdueFrameLocked keeps subscriptions pending beyond evidenceTimeout, so
// that one is answered as soon as the external relay has noticed a failure.
func (f *proofFollower) handleOverdueFrameLocked(ctx context.Context) error {
	silence := time.Since(f.lastFrameTime)
	switch {
	case silence >= timing.Lease:
		return context.DeadlineExceeded
	case silence >= evidenceTimeout:
		f.withdrawClaimLocked()
	}
	if !f.broadcast.hint.isFromMesh() {
		return errRenewalDue
	}
	if f.resubscribeLocked(ctx) {
		f.link.queryHintLocked(f.broadcast)
	} else if silence >= evidenceTimeout {
		return context.DeadlineExceeded
	}
	delay := resubscriptionInterval
	if silence < evidenceTimeout {
		delay = min(delay, evidenceTimeout-silence)
	}
	f.overdueTimer.Reset(delay)
	return nil
}
