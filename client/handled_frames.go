package client

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// minHandledGroupCount is the most groups that a cache holds of one track.
const minHandledGroupCount = 1024

// handledFrames records which frames of the latest production a handler has had.
type handledFrames struct {
	productionID uint64
	groups       map[uint64]handledGroup // By sequence.
}

type handledGroup struct {
	publicationID uint64 // The latest.
	// frameCount covers that publication, and maxFrameCount all.
	frameCount, maxFrameCount int
}

// addFrame reports whether frame was added before: in the same publication, and in any.
func (h *handledFrames) addFrame(frame forward.Frame) (isDuplicate, isRepeated bool) {
	if frame.ProductionID != h.productionID && frame.ProductionID != 0 {
		h.productionID, h.groups = frame.ProductionID, map[uint64]handledGroup{}
	}
	handled := h.groups[frame.Group]
	if isDuplicate = handled.publicationID == frame.PublicationID && frame.Index < handled.frameCount; isDuplicate || frame.ProductionID == 0 {
		return isDuplicate, isDuplicate
	}
	h.groups[frame.Group] = handledGroup{frame.PublicationID, frame.Index + 1, max(handled.maxFrameCount, frame.Index+1)}
	if len(h.groups) == 2*minHandledGroupCount {
		for _, group := range slices.Sorted(maps.Keys(h.groups))[:minHandledGroupCount] {
			delete(h.groups, group)
		}
	}
	return false, frame.Index < handled.maxFrameCount
}
