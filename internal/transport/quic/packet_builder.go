package quic

const (
	// maxControlFrameBytes is the size of the largest control frame: NEW_CONNECTION_ID.
	maxControlFrameBytes = 1 + 8 + 8 + 1 + connectionIDBytes + resetTokenBytes
	// minPayloadBytes makes every packet to a relay long enough for a stateless reset, and for header protection.
	minPayloadBytes = 4
)

// packetBuilder collects the frames of one short packet.
type packetBuilder struct {
	destinationID, payload []byte
	maxPayloadBytes        int
	frames                 *deque[sentFrame]
	firstFrame             int64
	numberBytes            int

	class trafficClass
	// backlogBytes is the data of ordered urgent streams that is in the packet or waits behind it.
	backlogBytes int
	// hasMessage is set by a message, and needsRepair by any other frame that is repeated if lost.
	hasMessage, needsRepair bool
	// routineFrameCount is the number of frames that a routine packet may have.
	routineFrameCount uint16

	// copiedPayload is sent copyCount more times, with the record in copied.
	copyCount     int
	copied        sentPacket
	copiedPayload []byte
}

// getFreeBytes reserves one byte for a PING frame.
func (b *packetBuilder) getFreeBytes() int { return b.maxPayloadBytes - 1 - len(b.payload) }

// addControlFrame appends the type of frame and then fields, if any control frame would fit.
func (b *packetBuilder) addControlFrame(frame sentFrame, fields ...int64) (isAdded bool) {
	if b.getFreeBytes() < maxControlFrameBytes {
		return false
	}
	b.payload = appendVarints(append(b.payload, frame.frameType), fields...)
	b.frames.pushBack(frame)
	b.class, b.needsRepair = min(b.class, classAnnounce), true
	return true
}

func padPayload(payload []byte, minBytes int) []byte {
	return append(payload, make([]byte, max(minBytes-len(payload), 0))...)
}

// startShortPacket puts the payload at its final position in buffer.
func (c *Connection) startShortPacket(buffer []byte) {
	c.startShortPacketTo(buffer, c.ids.peerIDs[0].id)
}

func (c *Connection) startShortPacketTo(buffer, destinationID []byte) {
	b, sent := &c.builder, &c.application.sent
	c.skips.skipNumberIfDue(sent)
	b.destinationID = destinationID
	b.frames, b.firstFrame = &sent.frames, sent.frames.end
	b.numberBytes = getNumberBytes(sent.packets.end, sent.largestAcknowledged)
	headerBytes := 1 + len(destinationID) + b.numberBytes
	b.payload, b.maxPayloadBytes = buffer[headerBytes:headerBytes], MaxDatagramBytes-headerBytes-tagBytes
	b.class, b.backlogBytes, b.hasMessage, b.needsRepair, b.copyCount = classMedia, 0, false, false, 0
	b.routineFrameCount = 0
}

// getShortPacketBytes returns the size that the builder's packet has once it is sealed.
func (b *packetBuilder) getShortPacketBytes() int {
	return MaxDatagramBytes - b.maxPayloadBytes + max(len(b.payload), minPayloadBytes)
}

// sealShortPacket encrypts the builder's payload into buffer, and records packet.
func (c *Connection) sealShortPacket(buffer []byte, packet sentPacket) []byte {
	c.updateKeysIfDue()
	b, space := &c.builder, &c.application
	header := append(append(buffer, c.markPacket(packet.isRoutine)|c.keyPhase.bit|byte(b.numberBytes-1)), b.destinationID...)
	header = appendNumber(header, space.sent.packets.end, b.numberBytes)
	datagram := space.writeKeys.sealPacket(header, b.payload, space.sent.packets.end)
	packet.firstFrame = b.firstFrame
	c.recordPacket(space, packet, len(datagram))
	return datagram
}
