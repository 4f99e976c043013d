package relay

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// reservingSession keeps one stream of a client's credit for listings, because viewers can fill all others with subscriptions.
// The transports do not report their credit, so that stream is opened in advance. It is always the newest one, which the client does not see.
type reservingSession struct {
	transport.ClientSession
	spareStream chan transport.Stream
	openLock    chan struct{} // Held while waiting for credit, and to send on spareStream.
}

func newReservingSession(session transport.ClientSession) *reservingSession {
	return &reservingSession{ClientSession: session, spareStream: make(chan transport.Stream, 1), openLock: make(chan struct{}, 1)}
}

// OpenStream blocks until there is credit beyond the waiting listings and the spare stream.
func (s *reservingSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	select {
	case s.openLock <- struct{}{}:
		defer func() { <-s.openLock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		newest, err := s.ClientSession.OpenStream(ctx)
		if err != nil {
			return nil, err
		}
		older := s.takeSpareStream()
		if s.spareStream <- newest; older != nil {
			return older, nil
		}
	}
}

// openListingStream takes the spare stream, or else the next credit.
func (s *reservingSession) openListingStream(ctx context.Context) (transport.Stream, error) {
	select {
	case stream := <-s.spareStream:
		return stream, nil
	case s.openLock <- struct{}{}:
		defer func() { <-s.openLock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if stream := s.takeSpareStream(); stream != nil {
		return stream, nil
	}
	return s.ClientSession.OpenStream(ctx)
}

// takeSpareStream returns nil if there is none.
func (s *reservingSession) takeSpareStream() transport.Stream {
	select {
	case stream := <-s.spareStream:
		return stream
	default:
		return nil
	}
}
