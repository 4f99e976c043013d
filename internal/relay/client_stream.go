package relay

import (
	"context"
	"sync"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// idleReadBytes is the buffer of a blocking read that waits for input.
const idleReadBytes = 256

// clientStream is a stream that never blocks. It reports to a transport.StreamObserver.
type clientStream interface {
	// Receive is that of transport.EventStream.
	Receive(buffer []byte, maxBytes int) (extended []byte, err error)
	// QueueOutput copies data. If isTracked, NotifyWritable follows once all output so far has left the relay, or has failed.
	QueueOutput(data []byte, isTracked bool) error
	CancelRead(code transport.ErrorCode)
	CancelWrite(code transport.ErrorCode)
}

// observeStream takes over stream, on which no call may be in progress.
func (c *client) observeStream(stream transport.ReceiveStream, observer transport.StreamObserver) clientStream {
	if c.conn != nil {
		return c.conn.ObserveStream(stream, observer).(clientStream)
	}
	adapter := &blockingAdapter{stream: stream.(transport.Stream), observer: observer, hasRoom: make(chan struct{}, 1)}
	go adapter.readInput(c.session.Context())
	return adapter
}

// blockingAdapter is the clientStream of a transport that has only blocking calls. It reads in a goroutine, and writes in another while it has output.
type blockingAdapter struct {
	stream   transport.Stream
	observer transport.StreamObserver
	hasRoom  chan struct{} // Signalled when input has been taken.

	mutex                sync.Mutex // Guards the fields below.
	input, output        []byte
	readErr, writeErr    error
	isReadCancelled      bool
	isWriting, isTracked bool
}

// readBuffers are held only while data flows, so that idle sessions share none.
var readBuffers = sync.Pool{New: func() any { return new([maxChunkBytes]byte) }}

func (a *blockingAdapter) readInput(sessionContext context.Context) {
	idleBuffer := make([]byte, idleReadBytes)
	for isFilled, hasEnded := false, false; !hasEnded; {
		if isFilled {
			pooled := readBuffers.Get().(*[maxChunkBytes]byte)
			isFilled, hasEnded = a.readOnce(sessionContext, pooled[:])
			readBuffers.Put(pooled)
		} else {
			isFilled, hasEnded = a.readOnce(sessionContext, idleBuffer)
		}
	}
}

// readOnce returns once input has room again.
func (a *blockingAdapter) readOnce(sessionContext context.Context, buffer []byte) (isFilled, hasEnded bool) {
	byteCount, err := a.stream.Read(buffer)
	a.mutex.Lock()
	a.input, a.readErr = append(a.input, buffer[:byteCount]...), err
	a.observer.NotifyReadable()
	for len(a.input) >= maxChunkBytes && err == nil && sessionContext.Err() == nil && !a.isReadCancelled {
		a.mutex.Unlock()
		select {
		case <-a.hasRoom:
		case <-sessionContext.Done():
		}
		a.mutex.Lock()
	}
	a.mutex.Unlock()
	return byteCount == len(buffer), err != nil
}

func (a *blockingAdapter) Receive(buffer []byte, maxBytes int) ([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case a.hasRoom <- struct{}{}:
	default:
	}
	if len(a.input) > maxBytes {
		buffer, a.input = append(buffer, a.input[:maxBytes]...), a.input[maxBytes:]
		return buffer, nil
	}
	buffer, a.input = append(buffer, a.input...), nil
	return buffer, a.readErr
}

func (a *blockingAdapter) CancelRead(code transport.ErrorCode) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isReadCancelled = true; len(a.hasRoom) == 0 {
		a.hasRoom <- struct{}{}
	}
	go a.stream.CancelRead(code)
}

func (a *blockingAdapter) CancelWrite(code transport.ErrorCode) { go a.stream.CancelWrite(code) }

func (a *blockingAdapter) QueueOutput(data []byte, isTracked bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writeErr != nil {
		return a.writeErr
	}
	if a.output, a.isTracked = append(a.output, data...), a.isTracked || isTracked; !a.isWriting {
		a.isWriting = true
		go a.writeOutput()
	}
	return nil
}

func (a *blockingAdapter) writeOutput() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.output) > 0 && a.writeErr == nil {
		data := a.output
		a.output = nil
		a.mutex.Unlock()
		_, err := a.stream.Write(data)
		a.mutex.Lock()
		a.writeErr = err
	}
	if a.isTracked {
		a.observer.NotifyWritable()
	}
	a.isWriting, a.isTracked = false, false
}
