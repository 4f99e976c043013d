//go:build linux

package runner

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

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
	event    *trace.Event
	mutex    sync.Mutex // Guards checkers.
	checkers []sequenceChecker
}

// subscriber has a subscription of its own whenever its relay shows the broadcast.
type subscriber struct {
	*subscriberGroup
	index int // In checkers.
}

// subscriberSession is a client that carries up to subscribersPerSession subscribers.
type subscriberSession struct {
	relay            *relay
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
		added := &subscriberGroup{event: event, checkers: make([]sequenceChecker, event.Count)}
		s.mutex.Lock()
		s.groups = append(s.groups, added)
		s.mutex.Unlock()
		for index := 0; index < event.Count && event.Broadcast >= 0; index++ {
			session := s.selectSession(event.Broadcast)
			session.countByBroadcast[event.Broadcast]++
			session.subscriberCount++
			session.addIdle(subscriber{added, index})
			session.wakeSession()
		}
	}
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
	for _, session := range s.sessions {
		if session.subscriberCount < subscribersPerSession && session.countByBroadcast[broadcast] < subscribersPerTrack {
			return session
		}
	}
	added := &subscriberSession{relay: s.relay, countByBroadcast: map[int]int{}, wake: make(chan struct{}, 1)}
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
	metadata.SubscriberSessionCount += len(s.sessions)
	for _, summarized := range s.groups {
		summarized.mutex.Lock()
		summary := summarizeFrames(summarized.event.Line, summarized.checkers, s.relay.run.timeZero, s.relay.run.plan.GetDuration(), s.relay.run.options.Frames.getLongSilence())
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
	s.relay.run.clients.Go(func() { s.relay.run.runClient(target.ctx, target, client{serveSession: s.serveSession}) })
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
			return s.relay.observer.followBroadcast(candidate.event.Broadcast, false) &&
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
	checker, longSilence := &member.checkers[member.index], s.relay.run.options.Frames.getLongSilence()
	member.mutex.Lock()
	checker.beginSubscription()
	member.mutex.Unlock()
	_, err := session.Subscribe(s.relay.run.plan.paths[member.event.Broadcast], trackName, moqclient.Handler{
		OnFrame: func(frame moqclient.Frame) {
			member.mutex.Lock()
			defer member.mutex.Unlock()
			checker.checkPayload(frame.Payload, s.relay.run.options.Frames.Bytes)
			checker.checkFrame(frame.Payload, getTime(), longSilence)
		},
		OnEnd: func(error) {
			s.addIdle(member)
			s.relay.observer.followBroadcast(member.event.Broadcast, true)
			s.retryTimer.Reset(redialDelay)
		},
	})
	return err == nil
}
