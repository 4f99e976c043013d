package relay

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// burstReader makes its content readable in bursts of random sizes.
type burstReader struct {
	content    *bytes.Reader
	random     *rand.Rand
	burstBytes int
	// waitingBufferBytes has the size of each buffer that was waiting when a burst began.
	waitingBufferBytes []int
}

func (r *burstReader) Read(buffer []byte) (int, error) {
	if r.burstBytes == 0 {
		r.burstBytes = 1 + r.random.IntN(1<<r.random.IntN(18))
		r.waitingBufferBytes = append(r.waitingBufferBytes, len(buffer))
	}
	byteCount, err := r.content.Read(buffer[:min(len(buffer), r.burstBytes)])
	r.burstBytes -= byteCount
	return byteCount, err
}

func readFrames(stream io.Reader) (payloads [][]byte, err error) {
	err = readMessages(stream, func(data []byte) (consumedBytes int, err error) {
		for {
			var payload []byte
			byteCount, err := v1.ParseFrame(data[consumedBytes:], &payload)
			if errors.Is(err, v1.ErrIncomplete) {
				return consumedBytes, nil
			}
			payloads, consumedBytes = append(payloads, bytes.Clone(payload)), consumedBytes+byteCount
		}
	})
	return payloads, err
}

func TestReadMessagesKeepsMessagesAcrossBufferChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var expected [][]byte
	var encoded []byte
	for index := range 2000 {
		payload := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(17)))
		expected, encoded = append(expected, payload), v1.AppendFrame(encoded, payload)
	}
	actual, err := readFrames(&burstReader{content: bytes.NewReader(encoded), random: random})
	require.ErrorIs(t, err, io.EOF)
	assert.Equal(t, expected, actual)
}

func TestReadMessagesWaitsWithSmallBuffer(t *testing.T) {
	reader := &burstReader{content: bytes.NewReader(bytes.Repeat(v1.AppendFrame(nil, []byte("payload")), 1<<17)), random: rand.New(rand.NewPCG(1, 2))}
	_, err := readFrames(reader)
	require.ErrorIs(t, err, io.EOF)
	largeCount := 0
	for _, bufferBytes := range reader.waitingBufferBytes {
		if bufferBytes > 256 {
			largeCount++
		}
	}
	assert.Less(t, largeCount, len(reader.waitingBufferBytes)/20, "only a burst that exactly fills a buffer leaves a large one waiting")
}

func TestReadMessagesRefusesTruncatedAndOversizedMessages(t *testing.T) {
	_, err := readFrames(bytes.NewReader([]byte{5, 1}))
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = readFrames(bytes.NewReader(v1.AppendFrame(nil, make([]byte, largeBufferBytes))))
	assert.ErrorIs(t, err, errMessageTooLarge)
}
