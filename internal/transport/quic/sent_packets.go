package quic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/congestion"
)

const (
	// maxTrackedPacketCount is Connection.maxPacketCount between relays.
	maxTrackedPacketCount = 1 << 15
	// maxIdleRecordCount bounds the records of packets that the peer need not acknowledge.
	maxIdleRecordCount = 64
)

// sentFrame is a frame that must be repeated if it is lost.
type sentFrame struct {
	streamID  int64
	value     int64 // An offset, or a connection ID's sequence number.
	length    uint16
	frameType byte // framePadding once the frame is resolved.
	isFinal   bool
}

// trafficClass is the highest priority in a packet.
type trafficClass uint8

const (
	classControl trafficClass = iota
	classAnnounce
	classMedia
	classCount
)

type sentPacket struct {
	sentTime time.Duration
	// firstFrame is an index into sentPackets.frames. A packet shares its frames with its copy.
	firstFrame int64
	// largestReported is the largest number in the packet's ACK frame, or 0.
	largestReported int64
	frameCount      uint16
	// flightBytes is 0 unless the packet counts against the congestion window. A copy does not.
	flightBytes    uint16
	class          trafficClass
	isAckEliciting bool
	// isDeferred allows the peer to delay the acknowledgement until its next packet.
	isDeferred bool
	isRoutine  bool
	isResolved bool
	isSkipped  bool
}

func (p *sentPacket) describeFlight(number int64) congestion.SentPacket {
	return congestion.SentPacket{Number: number, Size: int(p.flightBytes), IsMedia: p.class == classMedia}
}

// sentPackets are the packets from the oldest unresolved one on. Their indexes are their numbers.
type sentPackets struct {
	packets             deque[sentPacket]
	frames              deque[sentFrame]
	largestAcknowledged int64
	lossTime            time.Duration
	reordering          reordering
}

// trimRecords removes the oldest records while they are not needed.
func (s *sentPackets) trimRecords() {
	firstFrame := s.frames.end
	for ; s.packets.getLength() > 0; s.packets.popFront() {
		oldest := s.packets.getElement(s.packets.start)
		if !oldest.isResolved && (oldest.isAckEliciting || s.packets.getLength() <= maxIdleRecordCount) {
			firstFrame = oldest.firstFrame
			break
		}
	}
	for s.frames.start < firstFrame {
		s.frames.popFront()
	}
}

// recordPacket takes the next packet number of space.
func (c *Connection) recordPacket(space *packetSpace, packet sentPacket, packetBytes int) {
	space.sent.packets.pushBack(packet)
	c.statistics.PacketsSent++
	c.statistics.BytesSent += uint64(packetBytes)
	if !packet.isAckEliciting {
		space.sent.trimRecords()
	}
	if count := space.sent.packets.getLength(); count > 2*c.maxPacketCount {
		c.Close(newTransportError(codeProtocolViolation, "the last %d packets were not acknowledged", count))
	}
}

// resolveFrames reports each frame of packet to its source, unless that has been done, and returns whether there was one.
func (c *Connection) resolveFrames(space *packetSpace, packet *sentPacket, isLost bool) (hasFrames bool) {
	for index := range int64(packet.frameCount) {
		record := space.sent.frames.getElement(packet.firstFrame + index)
		frame := *record
		record.frameType = framePadding
		switch frame.frameType {
		case framePadding:
			continue
		case frameCrypto:
			for _, level := range c.handshake.getLevels() {
				if space == &level.packetSpace {
					level.output.resolveFrame(frame, isLost)
				}
			}
		case frameHandshakeDone:
			c.needsHandshakeDone = isLost
		case frameNewConnectionID, frameRetireConnectionID:
			c.ids.resolveFrame(frame, isLost)
		default:
			if frame.frameType == frameStream && !isLost {
				c.streams.acknowledgeStreamFrame(frame)
			} else {
				c.streams.resolveFrame(frame, isLost)
			}
		}
		hasFrames = true
	}
	return hasFrames
}

// requeueOldestPackets sends the frames of at most packetCount packets again. The packets stay in flight.
func (c *Connection) requeueOldestPackets(space *packetSpace, packetCount int) {
	for number := space.sent.packets.start; number < space.sent.packets.end && packetCount > 0; number++ {
		if c.resolveFrames(space, space.sent.packets.getElement(number), true) {
			packetCount--
		}
	}
}
