//go:build linux

package runner

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/moqclient"
)

const (
	subscribersPerSession = 5000
	// subscribersPerTrack stays below the 1,024 subscriptions to one track that a relay allows a session.
	subscribersPerTrack = 1000
	// subscribeRatePerCore, per second, takes about a fifth of a core. The publishers share the
	// subscribers' scheduler, and miss their pings while opening subscriptions saturates it.
	subscribeRatePerCore = 1500
)

// newSubscribeLimiter returns the limiter of all subscribers of a host. Its burst holds the automatic sample twice.
func newSubscribeLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(subscribeRatePerCore*runtime.NumCPU()), 2*automaticSubscriptions)
}

// subscriberGroup is the subscribers of one subscribe event.
type subscriberGroup struct {
	event *trace.Event
	// ctx ends when the subscribers leave.
	ctx      context.Context
	mutex    sync.Mutex // Guards checkers.
	checkers []sequenceChecker
}

// subscriber has a subscription of its own whenever its relay shows the broadcast.
type subscriber struct {
	*subscriberGroup
	index int // In checkers.
}

func (s subscriber) updateChecker(update func(*sequenceChecker)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.checkers[s.index])
}

func (s subscriber) recordFrame(payload []byte, frames FrameOptions) {
	s.updateChecker(func(checker *sequenceChecker) {
		checker.checkPayload(payload, frames.Bytes)
		checker.checkFrame(payload, getTime(), frames.getLongSilence())
	})
}

// subscriberSession is a client that carries up to subscribersPerSession subscribers.
type subscriberSession struct {
	relay *relay
	// ctx ends with the run, or when the subscriber of a dedicated session leaves.
	ctx              context.Context
	subscriberCount  int
	countByBroadcast map[int]int
	wake             chan struct{}
	retryTimer       *time.Timer

	mutex sync.Mutex // Guards idle.
	// idle holds the subscribers that have no subscription.
	idle []subscriber
}

// subscriberSet holds the subscribers at one relay, across its restarts.
type subscriberSet struct {
	relay *relay
	// getGoViewer returns the Go client that the subscribers without their own connection share.
	getGoViewer func() *goclient.Client
	// sharedSessions is the part of sessions that takes further subscribers.
	sharedSessions                  []*subscriberSession
	subscriberCount, dedicatedCount int

	mutex    sync.Mutex // Guards changes of the fields below against wakeSessions and getSubscriberGroup.
	groups   []*subscriberGroup
	sessions []*subscriberSession
}

// getLongSilence returns the time between two frames above which it is recorded as a gap.
func (o FrameOptions) getLongSilence() time.Duration { return 2*o.Interval + 100*time.Millisecond }

// applyEvents applies the subscribe events among events.
func (s *subscriberSet) applyEvents(events []*trace.Event) {
	for _, event := range events {
		if event.Type != trace.Subscribe {
			continue
		}
		added := &subscriberGroup{event: event, ctx: s.relay.run.newViewerContext(event), checkers: make([]sequenceChecker, event.Count)}
		s.mutex.Lock()
		s.groups = append(s.groups, added)
		s.mutex.Unlock()
		for index := 0; index < event.Count && event.Broadcast >= 0; index++ {
			s.addSubscriber(subscriber{added, index})
		}
	}
}

// newViewerContext returns a context that ends when the subscribers of event leave.
func (r *run) newViewerContext(event *trace.Event) context.Context {
	leaveTime, isLeaving := event.GetLeaveTime()
	if !isLeaving {
		return r.ctx
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.clients.Go(func() {
		defer cancel()
		select {
		case <-r.timeZeroKnown:
			sleepUntil(ctx, r.timeZero+leaveTime)
		case <-ctx.Done():
		}
	})
	return ctx
}

func (s *subscriberSet) addSubscriber(member subscriber) {
	r := s.relay.run
	s.subscriberCount++
	isDedicated := float64(s.dedicatedCount+1) <= r.options.DedicatedSubscriberShare*float64(s.subscriberCount)
	if isDedicated {
		s.dedicatedCount++
	}
	var session *subscriberSession
	switch {
	case r.plan.Clients == trace.GoClients && isDedicated:
		r.clients.Go(func() { r.runGoViewer(member.ctx, r.dialGoClient(member.ctx, s.relay, nil), member) })
		return
	case r.plan.Clients == trace.GoClients:
		if s.getGoViewer == nil {
			s.getGoViewer = sync.OnceValue(func() *goclient.Client { return r.dialGoClient(r.ctx, s.relay, nil) })
		}
		r.clients.Go(func() { r.runGoViewer(member.ctx, s.getGoViewer(), member) })
		return
	case isDedicated:
		session = s.addSession(member.ctx)
	default:
		session = s.selectSession(member.event.Broadcast)
		session.countByBroadcast[member.event.Broadcast]++
		session.subscriberCount++
	}
	session.addIdle(member)
	session.wakeSession()
}

// getSubscriberGroup returns the group of the relay's subscribe event with index, or nil if that has not been applied.
func (s *subscriberSet) getSubscriberGroup(index int) *subscriberGroup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index >= len(s.groups) {
		return nil
	}
	return s.groups[index]
}

