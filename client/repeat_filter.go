package client

import (
	"hash/maphash"
	"slices"
)

const (
	// maxComparedGroups is how many of the latest groups a repeatFilter remembers.
	maxComparedGroups = 16
	// maxComparedFrames is how many frames at the start of a group must be equal for it to count as the same group.
	maxComparedFrames = 1024
)

var payloadSeed = maphash.MakeSeed()

// repeatFilter drops the frames that a plain moq-lite-04 hop repeats within one publication. Such a hop
// can also reuse a group's number, so a group counts as the same only for as long as its payloads are equal.
type repeatFilter struct {
	publicationID uint64
	groups        []handledGroup // The latest last.
}

// handledGroup is what the handler has had of a group.
type handledGroup struct {
	number     uint64
	frameCount int
	hashes     []uint64
	dropped    []Frame // They are passed after all if a later frame differs.
}

func (f *repeatFilter) passFrame(frame Frame, handleFrame func(Frame)) {
	g, hash := f.openGroup(frame), maphash.Bytes(payloadSeed, frame.Payload)
	if count := len(g.dropped); count > 0 && frame.Index != g.dropped[count-1].Index+1 {
		g.dropped = nil
	}
	switch {
	case !frame.MayBeRepeated || frame.IsRepeated || frame.Index >= g.frameCount:
	case frame.Index >= maxComparedFrames:
		return
	case frame.Index < len(g.hashes) && g.hashes[frame.Index] == hash:
		g.dropped = append(g.dropped, frame)
		return
	default:
		for _, dropped := range g.dropped {
			handleFrame(dropped)
		}
	}
	if g.frameCount, g.dropped = frame.Index+1, nil; frame.Index <= len(g.hashes) && frame.Index < maxComparedFrames {
		g.hashes = append(g.hashes[:frame.Index], hash)
	}
	handleFrame(frame)
}

// openGroup returns the state of the group of frame, which it adds if necessary.
func (f *repeatFilter) openGroup(frame Frame) *handledGroup {
	if frame.PublicationID != f.publicationID {
		*f = repeatFilter{publicationID: frame.PublicationID}
	}
	for index := len(f.groups) - 1; index >= 0; index-- {
		if f.groups[index].number == frame.Group {
			return &f.groups[index]
		}
	}
	added := handledGroup{number: frame.Group}
	if len(f.groups) == maxComparedGroups {
		added.hashes = f.groups[0].hashes[:0]
		f.groups = slices.Delete(f.groups, 0, 1)
	}
	f.groups = append(f.groups, added)
	return &f.groups[len(f.groups)-1]
}
