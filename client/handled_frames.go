package client

import (
	"hash/crc32"
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// minHandledGroupCount is the most groups that a cache holds of one track.
const minHandledGroupCount = 1024

// handledFrames records which frames of the latest production a handler has had.
type handledFrames struct {
	productionID  uint64                  // 0 while it is unknown.
	publicationID uint64                  // That of the latest frame.
	groups        map[uint64]handledGroup // By sequence.
}

type handledGroup struct {
	publicationID uint64 // The latest.
	// frameCount covers that publication, and maxFrameCount all.
	frameCount, maxFrameCount int
	// firstChecksum is that of the first frame if its production was unknown, and otherwise 0.
	firstChecksum uint32
}

func (h *handledFrames) isContinuedBy(frame forward.Frame) bool {
	if frame.ProductionID == 0 {
		return frame.PublicationID == h.publicationID
	}
	return frame.ProductionID == h.productionID || frame.IsResent && h.productionID == 0
}

// restartGroups makes the frames so far count as repeated instead of as duplicates.
func (h *handledFrames) restartGroups() {
	for sequence, group := range h.groups {
		group.frameCount = 0
		h.groups[sequence] = group
	}
}

// addFrame reports whether frame was added before: in the same publication, and in any. Neither is known without a production.
func (h *handledFrames) addFrame(frame forward.Frame) (isDuplicate, isRepeated bool) {
	if h.groups == nil || !h.isContinuedBy(frame) {
		*h = handledFrames{groups: map[uint64]handledGroup{}}
	}
	h.productionID, h.publicationID = max(h.productionID, frame.ProductionID), frame.PublicationID
	handled := h.groups[frame.Group]
	switch {
	case frame.Index == 0 && h.productionID == 0:
		handled = handledGroup{firstChecksum: crc32.ChecksumIEEE(frame.Payload)}
	case frame.Index == 0 && handled.firstChecksum != 0 && handled.firstChecksum != crc32.ChecksumIEEE(frame.Payload):
		handled = handledGroup{} // It was another publisher's group.
	case handled.publicationID == frame.PublicationID && frame.Index < handled.frameCount:
		return true, true
	}
	isRepeated = frame.Index < handled.maxFrameCount
	handled.publicationID, handled.frameCount, handled.maxFrameCount = frame.PublicationID, frame.Index+1, max(handled.maxFrameCount, frame.Index+1)
	h.groups[frame.Group] = handled
	if len(h.groups) == 2*minHandledGroupCount {
		for _, group := range slices.Sorted(maps.Keys(h.groups))[:minHandledGroupCount] {
			delete(h.groups, group)
		}
	}
	return false, isRepeated
}
