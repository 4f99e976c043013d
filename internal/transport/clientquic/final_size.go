package clientquic

import "context"

type finalSizeReporter interface {
	SetReceiveFinalSizeCallback(callback func(int64))
}

func (h *receiveHalf) SetReceiveFinalSizeCallback(callback func(int64)) {
	if stream, hasCallback := h.libraryReceiveStream.(finalSizeReporter); hasCallback {
		stream.SetReceiveFinalSizeCallback(callback)
	}
}

// WaitForFinalSize returns when the remote side's FIN or reset has arrived, also after CancelRead, or when ctx is done.
func (s receiveStream[Code]) WaitForFinalSize(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if stream, hasCallback := s.libraryReceiveStream.(finalSizeReporter); hasCallback {
		stream.SetReceiveFinalSizeCallback(func(int64) { cancel() })
	}
	<-ctx.Done()
}
