package quic

import (
	"cmp"
	"slices"
)

// sendBuffer holds the outgoing bytes of a stream or of a TLS encryption level until they are acknowledged.
// Each sent byte is in exactly one of three states: in one unresolved frame, lost, or acknowledged.
type sendBuffer struct {
	// The bytes from acknowledgedOffset to endOffset are in shared, or else in queue.
	queue  byteQueue
	shared []sharedSlice
	// dequeuedBytes is the count of bytes that have left queue.
	dequeuedBytes                             int64
	acknowledgedOffset, sentOffset, endOffset int64
	acknowledged, lost                        rangeSet
}

// sharedSlice is immutable data that is held by reference.
type sharedSlice struct {
	// queuedBytes is the count of the bytes below offset that went through the queue.
	offset, queuedBytes int64
	data                []byte
}

func (b *sendBuffer) appendData(data []byte) {
	b.queue.appendBytes(data)
	b.endOffset += int64(len(data))
}

func (b *sendBuffer) appendSharedData(data []byte) {
	b.shared = append(b.shared, sharedSlice{b.endOffset, b.dequeuedBytes + int64(len(b.queue.data)), data})
	b.endOffset += int64(len(data))
}

// copySharedData replaces the references by copies of their unacknowledged bytes.
func (b *sendBuffer) copySharedData() {
	var copied byteQueue
	copied.growTo(int(b.endOffset - b.acknowledgedOffset))
	b.appendInterval(copied.data[:0], interval{b.acknowledgedOffset, b.endOffset})
	b.queue.releaseBlock()
	b.queue, b.shared = copied, nil
}

// locateOffset returns the contiguous bytes from offset on, and the counts of whole shared slices and of queued bytes below offset.
func (b *sendBuffer) locateOffset(offset int64) (data []byte, sharedCount, queuedBytes int) {
	sharedCount, _ = slices.BinarySearchFunc(b.shared, offset+1, func(s sharedSlice, end int64) int { return cmp.Compare(s.offset+int64(len(s.data)), end) })
	if sharedCount == len(b.shared) {
		queuedBytes = len(b.queue.data) - int(b.endOffset-offset)
		return b.queue.data[queuedBytes:], sharedCount, queuedBytes
	}
	next := &b.shared[sharedCount]
	queueEnd := int(next.queuedBytes - b.dequeuedBytes)
	if offset >= next.offset {
		return next.data[offset-next.offset:], sharedCount, queueEnd
	}
	queuedBytes = queueEnd - int(next.offset-offset)
	return b.queue.data[queuedBytes:queueEnd], sharedCount, queuedBytes
}

// getNextOffset returns the start of the next takeInterval.
func (b *sendBuffer) getNextOffset() int64 {
	if len(b.lost) > 0 {
		return b.lost[0].start
	}
	return b.sentOffset
}

func (b *sendBuffer) hasData() bool { return len(b.lost) > 0 || b.sentOffset < b.endOffset }

func (b *sendBuffer) isAcknowledged() bool { return b.acknowledgedOffset == b.endOffset }

// takeInterval returns the offsets of at most maxBytes of lost data or, if there is none, of new data.
func (b *sendBuffer) takeInterval(maxBytes int) interval {
	start := b.getNextOffset()
	end := start + int64(maxBytes)
	if len(b.lost) > 0 {
		end = min(end, b.lost[0].end)
		b.lost.removeBelow(end)
	} else {
		end = min(end, b.endOffset)
		b.sentOffset = end
	}
	return interval{start, end}
}

// appendInterval appends the bytes at offsets, which are not acknowledged.
func (b *sendBuffer) appendInterval(output []byte, offsets interval) []byte {
	for offsets.start < offsets.end {
		data, _, _ := b.locateOffset(offsets.start)
		data = data[:min(int64(len(data)), offsets.getLength())]
		output, offsets.start = append(output, data...), offsets.start+int64(len(data))
	}
	return output
}

func (b *sendBuffer) resolveFrame(frame sentFrame, isLost bool) {
	end := min(frame.value+int64(frame.length), b.endOffset)
	switch {
	case end <= frame.value:
	case isLost:
		b.lost.addInterval(frame.value, end)
	default:
		b.acknowledgedOffset = b.acknowledged.extendPrefix(b.acknowledgedOffset, frame.value, end)
		_, sharedCount, queuedBytes := b.locateOffset(b.acknowledgedOffset)
		b.queue.discardFront(queuedBytes)
		b.shared, b.dequeuedBytes = DropFront(b.shared, sharedCount), b.dequeuedBytes+int64(queuedBytes)
	}
}

// truncateData drops the unacknowledged bytes from offset on. No byte below offset may be shared.
func (b *sendBuffer) truncateData(offset int64) {
	b.endOffset, b.shared = max(offset, b.acknowledgedOffset), nil
	b.queue.data = b.queue.data[:b.endOffset-b.acknowledgedOffset]
	b.queue.discardFront(0) // It shrinks the block.
	b.acknowledged.removeFrom(offset)
	b.lost.removeFrom(offset)
}

func (b *sendBuffer) getHeldBytes() int64 {
	return min(b.sentOffset, b.endOffset) - b.acknowledgedOffset
}
