package external

import (
	"context"
	"io"

	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// HandleSubscribe takes over a subscription to a track under ReservedPrefix. It does not block.
func (l *Link) HandleSubscribe(stream transport.Stream, request v1.Subscribe) {
	go func() {
		var answer *border.Answer
		frameSignal, code := make(chan struct{}, 1), transport.CodeNotFound
		if l.applyInput(func() { answer = l.border.HandleSubscribe(request, func() { sendSignal(frameSignal) }) }); answer != nil {
			l.writeAnswer(answer, frameSignal, stream, request)
			l.applyInput(answer.Close)
			code = transport.CodeCancelled
		}
		transport.ResetStream(stream, code)
	}()
}

// writeAnswer returns when the subscription is cancelled or its last frame has been delivered.
func (l *Link) writeAnswer(answer *border.Answer, frameSignal <-chan struct{}, subscription transport.Stream, request v1.Subscribe) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, subscription) // Updates change nothing.
		cancel()
	}()
	subscription.SetPriority(transport.PriorityAnnounce)
	if l.writeWithTimeout(subscription, v1.AppendSubscribeOK(nil, v1.Options{Priority: request.Options.Priority})) != nil {
		return
	}
	group, err := l.Session.OpenSendStream(ctx)
	if err != nil {
		return
	}
	defer group.CancelWrite(transport.CodeCancelled)
	group.SetPriority(transport.PriorityAnnounce)
	output := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID})
	for isLast := false; !isLast; output = output[:0] {
		select {
		case <-frameSignal:
		case <-ctx.Done():
			return
		}
		if l.runUnderLock(func() { output, isLast = answer.AppendFrame(output) }); l.writeWithTimeout(group, output) != nil {
			return
		}
	}
	_ = group.Close()
	wait.Sleep(ctx, border.EndDeliveryTimeout)
}
