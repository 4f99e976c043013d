package qmux

import (
	"errors"
	"fmt"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/relaymesh/relaymesh/internal/transport"
)

type frameType uint64

const (
	typePadding            frameType = 0x00
	typeResetStream        frameType = 0x04
	typeStopSending        frameType = 0x05
	typeStream             frameType = 0x08 // The low three bits are flags.
	typeMaxData            frameType = 0x10
	typeMaxStreamData      frameType = 0x11
	typeMaxStreamsBidi     frameType = 0x12
	typeMaxStreamsUni      frameType = 0x13
	typeDataBlocked        frameType = 0x14
	typeStreamDataBlocked  frameType = 0x15
	typeStreamsBlockedBidi frameType = 0x16
	typeStreamsBlockedUni  frameType = 0x17
	typeTransportClose     frameType = 0x1c
	typeApplicationClose   frameType = 0x1d
	typePingRequest        frameType = 0x348c67529ef8c7bd
	typePingResponse       frameType = 0x348c67529ef8c7be
	typeParameters         frameType = 0x3f5153300d0a0d0a

	flagFin    frameType = 0x01
	flagLength frameType = 0x02
	flagOffset frameType = 0x04
)

// maxStreamHeaderBytes is the type, stream ID, offset and length of a STREAM frame that fits a message.
const maxStreamHeaderBytes = 1 + 8 + 8 + 2

var errTruncatedFrame = errors.New("truncated frame")

// frame is any QMux frame. getLayout states which fields a type has.
type frame struct {
	frameType frameType
	streamID  uint64
	code      uint64
	// value is the offset, final size, limit, ping sequence number, or the
	// offending frame type of a transport close.
	value uint64
	data  []byte // Stream data, close reason or encoded parameters.
	isFin bool
}

// getError returns the error of a reset or close frame. A code beyond 32 bits
// saturates, so that it is not taken for a known one.
func (f frame) getError() *transport.Error {
	isSession := f.frameType == typeApplicationClose || f.frameType == typeTransportClose
	return &transport.Error{Code: transport.ConvertErrorCode(f.code), Reason: string(f.data), IsSession: isSession, IsRemote: true}
}

// layout lists the fields that follow a frame's type, in wire order.
type layout struct{ hasStreamID, hasCode, hasValue, hasData bool }

func getLayout(wireType frameType) (result layout, isKnown bool) {
	if wireType&^7 == typeStream {
		return layout{hasStreamID: true, hasValue: wireType&flagOffset != 0, hasData: true}, true
	}
	switch wireType {
	case typePadding:
		return layout{}, true
	case typeResetStream:
		return layout{hasStreamID: true, hasCode: true, hasValue: true}, true
	case typeStopSending:
		return layout{hasStreamID: true, hasCode: true}, true
	case typeMaxStreamData, typeStreamDataBlocked:
		return layout{hasStreamID: true, hasValue: true}, true
	case typeMaxData, typeMaxStreamsBidi, typeMaxStreamsUni, typeDataBlocked, typeStreamsBlockedBidi,
		typeStreamsBlockedUni, typePingRequest, typePingResponse:
		return layout{hasValue: true}, true
	case typeTransportClose:
		return layout{hasCode: true, hasValue: true, hasData: true}, true
	case typeApplicationClose:
		return layout{hasCode: true, hasData: true}, true
	case typeParameters:
		return layout{hasData: true}, true
	}
	return layout{}, false
}

// decoder consumes input. After a truncation it returns zero values.
type decoder struct {
	input       []byte
	isTruncated bool
}

func (d *decoder) readVarint() uint64 {
	value, byteCount, err := quicvarint.Parse(d.input)
	if err != nil {
		d.input, d.isTruncated = nil, true
		return 0
	}
	d.input = d.input[byteCount:]
	return value
}

func (d *decoder) readBytes(byteCount uint64) []byte {
	if byteCount > uint64(len(d.input)) {
		d.input, d.isTruncated = nil, true
		return nil
	}
	data := d.input[:byteCount]
	d.input = d.input[byteCount:]
	return data
}

