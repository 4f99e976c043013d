package quic

// A buffer tracks minGapCount gaps, and one more for each bytesPerGap that flow control has charged for.
const (
	minGapCount = 8
	bytesPerGap = 64
)

// receiveBuffer reassembles the incoming bytes of a stream or of a TLS encryption level.
type receiveBuffer struct {
	queue            byteQueue // From readOffset on, with arbitrary values in the gaps.
	readOffset       int64
	contiguousOffset int64
	received         rangeSet // Beyond contiguousOffset.
}

// insertData returns errPacketRefused if data would add a gap beyond the limit. The caller bounds offset.
func (b *receiveBuffer) insertData(offset int64, data []byte) error {
	end := offset + int64(len(data))
	if end <= b.contiguousOffset || len(data) == 0 {
		return nil
	}
	if offset > b.contiguousOffset && len(b.received) >= minGapCount+len(b.queue.data)/bytesPerGap {
		return errPacketRefused
	}
	start := max(offset, b.contiguousOffset)
	b.queue.writeAt(int(start-b.readOffset), data[start-offset:])
	b.contiguousOffset = b.received.extendPrefix(b.contiguousOffset, start, end)
	return nil
}

func (b *receiveBuffer) peekData() []byte {
	length := b.contiguousOffset - b.readOffset
	return b.queue.data[:length:length]
}

func (b *receiveBuffer) discardData(byteCount int) {
	b.queue.discardFront(byteCount)
	b.readOffset += int64(byteCount)
}
