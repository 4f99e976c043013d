package forward

import (
	"context"
	"sync"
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
	// blocks, the subscription falls behind and eventually loses groups.
	OnFrame func(frame Frame)
	// OnEnd, if set, is called once, last. err is nil if the publisher completed
	// the track, and context.Canceled after Subscription.Close.
	OnEnd func(err error)
}

// Subscription delivers a track to a Handler in this process.
type Subscription struct {
	track       *track
	handler     Handler
	isCancelled atomic.Bool

	deliveryMutex sync.Mutex
	isEnded       bool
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

// Close ends the subscription. It does not wait for a running OnFrame, which may call it.
func (s *Subscription) Close() {
	s.isCancelled.Store(true)
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	s.track.current.markDeparture()
	s.track.closeTrackLocked(context.Canceled)
}

// deliverFrames passes the complete frames of g that are new to the handler.
func (s *Subscription) deliverFrames(g *group) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	for hasMore := true; hasMore; {
		s.track.broadcast.mutex.Lock()
		data := g.getBytes(g.deliveredOffset)
		g.deliveredOffset += len(data)
		hasMore = len(data) > 0 && g.deliveredOffset < g.endOffset
		s.track.broadcast.mutex.Unlock()
		if len(g.partialFrame) == 0 {
			g.partialFrame = data // It has no spare capacity, so an append copies it.
		} else {
			g.partialFrame = append(g.partialFrame, data...)
		}
		s.deliverCompleteFrames(g)
	}
}

func (s *Subscription) deliverCompleteFrames(g *group) {
	for len(g.partialFrame) > 0 && !s.isEnded && !s.isCancelled.Load() {
		frame := Frame{PublicationID: s.track.key.publicationID, Group: g.sequence, Index: g.deliveredFrameCount}
		byteCount, err := v1.ParseFrame(g.partialFrame, &frame.Payload)
		if err != nil {
			return
		}
		g.partialFrame = g.partialFrame[byteCount:]
		g.deliveredFrameCount++
		s.handler.OnFrame(frame)
	}
	g.partialFrame = nil
}

func (s *Subscription) deliverEnd(err error) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	s.isEnded = true
	if s.handler.OnEnd != nil {
		s.handler.OnEnd(err)
	}
}
