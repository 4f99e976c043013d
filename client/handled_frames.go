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
	frameCounts  map[uint64]int // By group.
}

// addFrame reports whether frame was added before.
func (h *handledFrames) addFrame(frame forward.Frame) (isRepeated bool) {
	if frame.ProductionID == 0 {
		return false
	}
	if frame.ProductionID != h.productionID {
		h.productionID, h.frameCounts = frame.ProductionID, map[uint64]int{}
	}
	if frame.Index < h.frameCounts[frame.Group] {
		return true
	}
	if h.frameCounts[frame.Group] = frame.Index + 1; len(h.frameCounts) == 2*minHandledGroupCount {
		for _, group := range slices.Sorted(maps.Keys(h.frameCounts))[:minHandledGroupCount] {
			delete(h.frameCounts, group)
		}
	}
	return false
}
