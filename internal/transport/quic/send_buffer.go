package quic

// sendBuffer holds the outgoing bytes of a stream or of a TLS encryption level until they are acknowledged.
// Each sent byte is in exactly one of three states: in one unresolved frame, lost, or acknowledged.
type sendBuffer struct {
	queue              byteQueue // From acknowledgedOffset on.
	acknowledgedOffset int64
	sentOffset         int64
	acknowledged, lost rangeSet
}

func (b *sendBuffer) getEndOffset() int64 { return b.acknowledgedOffset + int64(len(b.queue.data)) }

func (b *sendBuffer) appendData(data []byte) { b.queue.appendBytes(data) }

// getNextOffset returns the offset of the next takeData.
func (b *sendBuffer) getNextOffset() int64 {
	if len(b.lost) > 0 {
		return b.lost[0].start
	}
	return b.sentOffset
}

func (b *sendBuffer) hasData() bool { return len(b.lost) > 0 || b.sentOffset < b.getEndOffset() }

// takeData returns at most maxBytes of lost data or, if there is none, of new data.
func (b *sendBuffer) takeData(maxBytes int) []byte {
	start := b.getNextOffset()
	end := start + int64(maxBytes)
	if len(b.lost) > 0 {
		end = min(end, b.lost[0].end)
		b.lost.removeBelow(end)
	} else {
		end = min(end, b.getEndOffset())
		b.sentOffset = end
	}
	return b.queue.data[start-b.acknowledgedOffset : end-b.acknowledgedOffset]
}

func (b *sendBuffer) resolveFrame(frame sentFrame, isLost bool) {
	end := frame.value + int64(frame.length)
	switch {
	case frame.length == 0:
	case isLost:
		b.lost.addInterval(frame.value, end)
	default:
		offset := b.acknowledged.extendPrefix(b.acknowledgedOffset, frame.value, end)
		b.queue.discardFront(int(offset - b.acknowledgedOffset))
		b.acknowledgedOffset = offset
	}
}

// truncateData drops the bytes from offset on. Frames that are resolved later must be cut there too.
func (b *sendBuffer) truncateData(offset int64) {
	kept := b.queue.data[:max(offset-b.acknowledgedOffset, 0)]
	if b.queue.data = kept; len(kept) == 0 {
		b.queue.releaseBlock()
	} else {
		b.queue.replaceBlock(len(kept))
	}
	b.acknowledged.removeFrom(offset)
	b.lost.removeFrom(offset)
}
