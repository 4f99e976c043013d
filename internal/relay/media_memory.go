package relay

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/memoryguard"
)

// Without max-cache-mib, media may use half of the memory, up to maxDefaultMediaBytes, and its frames maxDefaultCacheBytes of that.
const (
	maxDefaultMediaBytes = min(8<<30, math.MaxInt)
	maxDefaultCacheBytes = 1 << 30
)

// Resident memory, with QUIC streams, goroutine stacks and a share of garbage. journal/media-loop.md has the measurements.
const (
	// trackBytes includes the upstream subscription, and trackHeldBytes of the loop's buffers for one incoming group stream.
	trackBytes     = 22 << 10
	trackHeldBytes = 12 << 10
	// retainedTrackBytes is that of a track without an upstream.
	retainedTrackBytes = 3 << 10
	// recordSubscriptionBytes and liteSubscriptionBytes include one outgoing group stream.
	recordSubscriptionBytes = 4 << 10
	liteSubscriptionBytes   = 12 << 10
	// residentFactor is the resident memory per byte of cache, with fragmentation, while the heap grows by half between collections.
	residentFactor = 2
)

// mediaMemory divides max-cache-mib between the cache and the overhead: tracks, subscriptions and the buffers of streams.
type mediaMemory struct {
	maxBytes, maxCacheBytes int // Constant.

	subscriptionBytes              int
	trackCount, retainedTrackCount int
	heldBytes, cachedBytes         int
	cacheLimit                     int
}

// getMemoryLimit returns the bytes that the process may use.
func (r *Relay) getMemoryLimit() int64 {
	if r.limits.MaxMemoryMiB > 0 {
		return int64(r.limits.MaxMemoryMiB) << 20
	}
	return memoryguard.ReadLimit()
}

func (r *Relay) newMediaMemory() mediaMemory {
	if r.limits.MaxCacheMiB == 0 {
		return mediaMemory{maxBytes: int(min(maxDefaultMediaBytes, r.getMemoryLimit()/2)), maxCacheBytes: maxDefaultCacheBytes}
	}
	return mediaMemory{maxBytes: r.limits.MaxCacheMiB << 20, maxCacheBytes: math.MaxInt}
}

// getHeldLimit has room for the buffer of one frame of any valid size.
func (m *mediaMemory) getHeldLimit() int { return max(m.maxBytes/4, media.MaxObjectBytes*3/2) }

func (m *mediaMemory) getAdmittedBytes() int {
	return m.trackCount*trackBytes + m.retainedTrackCount*retainedTrackBytes + m.subscriptionBytes
}

// countNewTracks counts the tracks that the current round has added, which have no upstream yet.
func (m *mediaMemory) countNewTracks(node media.Statistics) {
	m.trackCount = max(node.TrackCount, node.LogCount) - m.retainedTrackCount
}

// hasCapacity reports whether another track or subscription may be added. It leaves a quarter of the memory to frames.
func (m *mediaMemory) hasCapacity() bool { return m.getAdmittedBytes() < m.maxBytes/4*3 }

func (m *mediaMemory) getUsedBytes() int {
	return m.getAdmittedBytes() + m.heldBytes + m.cachedBytes*residentFactor
}

// isScarce reports whether the limits hold only if the heap grows by at most half between collections.
func (m *mediaMemory) isScarce() bool {
	return m.cachedBytes > m.cacheLimit/4 || m.getAdmittedBytes()+m.heldBytes > m.maxBytes/4
}

// updateUsage returns the bytes that the cache may have. The overhead never takes the last eighth.
func (m *mediaMemory) updateUsage(node media.Statistics, heldBytes int) (cacheLimit int, hasChanged bool) {
	m.retainedTrackCount = max(max(node.TrackCount, node.LogCount)-node.UpstreamCount-node.QueryCount, 0)
	m.countNewTracks(node)
	m.cachedBytes = node.CachedBytes
	m.heldBytes = max(heldBytes-m.trackCount*trackHeldBytes, 0)
	previousLimit := m.cacheLimit
	m.cacheLimit = min(m.maxCacheBytes, max(m.maxBytes-m.getAdmittedBytes()-m.heldBytes, m.maxBytes/8)) / residentFactor
	return m.cacheLimit, m.cacheLimit != previousLimit
}
