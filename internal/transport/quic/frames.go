package quic

import "time"

// Frame types (RFC 9000, section 19).
const (
	framePadding            = 0x00
	framePing               = 0x01
	frameAck                = 0x02
	frameAckWithECN         = 0x03
	frameResetStream        = 0x04
	frameStopSending        = 0x05
	frameCrypto             = 0x06
	frameNewToken           = 0x07
	frameStream             = 0x08
	frameMaxData            = 0x10
	frameMaxStreamData      = 0x11
	frameMaxBidiStreams     = 0x12
	frameMaxUniStreams      = 0x13
	frameDataBlocked        = 0x14
	frameStreamDataBlocked  = 0x15
	frameBidiStreamsBlocked = 0x16
	frameUniStreamsBlocked  = 0x17
	frameNewConnectionID    = 0x18
	frameRetireConnectionID = 0x19
	framePathChallenge      = 0x1a
	framePathResponse       = 0x1b
	frameTransportClose     = 0x1c
	frameApplicationClose   = 0x1d
	frameHandshakeDone      = 0x1e
	// Only a ClientProfile has these, of draft-ietf-quic-reliable-stream-reset and RFC 9221.
	frameResetStreamAt      = 0x24
	frameDatagram           = 0x30
	frameDatagramWithLength = 0x31

	// The flags in the type of a STREAM frame.
	streamFinBit    = 0x01
	streamLengthBit = 0x02
	streamOffsetBit = 0x04
	streamFlagBits  = streamFinBit | streamLengthBit | streamOffsetBit

	// Sets of frame types, with one bit for each (RFC 9000, table 3).
	handshakeFrames    = 1<<framePadding | 1<<framePing | 1<<frameAck | 1<<frameAckWithECN | 1<<frameCrypto | 1<<frameTransportClose
	nonElicitingFrames = 1<<framePadding | 1<<frameAck | 1<<frameAckWithECN | 1<<frameTransportClose | 1<<frameApplicationClose
	probingFrames      = 1<<framePadding | 1<<frameNewConnectionID | 1<<framePathChallenge | 1<<framePathResponse
	extensionFrames    = 1<<frameResetStreamAt | 1<<frameDatagram | 1<<frameDatagramWithLength
	listenerFrames     = 1<<frameNewToken | 1<<frameHandshakeDone
)

