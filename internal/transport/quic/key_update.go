package quic

// Half of the confidentiality limit of AES-GCM, and the integrity limit of ChaCha20-Poly1305 (RFC 9001, section 6.6).
const (
	defaultKeyUpdateInterval = 1 << 22
	maxForgedPacketCount     = 1 << 36
)

// keyPhase is the state of key updates (RFC 9001, section 6). Both directions change phase together.
type keyPhase struct {
	bit                          byte // 0 or keyPhaseBit.
	previousReadKey, nextReadKey payloadKey
	// The lowest packet numbers of this phase. Until the peer uses the phase, firstReceived is maxVarint.
	firstSent, firstReceived   int64
	updateInterval, usageLimit int64 // In sent packets.
	forgedPacketCount          int64
}

func (c *Connection) advanceKeyPhase(firstReceived int64) {
	space, phase := &c.application, &c.keyPhase
	c.inputCost += keyUpdateCost
	phase.bit ^= keyPhaseBit
	phase.firstSent, phase.firstReceived = space.sent.packets.end, firstReceived
	phase.previousReadKey, space.readKeys.payloadKey = space.readKeys.payloadKey, phase.nextReadKey
	phase.nextReadKey = space.readKeys.deriveNextKey()
	space.writeKeys.payloadKey = space.writeKeys.deriveNextKey()
}

// updateKeysIfDue precedes each outgoing short packet.
func (c *Connection) updateKeysIfDue() {
	sent, phase := &c.application.sent, &c.keyPhase
	if sent.packets.end-phase.firstSent >= phase.updateInterval && sent.largestAcknowledged >= phase.firstSent && c.isConfirmed {
		c.advanceKeyPhase(maxVarint)
	}
	const closingPacketCount = 128 // It exceeds the repetitions of CONNECTION_CLOSE.
	if count := sent.packets.end - phase.firstSent; count >= phase.usageLimit-closingPacketCount {
		c.Close(newTransportError(codeAEADLimit, "none of %d packets with the current key was acknowledged", count))
	}
}

// openShortPayload decrypts with the key of the packet's phase, and follows an update by the peer.
func (c *Connection) openShortPayload(packet []byte, headerBytes int, number int64) (payload []byte, isAuthentic bool) {
	phase := &c.keyPhase
	switch {
	case packet[0]&keyPhaseBit == phase.bit:
		if payload, isAuthentic = c.application.readKeys.openPayload(packet, headerBytes, number); isAuthentic {
			phase.firstReceived = min(phase.firstReceived, number)
		}
	case number < phase.firstReceived:
		payload, isAuthentic = phase.previousReadKey.openPayload(packet, headerBytes, number)
	default:
		if payload, isAuthentic = phase.nextReadKey.openPayload(packet, headerBytes, number); isAuthentic {
			c.advanceKeyPhase(number)
		}
	}
	if !isAuthentic {
		if phase.forgedPacketCount++; phase.forgedPacketCount > maxForgedPacketCount {
			c.Close(newTransportError(codeAEADLimit, "%d packets failed authentication", phase.forgedPacketCount))
		}
	}
	return payload, isAuthentic
}
