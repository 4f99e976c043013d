package moqt

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
)

// MessageType identifies a control message.
type MessageType uint64

// The message types.
const (
	TypeRequestUpdate      MessageType = 0x02
	TypeSubscribe          MessageType = 0x03
	TypeSubscribeOK        MessageType = 0x04
	TypeRequestError       MessageType = 0x05
	TypePublishNamespace   MessageType = 0x06
	TypeRequestOK          MessageType = 0x07
	TypeNamespace          MessageType = 0x08
	TypePublishDone        MessageType = 0x0b
	TypeTrackStatus        MessageType = 0x0d
	TypeNamespaceDone      MessageType = 0x0e
	TypePublishSkipped     MessageType = 0x0f
	TypeGoaway             MessageType = 0x10
	TypeFetch              MessageType = 0x16
	TypeFetchOK            MessageType = 0x18
	TypePublish            MessageType = 0x1d
	typePublishOK          MessageType = 0x1e // It is parsed as TypeRequestOK.
	TypeStateNotify        MessageType = 0x22
	TypeSubscribeNamespace MessageType = 0x50
	TypeSubscribeTracks    MessageType = 0x51
	TypeSetup              MessageType = 0x2f00 // It is also the type of the control stream.
)

const (
	maxReasonBytes = 1024
	maxURIBytes    = 8192
)

// Message is a control message. Its layout in commonLayouts or in its Draft lists the fields that it has.
type Message struct {
	Type       MessageType
	RequestID  uint64
	Namespace  Namespace
	TrackName  string
	TrackAlias uint64
	// Parameters.Filter also has the range of a FETCH of draft 18.
	Parameters Parameters
	Properties Pairs // Those of the track, or the options of a SETUP.

	Code          uint64
	RetryInterval uint64 // 1 plus the milliseconds until a retry, or 0 for none.
	StreamCount   uint64
	Reason        string
	URI           string
	Timeout       uint64 // In milliseconds.

	End          Location // Inclusive.
	IsEndOfTrack bool
	// IsJoining marks a FETCH that has JoinedRequestID in place of a track.
	IsJoining       bool
	JoinedRequestID uint64
}

type messageField uint8

const (
	fieldRequestID messageField = iota
	fieldOptionalRequestID
	fieldNamespace
	fieldTrackName
	fieldTrackAlias
	fieldParameters
	fieldProperties
	fieldCode
	fieldRetryInterval
	fieldStreamCount
	fieldReason
	fieldRedirect // It is read and discarded.
	fieldURI
	fieldTimeout
	fieldFetchRange
	fieldEndOfTrack
	fieldInclusiveEnd
	fieldExclusiveEnd
)

var commonLayouts = map[MessageType][]messageField{
	TypeSetup:              {fieldProperties},
	TypeRequestOK:          {fieldParameters, fieldProperties},
	TypeRequestError:       {fieldCode, fieldRetryInterval, fieldReason, fieldRedirect},
	TypeRequestUpdate:      {fieldRequestID, fieldParameters},
	TypeSubscribe:          {fieldRequestID, fieldNamespace, fieldTrackName, fieldParameters},
	TypeTrackStatus:        {fieldRequestID, fieldNamespace, fieldTrackName, fieldParameters},
	TypeSubscribeOK:        {fieldTrackAlias, fieldParameters, fieldProperties},
	TypePublish:            {fieldRequestID, fieldNamespace, fieldTrackName, fieldTrackAlias, fieldParameters, fieldProperties},
	TypePublishDone:        {fieldCode, fieldStreamCount, fieldReason},
	TypePublishNamespace:   {fieldRequestID, fieldNamespace, fieldParameters},
	TypeSubscribeNamespace: {fieldRequestID, fieldNamespace, fieldParameters},
	TypeSubscribeTracks:    {fieldRequestID, fieldNamespace, fieldParameters},
	TypeNamespace:          {fieldNamespace},
	TypeNamespaceDone:      {fieldNamespace},
	TypePublishSkipped:     {fieldNamespace, fieldTrackName},
}

// getNumber returns the address of a field that is a plain integer, or nil.
func (m *Message) getNumber(name messageField) *uint64 {
	switch name {
	case fieldRequestID, fieldOptionalRequestID:
		return &m.RequestID
	case fieldTrackAlias:
		return &m.TrackAlias
	case fieldCode:
		return &m.Code
	case fieldRetryInterval:
		return &m.RetryInterval
	case fieldStreamCount:
		return &m.StreamCount
	case fieldTimeout:
		return &m.Timeout
	}
	return nil
}

