package relay

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// burstStream makes its content readable in bursts of random sizes.
type burstStream struct {
	transport.Stream
	content *bytes.Reader
	random  *rand.Rand
	// Of burstCount bursts, largeBufferCount have found more than idleReadBytes waiting for them.
	burstBytes, burstCount, largeBufferCount int
}

func (s *burstStream) Read(buffer []byte) (int, error) {
	if s.burstBytes == 0 {
		s.burstBytes = 1 + s.random.IntN(1<<s.random.IntN(18))
		if s.burstCount++; len(buffer) > idleReadBytes {
			s.largeBufferCount++
		}
	}
	byteCount, err := s.content.Read(buffer[:min(len(buffer), s.burstBytes)])
	s.burstBytes -= byteCount
	return byteCount, err
}

type signalObserver chan struct{}

func (signalObserver) NotifyWritable() {}

func (o signalObserver) NotifyReadable() {
	select {
	case o <- struct{}{}:
	default:
	}
}

func TestBlockingAdapterPassesAllInputAndWaitsWithASmallBuffer(t *testing.T) {
	expected, readable := bytes.Repeat([]byte("payload"), 1<<17), make(signalObserver, 1)
	stream := &burstStream{content: bytes.NewReader(expected), random: rand.New(rand.NewPCG(1, 2))}
	adapter := &blockingAdapter{stream: stream, observer: readable, hasRoom: make(chan struct{}, 1)}
	go adapter.readInput(t.Context())
	var actual []byte
	var err error
	for err == nil {
		<-readable
		previousLength := len(actual)
		if actual, err = adapter.Receive(actual, maxChunkBytes); len(actual) == previousLength+maxChunkBytes {
			readable.NotifyReadable()
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual)
	require.Less(t, stream.largeBufferCount, stream.burstCount/20, "only a burst that exactly fills a buffer leaves a large one waiting")
}
