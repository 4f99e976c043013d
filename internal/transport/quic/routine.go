package quic

import (
	"math"
	"time"
)

// A routine packet has only heartbeats and stamps, which its receiver need not wake up for. Its fixed bit is 0, and its length is
// a multiple of RoutineLengthUnit, which that of no other short packet to this receiver is. A socket filter can thus tell it from
// the others, also if the kernel has joined it with the next ones: they are then of its length, except for a shorter last one.

// RoutineLengthUnit divides the length of a full packet without a PING frame.
const RoutineLengthUnit = 11

// QueueRoutine is Queue for data that may be sent in routine packets.
func (s *Stream) QueueRoutine(data []byte) error {
	err := s.Queue(data)
	s.output.routineBytes = uint16(min(len(data), math.MaxUint16))
	return err
}

// SendRoutineMessage is SendMessage for data that may be sent in routine packets.
func (c *Connection) SendRoutineMessage(data []byte) error { return c.sendMessage(data, true) }

// canSendRoutinePacket is false while the peer may be waiting for the acknowledgement in the next packet.
func (c *Connection) canSendRoutinePacket(now time.Duration) bool {
	received := &c.application.received
	return c.peer.acceptsRoutinePackets && c.handshake == nil && received.promptCount == 0 && now < received.ackDeadline
}

// markPacket pads the builder's payload, and returns the packet's fixed bit.
func (c *Connection) markPacket(isRoutine bool) byte {
	b := &c.builder
	b.payload = padPayload(b.payload, minPayloadBytes)
	remainder := b.getShortPacketBytes() % RoutineLengthUnit
	if isRoutine {
		b.payload = padPayload(b.payload, len(b.payload)+(RoutineLengthUnit-remainder)%RoutineLengthUnit)
		return 0
	}
	if remainder == 0 && c.peer.acceptsRoutinePackets {
		b.payload = append(b.payload, framePadding)
	}
	return fixedBit
}
