//go:build linux

package runner

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// publisher is the state of one publish event.
type publisher struct {
	line         int
	nextSequence atomic.Uint64
	session      *publisherSession
}

// publisherSession is a client that announces broadcasts, and announces them again after it reconnects.
type publisherSession struct {
	*moqclient.Publisher
	cancel context.CancelCauseFunc
}

// publisherSet holds the publishers at one process of a relay. They share one
// session, except those that will leave silently or be replaced.
type publisherSet struct {
	frameSource
	relay    *relay
	target   *instance
	shared   *publisherSession
	sessions sync.WaitGroup
	ctx      context.Context
	cancel   context.CancelFunc
}

// frameSource produces the frames of one origin's publishers.
type frameSource struct {
	frames FrameOptions
	// framePhase offsets this origin's frames, so that the origins do not all send at once.
	framePhase time.Duration

	mutex  sync.Mutex // Guards byPath.
	byPath map[string]*publisher
}

func newFrameSource(frames FrameOptions) frameSource {
	return frameSource{frames: frames, framePhase: rand.N(frames.Interval), byPath: map[string]*publisher{}}
}

// newPublisherSet opens the shared session if hasPublishers, so that no later start waits for a handshake.
func newPublisherSet(origin *relay, target *instance, hasPublishers bool) *publisherSet {
	s := &publisherSet{frameSource: newFrameSource(origin.run.options.Frames), relay: origin, target: target}
	s.ctx, s.cancel = context.WithCancel(target.ctx)
	if hasPublishers {
		s.shared = s.openSession(nil)
	}
	return s
}

// pacesPublishEvents reports whether each publish event waits for dialLimiter before it is issued. The checker counts a publisher
// as live from its event, so it would take the takeover by one that the lab dials many seconds later for a false end.
func (r *run) pacesPublishEvents() bool { return r.options.HasDedicatedPublishers && r.isInPreload() }

// openSession uses quic-go if endpoint is nil.
func (s *publisherSet) openSession(endpoint *quicloop.Endpoint) *publisherSession {
	ctx, cancel := context.WithCancelCause(s.ctx)
	opened := &publisherSession{moqclient.NewPublisher(), cancel}
	// A later start must not wait, because its latency counts from its event.
	isPaced, hasWaited := s.relay.run.isInPreload(), s.relay.run.pacesPublishEvents()
	s.sessions.Add(1)
	s.relay.run.clients.Go(func() {
		defer s.sessions.Done()
		s.relay.run.runClient(ctx, s.target, client{publisher: opened.Publisher, endpoint: endpoint, serveSession: waitForSessionEnd, isPaced: isPaced, hasWaited: hasWaited})
	})
	return opened
}

func waitForSessionEnd(ctx context.Context, session *moqclient.Session) {
	select {
	case <-ctx.Done():
	case <-session.Context().Done():
	}
}

// closeSessions returns once every publisher has left cleanly.
func (s *publisherSet) closeSessions() {
	s.cancel()
	s.sessions.Wait()
}

// applyEvents applies the publish and unpublish events among events. It does not wait for the network.
func (s *publisherSet) applyEvents(events []*trace.Event) {
	hostPlan := s.relay.run.plan
	// The shared session gets all ends, then all starts, unless one name needs another order.
	var ends []string
	starts := map[string]bool{}
	var startOrder []string
	flushShared := func() {
		if len(ends)+len(startOrder) > 0 {
			s.shared.Unpublish(ends...)
			_ = s.shared.Publish(s.produceFrames, startOrder...) // The plan's paths are valid.
		}
		ends, startOrder = nil, nil
		clear(starts)
	}
	for _, event := range events {
		if event.Type == trace.Subscribe || event.Broadcast < 0 {
			continue
		}
		path := hostPlan.paths[event.Broadcast]
		var next *publisher
		if event.Type == trace.Publish {
			next = &publisher{line: event.Line, session: s.shared}
		}
		switch previous := s.replacePublisher(path, next); {
		case previous == nil:
		case previous.session == s.shared:
			if starts[path] {
				flushShared()
			}
			ends = append(ends, path)
		case event.Type == trace.Unpublish && (event.Silent || s.target.isPaused.Load()):
			previous.session.cancel(errSilentLeave)
		default:
			defer previous.session.cancel(nil) // After its successor has been issued.
		}
		switch {
		case next == nil:
		case hostPlan.isDedicated[event]:
			var endpoint *quicloop.Endpoint
			if !hostPlan.leavesSilently[event] {
				endpoint = s.relay.run.publisherLoops.takeEndpoint()
			}
			next.session = s.openSession(endpoint)
			_ = next.session.Publish(s.produceFrames, path)
		default:
			starts[path], startOrder = true, append(startOrder, path)
		}
	}
	flushShared()
}

// replacePublisher makes next, which may be nil, the publisher of path, and returns the previous one.
func (s *frameSource) replacePublisher(path string, next *publisher) *publisher {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.byPath[path]
	if s.byPath[path] = next; next == nil {
		delete(s.byPath, path)
	}
	return previous
}

// produceFrames is the moqclient.Producer of every broadcast.
func (s *frameSource) produceFrames(ctx context.Context, track *moqclient.TrackWriter) error {
	return s.writeFrames(ctx, track)
}

// writeFrames is produceFrames for the Go package.
func (s *frameSource) writeFrames(ctx context.Context, track goclient.TrackWriter) error {
	s.mutex.Lock()
	source := s.byPath[track.GetBroadcastName()]
	s.mutex.Unlock()
	if source == nil || track.GetTrackName() != trackName {
		return moqclient.ErrTrackNotFound
	}
	frames := s.frames
	for frameCount := 1; ; frameCount++ {
		if err := track.WriteFrame(encodeFrame(frames.Bytes, source.line, source.nextSequence.Add(1)-1)); err != nil {
			return err
		}
		if frameCount%frames.GroupSize == 0 {
			track.FinishGroup()
		}
		if !wait.Sleep(ctx, frames.Interval-(getTime()+s.framePhase)%frames.Interval) {
			return ctx.Err()
		}
	}
}
