package quic

import (
	"math/bits"
	"sync"
)

const (
	minBlockBytes = 64
	// maxIdleBlockBytes is the largest block that an empty queue keeps.
	maxIdleBlockBytes = 256
	// maxBlockFactor bounds the ratio of any larger block to its data, so that a few bytes cannot keep a large block.
	maxBlockFactor = 8
)

// blockPools[n] holds *[]byte of length 1<<n.
var blockPools [bits.UintSize]sync.Pool

// byteQueue is a FIFO queue of bytes in one contiguous, pooled block.
type byteQueue struct {
	block *[]byte
	data  []byte // A part of block, with all the capacity that follows it.
}

// growTo extends data to at least length. The added bytes have arbitrary values.
func (q *byteQueue) growTo(length int) {
	switch {
	case length <= cap(q.data):
	case q.block != nil && length <= len(*q.block) && 2*len(q.data) <= len(*q.block):
		q.data = append((*q.block)[:0], q.data...)
	default:
		q.replaceBlock(max(length, 2*len(q.data)))
	}
	q.data = q.data[:max(length, len(q.data))]
}

func (q *byteQueue) replaceBlock(minBytes int) {
	sizeClass := bits.Len(uint(max(minBytes, minBlockBytes) - 1))
	block, isPooled := blockPools[sizeClass].Get().(*[]byte)
	if !isPooled {
		block = new(make([]byte, 1<<sizeClass))
	}
	data := (*block)[:copy(*block, q.data)]
	q.releaseBlock()
	q.block, q.data = block, data
}

func (q *byteQueue) appendBytes(source []byte) {
	index := len(q.data)
	q.growTo(index + len(source))
	copy(q.data[index:], source)
}

func (q *byteQueue) discardFront(byteCount int) {
	switch {
	case byteCount < len(q.data):
		if q.data = q.data[byteCount:]; len(*q.block) > max(maxBlockFactor*len(q.data), maxIdleBlockBytes) {
			q.replaceBlock(len(q.data))
		}
	case q.block != nil && len(*q.block) <= maxIdleBlockBytes:
		q.data = (*q.block)[:0]
	default:
		q.releaseBlock()
	}
}

func (q *byteQueue) releaseBlock() {
	if q.block != nil {
		blockPools[bits.Len(uint(len(*q.block)-1))].Put(q.block)
	}
	*q = byteQueue{}
}
