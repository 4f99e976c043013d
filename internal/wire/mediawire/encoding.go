// Package mediawire encodes the messages and records of package media. Each is the payload of one
// moq-lite-04 FRAME, so the streams that carry them are ordinary groups. docs/wire-media.md specifies it.
//
// An Append function appends a FRAME, with its length. A Parse function decodes the FRAME at the start of a buffer
// and returns its size. Its error is v1.ErrIncomplete or wraps field.ErrMalformed. No result aliases the buffer.
package mediawire

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// MaxMessageBytes limits the payload of a message's FRAME. It holds media.MaxRanges ranges of any size.
	MaxMessageBytes = 64 << 10
	// MaxRecordBytes limits the payload of a record's FRAME.
	MaxRecordBytes = media.MaxObjectBytes + media.MaxExtensionBytes + 64

	// maxDuration bounds every duration, so that sums of several cannot overflow. It is 17 years.
	maxDuration = 1 << 49 * time.Microsecond
)

// finishFrame sets the length of the FRAME that begins at offset with one reserved
// byte. trailingBytes is the part of its payload that the caller sends after buffer.
func finishFrame(buffer []byte, offset, trailingBytes int) []byte {
	length := v1.AppendVarint(make([]byte, 0, 8), uint64(len(buffer)-offset-1+trailingBytes))
	return slices.Replace(buffer, offset, offset+1, length...)
}

// reader reads the fields of one FRAME.
type reader struct{ field.Reader }

// startFrame refuses a FRAME above maxBytes as soon as its length has arrived.
func startFrame(buffer []byte, maxBytes int) (r reader, byteCount int, err error) {
	if length, _, _ := v1.ParseVarint(buffer); length > uint64(maxBytes) {
		return r, 0, fmt.Errorf("%w: frame has %d bytes, the limit is %d", field.ErrMalformed, length, maxBytes)
	}
	byteCount, err = v1.ParseFrame(buffer, &r.Rest)
	return r, byteCount, err
}

// checkEnd returns the first error, or one for bytes after the last field.
func (r *reader) checkEnd() error {
	if len(r.Rest) > 0 {
		r.Fail("the last field is followed by %d bytes", len(r.Rest))
	}
	return r.Err
}

func appendNumbers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// limitNumber is for a value that a client chooses and the core does not validate. A larger one would close the link at the next relay.
func limitNumber(value uint64) uint64 { return min(value, media.MaxNumber) }

func (r *reader) readNumber(name string) uint64 { return r.ReadUnsigned(name, media.MaxNumber) }

func (r *reader) readPriority() uint8 { return uint8(r.ReadUnsigned("priority", math.MaxUint8)) }

// encodeFlags returns a bit set in which flags[0] is the lowest bit.
func encodeFlags(flags ...bool) (bits uint64) {
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return bits
}

func (r *reader) readFlags(flags ...*bool) {
	bits := r.ReadUnsigned("flags", 1<<len(flags)-1)
	for index, flag := range flags {
		*flag = bits>>index&1 == 1
	}
}

func encodeDuration(duration time.Duration) uint64 {
	return uint64(min(max(duration, 0), maxDuration).Microseconds())
}

func (r *reader) readDuration(name string) time.Duration {
	return time.Duration(r.ReadUnsigned(name, encodeDuration(maxDuration))) * time.Microsecond
}

func appendBytes[Data string | []byte](buffer []byte, data Data) []byte {
	return append(appendNumbers(buffer, uint64(len(data))), data...)
}

// readBytes returns a slice of the input.
func (r *reader) readBytes(name string, maxBytes uint64) []byte {
	return r.ReadBytes(name, int(r.ReadUnsigned(name, maxBytes)))
}

func (r *reader) readExtensions() []byte {
	return append([]byte(nil), r.readBytes("size of the extensions", media.MaxExtensionBytes)...)
}

func appendPosition(buffer []byte, position media.Position) []byte {
	if position == media.Infinity {
		return append(buffer, 0)
	}
	return appendNumbers(buffer, position.Group+1, position.Index)
}

// readBound reads the end of a range, which can be media.Infinity, or follow the highest group or index.
func (r *reader) readBound() media.Position {
	group := r.ReadUnsigned("group plus 1", media.MaxNumber+2)
	if group == 0 {
		return media.Infinity
	}
	return media.Position{Group: group - 1, Index: r.ReadUnsigned("index", media.MaxNumber+1)}
}

func (r *reader) readPosition() media.Position {
	position := r.readBound()
	if position == media.Infinity {
		r.Fail("position is infinite, expected that only at the end of a range")
	}
	return position
}
