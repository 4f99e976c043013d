package forward

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxCoalescedBytes is the most data that is copied to share a write with the stream header.
const maxCoalescedBytes = 1024

// groupWriter sends one group to one subscriber. It has no buffer and, between frames, no goroutine.
type groupWriter struct {
	downstream *downstream
	group      *group
	stream     transport.SendStream
	offset     int // Bytes of the group that were written.
	// pendingSince is when the writer last began to have unsent data.
	pendingSince time.Time
	isRunning    bool
	isRemoved    bool
	resetCode    transport.ErrorCode
}

// scheduleWriteLocked makes sure that the new data or state of the group will be sent.
func (w *groupWriter) scheduleWriteLocked() {
	d := w.downstream
	executor := &d.track.broadcast.forwarder.executor
	switch {
	case w.isRunning:
	case w.stream != nil:
		w.isRunning, w.pendingSince = true, time.Now()
		executor.submitWrite(func() { w.writeAvailable(nil) })
	case d.cancelOpen == nil:
		w.isRunning = true
		ctx, cancel := context.WithCancel(context.Background())
		d.cancelOpen = cancel
		executor.submitWrite(func() { w.openStream(ctx) })
	}
}

func (w *groupWriter) openStream(ctx context.Context) {
	d := w.downstream
	stream, err := d.session.transport.OpenSendStream(ctx)
	mutex := &d.track.broadcast.mutex
	mutex.Lock()
	d.cancelOpen()
	d.cancelOpen = nil
	if err != nil {
		w.cancelStreamLocked(transport.CodeCancelled)
	} else {
		w.stream = stream
	}
	if index := slices.IndexFunc(d.writers, func(next *groupWriter) bool { return next.stream == nil }); index >= 0 {
		d.writers[index].scheduleWriteLocked()
	}
	isRemoved := w.isRemoved
	mutex.Unlock()
	switch {
	case err != nil:
	case isRemoved:
		stream.CancelWrite(w.resetCode)
	default:
		stream.SetPriority(transport.PriorityMedia)
		w.writeAvailable(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: d.id, Sequence: w.group.sequence}))
	}
}

// writeAvailable writes header, which may be empty, and then until it reaches the end of the group's data.
func (w *groupWriter) writeAvailable(header []byte) {
	mutex := &w.downstream.track.broadcast.mutex
	mutex.Lock()
	defer mutex.Unlock()
	for g := w.group; !w.isRemoved; header = nil {
		data := g.data[w.offset-g.trimmedBytes:]
		if len(header)+len(data) == 0 {
			w.isRunning = false
			if g.state == groupComplete {
				w.downstream.removeWriterLocked(w)
				w.downstream.track.broadcast.forwarder.executor.submitWrite(func() { _ = w.stream.Close() })
			}
			return
		}
		output := data[:min(len(data), maxReadBatchBytes)]
		byteCount := len(output)
		if len(header) > 0 {
			byteCount = min(byteCount, maxCoalescedBytes)
			output = append(header, data[:byteCount]...) //nolint:gocritic // header is not used again.
		}
		mutex.Unlock()
		_, err := w.stream.Write(output)
		mutex.Lock()
		w.offset += byteCount
		if err != nil {
			w.cancelStreamLocked(transport.CodeCancelled)
		}
	}
}

// lowerPriorityLocked lets a newer group overtake a group that is waiting for the network.
func (w *groupWriter) lowerPriorityLocked() {
	if stream := w.stream; stream != nil && w.offset < w.group.getEndOffset() {
		w.downstream.track.broadcast.forwarder.executor.submitWrite(func() { stream.SetPriority(transport.PriorityMedia + 1) })
	}
}

// cancelStreamLocked resets the stream, which also interrupts a blocked write.
func (w *groupWriter) cancelStreamLocked(code transport.ErrorCode) {
	if w.isRemoved {
		return
	}
	d := w.downstream
	w.resetCode = code
	d.removeWriterLocked(w)
	if stream := w.stream; stream != nil {
		d.track.broadcast.forwarder.executor.submitTask(func() { stream.CancelWrite(code) })
	} else if w.isRunning && d.cancelOpen != nil {
		d.cancelOpen()
	}
}
