// Package v1 encodes and decodes moq-lite-04, which is protocol version 1
// between relays, and the messages in which moq-lite-05, 06 and 07 differ. See Version.
//
// Each Append function appends one message, with its length prefix, to a
// buffer. Integers must not exceed MaxVarint. Each Parse function decodes the
// message at the start of a buffer and returns its size in bytes. Its error is
// ErrIncomplete, or wraps ErrMalformed or ErrNameLimit.
package v1

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/quic-go/quic-go/quicvarint"
)

// Stream types. The opener of a stream writes its type as a varint.
const (
	StreamGroup     = 0 // Unidirectional; the others are bidirectional.
	StreamAnnounce  = 1
	StreamSubscribe = 2
	StreamFetch     = 3
	StreamProbe     = 4
	StreamGoaway    = 5
)

// Limits.
const (
	MaxNameBytes    = 1024              // Of a broadcast path or a track name.
	MaxPathSegments = 32                // Of a broadcast path.
	MaxHopCount     = 32                // IDs in one hop list.
	MaxMessageBytes = 64 << 10          // Of the body of any message other than FRAME.
	MaxVarint       = 1<<62 - 1         // The largest integer that can be encoded.
	MaxPortableID   = uint64(1<<53 - 1) // The largest hop ID that every implementation accepts.
)

// GenerationStride is the step between the IDs of successive publications of one foreign publisher.
// It is a prime, so that hop IDs which an operator has chosen are no generations of each other.
const GenerationStride = 16_777_259

var (
	// ErrIncomplete means that the buffer ends before the message. It is never wrapped.
	ErrIncomplete = errors.New("incomplete message")
	// ErrMalformed means that the message violates the protocol.
	ErrMalformed = errors.New("malformed message")
	// ErrNameLimit means that a name exceeds MaxNameBytes or MaxPathSegments. The
	// message is otherwise valid and its byte count is returned, so it can be skipped.
	ErrNameLimit = errors.New("name exceeds limit")
)

// AppendVarint appends value as a QUIC variable-length integer.
func AppendVarint(buffer []byte, value uint64) []byte {
	if value < minTwoByteVarint {
		return append(buffer, byte(value))
	}
	return quicvarint.Append(buffer, value)
}

// ParseVarint decodes a QUIC variable-length integer. Its only error is ErrIncomplete.
func ParseVarint(buffer []byte) (value uint64, byteCount int, err error) {
	value, byteCount, err = quicvarint.Parse(buffer)
	if err != nil {
		return 0, 0, ErrIncomplete
	}
	return value, byteCount, nil
}

func appendString[Text string | []byte](buffer []byte, text Text) []byte {
	return append(AppendVarint(buffer, uint64(len(text))), text...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// beginMessage reserves one byte for the length prefix. It returns the offset
// of the body, which the caller appends and then passes to finishMessage.
func beginMessage(buffer []byte) (extended []byte, bodyOffset int) {
	return append(buffer, 0), len(buffer) + 1
}

// finishMessage writes the length prefix, and moves the body if the prefix needs more than one byte.
func finishMessage(buffer []byte, bodyOffset int) []byte {
	bodyBytes := len(buffer) - bodyOffset
	if extraBytes := quicvarint.Len(uint64(bodyBytes)) - 1; extraBytes > 0 {
		buffer = append(buffer, make([]byte, extraBytes)...)
		copy(buffer[bodyOffset+extraBytes:], buffer[bodyOffset:])
	}
	AppendVarint(buffer[:bodyOffset-1], uint64(bodyBytes))
	return buffer
}

// decoder reads the fields of one message. After an error its methods return zero values.
type decoder struct {
	version   Version // It selects the encoding of integers.
	body      []byte
	offset    int
	byteCount int   // Of the whole message.
	err       error // The first ErrIncomplete or ErrMalformed.
	limitErr  error // An ErrNameLimit, which does not stop decoding.
}

// startMessage selects the message at the start of buffer.
func (d *decoder) startMessage(buffer []byte) {
	bodyBytes, prefixBytes, err := d.version.ParseVarint(buffer)
	switch {
	case err != nil:
		d.err = err
	case bodyBytes > MaxMessageBytes:
		d.err = newMessageSizeError(bodyBytes)
	case int(bodyBytes) > len(buffer)-prefixBytes:
		d.err = ErrIncomplete
	default:
		d.byteCount = prefixBytes + int(bodyBytes)
		d.body = buffer[prefixBytes:d.byteCount]
	}
}

func newMessageSizeError(bodyBytes uint64) error {
	return fmt.Errorf("%w: length %d exceeds %d bytes", ErrMalformed, bodyBytes, MaxMessageBytes)
}

func (d *decoder) setMalformed(field, problem string) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s %s", ErrMalformed, field, problem)
	}
	d.offset = len(d.body)
}

const problemTruncated = "extends past the end of the message"

func (d *decoder) readByte(field string) byte {
	if d.offset >= len(d.body) {
		d.setMalformed(field, problemTruncated)
		return 0
	}
	d.offset++
	return d.body[d.offset-1]
}

func (d *decoder) readBool(field string) bool {
	value := d.readByte(field)
	if value > 1 {
		d.setMalformed(field, fmt.Sprintf("is %d, expected 0 or 1", value))
	}
	return value == 1
}

func (d *decoder) readVarint(field string) uint64 {
	value, byteCount, err := d.version.ParseVarint(d.body[d.offset:])
	if err != nil {
		d.setMalformed(field, problemTruncated)
		return 0
	}
	d.offset += byteCount
	return value
}

func (d *decoder) readBytes(field string) []byte {
	byteCount := d.readVarint(field)
	if byteCount > uint64(len(d.body)-d.offset) {
		d.setMalformed(field, problemTruncated)
		return nil
	}
	start := d.offset
	d.offset += int(byteCount)
	return d.body[start:d.offset:d.offset]
}

func (d *decoder) readString(field string) string {
	text := d.readBytes(field)
	if !utf8.Valid(text) {
		d.setMalformed(field, "is not valid UTF-8")
	}
	return string(text)
}

func (d *decoder) readTrackName() string {
	name := d.readString("track")
	if len(name) > MaxNameBytes {
		d.limitErr = CheckTrackName(name)
	}
	return name
}

// readPath returns a normalized path, which aliases the message if that is
// already normal and *scratch otherwise.
func (d *decoder) readPath(field string, scratch *[]byte) []byte {
	path := d.readBytes(field)
	if !isNormalASCIIPath(path) {
		if !utf8.Valid(path) {
			d.setMalformed(field, "is not valid UTF-8")
		}
		if !isNormalPath(path) {
			*scratch = appendNormalPath((*scratch)[:0], path)
			path = *scratch
		}
	}
	if err := CheckPathLimits(path); err != nil {
		d.limitErr = err
	}
	return path
}

func (d *decoder) readPathString(field string) string {
	var scratch []byte
	return string(d.readPath(field, &scratch))
}

// getResult returns the result of a Parse function.
func (d *decoder) getResult() (byteCount int, err error) {
	if d.offset < len(d.body) {
		d.setMalformed("last field", fmt.Sprintf("is followed by %d bytes", len(d.body)-d.offset))
	}
	if d.err != nil {
		return 0, d.err
	}
	return d.byteCount, d.limitErr
}
