package relay

import (
	"math"
	"time"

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

// mediaLimits are constant.
type mediaLimits struct {
	maxBytes, maxCacheBytes int
}

// mediaUsage is the memory of some hubs.
type mediaUsage struct {
	admittedBytes int // Of tracks and subscriptions.
	heldBytes     int // Of the buffers of streams, beyond admittedBytes.
	cachedBytes   int // A frame counts at the hub that has received it.
	// bufferBytes is all that the buffers of streams hold, and maxBufferBytes the largest part that one hub has.
	bufferBytes, maxBufferBytes int
}

func (u *mediaUsage) addUsage(added mediaUsage) {
	*u = mediaUsage{
		u.admittedBytes + added.admittedBytes, u.heldBytes + added.heldBytes, u.cachedBytes + added.cachedBytes,
		u.bufferBytes + added.bufferBytes, max(u.maxBufferBytes, added.maxBufferBytes),
	}
}

// mediaMemory divides max-cache-mib between the cache and the overhead: tracks, subscriptions and the buffers of streams.
type mediaMemory struct {
	mediaLimits
	mediaUsage
}

// hubMemory is one hub's view of that.
type hubMemory struct {
	mediaLimits
	hubCount   int
	others     mediaUsage
	othersTime time.Duration

	subscriptionBytes, stateBytes  int
	trackCount, retainedTrackCount int
	bufferBytes, cachedBytes       int
}

// getMemoryLimit returns the bytes that the process may use.
func (r *Relay) getMemoryLimit() int64 {
	if r.limits.MaxMemoryMiB > 0 {
		return int64(r.limits.MaxMemoryMiB) << 20
	}
	return memoryguard.ReadLimit()
}

func (r *Relay) getMediaLimits() mediaLimits {
	if r.limits.MaxCacheMiB == 0 {
		return mediaLimits{maxBytes: int(min(maxDefaultMediaBytes, r.getMemoryLimit()/2)), maxCacheBytes: maxDefaultCacheBytes}
	}
	return mediaLimits{maxBytes: r.limits.MaxCacheMiB << 20, maxCacheBytes: math.MaxInt}
}

// admissionClass is the part of max-cache-mib, in eighths, up to which tracks and subscriptions of one kind are admitted.
// Those that have been admitted before can continue at a relay that refuses new ones. No client can take the last eighth from the peers.
type admissionClass int

const (
	classNew admissionClass = 6 + iota
	classResumedByClient
	classResumedByPeer
)

// hasCapacityFor reports whether another track or subscription of class may be added.
func (m mediaMemory) hasCapacityFor(class admissionClass) bool {
	return m.admittedBytes < m.maxBytes/8*int(class)
}

func (m mediaMemory) hasCapacity() bool { return m.hasCapacityFor(classNew) }

func (m mediaMemory) getUsedBytes() int {
	return m.admittedBytes + m.heldBytes + m.cachedBytes*residentFactor
}

// getCacheLimit returns the bytes that all caches may have. The overhead never takes the last eighth.
func (m mediaMemory) getCacheLimit() int {
	return min(m.maxCacheBytes, max(m.maxBytes-m.admittedBytes-m.heldBytes, m.maxBytes/8)) / residentFactor
}

// isScarce reports whether the limits hold only if the heap grows by at most half between collections.
func (m mediaMemory) isScarce() bool {
	return m.cachedBytes > m.getCacheLimit()/4 || m.admittedBytes+m.heldBytes > m.maxBytes/4
}

func (m *hubMemory) getOwnUsage() mediaUsage {
	return mediaUsage{
		admittedBytes: m.trackCount*trackBytes + m.retainedTrackCount*retainedTrackBytes + m.subscriptionBytes + m.stateBytes,
		heldBytes:     max(m.bufferBytes-m.trackCount*trackHeldBytes, 0),
		cachedBytes:   m.cachedBytes, bufferBytes: m.bufferBytes, maxBufferBytes: m.bufferBytes,
	}
}

func (m *hubMemory) getTotal() mediaMemory {
	total := mediaMemory{m.mediaLimits, m.others}
	total.addUsage(m.getOwnUsage())
	return total
}

// getCacheLimit returns what the other hubs leave. A small part is always left, which those then have to evict.
func (m *hubMemory) getCacheLimit() int {
	limit := m.getTotal().getCacheLimit()
	return max(limit-m.others.cachedBytes, limit/m.hubCount)
}

// getTotalHeldLimit has room for the buffer of one frame of any valid size.
func (m mediaLimits) getTotalHeldLimit() int { return max(m.maxBytes/4, media.MaxObjectBytes*3/2) }

// getHeldLimit returns the hub's part of that. Only the hub that holds the most closes sessions for the sum.
func (m *hubMemory) getHeldLimit() int {
	limit := m.getTotalHeldLimit()
	if m.bufferBytes >= m.others.maxBufferBytes {
		return max(limit-m.others.bufferBytes, m.others.maxBufferBytes-1)
	}
	return limit
}

// countNewTracks counts the tracks that the current round has added, which have no upstream yet.
func (m *hubMemory) countNewTracks(node media.Statistics) {
	m.trackCount = max(node.TrackCount, node.LogCount) - m.retainedTrackCount
}

// updateUsage counts a track from another hub like a retained one, since it has no stream.
func (m *hubMemory) updateUsage(node media.Statistics, bufferBytes int) {
	m.retainedTrackCount = max(max(node.TrackCount, node.LogCount)-node.UpstreamCount-node.QueryCount, node.SharedLogCount)
	m.countNewTracks(node)
	m.cachedBytes, m.stateBytes, m.bufferBytes = node.CachedBytes-node.SharedBytes, node.StateBytes, bufferBytes
}
