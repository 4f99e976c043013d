package relay

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// announceWriteTimeout is how long a blocked announce stream delays the control stream.
const announceWriteTimeout = 25 * time.Millisecond

// linkWriter moves a link's output from the core to its two streams.
type linkWriter struct {
	peer   *peer
	wakeUp chan struct{}
	// controlOutput and announceOutput each deliver one stream. In v1 the peer's requests supply them.
	controlOutput      chan transport.SendStream
	announceOutput     chan transport.SendStream
	hasAnnounceRequest atomic.Bool
	// isUnconfirmed withholds announcements while the peer may still prefer another session.
	isUnconfirmed atomic.Bool
	// isBusy is set from a wake-up until the core's output has been written.
	isBusy atomic.Bool

	// The fields below belong to the goroutine of writeUntilClosed.
	control, announce transport.SendStream
	controlBuffer     []byte
}

func (w *linkWriter) attachPeer(peer *peer) {
	w.peer = peer
	w.wakeUp = make(chan struct{}, 1)
	w.controlOutput = make(chan transport.SendStream, 1)
	w.announceOutput = make(chan transport.SendStream, 1)
}

func (w *linkWriter) wakeWriter() {
	w.isBusy.Store(true)
	select {
	case w.wakeUp <- struct{}{}:
	default:
	}
}

func (w *linkWriter) confirmSession() {
	if w.isUnconfirmed.Swap(false) {
		w.wakeWriter()
	}
}

// writeUntilClosed returns the error that ends the session.
func (w *linkWriter) writeUntilClosed() error {
	ctx := w.peer.session.Context()
	for {
		select {
		case <-w.wakeUp:
		case w.announce = <-w.announceOutput:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// Input that is already readable is handled first, so that one packet carries its results.
		runtime.Gosched()
		if err := w.writeOutput(); err != nil {
			return err
		}
	}
}

// writeOutput writes until the core has no more output.
func (w *linkWriter) writeOutput() error {
	buffer := largeBuffers.Get().(*largeBuffer)
	defer largeBuffers.Put(buffer)
	var unwritten []byte
	var lastProgress time.Time
	for {
		if len(unwritten) == 0 {
			unwritten, lastProgress = w.takeOutput(buffer[:0], w.getAnnounceLimit()), time.Now()
			if len(unwritten) == 0 && len(w.controlBuffer) == 0 {
				return nil
			}
		} else {
			w.takeOutput(nil, 0)
		}
		if err := writeWithTimeout(w.control, w.controlBuffer, w.peer.relay.stallTimeout); err != nil {
			return fmt.Errorf("control stream: %w", err)
		}
		if len(unwritten) == 0 {
			continue
		}
		_ = w.announce.SetWriteDeadline(time.Now().Add(announceWriteTimeout))
		byteCount, err := w.announce.Write(unwritten)
		unwritten = unwritten[byteCount:]
		switch {
		case err != nil && (!isTimeout(err) || w.peer.session.Context().Err() != nil):
			return fmt.Errorf("announce stream: %w", err)
		case byteCount > 0:
			lastProgress = time.Now()
		case time.Since(lastProgress) > w.peer.relay.stallTimeout:
			return errStalled
		}
	}
}

func (w *linkWriter) getAnnounceLimit() int {
	if w.announce == nil || w.isUnconfirmed.Load() {
		return 0
	}
	return maxChunkBytes / 2
}

// takeOutput fills controlBuffer, and appends to announce.
func (w *linkWriter) takeOutput(announce []byte, announceLimit int) []byte {
	p := w.peer
	w.controlBuffer = w.controlBuffer[:0]
	p.relay.lockAndAdvance()
	defer p.relay.mutex.Unlock()
	if p.link == nil {
		return announce
	}
	w.controlBuffer, announce = p.link.AppendOutput(w.controlBuffer, announce, announceLimit)
	if announceLimit > 0 && len(announce) == 0 {
		w.isBusy.Store(false)
	}
	p.sentBytes += uint64(len(w.controlBuffer) + len(announce))
	p.relay.bulkDetector.tickBytes += len(announce)
	return announce
}

// writeWithTimeout returns errStalled if stream does not take all of data within timeout.
func writeWithTimeout(stream transport.SendStream, data []byte, timeout time.Duration) error {
	if len(data) == 0 {
		return nil
	}
	_ = stream.SetWriteDeadline(time.Now().Add(timeout)) // It fails only on a stream whose writes fail too.
	_, err := stream.Write(data)
	if isTimeout(err) {
		return errStalled
	}
	return err
}
