package forward

import (
	"bytes"
	"slices"
	"sort"
)

// The size of a chunk grows with the group. It is larger only for one larger write.
const (
	minChunkBytes = 256
	maxChunkBytes = 32 << 10
)

// groupBuffer holds the bytes from startOffset to endOffset of a group. Stored bytes are never
// moved or changed, so a slice of them can be used without the mutex, and keeps only its chunk allocated.
type groupBuffer struct {
	chunks                 []chunk
	startOffset, endOffset int
	allocatedBytes         int
}

type chunk struct {
	offset int
	data   []byte
}

func (b *groupBuffer) appendBytes(data []byte) {
	if count := len(b.chunks); count > 0 {
		// Data that fits a packet is not split, so that it takes one write.
		last := &b.chunks[count-1]
		if freeBytes := cap(last.data) - len(last.data); len(data) <= freeBytes || len(data) > maxCoalescedBytes {
			byteCount := min(len(data), freeBytes)
			last.data, data = append(last.data, data[:byteCount]...), data[byteCount:]
			b.endOffset += byteCount
		}
	}
	if len(data) > 0 {
		added := append(slices.Grow([]byte(nil), max(len(data), min(b.endOffset/2, maxChunkBytes), minChunkBytes)), data...)
		b.chunks = append(b.chunks, chunk{b.endOffset, added})
		b.allocatedBytes += cap(added)
		b.endOffset += len(data)
	}
}

// getBytes returns the contiguous bytes at offset, which are none outside the buffer.
func (b *groupBuffer) getBytes(offset int) []byte {
	if offset < b.startOffset || offset >= b.endOffset {
		return nil
	}
	found := b.chunks[sort.Search(len(b.chunks), func(index int) bool { return b.chunks[index].offset > offset })-1]
	return slices.Clip(found.data[offset-found.offset:])
}

// matchesBytes reports whether data, which starts at offset, equals the buffer where they overlap.
func (b *groupBuffer) matchesBytes(offset int, data []byte) bool {
	for index := max(b.startOffset-offset, 0); index < len(data) && offset+index < b.endOffset; {
		stored := b.getBytes(offset + index)
		byteCount := min(len(stored), len(data)-index)
		if !bytes.Equal(stored[:byteCount], data[index:][:byteCount]) {
			return false
		}
		index += byteCount
	}
	return true
}

// trimBefore releases the chunks that end at or before offset.
func (b *groupBuffer) trimBefore(offset int) {
	count := 0
	for ; count < len(b.chunks) && b.chunks[count].offset+len(b.chunks[count].data) <= offset; count++ {
		b.startOffset += len(b.chunks[count].data)
		b.allocatedBytes -= cap(b.chunks[count].data)
	}
	b.chunks = slices.Delete(b.chunks, 0, count)
}
