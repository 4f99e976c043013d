package v1

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// Lite07 has the varints of MoQT, which reach 2^64-1. Both encodings agree below 64, and so on all stream types.

// Stream types of Lite07. It has no StreamAnnounce and no StreamFetch.
const (
	StreamAnnounce07 = 3 // Unidirectional.
	StreamAuth       = 7
	StreamTracks     = 8
	StreamDatagrams  = 9
)

// Unlimited is an absent age.
const Unlimited = math.MaxUint64

// AppendVarint appends value in the encoding of v.
func (v Version) AppendVarint(buffer []byte, value uint64) []byte {
	if v == Lite07 {
		return moqt.AppendVarint(buffer, value)
	}
	return AppendVarint(buffer, value)
}

// ParseVarint is the inverse of AppendVarint. Its only error is ErrIncomplete.
func (v Version) ParseVarint(buffer []byte) (value uint64, byteCount int, err error) {
	if v != Lite07 {
		return ParseVarint(buffer)
	}
	if value, byteCount = moqt.ParseVarint(buffer); byteCount == 0 {
		return 0, 0, ErrIncomplete
	}
	return value, byteCount, nil
}

// ReadVersionMessage is ReadMessage for a stream of any version.
func ReadVersionMessage[Message any](v Version, stream io.Reader, parse func([]byte, *Message) (int, error)) (message Message, err error) {
	if v != Lite07 {
		return ReadMessage(stream, parse)
	}
	bodyBytes, err := moqt.ReadVarint(stream)
	if err != nil {
		return message, err
	} else if bodyBytes > MaxMessageBytes {
		return message, newMessageSizeError(bodyBytes)
	}
	prefix := v.AppendVarint(nil, bodyBytes)
	encoded := slices.Concat(prefix, make([]byte, bodyBytes))
	if err = readRemainder(stream, encoded[len(prefix):]); err == nil {
		_, err = parse(encoded, &message)
	}
	return message, err
}

func (v Version) appendIntegerMessage(buffer []byte, values ...uint64) []byte {
	if v != Lite07 {
		return appendIntegerMessage(buffer, values...)
	}
	return finishMessage07(appendVarints07(buffer, values...), len(buffer))
}

func appendVarints07(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = moqt.AppendVarint(buffer, value)
	}
	return buffer
}

func appendString07(buffer []byte, text string) []byte {
	return append(moqt.AppendVarint(buffer, uint64(len(text))), text...)
}

// finishMessage07 inserts the length of the body that begins at bodyOffset.
func finishMessage07(buffer []byte, bodyOffset int) []byte {
	var scratch [9]byte
	prefix := moqt.AppendVarint(scratch[:0], uint64(len(buffer)-bodyOffset))
	buffer = append(buffer, prefix...)
	copy(buffer[bodyOffset+len(prefix):], buffer[bodyOffset:])
	copy(buffer[bodyOffset:], prefix)
	return buffer
}

// readNumber reads a group number, an index or a timestamp, which must fit the other versions.
func (d *decoder) readNumber(field string) uint64 {
	value := d.readVarint(field)
	if value > MaxVarint {
		d.setMalformed(field, fmt.Sprintf("is %d, the limit is %d", value, uint64(MaxVarint)))
		return 0
	}
	return value
}

// readOptional returns Unlimited for an absent value. Its inverse is the addition of 1.
func (d *decoder) readOptional(field string) uint64 { return d.readVarint(field) - 1 }

// readList reads a count and that many items, each of which has at least one byte.
func readList[Item any](d *decoder, field string, readItem func() Item) (items []Item) {
	for count := d.readVarint(field); count > 0 && d.err == nil; count-- {
		items = append(items, readItem())
	}
	return items
}

func appendSetup07(buffer []byte, message Setup) []byte {
	bodyOffset := len(buffer)
	buffer = Lite07.appendIntegerMessage(append(buffer, 1, parameterProbe), message.ProbeLevel)
	for index, value := range []string{message.Target, message.Token} {
		if value != "" {
			buffer[bodyOffset]++
			buffer = appendString07(append(buffer, []byte{parameterPath, parameterToken}[index]), value)
		}
	}
	return finishMessage07(buffer, bodyOffset)
}

// AppendAuth appends an AUTH, without the stream type. An empty token stands for the credentials of the connection.
func AppendAuth(buffer []byte, token string) []byte {
	return finishMessage07(appendString07(buffer, token), len(buffer))
}

// ParseAuth decodes an AUTH.
func ParseAuth(buffer []byte, token *string) (byteCount int, err error) {
	d := decoder{version: Lite07}
	d.startMessage(buffer)
	*token = string(d.readBytes("token"))
	return d.getResult()
}

// AppendAuthOK appends an AUTH_OK. lifetimeMilliseconds is 0 for a grant without expiry.
func AppendAuthOK(buffer []byte, put, get []string, lifetimeMilliseconds uint64) []byte {
	buffer = append(buffer, 0)
	bodyOffset := len(buffer)
	for _, prefixes := range [][]string{put, get} {
		buffer = appendVarints07(buffer, uint64(len(prefixes)))
		for _, prefix := range prefixes {
			buffer = appendString07(buffer, prefix)
		}
	}
	return finishMessage07(appendVarints07(buffer, lifetimeMilliseconds), bodyOffset)
}

// AppendAuthError appends an AUTH_ERROR with a session error code.
func AppendAuthError(buffer []byte, code uint64, reason string) []byte {
	return finishMessage07(appendString07(appendVarints07(append(buffer, 1), code), reason), len(buffer)+1)
}
