package driver

import (
	"context"
	"sync"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// A blocked read holds its buffer, so that starts small and grows whenever a read fills it.
const (
	minControlReadBytes  = 64
	minGroupReadBytes    = 2 << 10
	maxBlockingReadBytes = 32 << 10
)

// blockingStream makes the calls of one stream that can block, in goroutines. On a transport.EventSession it only waits for stream credit.
type blockingStream struct {
	stream *Stream
	write  blockingWrite // It belongs to the executor from prepareBlockingWrite until signalWriteDone.

	mutex      sync.Mutex // Guards the fields below.
	sender     transport.SendStream
	receiver   transport.ReceiveStream
	cancelOpen context.CancelFunc
	// writeCode and readCode are nil until that half is cancelled.
	writeCode, readCode *transport.ErrorCode
	input               []byte // The result of the last read, until the loop has taken it.
	inputErr            error
	// inputTaken is signalled when input becomes empty or the read is cancelled. It is nil until the first input.
	inputTaken chan struct{}
}

type blockingWrite struct {
	data                       *[]byte // Pooled, or nil if the call only opens the stream.
	isLast                     bool
	needsOpen, isBidirectional bool
	priority                   transport.Priority
	next                       *blockingStream // Its write follows this one.
	signals                    uint8           // Raised after it.
	err                        error
}

// prepareBlockingWrite returns nil if the transport has taken the data at once.
func (s *Stream) prepareBlockingWrite(maxBytes int) *blockingStream {
	needsOpen := s.blocking == nil
	if needsOpen {
		s.blocking = &blockingStream{stream: s}
	}
	write := &s.blocking.write
	*write = blockingWrite{needsOpen: needsOpen, isBidirectional: !s.input.isClosed, priority: s.output.priority, signals: signalWriteDone}
	if s.session.events == nil {
		write.data = takeBuffer(min(maxBytes, s.output.unsentBytes))
		*write.data, write.isLast = s.takeData(*write.data, maxBytes)
	}
	if !needsOpen && s.blocking.tryWrite() {
		s.finishWrite(write.err)
		return nil
	}
	s.setBusy(true)
	return s.blocking
}

func (b *blockingStream) tryWrite() bool {
	write := &b.write
	if writer, canTry := b.sender.(transport.TryWriter); !canTry || !writer.TryWrite(*write.data) {
		return false
	}
	releaseBuffer(write.data)
	write.data, write.err = nil, b.writeData(nil, write.isLast)
	return true
}

func (s *Stream) handleBlockingWriteEnd() {
	b := s.blocking
	if s.session.events != nil && b.write.err == nil {
		s.events = s.session.events.ObserveStream(b.sender, (*streamObserver)(s))
		s.raiseSignal(signalReadable)
	}
	s.finishWrite(b.write.err)
}

func (b *blockingStream) makeCall() {
	for b != nil {
		write, next := &b.write, b.write.next
		if write.needsOpen {
			write.err = b.openStream()
		}
		if write.err == nil && write.data != nil {
			write.err = b.writeData(*write.data, write.isLast)
		}
		releaseBuffer(write.data)
		write.data, write.next = nil, nil
		b.stream.raiseSignal(write.signals)
		b = next
	}
}

func (b *blockingStream) writeData(data []byte, isLast bool) (err error) {
	if len(data) > 0 {
		_, err = b.sender.Write(data)
	}
	if isLast && err == nil {
		err = b.sender.Close() // At once, so that FIN shares the last packet.
	}
	return err
}

func (b *blockingStream) openStream() (err error) {
	session := b.stream.session
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	b.mutex.Lock()
	isCancelled := b.writeCode != nil
	b.cancelOpen = cancel
	b.mutex.Unlock()
	if isCancelled {
		return context.Canceled
	}
	var sender transport.SendStream
	var receiver transport.Stream
	if b.write.isBidirectional {
		receiver, err = session.transport.OpenStream(ctx)
		sender = receiver
	} else {
		sender, err = session.transport.OpenSendStream(ctx)
	}
	if err != nil {
		return err
	}
	sender.SetPriority(b.write.priority)
	b.mutex.Lock()
	b.sender, b.receiver, b.cancelOpen = sender, receiver, nil
	b.mutex.Unlock()
	b.applyCancellations()
	if receiver != nil && session.events == nil {
		go b.readInput(receiver, minControlReadBytes)
	}
	return nil
}

func (b *blockingStream) cancelWrite(code transport.ErrorCode) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.writeCode = &code; b.cancelOpen != nil {
		b.cancelOpen()
	}
	b.stream.session.loop.executor.addCall(callFunc(b.applyCancellations))
}

func (b *blockingStream) cancelRead(code transport.ErrorCode) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readCode = &code
	b.releaseInputLocked()
	b.stream.session.loop.executor.addCall(callFunc(b.applyCancellations))
}

// applyCancellations may be repeated, since a transport ignores the second cancellation of a half.
func (b *blockingStream) applyCancellations() {
	b.mutex.Lock()
	sender, receiver, writeCode, readCode := b.sender, b.receiver, b.writeCode, b.readCode
	b.mutex.Unlock()
	if sender != nil && writeCode != nil {
		sender.CancelWrite(*writeCode)
	}
	if receiver != nil && readCode != nil {
		receiver.CancelRead(*readCode)
	}
}

// readInput passes the stream's input to the loop, one read at a time, until it ends or is cancelled.
func (b *blockingStream) readInput(receiver transport.ReceiveStream, minBytes int) {
	buffer := takeBuffer(minBytes)
	for {
		data := (*buffer)[:cap(*buffer)]
		byteCount, err := receiver.Read(data)
		if isTaken := b.offerInput(data[:byteCount], err); !isTaken || err != nil {
			releaseBuffer(buffer)
			return
		}
		if byteCount == len(data) && byteCount < maxBlockingReadBytes {
			releaseBuffer(buffer)
			buffer = takeBuffer(min(4*byteCount, maxBlockingReadBytes))
		}
	}
}

func (b *blockingStream) offerInput(data []byte, err error) (isTaken bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.readCode != nil {
		return false
	}
	b.input, b.inputErr = data, err
	signals := uint8(signalReadable)
	if len(data) == cap(data) {
		signals |= signalUrgent
	}
	if b.stream.raiseSignal(signals); len(data) == 0 {
		return true
	}
	if b.inputTaken == nil {
		b.inputTaken = make(chan struct{}, 1)
	}
	b.mutex.Unlock()
	select {
	case <-b.inputTaken:
		isTaken = true
	case <-b.stream.session.transport.Context().Done():
	}
	if b.mutex.Lock(); len(b.input) > 0 { // FIN must not follow discarded bytes.
		b.input, b.inputErr = nil, context.Cause(b.stream.session.transport.Context())
	}
	return isTaken
}

func (b *blockingStream) takeInput(buffer []byte) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	buffer = append(buffer, b.input...)
	b.releaseInputLocked()
	return buffer, b.inputErr
}

func (b *blockingStream) releaseInputLocked() {
	if len(b.input) > 0 {
		b.input = nil
		b.inputTaken <- struct{}{}
	}
}
