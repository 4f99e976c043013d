package forward

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// errRenumbered means that a publisher restarted a track with group numbers that it had used before.
var errRenumbered = fmt.Errorf("publisher reused a group number: %w", &transport.Error{Code: transport.CodeDuplicate})

// gapTimeout is how long a group may arrive after its successor.
const gapTimeout = 2 * time.Second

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
	groupBuffer
	sequence      uint64
	state         groupState
	writers       []*groupWriter
	activityTime  time.Time     // Of the last write, or of the next group's arrival.
	successorTime time.Time     // When a group with a higher sequence first existed.
	arrivalFlow   time.Duration // The cache's flowDuration when the gap before the group last changed.
	// firstFrameBytes is the size of the first FRAME message, or 0 before it has begun.
	firstFrameBytes int
	// lastFrameOffset is the start of the last frame from an upstream. A resumed stream repeats that frame, which detects a reused group number.
	lastFrameOffset int
	hasPartialFrame bool // That frame is incomplete.
	handlerProgress
}

// isLaterThan reports whether g has had a successor, and has been waiting since pendingSince, for more than maxLatency.
func (g *group) isLaterThan(maxLatency time.Duration, pendingSince, now time.Time) bool {
	return !g.successorTime.IsZero() && now.Sub(pendingSince) > maxLatency && now.Sub(g.successorTime) > maxLatency
}

// cache is the recent groups of a track.
type cache struct {
	groups        []*group // By ascending sequence.
	byteCount     int      // Allocated for the groups.
	lastWriteTime time.Time
	expiryTime    time.Time // No group expires before it.
	// flowDuration is the time for which data has been arriving, without outages.
	flowDuration time.Duration
	// evictedBelow is above every evicted sequence. Lower groups may be duplicates.
	evictedBelow uint64
	// startGroup is the lowest start group option of any subscriber or of the first SUBSCRIBE_OK, or 0.
	startGroup uint64
	// sourceNewestGroup is the highest start group option of any SUBSCRIBE_OK, or 0. During a backfill it is ahead of groups.
	sourceNewestGroup uint64
}

// getEndSequence returns the sequence of the newest cached group plus 1, or 0 if there is none.
func (c *cache) getEndSequence() uint64 {
	if len(c.groups) == 0 {
		return 0
	}
	return c.groups[len(c.groups)-1].sequence + 1
}

func searchGroups(groups []*group, sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(groups, sequence, func(g *group, sequence uint64) int { return cmp.Compare(g.sequence, sequence) })
}

// findGroup returns nil if no group with sequence is cached.
func (c *cache) findGroup(sequence uint64) *group {
	if index, isCached := searchGroups(c.groups, sequence); isCached {
		return c.groups[index]
	}
	return nil
}

// includesStart reports whether the track is known to have begun at or before the start group option startGroup.
func (c *cache) includesStart(startGroup uint64) bool {
	if len(c.groups) == 0 {
		return c.sourceNewestGroup > startAtOldestGroup && c.sourceNewestGroup <= startGroup
	}
	return c.groups[0].sequence < startGroup
}

// getNewestOption returns the start group option of the track's newest group, or 0 if that is unknown.
func (c *cache) getNewestOption() uint64 { return max(c.sourceNewestGroup, c.getEndSequence()) }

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

// getFirstAvailableOption returns a start group option below which no group can be sent from its first frame.
func (c *cache) getFirstAvailableOption() uint64 {
	if len(c.groups) > 0 && c.groups[0].startOffset > 0 {
		return c.groups[0].sequence + 2
	}
	return c.evictedBelow + 1
}

// getResumeOption returns the start group option that covers everything that is missing.
//
// A gap between sequences may be a group that its successor has overtaken, or unused numbers, as when
// a publisher numbers groups by timestamp. It is the latter if it has outlasted gapTimeout.
func (c *cache) getResumeOption() uint64 {
	if len(c.groups) == 0 {
		return c.startGroup
	}
	sequence := c.getFirstSequence()
	for _, g := range c.groups {
		if g.sequence > sequence && c.flowDuration-g.arrivalFlow < gapTimeout {
			break
		}
		if sequence = g.sequence; g.state == groupOpen {
			break
		}
		sequence++
	}
	return min(sequence, c.groups[len(c.groups)-1].sequence, v1.MaxVarint-1) + 1
}

// openGroupLocked returns the group with sequence, which it adds if necessary, or nil if that was evicted.
func (t *track) openGroupLocked(sequence uint64) *group {
	c := &t.cache
	index, isCached := searchGroups(c.groups, sequence)
	if isCached {
		return c.groups[index]
	}
	if sequence < c.evictedBelow {
		return nil
	}
	now := time.Now()
	g := &group{sequence: sequence, activityTime: now, arrivalFlow: c.flowDuration}
	if index < len(c.groups) {
		g.successorTime, c.groups[index].arrivalFlow = now, c.flowDuration
	} else if index > 0 {
		c.groups[index-1].activityTime, c.groups[index-1].successorTime = now, now
	}
	c.groups = slices.Insert(c.groups, index, g)
	t.addCachedBytesLocked(groupOverheadBytes)
	for _, d := range slices.Backward(t.downstreams) {
		d.offerGroupLocked(g, now)
	}
	t.evictGroupsLocked(now)
	return g
}

