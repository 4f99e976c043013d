// Package quota limits what one client session, one credential and all clients
// of a relay may use, and counts the refusals. journal/client-limits.md explains the defaults.
package quota

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/config"
)

// MaxWatchedPrefixes limits the announce streams of one session. A request that is
// wider than the grant counts once for each granted prefix under it.
const MaxWatchedPrefixes = 1024

// accountCheckInterval is how often the account of a credential without sessions is checked for removal.
const accountCheckInterval = 10 * time.Second

// Resource is something that a session holds until it releases it or closes.
type Resource int

// Resources.
const (
	resourceSessions Resource = iota
	resourceBroadcasts
	resourceNameBytes
	Subscriptions
	WatchedPrefixes
	// IDStreamPrefixes are those of a v1.StreamLeasedIDs, which doubles a watch during a move and so must not count against WatchedPrefixes.
	IDStreamPrefixes
	resourceCount
)

var resourceUnits = [resourceCount]string{"client sessions", "broadcasts", "bytes of names", "subscriptions", "watched prefixes", "prefixes of ID streams"}

// scope is the set of sessions to which a limit applies.
type scope int

const (
	scopeSession scope = iota
	scopeCredential
	scopeRelay
	scopeCount
)

var scopeNames = [scopeCount]string{"session", "credential", "relay"}

// limit has no maximum if refusal is nil.
type limit struct {
	maximum int64
	refusal *Refusal
}

// account is the usage of one scope.
type account struct {
	amounts [resourceCount]int64
	// announcements is nil until the first announcement.
	announcements *announceBudget
}

// Ledger holds the accounts of one relay. It and its sessions are safe for concurrent use.
type Ledger struct {
	settings        config.Limits
	limits          [scopeCount][resourceCount]limit
	refusalCounters map[Reason]*refusalCounter

	mutex       sync.Mutex // Guards the fields below, and every account and Session.
	relay       account
	credentials map[string]*account
}

// NewLedger returns a ledger without sessions.
func NewLedger(settings config.Limits) *Ledger {
	l := &Ledger{settings: settings, refusalCounters: map[Reason]*refusalCounter{}, credentials: map[string]*account{}}
	l.addReasons(ReasonUnauthorized, ReasonProtocol, ReasonInvalid, ReasonHandshakes, ReasonMemory, ReasonCordoned, ReasonTableFull, ReasonTableShare)
	l.setLimit(scopeRelay, resourceSessions, "max-client-sessions", settings.MaxClientSessions)
	l.setLimit(scopeSession, resourceBroadcasts, "max-session-broadcasts", settings.MaxSessionBroadcasts)
	l.setLimit(scopeSession, resourceNameBytes, "max-session-name-mib", settings.MaxSessionNameMiB, 1<<20)
	l.setLimit(scopeSession, Subscriptions, "max-session-subscriptions", settings.MaxSessionSubscriptions)
	l.setLimit(scopeCredential, resourceSessions, "max-credential-sessions", settings.MaxCredentialSessions)
	l.setLimit(scopeCredential, resourceBroadcasts, "credential-publish-factor", settings.MaxSessionBroadcasts, settings.CredentialPublishFactor)
	l.setLimit(scopeCredential, resourceNameBytes, "credential-publish-factor", settings.MaxSessionNameMiB, 1<<20, settings.CredentialPublishFactor)
	l.setLimit(scopeCredential, Subscriptions, "max-credential-subscriptions", settings.MaxCredentialSubscriptions)
	for _, resource := range [...]Resource{WatchedPrefixes, IDStreamPrefixes} {
		l.setLimit(scopeSession, resource, "session-watched-prefixes", MaxWatchedPrefixes)
		l.setLimit(scopeCredential, resource, "max-credential-watched-prefixes", settings.MaxCredentialWatchedPrefixes)
	}
	return l
}

func (l *Ledger) setLimit(scope scope, resource Resource, reason Reason, factors ...int) {
	maximum := multiplyFactors(factors...)
	description := fmt.Sprintf("the limit is %d %s per %s (%s)", maximum, resourceUnits[resource], scopeNames[scope], reason)
	refusal := &Refusal{Reason: reason, Description: description}
	if scope == scopeCredential {
		refusal.SharedResource = &resource
	}
	l.limits[scope][resource] = limit{int64(maximum), refusal}
	l.addReasons(reason)
}

