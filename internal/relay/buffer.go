package relay

import (
	"errors"
	"io"
	"runtime"
	"sync"
)

const (
	// maxChunkBytes limits the announce bytes that a writer takes from the core at once.
	maxChunkBytes = 64 << 10
	// largeBufferBytes holds the largest message, or a chunk and the message that completes it.
	largeBufferBytes = maxChunkBytes + 8<<10
)

type largeBuffer [largeBufferBytes]byte

// largeBuffers are held only while data flows, so that idle sessions share none.
var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

var errMessageTooLarge = errors.New("message exceeds the read buffer")

// readMessages passes the bytes of stream to handle, which returns how many it
// has consumed, until either fails. It waits for input with a buffer of
// idleClientBytes, and uses a pooled one while more than that is readable.
func readMessages(stream io.Reader, handle func(data []byte) (int, error)) error {
	idleBuffer := make([]byte, idleClientBytes)
	var pooled *largeBuffer
	buffer, length := idleBuffer, 0
	for {
		byteCount, readErr := stream.Read(buffer[length:])
		length += byteCount
		wasFilled := length == len(buffer)
		consumedBytes := 0
		if byteCount > 0 {
			var err error
			if consumedBytes, err = handle(buffer[:length]); err != nil {
				return err
			}
		}
		remainder := buffer[consumedBytes:length]
		switch {
		case errors.Is(readErr, io.EOF) && len(remainder) > 0:
			return io.ErrUnexpectedEOF
		case readErr != nil:
			return readErr
		case len(remainder) == largeBufferBytes:
			return errMessageTooLarge
		case pooled == nil && wasFilled:
			pooled = largeBuffers.Get().(*largeBuffer)
			buffer = pooled[:]
		case !wasFilled && len(remainder) < len(idleBuffer):
			buffer = idleBuffer
		}
		length = copy(buffer, remainder)
		if pooled != nil && len(buffer) != largeBufferBytes {
			largeBuffers.Put(pooled)
			pooled = nil
		}
		if wasFilled && pooled != nil {
			runtime.Gosched() // A backlog must not keep acknowledgements and proofs waiting.
		}
	}
}
