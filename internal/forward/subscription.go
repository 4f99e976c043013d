package forward

import (
	"context"
	"sync/atomic"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Frame is a received frame.
type Frame struct {
	PublicationID uint64 // That of the Route.
	Group         uint64 // The sequence number of its group.
	Index         int    // Its index in the group, from 0.
	Payload       []byte // Read-only. It stays valid after the handler returns.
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
	// isBacklogExpired makes deliverFrames discard the remaining frames.
	isBacklogExpired atomic.Bool
	// hasDiscardedFrames belongs to the goroutine that runs deliverFrames.
	hasDiscardedFrames bool

	// The fields below are guarded by broadcast.mutex.
	pendingGroups   []*group // Those with bytes that the handler has not had, by ascending sequence.
	isDelivering    bool     // A goroutine runs deliverFrames. It stays set after OnEnd.
	hasReportedLoss bool
	isSuperseded    bool   // A later publication started at least teardownDelay ago.
	result          error  // Valid once the track is closed.
	startGroup      uint64 // That of the cache. Valid once the track is closed.
}

// Subscribe follows trackName of the current publication of name, across route
// changes, or returns ErrBroadcastEnded. Each call has its own upstream subscription.
func (f *Forwarder) Subscribe(name, trackName string, handler Handler) (*Subscription, error) {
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
	b.addTrackLocked(s.track)
	s.track.connectSourceLocked()
	return s, nil
}

// GetPublicationID returns the ID of the publication that the subscription follows.
func (s *Subscription) GetPublicationID() uint64 { return s.track.key.publicationID }

// GetStartGroup returns the sequence at which the relay accepted the subscription plus 1, or 0 if that is unknown. It is valid from OnEnd on.
func (s *Subscription) GetStartGroup() uint64 { return s.startGroup }

// HandleNextPublication reports that another publication of the name has started. Unless the track is
// complete, the frames that still wait for the handler after teardownDelay are discarded, with a call of OnLoss. It does not block.
func (s *Subscription) HandleNextPublication() {
	s.track.broadcast.runAfter(teardownDelay, func() {
		s.isSuperseded = true
		s.reviewBacklogLocked()
	})
}

func (s *Subscription) reviewBacklogLocked() {
	s.isBacklogExpired.Store(s.isSuperseded && s.track.isClosed && !s.track.isComplete)
}

// Close ends the subscription. It does not wait for a running OnFrame, which may call it.
func (s *Subscription) Close() {
	s.isCancelled.Store(true)
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	s.track.current.markDeparture()
	s.track.closeTrackLocked(context.Canceled)
}
