package relay

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// memoryStream is a transport.ControlStream whose input the test supplies. It discards its output.
type memoryStream struct {
	transport.ControlStream
	input []byte
	err   error
}

func (s *memoryStream) Receive(buffer []byte, maxBytes int) ([]byte, error) {
	byteCount := min(len(s.input), maxBytes)
	if buffer, s.input = append(buffer, s.input[:byteCount]...), s.input[byteCount:]; len(s.input) > 0 {
		return buffer, nil
	}
	return buffer, s.err
}

func (*memoryStream) QueueOutput([]byte, bool) error { return nil }

// frameReader is an inputHandler of FRAME messages.
type frameReader struct {
	messageReader
	memory   memoryStream
	payloads [][]byte
	endErr   error
}

func newFrameReader() *frameReader {
	f := &frameReader{}
	f.readable.owner, f.readable.runLocked, f.stream, f.handler = &client{loop: &clientLoop{wake: func() {}}}, f.readInputLocked, &f.memory, f
	return f
}

func (f *frameReader) handleBytesLocked(data []byte, _ bool) (consumedBytes int, err error) {
	for {
		var payload []byte
		byteCount, err := v1.ParseFrame(data[consumedBytes:], &payload)
		if errors.Is(err, v1.ErrIncomplete) {
			return consumedBytes, nil
		}
		f.payloads, consumedBytes = append(f.payloads, bytes.Clone(payload)), consumedBytes+byteCount
	}
}

func (f *frameReader) handleEndLocked(err error) { f.endErr = err }

func (f *frameReader) deliverInput(data []byte, err error) *frameReader {
	f.memory.input, f.memory.err = append(f.memory.input, data...), err
	for f.NotifyReadable(); f.hasBacklogLocked(); {
		f.readable.owner.loop.handleEventsLocked(0)
	}
	return f
}

func TestMessageReaderKeepsMessagesAcrossBufferChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var expected [][]byte
	var encoded []byte
	for index := range 2000 {
		payload := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(17)))
		expected, encoded = append(expected, payload), v1.AppendFrame(encoded, payload)
	}
	reader := newFrameReader()
	for len(encoded) > 0 {
		burstBytes := min(1+random.IntN(1<<random.IntN(18)), len(encoded))
		reader.deliverInput(encoded[:burstBytes], nil)
		encoded = encoded[burstBytes:]
	}
	assert.Zero(t, cap(reader.remainder), "an idle stream has no buffer")
	require.ErrorIs(t, reader.deliverInput(nil, io.EOF).endErr, io.EOF)
	assert.Equal(t, expected, reader.payloads)
}

func TestMessageReaderRefusesTruncatedAndOversizedMessages(t *testing.T) {
	err := newFrameReader().deliverInput([]byte{5, 1}, io.EOF).endErr
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	err = newFrameReader().deliverInput(v1.AppendFrame(nil, make([]byte, maxUnconsumedBytes)), io.EOF).endErr
	assert.ErrorIs(t, err, errMessageTooLarge)
}
