package forward

import (
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// Resident memory of the objects that Forwarder.MaxMemoryBytes counts, with their QUIC streams,
// goroutine stacks and share of garbage. journal/media-overload.md has the measurements.
const (
	// trackOverheadBytes includes the upstream subscription and one incoming group stream.
	trackOverheadBytes = 22 << 10
	// subscriptionOverheadBytes includes one outgoing group stream.
	subscriptionOverheadBytes = 12 << 10
	// streamOverheadBytes is for each further group stream.
	streamOverheadBytes = 12 << 10
	// writerOverheadBytes is for each further group that waits for a subscriber, with or without a stream.
	writerOverheadBytes = 256
	// endedTrackOverheadBytes is that of a finished track, which has no streams.
	endedTrackOverheadBytes = 4 << 10
	// groupOverheadBytes is the heap memory of a cached group without its frames.
	groupOverheadBytes = 256
	// residentPercent is the resident memory per 100 bytes of cache, with fragmentation, while the heap grows by half between collections.
	residentPercent = 200
)

// guaranteedStreamCount applies to each track and subscription, since a group's start can overtake the end of the previous one.
const guaranteedStreamCount = 2

func (t *track) getOverheadBytes() int64 {
	return trackOverheadBytes + 2*int64(len(t.broadcast.name)+len(t.key.name))
}

// retainEndedTrackLocked reports whether a finished track fits the sixteenth of the memory that such tracks may
// take from the cache. It then no longer counts towards the overhead, so that it displaces no subscription.
func (t *track) retainEndedTrackLocked() bool {
	f := t.broadcast.forwarder
	if t.lastFrames.isUncounted = f.getEndedTrackBytes() < f.MaxMemoryBytes/16; t.lastFrames.isUncounted {
		f.uncountedTrackCount.Add(1)
		f.overheadBytes.Add(-t.getOverheadBytes())
	}
	return t.lastFrames.isUncounted
}

func (f *Forwarder) getEndedTrackBytes() int64 {
	return f.uncountedTrackCount.Load() * endedTrackOverheadBytes
}

// getOverheadLimit leaves at least a quarter of the memory to groups.
func (f *Forwarder) getOverheadLimit() int64 { return f.MaxMemoryBytes / 4 * 3 }

// getGroupOverheadLimit applies to the groups of admitted subscriptions, so that further subscriptions cannot displace them.
func (f *Forwarder) getGroupOverheadLimit() int64 { return f.MaxMemoryBytes / 8 * 7 }

// hasOverheadCapacity reports whether another track or subscription may be added.
func (f *Forwarder) hasOverheadCapacity() bool { return f.overheadBytes.Load() < f.getOverheadLimit() }

// getCacheLimit returns the limit of cachedBytes.
func (f *Forwarder) getCacheLimit() int64 {
	return min(f.MaxCacheBytes, f.MaxMemoryBytes-f.getEndedTrackBytes()-min(f.overheadBytes.Load(), f.getGroupOverheadLimit())) / residentPercent * 100
}

// IsMemoryScarce reports whether the limits hold only if the heap grows by at most half between collections.
func (f *Forwarder) IsMemoryScarce() bool {
	return f.cachedBytes.Load() > f.getCacheLimit()/4 || f.overheadBytes.Load() > f.MaxMemoryBytes/4
}

// countStreams records that a track or a subscription has gone from oldCount to newCount group streams.
func (f *Forwarder) countStreams(oldCount, newCount int) (addedBytes int64) {
	if addedBytes = int64(max(newCount, 1)-max(oldCount, 1)) * streamOverheadBytes; addedBytes != 0 {
		f.overheadBytes.Add(addedBytes)
	}
	return addedBytes
}

func (d *downstream) countWriters(oldCount, newCount int) {
	if addedBytes := int64(max(newCount, 1)-max(oldCount, 1)) * writerOverheadBytes; addedBytes != 0 {
		d.getForwarder().overheadBytes.Add(addedBytes)
		d.addBacklogBytes(addedBytes)
	}
}

func (d *downstream) addBacklogBytes(byteCount int64) {
	if byteCount != 0 {
		d.session.backlogBytes.Add(byteCount)
		d.getForwarder().backlogBytes.Add(byteCount)
	}
}

// setStreamCountedLocked records whether w has a stream, or is opening one.
func (w *groupWriter) setStreamCountedLocked(isCounted bool) {
	d, oldCount := w.downstream, w.downstream.streamCount
	switch {
	case isCounted == w.isStreamCounted:
		return
	case isCounted:
		d.streamCount++
	default:
		d.streamCount--
	}
	w.isStreamCounted = isCounted
	d.addBacklogBytes(d.getForwarder().countStreams(oldCount, d.streamCount))
}

// mayExtendBacklogLocked reports whether a subscription with count writers, or streams, may have another.
// It limits a session's backlog to the capacity that is still free, so slow sessions always leave some to others.
func (d *downstream) mayExtendBacklogLocked(count int) bool {
	f := d.getForwarder()
	overheadBytes := f.overheadBytes.Load()
	reservedBytes := f.getGroupOverheadLimit() - max(overheadBytes, f.getOverheadLimit()+f.backlogBytes.Load())
	freeBytes := max(f.getOverheadLimit()-overheadBytes, reservedBytes)
	return count < guaranteedStreamCount || d.session.backlogBytes.Load() < freeBytes
}

// reserveStreamLocked drops the subscription's oldest stream if there is no memory for that of w.
func (w *groupWriter) reserveStreamLocked() {
	if d := w.downstream; !d.mayExtendBacklogLocked(d.streamCount) {
		d.writers[slices.IndexFunc(d.writers, func(other *groupWriter) bool { return other.isStreamCounted })].dropGroupLocked()
	}
	w.setStreamCountedLocked(true)
}

func (w *groupWriter) dropGroupLocked() {
	w.downstream.recordLossLocked(w.group.getRange())
	w.cancelStreamLocked(transport.CodeGroupTooOld)
}

// mayAddStream reports whether a track with streamCount group streams may have another.
func (f *Forwarder) mayAddStream(streamCount int) bool {
	return streamCount < guaranteedStreamCount || f.overheadBytes.Load() < f.getGroupOverheadLimit()
}

// enforceCacheLimit frees an eighth of a full cache. It is called after each write, without any lock,
// so sources wait for it and cannot outrun it.
func (f *Forwarder) enforceCacheLimit() {
	if f.cachedBytes.Load() <= f.getCacheLimit() {
		return
	}
	f.evictionMutex.Lock()
	defer f.evictionMutex.Unlock()
	if f.cachedBytes.Load() <= f.getCacheLimit() {
		return
	}
	var candidates minHeap[*track]
	now := time.Now()
	addCandidateLocked := func(t *track) {
		if score := t.getEvictionScoreLocked(now); score > 0 {
			candidates.pushItem(-score, t)
		}
	}
	for _, b := range f.listBroadcasts() {
		b.mutex.Lock()
		for _, t := range b.openTracks {
			addCandidateLocked(t)
		}
		b.mutex.Unlock()
	}
	for len(candidates) > 0 && f.cachedBytes.Load() > f.getCacheLimit()/8*7 {
		t := candidates.popItem()
		t.broadcast.mutex.Lock()
		t.shrinkCacheLocked()
		addCandidateLocked(t)
		t.broadcast.mutex.Unlock()
	}
}

// getEvictionScoreLocked returns the size of the cache times the age of its oldest group, or 0 if it has
// nothing to free. A small catalog and a live group thus outlast large histories and stalled frames.
func (t *track) getEvictionScoreLocked(now time.Time) int64 {
	c := &t.cache
	if c.byteCount <= groupOverheadBytes {
		return 0
	}
	const minAge = 10 * time.Millisecond
	return int64(c.byteCount) * min(max(now.Sub(c.groups[0].activityTime), minAge), cacheDuration).Milliseconds()
}

// shrinkCacheLocked frees the oldest group; of the only group what every subscriber has, or else all of it.
func (t *track) shrinkCacheLocked() {
	switch c := &t.cache; len(c.groups) {
	case 0:
	case 1:
		g, sentOffset := c.groups[0], math.MaxInt
		for _, w := range g.writers {
			sentOffset = min(sentOffset, w.offset)
		}
		if t.key.subscription != nil {
			sentOffset = g.deliveredOffset
		}
		if !t.trimGroupLocked(g, sentOffset, transport.CodeReaderTooSlow) {
			t.trimGroupLocked(g, g.endOffset, transport.CodeReaderTooSlow)
		}
	default:
		t.evictOldestGroupLocked()
	}
}
