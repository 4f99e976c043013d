package clientlisten

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// A client that reconnects after an outage leaves a session behind, which counts against its credential until the idle timeout.
const (
	// predecessorTimeout is the silence after which the Go package gives up a session. A shorter cut must end nothing.
	predecessorTimeout = 3 * time.Second
	// maxAdmissionDelay exceeds most round trips, and fits into the lease of a publisher whose relay has crashed.
	maxAdmissionDelay = 500 * time.Millisecond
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
	check.(*sync.Once).Do(func() {
		s.listener.closeDeadPredecessors(s.Context(), s.Quota.GetCredential(), s.host, func(other *Session) bool {
			return other.startTime.Before(s.startTime) && other.Quota.GetAmount(resource) > 0
		})
	})
}

// openAccount is Ledger.OpenSession, except that dead predecessors cause no refusal. If one stays silent, it leaves the decision to confirmAccount.
func (l *Listener) openAccount(credential, host string) (*quota.Session, *quota.Refusal) {
	ledger := l.options.Ledger
	if account, refusal := ledger.OpenSession(credential); refusal == nil {
		return account, nil
	}
	select {
	case <-l.checkCredentialSessions(credential, host):
		return ledger.OpenSession(credential)
	case <-time.After(maxAdmissionDelay):
		return ledger.OpenExcessSession(credential), nil
	}
}

// confirmAccount closes session if it still exceeds a limit on sessions after the check of its predecessors. It is served meanwhile.
func (l *Listener) confirmAccount(session *Session) {
	<-l.checkCredentialSessions(session.Quota.GetCredential(), session.host)
	if refusal := session.Quota.CloseIfExcess(); refusal != nil {
		l.recordRefusal(session.GetRemoteAddress().String(), refusal.Reason, refusal)
		session.Close(transport.CodeLimitExceeded, refusal.Error())
	}
}

// checkCredentialSessions starts closeDeadPredecessors for all sessions of credential, unless that is running.
func (l *Listener) checkCredentialSessions(credential, host string) <-chan singleflight.Result {
	return l.sessionChecks.DoChan(credential, func() (any, error) {
		l.closeDeadPredecessors(l.acceptContext, credential, host, func(*Session) bool { return true })
		return nil, nil
	})
}

// closeDeadPredecessors returns when each result of listPredecessors has answered a ping or released its quota, or parent is done.
func (l *Listener) closeDeadPredecessors(parent context.Context, credential, host string, isPredecessor func(*Session) bool) {
	ctx, cancel := context.WithTimeout(parent, predecessorTimeout)
	defer cancel()
	var pings sync.WaitGroup
	defer pings.Wait()
	for _, predecessor := range l.listPredecessors(credential, host, isPredecessor) {
		pings.Go(func() {
			inputCount := predecessor.GetPinger().GetMeasurement().InputCount
			_, err := predecessor.Ping(ctx)
			isSilent := err != nil && parent.Err() == nil && predecessor.GetPinger().GetMeasurement().InputCount == inputCount
			if isSilent || predecessor.Context().Err() != nil {
				predecessor.Quota.Close()
				go predecessor.Close(transport.CodeLimitExceeded, "the session is silent, and another one of its credential needs its share of a limit")
			}
		})
	}
}

// listPredecessors returns sessions of credential that satisfy isPredecessor, those of host first.
func (l *Listener) listPredecessors(credential, host string, isPredecessor func(*Session) bool) []*Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sameHost, otherHosts []*Session
	for _, other := range l.sessionsByCredential[credential] {
		switch {
		case other.host != host && len(otherHosts) == maxPredecessorCount, !isPredecessor(other):
		case other.host == host:
			if sameHost = append(sameHost, other); len(sameHost) == maxPredecessorCount {
				return sameHost
			}
		default:
			otherHosts = append(otherHosts, other)
		}
	}
	return append(sameHost, otherHosts...)[:min(len(sameHost)+len(otherHosts), maxPredecessorCount)]
}

// sessionsByCredential omits the sessions with an empty credential, which share their account with no other.
type sessionsByCredential map[string][]*Session

func (m sessionsByCredential) addSession(session *Session) {
	if credential := session.Quota.GetCredential(); credential != "" {
		session.credentialIndex, m[credential] = len(m[credential]), append(m[credential], session)
	}
}

func (m sessionsByCredential) removeSession(session *Session) {
	credential := session.Quota.GetCredential()
	sessions := m[credential]
	lastIndex := len(sessions) - 1
	if lastIndex <= 0 {
		delete(m, credential)
		return
	}
	sessions[lastIndex].credentialIndex, sessions[session.credentialIndex] = session.credentialIndex, sessions[lastIndex]
	m[credential] = slices.Delete(sessions, lastIndex, lastIndex+1)
}
