package relay

import (
	"context"
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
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
		return s.openStreamAndUnlock(ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *reservingSession) openStreamAndUnlock(ctx context.Context) (transport.Stream, error) {
	defer func() { <-s.openLock }()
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

// reservingEventSession is a reservingSession on an event loop.
type reservingEventSession struct {
	*quicloop.ClientConn
	reserve *reservingSession
}

// addEventMethods returns s with the further methods of conn, which is its session or nil.
func (s *reservingSession) addEventMethods(conn *quicloop.ClientConn) transport.Session {
	if conn == nil {
		return s
	}
	return &reservingEventSession{conn, s}
}

func (s *reservingEventSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	return s.reserve.OpenStream(ctx)
}

func (s *reservingEventSession) OpenEventStream(isBidirectional bool, priority transport.Priority, observer transport.StreamObserver) (transport.EventStream, error) {
	if !isBidirectional {
		return s.ClientConn.OpenEventStream(false, priority, observer)
	}
	select {
	case s.reserve.openLock <- struct{}{}:
	default:
		return nil, transport.ErrNoStreamCredit
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel() // The connection looks at ctx only if it lacks credit.
	stream, err := s.reserve.openStreamAndUnlock(ctx)
	if errors.Is(err, context.Canceled) {
		return nil, transport.ErrNoStreamCredit
	} else if err != nil {
		return nil, err
	}
	stream.SetPriority(priority)
	return s.ObserveStream(stream, observer), nil
}
