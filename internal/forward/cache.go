package forward

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// errRenumbered means that a publisher restarted a track with group numbers that it had used before.
var errRenumbered = fmt.Errorf("publisher reused a group number: %w", &transport.Error{Code: transport.CodeDuplicate})

type groupState uint8

const (
	groupOpen groupState = iota
	groupComplete
	groupAbandoned
)

// group holds encoded FRAME messages as one byte sequence. Offsets in it are the
// same on every route, so a second upstream can continue at any byte, and a
// large frame is forwarded before all of it has arrived.
type group struct {
	sequence uint64
	state    groupState
	// data is append-only, so a slice of it can be used without the mutex.
	data         []byte
	trimmedBytes int       // The offset of data in the group.
	activityTime time.Time // Of the last write, or of the next group's arrival.

	// Progress of a local Subscription, guarded by its deliveryMutex.
	deliveredBytes      int
	deliveredFrameCount int
}

func (g *group) getEndOffset() int {
	return g.trimmedBytes + len(g.data)
}

// cache is the recent groups of a track.
type cache struct {
	groups        []*group // By ascending sequence.
	byteCount     int
	lastWriteTime time.Time
	// evictedBelow is above every evicted sequence. Lower groups may be duplicates.
	evictedBelow uint64
	// startGroup is the lowest start group option of any subscriber or of the first SUBSCRIBE_OK, or 0.
	startGroup uint64
	// sourceNewestGroup is the highest start group option of any SUBSCRIBE_OK, or 0. During a backfill it is ahead of groups.
	sourceNewestGroup uint64
}

// getNewestOption returns the start group option of the track's newest group, or 0 if that is unknown.
func (c *cache) getNewestOption() uint64 {
	if len(c.groups) == 0 {
		return c.sourceNewestGroup
	}
	return max(c.sourceNewestGroup, c.groups[len(c.groups)-1].sequence+1)
}

// getFirstSequence returns the lowest sequence that the cache has or expects. groups is not empty.
func (c *cache) getFirstSequence() uint64 {
	switch {
	case c.evictedBelow > 0:
		return c.evictedBelow
	case c.startGroup > 0:
		return min(c.startGroup-1, c.groups[0].sequence)
	}
	return c.groups[0].sequence
}

// needsBackfill reports whether the start group option startGroup asks for groups from before this track was created.
func (c *cache) needsBackfill(startGroup uint64) bool {
	if startGroup == 0 || c.evictedBelow > 0 {
		return false
	}
	if len(c.groups) == 0 {
		return c.startGroup == 0 || startGroup < c.startGroup
	}
	return startGroup-1 < c.getFirstSequence()
}

// getResumeOption returns the start group option that covers everything that is missing.
func (c *cache) getResumeOption() uint64 {
	if len(c.groups) == 0 {
		return c.startGroup
	}
	sequence := c.getFirstSequence()
	for _, g := range c.groups {
		if g.sequence != sequence || g.state == groupOpen {
			break
		}
		sequence++
	}
	return min(sequence, c.groups[len(c.groups)-1].sequence, v1.MaxVarint-1) + 1
}

// openGroupLocked returns the group with sequence, which it adds if necessary, or nil if that was evicted.
func (t *track) openGroupLocked(sequence uint64) *group {
	c := &t.cache
	index, isCached := slices.BinarySearchFunc(c.groups, sequence, func(g *group, sequence uint64) int {
		return cmp.Compare(g.sequence, sequence)
	})
	if isCached {
		return c.groups[index]
	}
	if sequence < c.evictedBelow {
		return nil
	}
	g := &group{sequence: sequence, activityTime: time.Now()}
	if index > 0 && index == len(c.groups) {
		c.groups[index-1].activityTime = g.activityTime
	}
	c.groups = slices.Insert(c.groups, index, g)
	for _, d := range t.downstreams {
		d.offerGroupLocked(g)
	}
	t.evictGroupsLocked(g.activityTime)
	return g
}

// writeGroupLocked stores data, which starts at offset in g, apart from the bytes that g has already.
func (t *track) writeGroupLocked(g *group, offset int, data []byte) error {
	knownBytes := min(g.getEndOffset()-offset, len(data))
	if skippedBytes := max(g.trimmedBytes-offset, 0); skippedBytes < knownBytes &&
		!bytes.HasPrefix(g.data[offset+skippedBytes-g.trimmedBytes:], data[skippedBytes:knownBytes]) {
		return errRenumbered
	}
	if data = data[knownBytes:]; len(data) == 0 {
		return nil
	}
	if g.state == groupComplete {
		return errRenumbered
	}
	now := time.Now()
	g.activityTime, t.cache.lastWriteTime = now, now
	t.retry = retryState{}
	if t.evictGroupsLocked(now); g.state == groupOpen {
		g.data = append(g.data, data...)
		t.addCachedBytesLocked(len(data))
		t.notifyWritersLocked(g)
	}
	return nil
}

func (t *track) completeGroupLocked(g *group) {
	if g.state == groupOpen {
		g.state, g.activityTime = groupComplete, time.Now()
		t.notifyWritersLocked(g)
	}
}

// abandonGroupLocked discards g and resets the streams that have not sent all of it.
func (t *track) abandonGroupLocked(g *group, code transport.ErrorCode) {
	g.state = groupAbandoned
	t.trimGroupLocked(g, len(g.data))
	g.data = nil
	for _, d := range t.downstreams {
		if w := d.findWriterLocked(g); w != nil {
			w.cancelStreamLocked(code)
		}
	}
}

func (t *track) notifyWritersLocked(g *group) {
	for _, d := range t.downstreams {
		if w := d.findWriterLocked(g); w != nil {
			w.scheduleWriteLocked()
		}
	}
}

// evictGroupsLocked applies the cache limits. The newest group stays, but loses its start if it alone exceeds them.
func (t *track) evictGroupsLocked(now time.Time) {
	c := &t.cache
	maxBytes := maxTrackBytes
	if f := t.broadcast.forwarder; f.cachedBytes.Load() > f.MaxCacheBytes {
		maxBytes = int(min(max(f.MaxCacheBytes/max(f.trackCount.Load(), 1), minTrackBytes), maxTrackBytes))
	}
	for len(c.groups) > 1 &&
		(c.byteCount > maxBytes || len(c.groups) > maxTrackGroupCount || now.Sub(c.groups[0].activityTime) > cacheDuration) {
		c.evictedBelow = c.groups[0].sequence + 1
		t.abandonGroupLocked(c.groups[0], transport.CodeGroupTooOld)
		c.groups[0] = nil
		c.groups = c.groups[1:]
	}
	if c.byteCount > maxBytes {
		g := c.groups[0]
		t.trimGroupLocked(g, c.byteCount-maxBytes*3/4)
		for _, d := range t.downstreams {
			if w := d.findWriterLocked(g); w != nil && w.offset < g.trimmedBytes {
				w.cancelStreamLocked(transport.CodeReaderTooSlow)
			}
		}
	}
}

func (t *track) trimGroupLocked(g *group, byteCount int) {
	g.data = g.data[byteCount:]
	g.trimmedBytes += byteCount
	t.addCachedBytesLocked(-byteCount)
}

func (t *track) addCachedBytesLocked(byteCount int) {
	t.cache.byteCount += byteCount
	t.broadcast.forwarder.cachedBytes.Add(int64(byteCount))
}
