package quic

import (
	"encoding/binary"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// maxQueuedDatagramBytes bounds the datagrams that wait for the congestion window. Beyond it the oldest are dropped.
	maxQueuedDatagramBytes = 256 << 10
	// datagramLengthBytes is the size of the length that precedes a datagram in the queue, and at most that in its frame.
	datagramLengthBytes = 2
	datagramHeaderBytes = 1 + datagramLengthBytes
)

// datagramState has the unreliable datagrams of RFC 9221.
type datagramState struct {
	output         byteQueue
	handleDatagram func(payload []byte) // Nil discards them.
}

// SetDatagramHandler passes the payload of each further DATAGRAM frame to
// handleDatagram, which must neither retain it nor call the connection.
func (c *Connection) SetDatagramHandler(handleDatagram func(payload []byte)) {
	c.datagrams.handleDatagram = handleDatagram
}

// GetMaxDatagramPayload returns the size limit of QueueDatagram in bytes. It is 0 if the peer takes no datagrams.
func (c *Connection) GetMaxDatagramPayload() int {
	frameBytes := MaxDatagramBytes - 1 - len(c.ids.peerIDs[0].id) - maxNumberBytes - tagBytes - 1 // See getFreeBytes.
	return int(max(min(int64(frameBytes), c.peer.maxDatagramFrameBytes)-datagramHeaderBytes, 0))
}

// QueueDatagram copies parts into one datagram, which is sent at most once, ahead of the streams with transport.PriorityMedia.
func (c *Connection) QueueDatagram(parts ...[]byte) error {
	if c.closure.err != nil {
		return c.closure.err
	}
	output, byteCount := &c.datagrams.output, 0
	for _, part := range parts {
		byteCount += len(part)
	}
	if maxBytes := c.GetMaxDatagramPayload(); byteCount > maxBytes || maxBytes == 0 {
		return fmt.Errorf("%w: it has %d bytes, and the limit is %d", transport.ErrDatagramTooLarge, byteCount, maxBytes)
	}
	for len(output.data)+datagramLengthBytes+byteCount > maxQueuedDatagramBytes {
		c.datagrams.removeOldest()
	}
	var length [datagramLengthBytes]byte
	output.appendBytes(binary.BigEndian.AppendUint16(length[:0], uint16(byteCount)))
	for _, part := range parts {
		output.appendBytes(part)
	}
	return nil
}

func (d *datagramState) canSend(lowestPriority transport.Priority) bool {
	return len(d.output.data) > 0 && lowestPriority >= transport.PriorityMedia
}

func (d *datagramState) getOldest() []byte {
	return d.output.data[datagramLengthBytes:][:binary.BigEndian.Uint16(d.output.data)]
}

func (d *datagramState) removeOldest() {
	d.output.discardFront(datagramLengthBytes + len(d.getOldest()))
}

// appendDatagramFrames stops at the first datagram that needs a further packet.
func (c *Connection) appendDatagramFrames(b *packetBuilder) {
	for d := &c.datagrams; len(d.output.data) > 0; d.removeOldest() {
		switch payload := d.getOldest(); {
		case len(payload) > c.GetMaxDatagramPayload(): // The peer has changed to a longer connection ID.
		case datagramHeaderBytes+len(payload) > b.getFreeBytes():
			return
		default:
			b.payload = append(appendVarints(b.payload, frameDatagramWithLength, int64(len(payload))), payload...)
			b.frames.pushBack(sentFrame{frameType: framePadding}) // It elicits an acknowledgement, and is not repeated.
		}
	}
}

func (c *Connection) handleDatagramFrame(frameType int64, fields *decoder) {
	length := int64(len(fields.data))
	if frameType == frameDatagramWithLength {
		length = fields.readVarint()
	}
	if payload := fields.readBytes(length); !fields.isTruncated && c.datagrams.handleDatagram != nil {
		c.inputCost += newStreamCost
		c.datagrams.handleDatagram(payload)
	}
}