// ParseMessage decodes the message at the start of data.
func (d *Draft) ParseMessage(data []byte) (m Message, byteCount int, err error) {
	frame := reader{rest: data}
	m.Type = MessageType(frame.readVarint())
	layout, isKnown := d.layouts[m.Type]
	if !isKnown {
		frame.fail("message type %#x is unknown in %s", uint64(m.Type), d.Protocol)
	}
	r := reader{rest: frame.readBytes(uint64(frame.readByte())<<8 | uint64(frame.readByte())), isWhole: true}
	if byteCount, err = frame.getResult(data); err != nil {
		return Message{}, 0, err
	}
	for _, name := range layout {
		r.readField(d, &m, name)
	}
	if nameBytes := m.Namespace.countBytes() + len(m.TrackName); nameBytes > MaxFullNameBytes {
		r.fail("full track name has %d bytes, the limit is %d", nameBytes, MaxFullNameBytes)
	}
	if err := r.checkEnd(); err != nil {
		return Message{}, 0, fmt.Errorf("message type %#x: %w", uint64(m.Type), err)
	}
	if m.Type == typePublishOK {
		m.Type = TypeRequestOK
	}
	return m, byteCount, nil
}

func (r *reader) readField(draft *Draft, m *Message, name messageField) {
	switch name {
	case fieldNamespace:
		m.Namespace = r.readNamespace()
	case fieldTrackName:
		m.TrackName = string(r.readPrefixed("track name", MaxFullNameBytes))
	case fieldParameters:
		fetchRange := m.Parameters.Filter
		if r.readParameters(draft, &m.Parameters, false); fetchRange != nil && m.Parameters.Filter != fetchRange {
			r.fail("FETCH has a filter beside its range")
		}
	case fieldProperties:
		m.Properties, r.rest = r.checkPairs(r.rest), nil
	case fieldReason:
		m.Reason = string(r.readPrefixed("reason", maxReasonBytes))
	case fieldRedirect:
		if m.Code == ErrorRedirect {
			r.rest = nil
		}
	case fieldURI:
		m.URI = string(r.readPrefixed("URI", maxURIBytes))
	case fieldFetchRange:
		r.readFetchRange(m)
	case fieldEndOfTrack:
		m.IsEndOfTrack = r.readByte() != 0
	case fieldInclusiveEnd, fieldExclusiveEnd:
		m.End = r.readLocation()
		m.End.Object -= selectFlag(name == fieldExclusiveEnd, 1)
	default:
		if name != fieldOptionalRequestID || len(r.rest) > 0 {
			*m.getNumber(name) = r.readVarint()
		}
	}
}

// AppendMessage shortens a reason that exceeds its limit. The other fields must be within theirs.
func (d *Draft) AppendMessage(buffer []byte, m Message) []byte {
	buffer = append(AppendVarint(buffer, uint64(m.Type)), 0, 0)
	bodyOffset := len(buffer)
	for _, name := range d.layouts[m.Type] {
		buffer = d.appendField(buffer, &m, name)
	}
	return finishMessage(buffer, bodyOffset)
}

func (d *Draft) appendField(buffer []byte, m *Message, name messageField) []byte {
	switch name {
	case fieldNamespace:
		return appendNamespace(buffer, m.Namespace)
	case fieldTrackName:
		return appendPrefixed(buffer, m.TrackName)
	case fieldParameters:
		return d.appendParameters(buffer, &m.Parameters)
	case fieldProperties:
		return append(buffer, m.Properties...)
	case fieldReason:
		if len(m.Reason) > maxReasonBytes {
			m.Reason = strings.ToValidUTF8(m.Reason[:maxReasonBytes], "")
		}
		return appendPrefixed(buffer, m.Reason)
	case fieldRedirect:
		return buffer
	case fieldURI:
		return appendPrefixed(buffer, m.URI)
	case fieldFetchRange:
		return appendFetchRange(buffer, m)
	case fieldEndOfTrack:
		return append(buffer, byte(selectFlag(m.IsEndOfTrack, 1)))
	case fieldInclusiveEnd, fieldExclusiveEnd:
		return appendVarints(buffer, m.End.Group, m.End.Object+selectFlag(name == fieldExclusiveEnd, 1))
	}
	return AppendVarint(buffer, *m.getNumber(name))
}

func finishMessage(buffer []byte, bodyOffset int) []byte {
	binary.BigEndian.PutUint16(buffer[bodyOffset-2:], uint16(len(buffer)-bodyOffset))
	return buffer
}

// ReadVarint reads exactly one integer.
func ReadVarint(stream io.Reader) (uint64, error) {
	var encoded [9]byte
	_, err := io.ReadFull(stream, encoded[:1])
	if err == nil {
		err = readRest(stream, encoded[1:CountVarintBytes(encoded[0])])
	}
	value, _ := ParseVarint(encoded[:])
	return value, err
}

// ReadMessage reads exactly the rest of a message whose type has been read.
func (d *Draft) ReadMessage(stream io.Reader, messageType MessageType) (Message, error) {
	data := append(AppendVarint(nil, uint64(messageType)), 0, 0)
	headerBytes := len(data)
	err := readRest(stream, data[headerBytes-2:])
	if err == nil {
		data = append(data, make([]byte, binary.BigEndian.Uint16(data[headerBytes-2:]))...)
		err = readRest(stream, data[headerBytes:])
	}
	if err != nil {
		return Message{}, err
	}
	m, _, err := d.ParseMessage(data)
	return m, err
}

func readRest(stream io.Reader, buffer []byte) error {
	_, err := io.ReadFull(stream, buffer)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
