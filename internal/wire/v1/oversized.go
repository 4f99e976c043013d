package v1

import (
	"bufio"
	"io"
)

const maxVarintBytes = 8

// oversizedFilter is the result of SkipOversizedMessages.
type oversizedFilter struct {
	input          *bufio.Reader
	remainingBytes int // Of the message that is being passed on.
}

// SkipOversizedMessages returns the stream of messages without those above MaxMessageBytes, which
// it discards as they arrive. Another implementation can pass on a client's name of that size, and
// the other names on its announce stream must not suffer. It reads up to bufferBytes ahead.
func SkipOversizedMessages(stream io.Reader, bufferBytes int) io.Reader {
	return &oversizedFilter{input: bufio.NewReaderSize(stream, bufferBytes)}
}

// Read blocks only while it has nothing to return.
func (f *oversizedFilter) Read(buffer []byte) (byteCount int, err error) {
	for err == nil && byteCount < len(buffer) && (byteCount == 0 || f.input.Buffered() >= maxVarintBytes) {
		if f.remainingBytes > 0 {
			var readBytes int
			readBytes, err = f.input.Read(buffer[byteCount:min(len(buffer), byteCount+f.remainingBytes)])
			byteCount, f.remainingBytes = byteCount+readBytes, f.remainingBytes-readBytes
			continue
		}
		prefix, err := f.input.Peek(1)
		if err == nil {
			prefix, err = f.input.Peek(1 << (prefix[0] >> 6))
		}
		if err != nil {
			return byteCount, err
		}
		if bodyBytes, _, _ := ParseVarint(prefix); bodyBytes <= MaxMessageBytes {
			f.remainingBytes = len(prefix) + int(bodyBytes)
		} else if byteCount > 0 {
			break
		} else if _, err := io.CopyN(io.Discard, f.input, int64(len(prefix))+int64(bodyBytes)); err != nil {
			return 0, rejectEOF(err)
		}
	}
	return byteCount, err
}
