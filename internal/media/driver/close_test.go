package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// batchedSession reports no incoming stream before its end, as if all had arrived together with the close.
type batchedSession struct {
	transport.Session
	transport.EventSession
}

func (s batchedSession) TakeReceiveStreams(streams []transport.ReceiveStream, onIncoming func()) int {
	if s.Context().Err() == nil {
		return 0
	}
	return s.EventSession.TakeReceiveStreams(streams, onIncoming)
}

func TestGroupsThatArriveWithAClientsCloseAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 100
		link := transporttest.NewPeerLink(t, transporttest.Options{Delay: time.Millisecond})
		link.Dialer = batchedSession{link.Dialer, link.Dialer.(transport.EventSession)}
		l := attachLink(t, link, NewLoop(), SessionConfig{IsClient: true})
		flow := l.newFlow(FlowOptions{})
		for sequence := range uint64(groupCount) {
			sendGroup(flow, v1.Group{Sequence: sequence}, nil, []byte("frame"))
		}
		time.Sleep(time.Second)
		require.Empty(t, l.listCompleteGroups())
		link.Listener.Close(transport.CodeCancelled, "")
		time.Sleep(time.Second)
		require.Len(t, l.listCompleteGroups(), groupCount)
		l.receiver.loop.Call(func() { require.Error(t, l.recorder.closeCause) })
	})
}