// isReceiving reports whether every subscriber has had a frame.
func (a *subscriberGroup) isReceiving() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.checkers {
		if a.checkers[index].receivedCount == 0 {
			return false
		}
	}
	return true
}

func (s *subscriberSet) selectSession(broadcast int) *subscriberSession {
	for _, session := range s.sharedSessions {
		if session.subscriberCount < subscribersPerSession && session.countByBroadcast[broadcast] < subscribersPerTrack {
			return session
		}
	}
	s.sharedSessions = append(s.sharedSessions, s.addSession(s.relay.run.ctx))
	return s.sharedSessions[len(s.sharedSessions)-1]
}

func (s *subscriberSet) addSession(ctx context.Context) *subscriberSession {
	added := &subscriberSession{relay: s.relay, ctx: ctx, countByBroadcast: map[int]int{}, wake: make(chan struct{}, 1)}
	added.retryTimer = time.AfterFunc(redialDelay, added.wakeSession)
	s.mutex.Lock()
	s.sessions = append(s.sessions, added)
	s.mutex.Unlock()
	added.connectSession(s.relay.current.Load())
	return added
}

// connectSessions connects the existing subscribers to a new process of their relay.
func (s *subscriberSet) connectSessions(target *instance) {
	for _, session := range s.sessions {
		session.connectSession(target)
	}
}

func (s *subscriberSet) wakeSessions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		session.wakeSession()
	}
}

// appendSummaries appends one line per subscribe event, and adds to the counts in metadata.
func (s *subscriberSet) appendSummaries(lines []history.Measurement, metadata *history.RunMetadata) []history.Measurement {
	metadata.SubscriberSessionCount += len(s.sharedSessions) + s.dedicatedCount
	if metadata.DedicatedSubscriberCount += s.dedicatedCount; s.getGoViewer != nil {
		metadata.SubscriberSessionCount++
	}
	for _, summarized := range s.groups {
		summarized.mutex.Lock()
		duration := s.relay.run.duration
		if leaveTime, isLeaving := summarized.event.GetLeaveTime(); isLeaving {
			duration = min(duration, leaveTime-shutdownDelay) // A frame that was overtaken later may have been in flight.
		}
		summary := summarizeFrames(summarized.event.Line, summarized.checkers, s.relay.run.timeZero, duration, s.relay.run.options.Frames.getLongSilence())
		for _, checker := range summarized.checkers {
			if checker.hasSubscribed {
				metadata.SubscriptionCount++
			}
		}
		summarized.mutex.Unlock()
		lines = append(lines, history.Measurement{Frames: summary})
	}
	return lines
}

func (s *subscriberSession) connectSession(target *instance) {
	if s.ctx.Err() != nil {
		return
	}
	s.relay.run.clients.Go(func() {
		ctx, cancel := context.WithCancel(target.ctx)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		s.relay.run.runClient(ctx, target, client{endpoint: s.relay.run.subscriberLoops.takeEndpoint(), serveSession: s.serveSession, isPaced: true})
	})
}

func (s *subscriberSession) wakeSession() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *subscriberSession) addIdle(subscribers ...subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, subscribers...)
}

func (s *subscriberSession) serveSession(ctx context.Context, session *moqclient.Session) {
	for {
		s.mutex.Lock()
		idle := s.idle
		s.idle = nil
		s.mutex.Unlock()
		s.addIdle(slices.DeleteFunc(idle, func(candidate subscriber) bool {
			return candidate.ctx.Err() != nil || s.relay.observer.followBroadcast(candidate.event.Broadcast, false) &&
				s.relay.run.subscribeLimiter.Wait(ctx) == nil && s.openSubscription(session, candidate)
		})...)
		select {
		case <-s.wake:
		case <-session.Context().Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// openSubscription reports whether it sent the request. If so, the subscriber becomes idle again at its end.
func (s *subscriberSession) openSubscription(session *moqclient.Session, member subscriber) bool {
	member.updateChecker((*sequenceChecker).beginSubscription)
	subscription, err := session.Subscribe(s.relay.run.plan.paths[member.event.Broadcast], trackName, moqclient.Handler{
		OnFrame: func(frame moqclient.Frame) { member.recordFrame(frame.Payload, s.relay.run.options.Frames) },
		OnEnd: func(error) {
			s.addIdle(member)
			s.relay.observer.followBroadcast(member.event.Broadcast, true)
			s.retryTimer.Reset(redialDelay)
		},
	})
	if _, isLeaving := member.event.GetLeaveTime(); isLeaving && err == nil {
		context.AfterFunc(member.ctx, subscription.Close)
	}
	return err == nil
}
