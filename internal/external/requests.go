package external

import (
	"context"
	"io"

	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// queryBufferBytes holds a typical answer to a query for one name.
const queryBufferBytes = 128

// streamOpener implements border.Transport, with a goroutine for each stream.
type streamOpener struct{ *Link }

func (o streamOpener) WakeExports() { sendSignal(o.exportSignal) }

func (o streamOpener) GetLastAcknowledgement() timing.Time {
	return o.Clock.ConvertToElapsed(o.Session.GetLastAcknowledgement())
}

// startRequest calls readAnswer unless the request fails. The border's own timeouts cover that case.
func (l *Link) startRequest(request []byte, readAnswer func(transport.Stream)) (cancel func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	go func() {
		if stream, err := l.openRequest(ctx, request); err == nil {
			readAnswer(stream)
		}
	}()
	return cancel
}

func (o streamOpener) OpenQuery(query *border.Query) func() {
	bufferBytes := queryBufferBytes
	if query.Request.Prefix == "" {
		bufferBytes = maxBatchBytes
	}
	return o.startRequest(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, query.Request), func(stream transport.Stream) {
		_ = o.readAnnounceStream(stream, bufferBytes, &InputStatistics{}, query.HandleAnnounce) // An answer has no end but its reset.
	})
}

func (o streamOpener) OpenProbe(probe *border.Probe) func() {
	return o.startRequest(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, probe.Request), func(stream transport.Stream) {
		_, _ = io.Copy(io.Discard, stream)
		wasForwarded := o.Session.GetHighestOffset(stream) > 0 // The reset may discard SUBSCRIBE_OK, but has its size.
		o.runUnderLock(func() { probe.HandleEnd(wasForwarded) })
	})
}

type groupReceiver struct {
	ctx   context.Context
	track *border.TableTrack
}

func (o streamOpener) OpenTableTrack(track *border.TableTrack) func() {
	ctx, cancel := context.WithCancel(o.ctx)
	o.groupReceivers.Store(track.Request.ID, groupReceiver{ctx, track})
	go func() {
		if stream, err := o.openRequest(ctx, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, track.Request)); err == nil {
			_, _ = io.Copy(io.Discard, stream) // An external relay sends SUBSCRIBE_OK before it has asked upstream.
		}
		if _, lacksGroup := o.groupReceivers.LoadAndDelete(track.Request.ID); lacksGroup {
			o.applyInput(track.HandleEnd)
		}
	}()
	return cancel
}

// HandleGroup takes over a group stream after its header, and reports false if it
// belongs to no table track that waits for one. It does not block.
func (l *Link) HandleGroup(stream transport.ReceiveStream, header v1.Group) bool {
	value, isFound := l.groupReceivers.LoadAndDelete(header.SubscribeID)
	if !isFound {
		return false
	}
	receiver := value.(groupReceiver)
	context.AfterFunc(receiver.ctx, func() { stream.CancelRead(transport.CodeCancelled) })
	go func() {
		defer l.applyInput(receiver.track.HandleEnd)
		for {
			payload, err := v1.ReadFrame(stream, border.MaxFrameBytes)
			if err != nil {
				return
			}
			l.applyInput(func() { receiver.track.HandleFrame(payload) })
		}
	}()
	return true
}
