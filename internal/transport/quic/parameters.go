package quic

import (
	"bytes"
	"time"
)

// Transport parameters (RFC 9000, section 18.2).
const (
	parameterOriginalDestinationID = 0x00
	parameterIdleTimeout           = 0x01
	parameterResetToken            = 0x02
	parameterMaxDatagramBytes      = 0x03
	parameterMaxData               = 0x04
	parameterLocalStreamData       = 0x05
	parameterRemoteStreamData      = 0x06
	parameterUniStreamData         = 0x07
	parameterMaxBidiStreams        = 0x08
	parameterMaxUniStreams         = 0x09
	parameterAckDelayExponent      = 0x0a
	parameterMaxAckDelay           = 0x0b
	parameterPreferredAddress      = 0x0d
	parameterConnectionIDLimit     = 0x0e
	parameterInitialSourceID       = 0x0f
	parameterRetrySourceID         = 0x10
	parameterMaxDatagramFrameBytes = 0x20 // RFC 9221.
	// draft-ietf-quic-reliable-stream-reset has had two identifiers.
	parameterResetStreamAt        = 0x1d
	parameterEarlierResetStreamAt = 0x17f7586d2cb571
	// parameterDeferredAckDelay is private, and in milliseconds. If both sides send it, max_ack_delay applies
	// only to packets with a PING frame, and this delay to all others. docs/transport.md explains why.
	parameterDeferredAckDelay = 0x726d6164
	// parameterRoutinePackets is private and empty. Its sender accepts routine packets.
	parameterRoutinePackets = 0x726d7270

	maxVarint      = 1<<62 - 1
	maxStreamLimit = 1 << 60
	// advertisedDatagramBytes keeps the peer's packets within the least IPv6 MTU, so that its
	// path MTU discovery cannot settle on a size that the path later stops carrying.
	advertisedDatagramBytes = 1232
	// maxDatagramFrameBytes allows any DATAGRAM frame that fits a packet (RFC 9221, section 3).
	maxDatagramFrameBytes = 65535
)

// peerParameters are the transport parameters that the peer sent.
type peerParameters struct {
	idleTimeout, maxAckDelay time.Duration
	deferredAckDelay         time.Duration // 0 if the peer does not defer acknowledgements.
	ackDelayExponent         int64
	acceptsRoutinePackets    bool
	maxData                  int64
	maxDatagramFrameBytes    int64 // 0 if the peer takes no DATAGRAM frames.
	hasResetStreamAt         bool
	// The initial windows of streams: bidirectional ones that the peer opens, those that this side opens, and unidirectional ones.
	peerStreamData, ownStreamData, uniStreamData int64
	maxStreams                                   [directionCount]int64
	// Each is nil if it was absent.
	originalDestinationID, initialSourceID, retrySourceID, resetToken []byte
}

var defaultParameters = peerParameters{maxAckDelay: 25 * time.Millisecond, ackDelayExponent: ackDelayExponent}

func (c *Connection) encodeParameters() (output []byte) {
	appendParameter := func(id int64, value []byte) { output = append(appendVarints(output, id, int64(len(value))), value...) }
	limits := c.config.getInitialLimits()
	for _, parameter := range [][2]int64{
		{parameterIdleTimeout, IdleTimeout.Milliseconds()},
		{parameterMaxDatagramBytes, advertisedDatagramBytes},
		{parameterMaxData, limits.ConnectionWindowBytes},
		{parameterLocalStreamData, limits.StreamWindowBytes},
		{parameterRemoteStreamData, limits.StreamWindowBytes},
		{parameterUniStreamData, limits.StreamWindowBytes},
		{parameterMaxBidiStreams, limits.StreamCount},
		{parameterMaxUniStreams, limits.StreamCount},
		{parameterConnectionIDLimit, maxPeerIDCount},
	} {
		appendParameter(parameter[0], appendVarints(nil, parameter[1]))
	}
	if c.config.Clients != nil {
		appendParameter(parameterMaxDatagramFrameBytes, appendVarints(nil, maxDatagramFrameBytes))
		appendParameter(parameterResetStreamAt, nil)
		appendParameter(parameterEarlierResetStreamAt, nil)
	} else {
		appendParameter(parameterDeferredAckDelay, appendVarints(nil, deferredAckDelay.Milliseconds()))
	}
	if c.config.AcceptsRoutinePackets {
		appendParameter(parameterRoutinePackets, nil)
	}
	firstID := c.ids.getLocalID(0)
	appendParameter(parameterInitialSourceID, firstID)
	if !c.isDialer {
		appendParameter(parameterOriginalDestinationID, c.handshake.originalDestinationID)
		appendParameter(parameterResetToken, c.config.ResetKey.deriveToken(firstID))
		if c.handshake.retrySourceID != nil {
			appendParameter(parameterRetrySourceID, c.handshake.retrySourceID)
		}
	}
	return output
}

