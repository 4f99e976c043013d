package quicloop

import (
	"hash/maphash"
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
