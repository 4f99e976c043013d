package moqt

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// The errors of all parsers.
var (
	ErrIncomplete = field.ErrIncomplete
	ErrMalformed  = field.ErrMalformed
)

// maxValueBytes limits the body of a message and the value of a key-value pair.
const maxValueBytes = math.MaxUint16

// AppendVarint appends the shortest encoding. Its first byte has one leading 1 bit for each further byte.
func AppendVarint(buffer []byte, value uint64) []byte {
	if value < 0x80 {
		return append(buffer, byte(value))
	}
	extraBytes := min((bits.Len64(value)-1)/7, 8)
	var encoded [9]byte
	binary.BigEndian.PutUint64(encoded[1:], value)
	encoded[8-extraBytes] |= ^byte(0xff >> extraBytes)
	return append(buffer, encoded[8-extraBytes:]...)
}

// CountVarintBytes returns the size of the integer that begins with firstByte.
func CountVarintBytes(firstByte byte) int { return bits.LeadingZeros8(^firstByte) + 1 }

// ParseVarint returns a byteCount of 0 if data is incomplete.
func ParseVarint(data []byte) (value uint64, byteCount int) {
	if len(data) == 0 || len(data) < CountVarintBytes(data[0]) {
		return 0, 0
	}
	byteCount = CountVarintBytes(data[0])
	value = uint64(data[0] & (0xff >> byteCount))
	for _, next := range data[1:byteCount] {
		value = value<<8 | uint64(next)
	}
	return value, byteCount
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = AppendVarint(buffer, value)
	}
	return buffer
}

func appendPrefixed[Bytes string | []byte](buffer []byte, value Bytes) []byte {
	return append(AppendVarint(buffer, uint64(len(value))), value...)
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func extendTable[Key comparable, Value any](base, added map[Key]Value) map[Key]Value {
	maps.Copy(added, base)
	return added
}

// reader returns zeros after its first error.
type reader struct {
	rest []byte
	err  error
	// isWhole means that no more bytes can arrive, so that a truncated field is malformed.
	isWhole bool
}

func (r *reader) adoptError(err error) {
	if r.err == nil && err != nil {
		r.rest, r.err = nil, err
	}
}

func (r *reader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.adoptError(fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...)))
	}
}

func (r *reader) failTruncated() {
	if r.isWhole {
		r.fail("a field exceeds the length of its message")
	}
	r.adoptError(ErrIncomplete)
}

func (r *reader) checkEnd() error {
	if len(r.rest) > 0 {
		r.fail("%d bytes follow the last field", len(r.rest))
	}
	return r.err
}

// getResult is the result of a parser that began with data.
func (r *reader) getResult(data []byte) (byteCount int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	return len(data) - len(r.rest), nil
}

func (r *reader) readVarint() uint64 {
	value, byteCount := ParseVarint(r.rest)
	if r.rest = r.rest[byteCount:]; byteCount == 0 {
		r.failTruncated()
	}
	return value
}

func (r *reader) readBounded(name string, limit uint64) uint64 {
	value := r.readVarint()
	if value > limit {
		r.fail("%s is %d, the limit is %d", name, value, limit)
		return 0
	}
	return value
}

// readSum adds a delta to base.
func (r *reader) readSum(name string, base uint64) uint64 {
	return base + r.readBounded(name, math.MaxUint64-base)
}

func (r *reader) readBytes(byteCount uint64) []byte {
	if byteCount > uint64(len(r.rest)) {
		r.failTruncated()
		return nil
	}
	value := r.rest[:byteCount:byteCount]
	r.rest = r.rest[byteCount:]
	return value
}

func (r *reader) readByte() uint8 {
	if value := r.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (r *reader) readPrefixed(name string, maxBytes uint64) []byte {
	byteCount := r.readVarint()
	if byteCount > maxBytes {
		r.fail("%s has %d bytes, the limit is %d", name, byteCount, maxBytes)
	}
	return r.readBytes(byteCount)
}
