package forward

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

// congestedSession blocks the writes of its group streams while isCongested is set.
type congestedSession struct {
	transport.Session
	isCongested atomic.Bool
	streamCount atomic.Int64
}

type congestedStream struct {
	transport.SendStream
	session *congestedSession
}

func (s *congestedSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	s.streamCount.Add(1)
	stream, err := s.Session.OpenSendStream(ctx)
	return congestedStream{stream, s}, err
}

func (s congestedStream) Write(data []byte) (int, error) {
	for s.session.isCongested.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return s.SendStream.Write(data)
}

func TestCongestedPeerLinkHoldsOneNewStreamPerSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, origin, edge := &counterSource{}, newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), origin)
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
		session := &congestedSession{Session: link.Listener}
		defer session.isCongested.Store(false)
		origin.serveSession(session, origin.getSessionConfig(edge))
		edge.sessions[origin] = edge.serveSession(link.Dialer, edge.getSessionConfig(origin))
		edge.routeThrough(origin, firstPublication)
		viewer := edge.startRecorder()
		advanceTime(2500 * time.Millisecond)

		session.isCongested.Store(true)
		session.streamCount.Store(0)
		advanceTime(8 * time.Second)
		require.EqualValues(t, 1, session.streamCount.Load())
		session.isCongested.Store(false)
		requireEveryFrame(t, source, 0, viewer)
	})
}
