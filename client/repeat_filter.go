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

// repeatFilter drops the frames that a new subscription repeats when a publication returns. Without a
// production, group numbers may have been reused, so it compares the content of the newest group.
type repeatFilter struct {
	handleFrame                    func(Frame)
	newestPosition, resumePosition framePosition
	handledFrames                  handledFrames
	// checksums are those of the group of newestPosition, and resumeChecksums those of resumePosition.
	checksums, resumeChecksums []uint32
	matchedFrames              []forward.Frame // They are passed after all if a later frame of their group differs.
}

func (f *repeatFilter) recordSubscriptionStart() {
	f.resumePosition, f.resumeChecksums, f.matchedFrames = f.newestPosition, f.checksums, nil
}

// recordDeparture makes the next frames count as new. A foreign publisher's next run can have the same ID, group numbers and content.
func (f *repeatFilter) recordDeparture() {
	f.newestPosition, f.checksums = framePosition{}, nil
}

func (f *repeatFilter) passFrame(frame forward.Frame) {
	if resume := f.resumePosition; frame.PublicationID == resume.publicationID && frame.Group == resume.group {
		isComparable := frame.Index < min(resume.frameCount, len(f.resumeChecksums))
		switch {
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
	if isDuplicate, isRepeated := f.handledFrames.addFrame(frame); !isDuplicate {
		f.handleFrame(Frame{PublicationID: frame.PublicationID, Group: frame.Group, Index: frame.Index, Payload: frame.Payload, IsRepeated: isRepeated})
	}
}