// parseFrame returns the first frame of input, whose data aliases input, and the bytes after it.
func parseFrame(input []byte) (frame, []byte, error) {
	reader := decoder{input: input}
	wireType := frameType(reader.readVarint())
	fields, isKnown := getLayout(wireType)
	if !isKnown {
		return frame{}, nil, fmt.Errorf("unknown frame type %#x", uint64(wireType))
	}
	result := frame{frameType: wireType}
	if wireType&^7 == typeStream {
		result = frame{frameType: typeStream, isFin: wireType&flagFin != 0}
	}
	if fields.hasStreamID {
		result.streamID = reader.readVarint()
	}
	if fields.hasCode {
		result.code = reader.readVarint()
	}
	if fields.hasValue {
		result.value = reader.readVarint()
	}
	if result.frameType == typeStream && wireType&flagLength == 0 {
		result.data = reader.readBytes(uint64(len(reader.input)))
	} else if fields.hasData {
		result.data = reader.readBytes(reader.readVarint())
	}
	if reader.isTruncated {
		return frame{}, nil, errTruncatedFrame
	}
	return result, reader.input, nil
}

func appendFrame(buffer []byte, outgoing frame) []byte {
	wireType := outgoing.frameType
	if wireType == typeStream {
		wireType |= flagOffset | flagLength
		if outgoing.isFin {
			wireType |= flagFin
		}
	}
	fields, _ := getLayout(wireType)
	buffer = quicvarint.Append(buffer, uint64(wireType))
	if fields.hasStreamID {
		buffer = quicvarint.Append(buffer, outgoing.streamID)
	}
	if fields.hasCode {
		buffer = quicvarint.Append(buffer, outgoing.code)
	}
	if fields.hasValue {
		buffer = quicvarint.Append(buffer, outgoing.value)
	}
	if fields.hasData {
		buffer = append(quicvarint.Append(buffer, uint64(len(outgoing.data))), outgoing.data...)
	}
	return buffer
}

// parameters are the transport parameters that need action. The default record size is the minimum.
type parameters struct {
	maxData                 uint64
	maxStreamDataBidiLocal  uint64
	maxStreamDataBidiRemote uint64
	maxStreamDataUni        uint64
	maxStreamsBidi          uint64
	maxStreamsUni           uint64
	// idleTimeoutMilliseconds is 0 for none. It is only received.
	idleTimeoutMilliseconds uint64
}

const (
	idleTimeoutParameterID = 0x01
	firstParameterID       = 0x04
)

// listFields returns the fields that grant credit, in the order of their IDs, from firstParameterID.
func (p *parameters) listFields() []*uint64 {
	return []*uint64{&p.maxData, &p.maxStreamDataBidiLocal, &p.maxStreamDataBidiRemote, &p.maxStreamDataUni, &p.maxStreamsBidi, &p.maxStreamsUni}
}

func parseParameters(input []byte) (parameters, error) {
	var result parameters
	fields := result.listFields()
	for reader := (decoder{input: input}); len(reader.input) > 0; {
		parameterID := reader.readVarint()
		value := decoder{input: reader.readBytes(reader.readVarint())}
		if index := parameterID - firstParameterID; index < uint64(len(fields)) {
			*fields[index] = value.readVarint()
		} else if parameterID == idleTimeoutParameterID {
			result.idleTimeoutMilliseconds = value.readVarint()
		}
		if reader.isTruncated || value.isTruncated {
			return parameters{}, fmt.Errorf("truncated transport parameter %#x", parameterID)
		}
	}
	return result, nil
}

func encodeParameters(values parameters) []byte {
	var buffer []byte
	for index, field := range values.listFields() {
		buffer = append(buffer, byte(firstParameterID+index), byte(quicvarint.Len(*field)))
		buffer = quicvarint.Append(buffer, *field)
	}
	return buffer
}
