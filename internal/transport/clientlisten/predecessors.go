package clientlisten

import (
	"context"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// A client that reconnects after an outage leaves a session behind, which counts against its credential until the idle timeout.
const (
	// predecessorTimeout is the silence after which the Go package gives up a session. A shorter cut must end nothing.
	predecessorTimeout = 3 * time.Second
	// maxPredecessorCount bounds the pings that one session can cause.
	maxPredecessorCount = 64
)

// Acquire is Quota.Acquire, except that dead predecessors cause no refusal.
func (s *Session) Acquire(resource quota.Resource, amount int) *quota.Refusal {
	refusal := s.Quota.Acquire(resource, amount)
	if refusal == nil || refusal.SharedResource == nil {
		return refusal
	}
	s.CloseDeadPredecessors(resource)
	return s.Quota.Acquire(resource, amount)
}

// CloseDeadPredecessors closes the credential's earlier sessions that hold resource and are silent. Later calls for resource only wait for the first.
func (s *Session) CloseDeadPredecessors(resource quota.Resource) {
	check, _ := s.predecessorChecks.LoadOrStore(resource, &sync.Once{})
	check.(*sync.Once).Do(func() { s.listener.closeDeadPredecessors(s, resource) })
}

// closeDeadPredecessors returns when each predecessor of session has answered a ping or released its quota.
func (l *Listener) closeDeadPredecessors(session *Session, resource quota.Resource) {
	ctx, cancel := context.WithTimeout(session.Context(), predecessorTimeout)
	defer cancel()
	var pings sync.WaitGroup
	defer pings.Wait()
	for _, predecessor := range l.listPredecessors(session, resource) {
		pings.Go(func() {
			inputCount := predecessor.GetPinger().GetMeasurement().InputCount
			_, err := predecessor.Ping(ctx)
			isSilent := err != nil && session.Context().Err() == nil && predecessor.GetPinger().GetMeasurement().InputCount == inputCount
			if isSilent || predecessor.Context().Err() != nil {
				predecessor.Quota.Close()
				go predecessor.Close(transport.CodeLimitExceeded, "the session is silent, and another one of its credential needs its share of a limit")
			}
		})
	}
}

// listPredecessors returns earlier sessions with the credential of session that hold resource, those of the same host first.
func (l *Listener) listPredecessors(session *Session, resource quota.Resource) []*Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sameHost, otherHosts []*Session
	for other := range l.sessions {
		switch {
		case !other.Quota.HasSameCredential(session.Quota) || !other.startTime.Before(session.startTime) || other.Quota.GetAmount(resource) == 0:
		case other.host == session.host:
			if sameHost = append(sameHost, other); len(sameHost) == maxPredecessorCount {
				return sameHost
			}
		case len(otherHosts) < maxPredecessorCount:
			otherHosts = append(otherHosts, other)
		}
	}
	return append(sameHost, otherHosts...)[:min(len(sameHost)+len(otherHosts), maxPredecessorCount)]
}
