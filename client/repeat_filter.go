package client

import (
	"hash/crc32"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// maxChecksumCount is how many frames at the start of a group must match for it to count as the same group.
const maxChecksumCount = 1024

// framePosition is the position after a frame.
type framePosition struct {
	publicationID, group uint64
	frameCount           int
}

// repeatFilter drops the frames that a new subscription repeats when a publication returns within one group.
type repeatFilter struct {
	handleFrame                    func(Frame)
	newestPosition, resumePosition framePosition
	handledFrames                  handledFrames
	hasResumed                     bool   // The current subscription has had the group of resumePosition.
	hasGap                         bool   // Frames of the current publication may lie between two subscriptions.
	publicationID                  uint64 // That of the last subscription that has ended.
	firstStartGroup                uint64 // The first nonzero Subscription.GetStartGroup of that publication.
	// checksums are those of the group of newestPosition, and resumeChecksums those of resumePosition.
	checksums, resumeChecksums []uint32
	matchedFrames              []forward.Frame // They are passed after all if a later frame of their group differs.
}

func (f *repeatFilter) recordSubscriptionStart() {
	f.resumePosition, f.resumeChecksums, f.hasResumed, f.matchedFrames = f.newestPosition, f.checksums, false, nil
}

func (f *repeatFilter) recordSubscriptionEnd(publicationID, startGroup uint64, isComplete bool) {
	if publicationID != f.publicationID {
		f.publicationID, f.firstStartGroup, f.hasGap = publicationID, 0, false
	}
	if f.firstStartGroup == 0 {
		f.firstStartGroup = startGroup
	}
	if publicationID != f.resumePosition.publicationID || f.resumePosition.frameCount == 0 {
		f.hasGap = f.hasGap || startGroup > f.firstStartGroup
	} else if !f.hasResumed && (isComplete || f.newestPosition != f.resumePosition) {
		f.hasGap = true
	}
}

func (f *repeatFilter) passFrame(frame forward.Frame) {
	if resume := f.resumePosition; frame.PublicationID == resume.publicationID && frame.Group == resume.group {
		isComparable := frame.Index < min(resume.frameCount, len(f.resumeChecksums))
		switch f.hasResumed = true; {
		case isComparable && f.resumeChecksums[frame.Index] == crc32.ChecksumIEEE(frame.Payload):
			f.matchedFrames = append(f.matchedFrames, frame)
			return
		case isComparable: // The publisher has reused the ID and the group number.
			f.resumePosition = framePosition{}
			for _, matched := range f.matchedFrames {
				f.passNewFrame(matched)
			}
		}
		if f.matchedFrames = nil; frame.Index < f.resumePosition.frameCount {
			return
		}
	}
	f.passNewFrame(frame)
}

func (f *repeatFilter) passNewFrame(frame forward.Frame) {
	if frame.PublicationID != f.newestPosition.publicationID || frame.Group >= f.newestPosition.group {
		f.newestPosition = framePosition{publicationID: frame.PublicationID, group: frame.Group, frameCount: frame.Index + 1}
		if frame.Index == 0 {
			f.checksums = nil
		}
		if frame.ProductionID == 0 && frame.Index < maxChecksumCount { // The Go publisher reuses no group number.
			f.checksums = append(f.checksums, crc32.ChecksumIEEE(frame.Payload))
		}
	}
	f.handleFrame(Frame{
		PublicationID: frame.PublicationID, Group: frame.Group, Index: frame.Index,
		Payload: frame.Payload, IsRepeated: f.handledFrames.addFrame(frame),
	})
}