// writeGroupLocked stores data, which starts at offset in g, apart from the bytes that g has already.
// Subscribers are notified at the end of a frame or of a full write, so a frame that arrives in several packets costs each one write.
func (t *track) writeGroupLocked(g *group, offset int, data []byte, hasFrameEnd bool) error {
	if !g.matchesBytes(offset, data) {
		return errRenumbered
	}
	if data = data[min(g.endOffset-offset, len(data)):]; len(data) == 0 {
		return nil
	}
	if g.state == groupComplete {
		return errRenumbered
	}
	c, now := &t.cache, time.Now()
	if t.previous == nil { // Otherwise the data may come from an upstream that was not asked for the gaps.
		c.flowDuration += min(now.Sub(c.lastWriteTime), gapTimeout/4)
	}
	g.activityTime, c.lastWriteTime = now, now
	t.retry = retryState{}
	if c.byteCount > maxTrackBytes || now.After(c.expiryTime) {
		t.evictGroupsLocked(now)
	}
	if g.state == groupOpen {
		allocatedBytes, endOffset := g.allocatedBytes, g.endOffset
		if g.appendBytes(data); endOffset == 0 {
			payloadBytes, prefixBytes, _ := v1.ParseVarint(data) // No source stores a part of a frame's size.
			g.firstFrameBytes = prefixBytes + int(payloadBytes)
		}
		t.addCachedBytesLocked(g.allocatedBytes - allocatedBytes)
		if hasFrameEnd || g.endOffset/maxWriteBytes > endOffset/maxWriteBytes {
			g.notifyWritersLocked(now)
		}
	}
	return nil
}

func (g *group) completeGroupLocked() {
	if g.state == groupOpen {
		g.state, g.activityTime = groupComplete, time.Now()
		g.notifyWritersLocked(g.activityTime)
	}
}

// abandonGroupLocked discards g and resets the streams that have not sent all of it.
func (t *track) abandonGroupLocked(g *group, code transport.ErrorCode) {
	g.state = groupAbandoned
	if !g.isPending { // A local handler still gets the frames that have arrived.
		t.trimGroupLocked(g, math.MaxInt, code)
	}
	for _, w := range slices.Backward(g.writers) {
		w.cancelStreamLocked(code)
	}
	t.cancelReadersLocked(func(reader *groupReader) bool { return reader.group == g })
}

func (g *group) notifyWritersLocked(now time.Time) {
	for _, w := range slices.Backward(g.writers) {
		w.scheduleWriteLocked(now)
	}
}

// evictGroupsLocked applies a track's limits. The newest group stays, but loses its start if it alone exceeds them.
// Only the maximum latency and the limit of all caches apply to the groups that wait for a local handler.
func (t *track) evictGroupsLocked(now time.Time) {
	c := &t.cache
	if subscription := t.key.subscription; subscription != nil {
		subscription.dropExpiredGroupsLocked(now)
	}
	for len(c.groups) > 1 && !c.groups[0].isPending &&
		(c.byteCount > maxTrackBytes || len(c.groups) > maxTrackGroupCount || t.isLiveLocked() && c.groups[0].isExpiredLocked(now)) {
		t.evictOldestGroupLocked()
	}
	c.expiryTime = c.groups[0].activityTime.Add(cacheDuration)
	if g := c.groups[0]; c.byteCount > maxTrackBytes {
		offset := g.startOffset + (g.endOffset-g.startOffset)/4
		if g.isPending {
			offset = g.deliveredOffset
		}
		t.trimGroupLocked(g, offset, transport.CodeReaderTooSlow)
	}
}

func (t *track) evictOldestGroupLocked() {
	c, g, now := &t.cache, t.cache.groups[0], time.Now()
	for _, w := range slices.Backward(g.writers) {
		w.cancelIfExpiredLocked(now)
	}
	switch g.state {
	case groupOpen:
		t.recordLossLocked(g.getRange())
	case groupComplete:
		t.recordTruncationLocked(g, g.endOffset)
	case groupAbandoned:
	}
	c.evictedBelow = g.sequence + 1
	t.abandonGroupLocked(g, transport.CodeGroupTooOld)
	t.trimGroupLocked(g, math.MaxInt, transport.CodeGroupTooOld)
	t.addCachedBytesLocked(-groupOverheadBytes)
	c.groups[0] = nil
	c.groups = c.groups[1:]
}

// trimGroupLocked releases the chunks before offset, resets the streams that need them, and reports whether there were any.
func (t *track) trimGroupLocked(g *group, offset int, code transport.ErrorCode) bool {
	allocatedBytes := g.allocatedBytes
	if g.trimBefore(offset); g.state != groupAbandoned {
		t.recordTruncationLocked(g, g.startOffset)
	}
	t.addCachedBytesLocked(g.allocatedBytes - allocatedBytes)
	for _, w := range slices.Backward(g.writers) {
		if w.offset < g.startOffset {
			w.cancelStreamLocked(code)
		}
	}
	return g.allocatedBytes < allocatedBytes
}

func (t *track) addCachedBytesLocked(byteCount int) {
	if byteCount != 0 {
		t.cache.byteCount += byteCount
		t.broadcast.forwarder.cachedBytes.Add(int64(byteCount))
	}
}
