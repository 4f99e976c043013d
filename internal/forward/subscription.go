package forward

import (
	"context"
	"sync/atomic"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Frame is a received frame.
type Frame struct {
	PublicationID uint64 // That of the Route.
	Group         uint64 // The sequence number of its group.
	Index         int    // Its index in the group, from 0.
	Payload       []byte // Read-only. It stays valid after the handler returns.
	// ProductionID identifies the call of a Producer, which outlives a publication if the publisher moves to another relay. It is 0 if unknown.
	ProductionID uint64
	// IsResent is set if the previous publication had this production too, but its relay did not state it.
	IsResent bool
}

// Handler receives a track. Its functions are never called concurrently.
type Handler struct {
	// OnFrame is called once per frame. The frames of a group are in order, but a
	// group can overtake an earlier one after packet loss or a reroute. While it
	// blocks, frames wait in the cache, and a group that has a successor is dropped after 5 s.
	OnFrame func(frame Frame)
	// OnLoss, if set, is called at the first loss of frames that the maximum latency does not account for.
	OnLoss func()
	// OnEnd, if set, is called once, last. err is nil if the publisher completed
	// the track and there was no such loss, and context.Canceled after Subscription.Close.
	OnEnd func(err error)
}

// Subscription delivers a track to a Handler in this process.
type Subscription struct {
	track       *track
	handler     Handler
	isCancelled atomic.Bool
	isComplete  atomic.Bool

	// The fields below are guarded by broadcast.mutex.
	pendingGroups    []*group // Those with bytes that the handler has not had, by ascending sequence.
	isDelivering     bool     // A goroutine runs deliverFrames. It stays set after OnEnd.
	hasReportedLoss  bool
	firstDataTime    time.Time
	backlogTime      time.Time  // The pendingSince of the group that the handler is getting, or zero.
	backlogSequence  uint64     // That of the same group.
	position         Position   // The argument of ContinueProduction, and then the result of GetPosition.
	standbyPositions []Position // The further arguments of ContinueProduction.
	result           error      // Valid once the track is closed.
	start            Position   // See GetStart.
	// optionalGroups were requested after a departure that may have been a move. Another publisher never had them, so they are no loss.
	optionalGroups groupRange
}

// Subscribe follows trackName of the current publication of name, across route
// changes, or returns ErrBroadcastEnded. Each call has its own upstream subscription.
func (f *Forwarder) Subscribe(name, trackName string, handler Handler) (*Subscription, error) {
	return f.ResumeSubscription(name, trackName, Position{}, handler)
}

// ResumeSubscription is Subscribe, but starts at previous if that is in a known production of the current publication.
func (f *Forwarder) ResumeSubscription(name, trackName string, previous Position, handler Handler) (*Subscription, error) {
	if err := v1.CheckPath(name); err != nil {
		return nil, err
	}
	if err := v1.CheckTrackName(trackName); err != nil {
		return nil, err
	}
	b := f.lockBroadcast(name)
	defer b.mutex.Unlock()
	if b.route.State == RouteAbsent {
		b.releaseIfUnusedLocked()
		return nil, ErrBroadcastEnded
	}
	s := &Subscription{handler: handler}
	s.track = &track{broadcast: b, key: trackKey{publicationID: b.route.PublicationID, name: trackName, subscription: s}}
	if previous.productionID != 0 && previous.publicationID == b.route.PublicationID {
		s.track.cache.startGroup = min(previous.startGroup, previous.resumeGroup)
	}
	b.addTrackLocked(s.track)
	s.track.connectSourceLocked()
	return s, nil
}

// GetPublicationID returns the ID of the publication that the subscription follows.
func (s *Subscription) GetPublicationID() uint64 { return s.track.key.publicationID }

// IsComplete reports whether the publisher is known to have completed the track. Its last frames may be in flight. It takes no lock.
func (s *Subscription) IsComplete() bool { return s.isComplete.Load() }

// IsInterrupted reports whether the subscription was due a delivery report, and ended while its publisher was not known to have left. It is valid from OnEnd on.
func (s *Subscription) IsInterrupted() bool {
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	return s.track.lastFrames.isResumable && !s.track.hasPublisherLeft
}

// HasPublisherLeft reports whether an announcement or the delivery report has stated the departure of the publisher.
func (s *Subscription) HasPublisherLeft() bool {
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	return s.track.hasPublisherLeft
}

// ReviewTakeover is called repeatedly after another publication has replaced that of s. laterFrame is its first frame, or nil.
// isNeeded reports that the track of s has ended, or that s has groups of the same production before laterFrame.
// Otherwise isObsolete reports that s need not wait for its end any longer.
func (s *Subscription) ReviewTakeover(laterFrame *Frame) (isNeeded, isObsolete bool) {
	t, last := s.track, &s.track.lastFrames
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	if t.isPollingDepartureLocked() {
		t.closeTrackLocked(ErrBroadcastEnded)
	}
	isReported := last.isResumable && last.acceptedSession != nil
	if isReported && !last.isReplaced && !t.isClosed {
		last.isReplaced = true
		if t.broadcast.refreshRoutesLocked(); t.isRouteAbsent && !t.isClosed {
			last.isResuming, last.resumeTime = t.resumeEndedTrackLocked(), time.Now()
		}
	}
	isResuming := !t.current.hasFailedLocked() && t.current.isAfterEnd
	hasEnded := t.isComplete || t.hasPublisherLeft || last.hasNotice || isResuming && t.current.isAcceptedLocked()
	if laterFrame != nil && t.production.id != 0 { // A publisher runs one production of a track at a time.
		hasEnded = hasEnded || Position{productionID: laterFrame.ProductionID}.IsLaterProduction(Position{productionID: t.production.id})
	}
	if laterFrame != nil && laterFrame.ProductionID != 0 && laterFrame.ProductionID == t.production.id &&
		!s.backlogTime.IsZero() && s.backlogSequence < laterFrame.Group && !hasEnded && !isResuming {
		t.closeTrackLocked(ErrBroadcastEnded)
		return true, false
	}
	return hasEnded, t.isClosed || !isReported || laterFrame != nil && !isResuming
}

// ReviewBacklog is called repeatedly while the frames of latest, a subscription to a later publication, wait for the end of s.
// It ends s if its route has been silent for gapTimeout, or for teardownDelay if latest continues its production and so can fetch
// what s lacks. It reports whether the remaining frames of s exceed the maximum latency,
// which they never do if s is complete or latest has no newer frames to reach.
func (s *Subscription) ReviewBacklog(latest *Subscription) (isExpired bool) {
	latest.track.broadcast.mutex.Lock()
	waitStartTime, isLive, latestProductionID := latest.firstDataTime, latest.track.isLiveLocked(), latest.track.production.id
	latest.track.broadcast.mutex.Unlock()
	t := s.track
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	isContinued := isLive && !waitStartTime.IsZero() && latestProductionID != 0 && latestProductionID == t.production.id
	if isContinued && !t.isComplete && !t.lastFrames.hasNotice && time.Since(t.cache.lastWriteTime) >= teardownDelay {
		t.closeTrackLocked(ErrBroadcastEnded)
	}
	waitDuration := time.Since(waitStartTime)
	if t.isComplete || waitStartTime.IsZero() || waitDuration < teardownDelay {
		return false
	}
	if !t.isFinished && !t.lastFrames.hasNotice && min(waitDuration, time.Since(t.cache.lastWriteTime)) >= gapTimeout {
		if t.lastFrames.isReplaced && !t.hasPublisherLeft {
			t.closeTrackLocked(ErrBroadcastEnded)
		} else {
			t.finishEndedTrackLocked(t.current, false)
		}
	}
	return isLive && (waitDuration > maxClientLag || !s.backlogTime.IsZero() && time.Since(s.backlogTime) > maxClientLag)
}

// Close ends the subscription. It does not wait for a running OnFrame, which may call it.
func (s *Subscription) Close() {
	s.isCancelled.Store(true)
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	s.track.current.markDeparture()
	s.track.closeTrackLocked(context.Canceled)
	s.rewindPositionLocked()
}
