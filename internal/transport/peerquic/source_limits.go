package peerquic

import (
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// rateLimit allows burstCount events at once, and then one per interval.
type rateLimit struct {
	interval   time.Duration
	burstCount int
}

var (
	// hostHandshakeLimit applies to each host that has answered a Retry, and to all other senders together.
	hostHandshakeLimit = rateLimit{time.Second / 64, maxPendingCount}
	// addressHandshakeLimit keeps one socket from using up the limit of its host.
	addressHandshakeLimit = rateLimit{time.Second / 8, 16}
	// addressResponseLimit applies to stateless resets and version negotiations.
	addressResponseLimit = rateLimit{time.Second / 64, 64}

	bucketSeed = maphash.MakeSeed()
)

// tokenBucket is the time at which a bucket is full again.
type tokenBucket time.Duration

func (b *tokenBucket) hasToken(now time.Duration, limit rateLimit) bool {
	return time.Duration(*b)-now <= time.Duration(limit.burstCount-1)*limit.interval
}

func (b *tokenBucket) takeToken(now time.Duration, limit rateLimit) bool {
	hasToken := b.hasToken(now, limit)
	if hasToken {
		*b = tokenBucket(max(time.Duration(*b), now) + limit.interval)
	}
	return hasToken
}

// bucketTable has a fixed size, so forged sources claim no memory. Sources whose hashes collide share a bucket.
type bucketTable [512]tokenBucket

func findBucket[Source comparable](table *bucketTable, source Source) *tokenBucket {
	return &table[maphash.Comparable(bucketSeed, source)%uint64(len(table))]
}

// sourceLimits bound the work for senders that have shown no credential, so that each leaves capacity to the others.
type sourceLimits struct {
	unvalidatedHandshakes                               tokenBucket
	hostHandshakes, addressHandshakes, addressResponses bucketTable
}

func (l *sourceLimits) admitUnvalidatedHandshake(now time.Duration) bool {
	return l.unvalidatedHandshakes.takeToken(now, hostHandshakeLimit)
}

func (l *sourceLimits) admitValidatedHandshake(now time.Duration, source netip.AddrPort) bool {
	host := findBucket(&l.hostHandshakes, transport.GetHostPrefix(source.Addr()))
	return host.hasToken(now, hostHandshakeLimit) && findBucket(&l.addressHandshakes, source).takeToken(now, addressHandshakeLimit) &&
		host.takeToken(now, hostHandshakeLimit)
}

func (l *sourceLimits) admitResponse(now time.Duration, source netip.AddrPort) bool {
	return findBucket(&l.addressResponses, source).takeToken(now, addressResponseLimit)
}
