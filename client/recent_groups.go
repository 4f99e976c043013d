package client

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// recentGroupDuration exceeds the 6 s of groups that a publisher sends again after a move.
const recentGroupDuration = 8 * time.Second

// recentGroups identifies the frames that a move repeats by their content, because an earlier release drops the production ID.
// Another publisher can send equal frames too. Only the last seconds of the previous subscription therefore
// count, and only until a frame differs or belongs to an older group or to group 0, as in a second run of a program.
type recentGroups struct {
	current  []recentGroup // Of the running subscription, by ascending sequence.
	previous []recentGroup // Of the one before it, while the running one may continue it.
	// hasExpiredGroup is set once a group of the running subscription has exceeded recentGroupDuration.
	hasExpiredGroup bool
	isStarting      bool // The running subscription has had no frame, so current and hasExpiredGroup describe the one before it.
}

type recentGroup struct {
	sequence, productionID uint64
	frameCount             int
	checksums              []uint32 // Of the first maxChecksumCount frames.
	lastFrameTime          time.Time
}

func searchRecentGroups(groups []recentGroup, sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(groups, sequence, func(g recentGroup, sequence uint64) int { return cmp.Compare(g.sequence, sequence) })
}

// recordSubscriptionStart precedes the frames of publicationID. ended is the position of the previous subscription.
func (r *recentGroups) recordSubscriptionStart(ended forward.Position, publicationID uint64) {
	// The first release announces its drain as a departure. But a second run can follow
	// a real one, and its first groups, which can overtake group 0, must not match.
	mayMatchSecondRun := ended.MayPrecedeDeparture() && !r.hasExpiredGroup
	if r.previous, r.isStarting = r.current, true; mayMatchSecondRun || !ended.MayPrecedeMove(publicationID) {
		r.previous = nil
	}
}

// addFrame reports whether the previous subscription had frame.
func (r *recentGroups) addFrame(frame forward.Frame) (isRepeated bool) {
	if r.isStarting {
		*r = recentGroups{previous: r.previous}
	}
	checksum, now := crc32.ChecksumIEEE(frame.Payload), time.Now()
	index, isFound := searchRecentGroups(r.current, frame.Group)
	if !isFound {
		r.current = slices.Insert(r.current, index, recentGroup{sequence: frame.Group, productionID: frame.ProductionID})
	}
	group := &r.current[index]
	if group.frameCount, group.lastFrameTime = frame.Index+1, now; frame.Index == len(group.checksums) && frame.Index < maxChecksumCount {
		group.checksums = append(group.checksums, checksum)
	}
	for now.Sub(r.current[0].lastFrameTime) > recentGroupDuration {
		r.current, r.hasExpiredGroup = r.current[1:], true
	}
	r.current = r.current[max(len(r.current)-minHandledGroupCount, 0):]
	return r.matchFrame(frame, checksum)
}

func (r *recentGroups) matchFrame(frame forward.Frame, checksum uint32) (isRepeated bool) {
	index, isFound := searchRecentGroups(r.previous, frame.Group)
	if frame.Group == 0 || index == 0 && !isFound {
		r.previous = nil
		return false
	}
	if !isFound || frame.Index >= r.previous[index].frameCount {
		return false
	}
	group := r.previous[index]
	areProductionsKnown := frame.ProductionID != 0 && group.productionID != 0 // See handledFrames.
	if areProductionsKnown || frame.Index < len(group.checksums) && group.checksums[frame.Index] != checksum {
		r.previous = nil
	}
	return r.previous != nil
}
