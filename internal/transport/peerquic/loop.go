package peerquic

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/apernet/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// maxPolledBytes bounds the unread bytes of a polled stream outside the library.
	maxPolledBytes  = initialStreamWindow
	writeChunkBytes = 32 << 10
)

type eventLoop struct {
	wakeUp, closed chan struct{}

	mutex     sync.Mutex
	callbacks []func() // Guarded by mutex.
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (l *eventLoop) postCallback(callback func()) {
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, callback)
	l.mutex.Unlock()
	signalChannel(l.wakeUp)
}

// Wake schedules a call of the loop's handler. It never blocks.
func (e *Endpoint) Wake() { signalChannel(e.loop.wakeUp) }

// RunLoop calls handler once at its start, after the callbacks of transport.LoopSession, after Wake,
// and at the time that handler last returned, unless that is zero. It returns when the endpoint is closed.
func (e *Endpoint) RunLoop(handler func() (next time.Time)) {
	l, timer := e.loop, time.NewTimer(0)
	defer timer.Stop()
	var callbacks []func()
	for {
		select {
		case <-l.closed:
			return
		case <-l.wakeUp:
		case <-timer.C:
		}
		runtime.Gosched() // The connections and readers handle the input that has arrived.
		l.mutex.Lock()
		callbacks, l.callbacks = l.callbacks, callbacks[:0]
		l.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
		clear(callbacks)
		if next := handler(); next.IsZero() {
			timer.Stop()
		} else {
			timer.Reset(time.Until(next))
		}
	}
}

type polledStream struct {
	hasSpace chan struct{}

	mutex         sync.Mutex
	unread        []byte
	receivedBytes uint64
	err           error
	isPosted      bool
}

func (s *session) PollStream(stream transport.ReceiveStream, onReadable func()) transport.PolledStream {
	p := &polledStream{hasSpace: make(chan struct{}, 1)}
	notifyReader := func() {
		p.mutex.Lock()
		p.isPosted = false
		p.mutex.Unlock()
		onReadable()
	}
	go func() {
		for buffer := make([]byte, 4096); ; {
			byteCount, err := stream.Read(buffer)
			p.mutex.Lock()
			p.unread, p.err = append(p.unread, buffer[:byteCount]...), err
			p.receivedBytes += uint64(byteCount)
			wasPosted, isFull := p.isPosted, len(p.unread) >= maxPolledBytes
			p.isPosted = true
			p.mutex.Unlock()
			if !wasPosted {
				s.loop.postCallback(notifyReader)
			}
			if err != nil {
				return
			}
			if isFull {
				select {
				case <-p.hasSpace:
				case <-s.ctx.Done():
				}
			}
		}
	}()
	return p
}

func (p *polledStream) Peek() ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.unread[:len(p.unread):len(p.unread)], p.err
}

func (p *polledStream) Discard(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasFull := len(p.unread) >= maxPolledBytes
	if p.unread = p.unread[byteCount:]; len(p.unread) == 0 {
		p.unread = nil
	}
	if wasFull && len(p.unread) < maxPolledBytes {
		signalChannel(p.hasSpace)
	}
}

func (p *polledStream) GetReceivedBytes() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.receivedBytes
}

type queuedStream struct {
	hasData chan struct{}

	mutex  sync.Mutex
	unsent []byte
	err    error
}

func (s *session) QueueStream(stream transport.SendStream, lowWatermarkBytes int, onWritable func()) transport.QueuedStream {
	q := &queuedStream{hasData: make(chan struct{}, 1)}
	go func() {
		for {
			q.mutex.Lock()
			chunk := q.unsent[:min(len(q.unsent), writeChunkBytes)]
			q.mutex.Unlock()
			if len(chunk) == 0 {
				select {
				case <-q.hasData:
					continue
				case <-s.ctx.Done():
					return
				}
			}
			_, err := stream.Write(chunk)
			q.mutex.Lock()
			isCrossing := len(q.unsent) >= lowWatermarkBytes && len(q.unsent)-len(chunk) < lowWatermarkBytes
			if q.unsent, q.err = q.unsent[len(chunk):], err; len(q.unsent) == 0 {
				q.unsent = nil
			}
			q.mutex.Unlock()
			if isCrossing && onWritable != nil {
				s.loop.postCallback(onWritable)
			}
			if err != nil {
				return
			}
		}
	}()
	return q
}

func (q *queuedStream) Queue(data []byte) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil && len(data) > 0 {
		q.unsent = append(q.unsent, data...)
		signalChannel(q.hasData)
	}
	return q.err
}

func (q *queuedStream) GetUnsentBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.unsent)
}

func (s *session) SendMessage(data []byte) error {
	if len(data) > transport.MaxMessageBytes {
		return fmt.Errorf("message has %d bytes, expected at most %d", len(data), transport.MaxMessageBytes)
	}
	stream, err := s.connection.OpenUniStream()
	if err != nil {
		return convertError(err)
	}
	stream.SetPriority(int8(transport.PriorityControl), true)
	s.controller.HandleUrgentWrite(len(data))
	data = bytes.Clone(data)
	go func() {
		_, _ = stream.Write(data) // It fails if the peer refuses the message or the session ends.
		_ = stream.Close()
	}()
	return nil
}

func (s *session) SetMessagePrefix(prefix []byte, onMessage func(data []byte)) {
	prefix, s.otherStreams = bytes.Clone(prefix), make(chan *quic.ReceiveStream)
	classifyStream := func(stream *quic.ReceiveStream) {
		head := make([]byte, len(prefix))
		for index := range prefix {
			if _, err := stream.Peek(head[:index+1]); err != nil || head[index] != prefix[index] {
				select {
				case s.otherStreams <- stream:
				case <-s.ctx.Done():
				}
				return
			}
		}
		data, err := io.ReadAll(io.LimitReader(stream, transport.MaxMessageBytes+1))
		if err != nil || len(data) > transport.MaxMessageBytes {
			stream.CancelRead(quic.StreamErrorCode(transport.CodeLimitExceeded))
			return
		}
		s.loop.postCallback(func() { onMessage(data) })
	}
	go func() {
		for {
			stream, err := s.connection.AcceptUniStream(s.ctx)
			if err != nil {
				return
			}
			go classifyStream(stream)
		}
	}()
}
