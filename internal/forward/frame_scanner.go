package forward

import (
	"errors"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// frameScanner follows the frame boundaries of a group stream.
type frameScanner struct {
	remainingBytes uint64 // Of the current frame's payload.
	frameCount     *atomic.Uint64
	hasFrameEnd    bool // The latest batch completed a frame.
	lastFrameIndex int  // Where in the latest batch its last frame starts, or -1 if none does.
}

// scanBatch checks the frame sizes in batch and rewrites them, in place, in their
// shortest encoding, which makes offsets independent of the route. It does not
// consume an incomplete size.
func (s *frameScanner) scanBatch(batch []byte) (canonical []byte, consumedBytes int, err error) {
	canonical, s.hasFrameEnd, s.lastFrameIndex = batch[:0], false, -1
	for consumedBytes < len(batch) {
		if s.remainingBytes == 0 {
			payloadBytes, prefixBytes, err := v1.ParseVarint(batch[consumedBytes:])
			if errors.Is(err, v1.ErrIncomplete) {
				break
			}
			if payloadBytes > MaxFrameBytes {
				return nil, 0, &transport.Error{Code: transport.CodeFrameTooLarge}
			}
			s.lastFrameIndex = len(canonical)
			canonical = v1.AppendVarint(canonical, payloadBytes)
			consumedBytes += prefixBytes
			s.remainingBytes = payloadBytes
			s.frameCount.Add(1)
		}
		byteCount := min(int(s.remainingBytes), len(batch)-consumedBytes)
		canonical = append(canonical, batch[consumedBytes:consumedBytes+byteCount]...)
		consumedBytes += byteCount
		s.remainingBytes -= uint64(byteCount)
		s.hasFrameEnd = s.hasFrameEnd || s.remainingBytes == 0
	}
	return canonical, consumedBytes, nil
}
