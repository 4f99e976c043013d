package quic

import (
	"cmp"
	"slices"
)

// A buffer holds minFragmentCount fragments, and one more for each bytesPerFragment that flow control has charged for.
const (
	minFragmentCount = 8
	// handshakeFragmentCount replaces that for a TLS encryption level. It holds a ClientHello that a browser has split and shuffled.
	handshakeFragmentCount = 64
	bytesPerFragment       = 64
	// maxFragmentCount bounds the time of an insertion.
	maxFragmentCount = 2048
)

// receiveBuffer reassembles the incoming bytes of a stream or of a TLS encryption level. A gap takes no memory.
type receiveBuffer struct {
	queue            byteQueue // From readOffset to contiguousOffset.
	readOffset       int64
	contiguousOffset int64
	fragments        []fragment // Beyond contiguousOffset, ascending and without overlap.
}

// fragment is data that has arrived before an earlier byte.
type fragment struct {
	offset int64
	byteQueue
}

func (f *fragment) getEnd() int64 { return f.offset + int64(len(f.data)) }

// insertData returns errPacketRefused if data would add a fragment beyond the limit. The caller bounds offset.
func (b *receiveBuffer) insertData(offset int64, data []byte) error {
	maxCount := int64(maxFragmentCount)
	if count := len(b.fragments); count > 0 {
		maxCount = min(maxCount, minFragmentCount+(b.fragments[count-1].getEnd()-b.readOffset)/bytesPerFragment)
	}
	return b.insertWithLimit(offset, data, int(maxCount))
}

// insertWithLimit is insertData for a limit of maxCount fragments.
func (b *receiveBuffer) insertWithLimit(offset int64, data []byte, maxCount int) error {
	if offset > b.contiguousOffset {
		return b.insertFragment(offset, data, maxCount)
	}
	b.extendQueue(offset, data)
	remaining := b.fragments
	for ; len(remaining) > 0 && remaining[0].offset <= b.contiguousOffset; remaining = remaining[1:] {
		b.extendQueue(remaining[0].offset, remaining[0].data)
		remaining[0].releaseBlock()
	}
	if 4*len(remaining) < cap(b.fragments) { // A few fragments must not keep a large array.
		b.fragments = append([]fragment(nil), remaining...)
	} else {
		b.fragments = slices.Delete(b.fragments, 0, len(b.fragments)-len(remaining))
	}
	return nil
}

// extendQueue requires offset <= contiguousOffset.
func (b *receiveBuffer) extendQueue(offset int64, data []byte) {
	if end := offset + int64(len(data)); end > b.contiguousOffset {
		b.queue.appendBytes(data[b.contiguousOffset-offset:])
		b.contiguousOffset = end
	}
}

func (b *receiveBuffer) insertFragment(offset int64, data []byte, maxCount int) error {
	if len(b.fragments) >= maxCount {
		return errPacketRefused
	}
	index, _ := slices.BinarySearchFunc(b.fragments, offset, func(f fragment, offset int64) int { return cmp.Compare(f.getEnd(), offset) })
	for position, end := offset, offset+int64(len(data)); position < end; index++ {
		if index == len(b.fragments) || b.fragments[index].offset > position {
			b.fragments = slices.Insert(b.fragments, index, fragment{offset: position})
		}
		current, gapEnd := &b.fragments[index], end
		if index+1 < len(b.fragments) {
			gapEnd = min(end, b.fragments[index+1].offset)
		}
		if current.getEnd() < gapEnd {
			current.appendBytes(data[current.getEnd()-offset : gapEnd-offset])
		}
		position = current.getEnd()
	}
	return nil
}

func (b *receiveBuffer) peekData() []byte { return slices.Clip(b.queue.data) }

func (b *receiveBuffer) discardData(byteCount int) {
	b.queue.discardFront(byteCount)
	b.readOffset += int64(byteCount)
}
