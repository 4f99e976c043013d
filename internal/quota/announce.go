package quota

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/config"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// announceBudget is the rate limit of one account.
type announceBudget struct {
	messages, bytes *rate.Limiter
	newBytes        *rate.Limiter // Those of the starts that need room in the routing table.
	hasRemovalTimer bool
}

// newAnnounceBudget returns factor times the budget of a session, except for the burst of new names' bytes: it occupies
// every link, and other tenants' starts wait behind it. A move can repeat all that the account holds.
// A burst holds any batch that Batch.IsFull allows.
func newAnnounceBudget(settings config.Limits, factor int) *announceBudget {
	newLimiter := func(perSecond, burst int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(multiplyFactors(perSecond, factor)), max(perSecond, burst))
	}
	bytesPerSecond, sessionBytes := multiplyFactors(settings.MaxSessionAnnounceKiB, 1<<10), multiplyFactors(settings.MaxSessionNameMiB, 1<<20)
	return &announceBudget{
		messages: newLimiter(settings.MaxSessionAnnounceRate, multiplyFactors(settings.MaxSessionBroadcasts, factor)),
		bytes:    newLimiter(bytesPerSecond, multiplyFactors(sessionBytes, factor)),
		newBytes: newLimiter(bytesPerSecond, sessionBytes),
	}
}

func (b *announceBudget) isUnused(now time.Time) bool {
	isFull := func(limiter *rate.Limiter) bool { return limiter.TokensAt(now) >= float64(limiter.Burst()) }
	return isFull(b.messages) && isFull(b.bytes) && isFull(b.newBytes)
}

// Batch is a series of announcements of one session, which are paid for together.
type Batch struct {
	session *Session
	// MessageCount is the number of messages to pay for.
	MessageCount int
	nameBytes    int
	newNameBytes int
	// table has the starts of the batch subtracted.
	table                  TableUsage
	isLastStartProvisional bool
}

// StartBatch returns an empty batch.
func (s *Session) StartBatch(table TableUsage) Batch {
	l := s.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for scope, factor := range [...]int{scopeSession: 1, scopeCredential: l.settings.CredentialPublishFactor} {
		if account := s.accounts[scope]; account.announcements == nil {
			account.announcements = newAnnounceBudget(l.settings, factor)
		}
	}
	return Batch{session: s, table: table}
}

// IsFull reports whether the batch has one second's worth of messages or bytes.
func (b *Batch) IsFull() bool {
	settings := &b.session.ledger.settings
	return b.MessageCount >= settings.MaxSessionAnnounceRate || b.nameBytes+v1.MaxNameBytes > multiplyFactors(settings.MaxSessionAnnounceKiB, 1<<10)
}

// AcquireBroadcast counts a start of a name of nameBytes, at most v1.MaxNameBytes, or returns the limit that it would exceed.
func (b *Batch) AcquireBroadcast(nameBytes int) *Refusal { return b.acquireBroadcast(nameBytes, 1) }

// AcquireTakeover is AcquireBroadcast for a start that needs no room in the routing table.
func (b *Batch) AcquireTakeover(nameBytes int) *Refusal { return b.acquireBroadcast(nameBytes, 0) }

// IsLastStartProvisional reports whether that start exceeds the credential's guaranteed share of the table.
func (b *Batch) IsLastStartProvisional() bool { return b.isLastStartProvisional }

func (b *Batch) acquireBroadcast(nameBytes int, recordCount int) *Refusal {
	s := b.session
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	broadcastCount := int(s.accounts[scopeCredential].amounts[resourceBroadcasts])
	b.isLastStartProvisional = recordCount > 0 && broadcastCount >= guaranteedCount
	if b.isLastStartProvisional && !b.table.hasSpareRoom(broadcastCount) {
		return RefusalTableShare
	}
	if refusal := s.acquireLocked(resourceBroadcasts, 1); refusal != nil {
		return refusal
	}
	if refusal := s.acquireLocked(resourceNameBytes, int64(nameBytes)); refusal != nil {
		s.addLocked(resourceBroadcasts, -1)
		return refusal
	}
	b.table.FreeCount -= recordCount
	b.nameBytes += nameBytes
	b.newNameBytes += recordCount * nameBytes
	return nil
}

// ReleaseBroadcast undoes Batch.AcquireBroadcast.
func (s *Session) ReleaseBroadcast(nameBytes int) {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	s.addLocked(resourceBroadcasts, -1)
	s.addLocked(resourceNameBytes, -int64(nameBytes))
}

// ReleaseAllBroadcasts counts the end of every broadcast of the session.
func (s *Session) ReleaseAllBroadcasts() {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	for _, resource := range [...]Resource{resourceBroadcasts, resourceNameBytes} {
		s.addLocked(resource, -s.accounts[scopeSession].amounts[resource])
	}
}

// ReserveRate pays for the batch, and returns how long the session must wait before its next one.
func (b *Batch) ReserveRate() (delay time.Duration) {
	now := time.Now()
	reserveTokens := func(limiter *rate.Limiter, count int) time.Duration {
		if count == 0 { // Ends wait for no debt of the credential, and moves for none of its new names.
			return 0
		}
		return limiter.ReserveN(now, count).DelayFrom(now)
	}
	for _, account := range b.session.accounts[:scopeRelay] {
		budget := account.announcements
		delay = max(delay, reserveTokens(budget.messages, b.MessageCount), reserveTokens(budget.bytes, b.nameBytes), reserveTokens(budget.newBytes, b.newNameBytes))
	}
	return delay
}
