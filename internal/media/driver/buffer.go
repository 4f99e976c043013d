package driver

import (
	"math/bits"
	"sync"
)

const (
	minBufferBytes = 64
	// maxPooledBytes is low because a pool keeps the peak of each size, which no limit counts.
	maxPooledBytes = 256 << 10
	// Above maxDoubledBytes a buffer has a quarter to spare, so that the largest frame does not need twice its size.
	maxDoubledBytes = 8 << 20
)

// bufferPools[n] holds *[]byte of capacity 1<<n.
var bufferPools [bits.UintSize]sync.Pool

// takeBuffer returns an empty buffer whose capacity is at least byteCount, and less than twice that.
func takeBuffer(byteCount int) *[]byte {
	if byteCount > maxDoubledBytes {
		return new(make([]byte, 0, byteCount+byteCount/4))
	}
	sizeClass := bits.Len(uint(max(byteCount, minBufferBytes) - 1))
	if buffer, isPooled := bufferPools[sizeClass].Get().(*[]byte); isPooled {
		return buffer
	}
	return new(make([]byte, 0, 1<<sizeClass))
}

// releaseBuffer accepts nil.
func releaseBuffer(buffer *[]byte) {
	if buffer != nil && cap(*buffer) <= maxPooledBytes {
		*buffer = (*buffer)[:0]
		bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
	}
}
