package clientquic

import (
	"context"
	"sync"
)

const (
	// packetOverheadBytes exceeds what a packet has beside stream data, and the size of an acknowledgement.
	packetOverheadBytes = 128
	// maxUnreadEstimateBytes bounds the error that discarded and duplicate data accumulate in a long session.
	maxUnreadEstimateBytes = 2 << 20
)

// cancelledContext makes an accept function return at once.
var cancelledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// acceptQueue makes the streams that wait in quic-go countable.
type acceptQueue[Stream any] struct {
	accept func(context.Context) (Stream, error)

	mutex   sync.Mutex // Guards the fields below.
	streams []Stream   // Those that countStreams has accepted.
	// interruptWait ends the latest wait of takeStream.
	interruptWait context.CancelFunc
}

func (q *acceptQueue[Stream]) takeStream(ctx context.Context) (stream Stream, err error) {
	for {
		q.mutex.Lock()
		if len(q.streams) > 0 {
			stream, q.streams[0], q.streams = q.streams[0], stream, q.streams[1:]
			q.mutex.Unlock()
			return stream, nil
		}
		waitContext, cancel := context.WithCancel(ctx)
		q.streams, q.interruptWait = nil, cancel
		q.mutex.Unlock()
		stream, err = q.accept(waitContext)
		isInterrupted := err != nil && waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); !isInterrupted {
			return stream, err
		}
	}
}

// countStreams waits while quic-go allocates streams.
func (q *acceptQueue[Stream]) countStreams() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stream, err := q.accept(cancelledContext); err == nil; stream, err = q.accept(cancelledContext) {
		q.streams = append(q.streams, stream)
	}
	if len(q.streams) > 0 && q.interruptWait != nil {
		q.interruptWait()
	}
	return len(q.streams)
}

// GetBacklog implements Session. quic-go does not report unread data, so that is estimated from the packets received.
func (s *rawSession) GetBacklog() (streamCount int, unreadBytes int64) {
	statistics := s.conn.ConnectionStats()
	unreadBytes = int64(statistics.BytesReceived) - packetOverheadBytes*int64(statistics.PacketsReceived) - s.consumedBytes.Load()
	s.consumedBytes.Add(min(unreadBytes, 0)) // Earlier small packets must not offset later data.
	return s.streams.countStreams() + s.receiveStreams.countStreams(), min(max(unreadBytes, 0), maxUnreadEstimateBytes)
}
