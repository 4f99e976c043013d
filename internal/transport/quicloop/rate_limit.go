package quicloop

import (
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// RateLimit allows BurstCount events at once, and then one per Interval.
type RateLimit struct {
	Interval   time.Duration
	BurstCount int
}

var (
	// addressResponseLimit applies to stateless resets and version negotiations.
	addressResponseLimit = RateLimit{time.Second / 64, 64}

	bucketSeed = maphash.MakeSeed()
)

// TokenBucket is the time at which a bucket is full again.
type TokenBucket time.Duration

// HasToken reports whether TakeToken would succeed.
func (b *TokenBucket) HasToken(now time.Duration, limit RateLimit) bool {
	return time.Duration(*b)-now <= time.Duration(limit.BurstCount-1)*limit.Interval
}

// TakeToken reports whether limit allows an event at now, and then counts it.
func (b *TokenBucket) TakeToken(now time.Duration, limit RateLimit) bool {
	hasToken := b.HasToken(now, limit)
	if hasToken {
		*b = TokenBucket(max(time.Duration(*b), now) + limit.Interval)
	}
	return hasToken
}

// RateTable has a fixed size, so forged sources claim no memory. Sources whose hashes collide share a bucket.
type RateTable [512]TokenBucket

// FindBucket returns the bucket of source.
func FindBucket[Source comparable](table *RateTable, source Source) *TokenBucket {
	return &table[maphash.Comparable(bucketSeed, source)%uint64(len(table))]
}

// dialLimit bounds the dials of one kind that do not become a connection, per source address and per host.
// The size of a RateTable bounds their total.
type dialLimit struct{ address, host RateLimit }

// Beyond these limits, an endpoint for clients ignores dials, which their senders repeat. Each allows about a fifth of a core.
var (
	// retryLimit applies to senders that have not proved their address. A Retry costs about 6 µs.
	retryLimit = dialLimit{RateLimit{time.Second / 64, 32}, RateLimit{time.Second / 8000, 16_000}}
	// failureLimit applies to the others. A dial that is refused or forged costs about 20 µs.
	failureLimit = dialLimit{RateLimit{time.Second / 20, 32}, RateLimit{time.Second / 4000, 8000}}
	// hostReserveLimit precedes failureLimit. The ports of one host can empty the buckets of many addresses, but only one reserve.
	hostReserveLimit = RateLimit{time.Second / 2, 4}
	// unvalidatedFailureLimit is the refused or forged dials beyond which each sender must prove its address first.
	unvalidatedFailureLimit = RateLimit{time.Second / 64, 64}
)

// dialBudget applies a dialLimit.
type dialBudget struct{ addresses, hosts RateTable }

func (b *dialBudget) hasToken(now time.Duration, source netip.AddrPort, limit dialLimit) bool {
	return FindBucket(&b.addresses, source).HasToken(now, limit.address) &&
		FindBucket(&b.hosts, transport.GetHostPrefix(source.Addr())).HasToken(now, limit.host)
}

func (b *dialBudget) takeToken(now time.Duration, source netip.AddrPort, limit dialLimit) bool {
	return b.hasToken(now, source, limit) && FindBucket(&b.addresses, source).TakeToken(now, limit.address) &&
		FindBucket(&b.hosts, transport.GetHostPrefix(source.Addr())).TakeToken(now, limit.host)
}

// dialLimiter keeps forged dials from taking the CPU time or the backlog that others need. Senders that have
// proved their address have a budget of their own, which packets with a forged source cannot use up.
type dialLimiter struct {
	retries, failures   dialBudget
	unvalidatedFailures TokenBucket
	hostReserves        RateTable
}

func (l *dialLimiter) findReserve(source netip.AddrPort) *TokenBucket {
	return FindBucket(&l.hostReserves, transport.GetHostPrefix(source.Addr()))
}

// screenDial reports whether dial may be passed to Options.AdmitDial, and otherwise whether it gets a Retry.
func (l *dialLimiter) screenDial(dial *IncomingDial, isCrowded bool) (isPassed, needsRetry bool) {
	switch {
	case dial.IsValidated:
		return !isCrowded && (l.findReserve(dial.Source).HasToken(dial.Time, hostReserveLimit) || l.failures.hasToken(dial.Time, dial.Source, failureLimit)), false
	case !isCrowded && dial.WaitingCount < maxUnvalidatedBacklog && l.unvalidatedFailures.HasToken(dial.Time, unvalidatedFailureLimit):
		return true, false
	}
	return false, l.retries.takeToken(dial.Time, dial.Source, retryLimit)
}

func (l *dialLimiter) countFailure(now time.Duration, source netip.AddrPort, isValidated bool) {
	if !isValidated {
		l.unvalidatedFailures.TakeToken(now, unvalidatedFailureLimit)
	} else if !l.findReserve(source).TakeToken(now, hostReserveLimit) {
		l.failures.takeToken(now, source, failureLimit)
	}
}