// multiplyFactors returns the product of positive factors, or math.MaxInt if that is less.
func multiplyFactors(factors ...int) int {
	product := 1
	for _, factor := range factors {
		if factor > math.MaxInt/product {
			return math.MaxInt
		}
		product *= factor
	}
	return product
}

// Session is the account of one client session.
type Session struct {
	ledger     *Ledger
	credential string
	accounts   [scopeCount]*account
	isExcess   bool
	isClosed   bool
	heldBytes  atomic.Int64
}

// OpenSession counts a session of credential, which the caller closes. With an empty
// credential the session shares an account with no other.
func (l *Ledger) OpenSession(credential string) (*Session, *Refusal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.openSessionLocked(credential)
	if refusal := s.closeIfExcessLocked(); refusal != nil {
		return nil, refusal
	}
	return s, nil
}

// OpenExcessSession is OpenSession without its limits, for a session that may replace a dead one. The caller later calls CloseIfExcess.
func (l *Ledger) OpenExcessSession(credential string) *Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.openSessionLocked(credential)
	s.isExcess = true
	return s
}

func (l *Ledger) openSessionLocked(credential string) *Session {
	shared := l.credentials[credential]
	if shared == nil {
		shared = &account{}
	}
	if credential != "" {
		l.credentials[credential] = shared
	}
	s := &Session{ledger: l, credential: credential, accounts: [scopeCount]*account{{}, shared, &l.relay}}
	s.addLocked(resourceSessions, 1)
	return s
}

// IsExcess reports whether OpenExcessSession has returned s.
func (s *Session) IsExcess() bool { return s.isExcess }

// CloseIfExcess closes the session and returns the limit if its credential or relay has more sessions than that.
func (s *Session) CloseIfExcess() *Refusal {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	return s.closeIfExcessLocked()
}

func (s *Session) closeIfExcessLocked() *Refusal {
	refusal := s.checkLimitsLocked(resourceSessions, 0)
	if refusal != nil {
		s.closeLocked()
	}
	return refusal
}

// Close releases all that the session holds. Later calls of any method change no account.
func (s *Session) Close() {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	s.closeLocked()
}

func (s *Session) closeLocked() {
	for resource, amount := range s.accounts[scopeSession].amounts {
		s.addLocked(Resource(resource), -amount)
	}
	s.isClosed = true
	s.ledger.removeIfUnusedLocked(s.credential)
}

// removeIfUnusedLocked keeps an account while it has announced recently, so that a reconnection gains no new burst.
func (l *Ledger) removeIfUnusedLocked(credential string) {
	shared := l.credentials[credential]
	switch {
	case shared == nil || shared.amounts[resourceSessions] > 0:
	case shared.announcements == nil || shared.announcements.isUnused(time.Now()):
		delete(l.credentials, credential)
	case !shared.announcements.hasRemovalTimer:
		shared.announcements.hasRemovalTimer = true
		time.AfterFunc(accountCheckInterval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			shared.announcements.hasRemovalTimer = false
			l.removeIfUnusedLocked(credential)
		})
	}
}

// GetAmount returns how much of resource the session holds.
func (s *Session) GetAmount(resource Resource) int {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	return int(s.accounts[scopeSession].amounts[resource])
}

// Acquire adds amount of resource to the session's accounts, or returns the limit that this would exceed.
func (s *Session) Acquire(resource Resource, amount int) *Refusal {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	return s.acquireLocked(resource, int64(amount))
}

// Release undoes Acquire.
func (s *Session) Release(resource Resource, amount int) {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	s.addLocked(resource, -int64(amount))
}

func (s *Session) acquireLocked(resource Resource, amount int64) *Refusal {
	refusal := s.checkLimitsLocked(resource, amount)
	if refusal == nil {
		s.addLocked(resource, amount)
	}
	return refusal
}

// checkLimitsLocked returns the limit that a further amount of resource would exceed, or nil.
func (s *Session) checkLimitsLocked(resource Resource, amount int64) *Refusal {
	for scope, account := range s.accounts {
		if limit := s.ledger.limits[scope][resource]; limit.refusal != nil && amount > limit.maximum-account.amounts[resource] {
			return limit.refusal
		}
	}
	return nil
}

func (s *Session) addLocked(resource Resource, amount int64) {
	if s.isClosed {
		return
	}
	for _, account := range s.accounts {
		account.amounts[resource] += amount
	}
}
