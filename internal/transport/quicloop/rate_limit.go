package quicloop

import (
	"hash/maphash"
	"net/netip"
	"time"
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

// A dial that fails costs about 20 µs. Beyond these limits, an endpoint for clients ignores dials, which their senders repeat.
var (
	addressFailureLimit  = RateLimit{time.Second / 64, 32}
	endpointFailureLimit = RateLimit{time.Second / 10_000, 10_000}
)

func (l *listener) canAffordFailure(now time.Duration, source netip.AddrPort) bool {
	return l.failures.HasToken(now, endpointFailureLimit) && FindBucket(&l.addressFailures, source).HasToken(now, addressFailureLimit)
}

func (l *listener) countFailure(now time.Duration, source netip.AddrPort) {
	l.failures.TakeToken(now, endpointFailureLimit)
	FindBucket(&l.addressFailures, source).TakeToken(now, addressFailureLimit)
}