func (c *Connection) handleFrames(now time.Duration, payload []byte, incoming *incomingPacket) error {
	for fields := (decoder{data: payload}); len(fields.data) > 0 && c.closure.err == nil; {
		if fields.data[0] == framePadding {
			fields.data = fields.data[1:]
			continue
		}
		c.inputCost += frameCost
		frameType := fields.readVarint()
		typeBit := uint64(1) << frameType
		if frameType > frameHandshakeDone && (typeBit&extensionFrames == 0 || !c.hasExtensions) {
			return newTransportError(codeFrameEncoding, "unknown frame type %#x", frameType)
		}
		if incoming.level != nil && typeBit&handshakeFrames == 0 || !c.isDialer && typeBit&listenerFrames != 0 {
			return newTransportError(codeProtocolViolation, "frame type %#x is not allowed in this packet", frameType)
		}
		incoming.isAckEliciting = incoming.isAckEliciting || typeBit&nonElicitingFrames == 0
		incoming.isNonProbing = incoming.isNonProbing || typeBit&probingFrames == 0
		err := c.handleFrame(now, frameType, &fields, incoming)
		if fields.isTruncated {
			return newTransportError(codeFrameEncoding, "frame of type %#x is truncated", frameType)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handleFrame may act on the zero values of a truncated frame, which then closes the connection.
func (c *Connection) handleFrame(now time.Duration, frameType int64, fields *decoder, incoming *incomingPacket) error {
	if frameType&^streamFlagBits == frameStream {
		incoming.hasStreamData = true
		return c.handleStreamFrame(frameType, fields)
	}
	switch frameType {
	case framePing:
		incoming.hasPing = true
	case frameAck, frameAckWithECN:
		return c.handleAckFrame(now, incoming, fields, frameType == frameAckWithECN)
	case frameCrypto:
		offset, data := fields.readVarint(), fields.readBytes(fields.readVarint())
		if incoming.level != nil {
			return c.handleCryptoData(now, incoming.level, offset, data)
		}
		return c.handleLateTLSData(offset, data)
	case frameResetStream, frameResetStreamAt, frameStopSending, frameMaxStreamData, frameStreamDataBlocked:
		return c.handleStreamControlFrame(frameType, fields)
	case frameNewToken:
		fields.readBytes(fields.readVarint())
	case frameDatagram, frameDatagramWithLength:
		c.handleDatagramFrame(frameType, fields)
	case frameMaxData:
		c.streams.flow.sendLimit = max(c.streams.flow.sendLimit, fields.readVarint())
	case frameMaxBidiStreams, frameMaxUniStreams:
		return c.streams.handleMaxStreams(Direction(frameType-frameMaxBidiStreams), fields.readVarint())
	case frameDataBlocked, frameBidiStreamsBlocked, frameUniStreamsBlocked:
		fields.readVarint()
	case frameNewConnectionID:
		return c.ids.handleNewID(fields)
	case frameRetireConnectionID:
		return c.ids.handleRetirement(fields.readVarint())
	case framePathChallenge:
		copy(c.path.response[:], fields.readBytes(challengeBytes))
		c.path.responseAddress, c.path.canPadResponse, incoming.hasChallenge = incoming.source, false, true
	case framePathResponse:
		c.handlePathResponse(now, fields.readBytes(challengeBytes))
	case frameTransportClose, frameApplicationClose:
		c.handleCloseFrame(now, frameType, fields)
	case frameHandshakeDone:
		c.isConfirmed = true
	}
	return nil
}

func (c *Connection) handleStreamFrame(frameType int64, fields *decoder) error {
	id, offset := fields.readVarint(), int64(0)
	if frameType&streamOffsetBit != 0 {
		offset = fields.readVarint()
	}
	length := int64(len(fields.data))
	if frameType&streamLengthBit != 0 {
		length = fields.readVarint()
	}
	data, isFinal := fields.readBytes(length), frameType&streamFinBit != 0
	if fields.isTruncated {
		return nil
	}
	if isFinal && offset == 0 && c.streams.isNewMessage(id, data) {
		return c.streams.handleWholeMessage(id, data)
	}
	stream, err := c.findStream(id, frameStream)
	if stream == nil {
		return err
	}
	return stream.handleData(offset, data, isFinal)
}

func (c *Connection) handleStreamControlFrame(frameType int64, fields *decoder) error {
	id, value, finalSize := fields.readVarint(), fields.readVarint(), int64(0)
	isReset := frameType == frameResetStream || frameType == frameResetStreamAt
	if isReset {
		finalSize = fields.readVarint()
	}
	// No reader has a use for the start of a stream that was reset, so the reliable part is discarded like the rest.
	if frameType == frameResetStreamAt && fields.readVarint() > finalSize {
		return newTransportError(codeFrameEncoding, "the reliable size of stream %d exceeds its final size %d", id, finalSize)
	}
	if fields.isTruncated {
		return nil
	}
	stream, err := c.findStream(id, frameType)
	switch {
	case stream == nil:
	case isReset:
		if reset := c.codec.DecodeReset(value); reset != nil {
			err = stream.handleReset(reset, finalSize)
		}
	case frameType == frameStopSending:
		if reset := c.codec.DecodeReset(value); reset != nil {
			stream.resetOutput(reset)
		}
	case frameType == frameMaxStreamData:
		stream.output.limit = max(stream.output.limit, value)
		stream.scheduleOutput()
	}
	return err
}
