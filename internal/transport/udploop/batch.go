package udploop

import "cmp"

const (
	batchBytes    = 128 << 10
	sendBatchSize = 128
	// maxSegmentCount is the limit of UDP_SEGMENT in Linux before 6.9.
	maxSegmentCount = 64
)

// Batch collects outgoing datagrams, and joins consecutive ones into messages. The zero value is empty.
type Batch struct {
	buffer   []byte
	messages []Message
}

// GetBuffer returns an empty slice with a capacity of maxBytes for the next datagram, or nil if the batch must be sent first.
func (b *Batch) GetBuffer(maxBytes int) []byte {
	if b.buffer == nil {
		b.buffer = make([]byte, 0, batchBytes)
	}
	usedBytes := len(b.buffer)
	if usedBytes+maxBytes > batchBytes || len(b.messages) == sendBatchSize {
		return nil
	}
	return b.buffer[usedBytes : usedBytes : usedBytes+maxBytes]
}

// AddDatagram adds the first byteCount bytes of the last result of GetBuffer, unless there are none.
func (b *Batch) AddDatagram(byteCount int, path Path) {
	if byteCount == 0 {
		return
	}
	offset := len(b.buffer)
	b.buffer = b.buffer[:offset+byteCount]
	if len(b.messages) > 0 {
		last := &b.messages[len(b.messages)-1]
		joinedBytes := len(last.Data) + byteCount
		if last.Path == path && byteCount <= last.SegmentBytes && len(last.Data)%last.SegmentBytes == 0 &&
			joinedBytes <= min(maxMessageBytes, maxSegmentCount*last.SegmentBytes) {
			last.Data = last.Data[:joinedBytes]
			return
		}
	}
	b.messages = append(b.messages, Message{Path: path, Data: b.buffer[offset:], SegmentBytes: byteCount})
}

// SendTo empties the batch.
func (b *Batch) SendTo(socket Socket) {
	for messages := b.messages; len(messages) > 0; {
		messageCount := 1
		for messageCount < len(messages) && messages[messageCount].Socket == messages[0].Socket {
			messageCount++
		}
		cmp.Or(messages[0].Socket, socket).Send(messages[:messageCount])
		messages = messages[messageCount:]
	}
	b.buffer, b.messages = b.buffer[:0], b.messages[:0]
}