func parseParameters(encoded []byte, isFromDialer bool) (peerParameters, error) {
	parameters, isSeen := defaultParameters, map[int64]bool{}
	for fields := (decoder{data: bytes.Clone(encoded)}); len(fields.data) > 0; {
		id := fields.readVarint()
		value := fields.readBytes(fields.readVarint())
		isListenerOnly := id == parameterOriginalDestinationID || id == parameterResetToken || id == parameterPreferredAddress || id == parameterRetrySourceID
		if fields.isTruncated || isSeen[id] || isListenerOnly && isFromDialer || !parameters.setParameter(id, value) {
			return parameters, newTransportError(codeTransportParameter, "transport parameter %#x is truncated, repeated or invalid", id)
		}
		isSeen[id] = true
	}
	return parameters, nil
}

// setParameter ignores an unknown id.
func (p *peerParameters) setParameter(id int64, value []byte) (isValid bool) {
	isValid = true
	parseInteger := func(minValue, maxValue int64) int64 {
		fields := decoder{data: value}
		integer := fields.readVarint()
		isValid = !fields.isTruncated && len(fields.data) == 0 && minValue <= integer && integer <= maxValue
		return integer
	}
	const maxDelayMilliseconds = 1<<14 - 1
	switch id {
	case parameterOriginalDestinationID:
		p.originalDestinationID = value
	case parameterInitialSourceID:
		p.initialSourceID = value
	case parameterRetrySourceID:
		p.retrySourceID = value
	case parameterResetToken:
		p.resetToken, isValid = value, len(value) == resetTokenBytes
	case parameterIdleTimeout:
		p.idleTimeout = time.Duration(min(parseInteger(0, maxVarint), IdleTimeout.Milliseconds())) * time.Millisecond
	case parameterMaxDatagramBytes:
		parseInteger(MaxDatagramBytes, maxVarint)
	case parameterConnectionIDLimit:
		parseInteger(localIDCount, maxVarint)
	case parameterMaxData:
		p.maxData = parseInteger(0, maxVarint)
	case parameterLocalStreamData:
		p.peerStreamData = parseInteger(0, maxVarint)
	case parameterRemoteStreamData:
		p.ownStreamData = parseInteger(0, maxVarint)
	case parameterUniStreamData:
		p.uniStreamData = parseInteger(0, maxVarint)
	case parameterMaxBidiStreams:
		p.maxStreams[Bidirectional] = parseInteger(0, maxStreamLimit)
	case parameterMaxUniStreams:
		p.maxStreams[Unidirectional] = parseInteger(0, maxStreamLimit)
	case parameterAckDelayExponent:
		p.ackDelayExponent = parseInteger(0, 20)
	case parameterMaxAckDelay:
		p.maxAckDelay = time.Duration(parseInteger(0, maxDelayMilliseconds)) * time.Millisecond
	case parameterMaxDatagramFrameBytes:
		p.maxDatagramFrameBytes = parseInteger(0, maxVarint)
	case parameterResetStreamAt, parameterEarlierResetStreamAt:
		p.hasResetStreamAt, isValid = true, len(value) == 0
	case parameterRoutinePackets:
		p.acceptsRoutinePackets, isValid = true, len(value) == 0
	case parameterDeferredAckDelay:
		p.deferredAckDelay = time.Duration(parseInteger(1, maxDelayMilliseconds)) * time.Millisecond
	}
	return isValid
}
