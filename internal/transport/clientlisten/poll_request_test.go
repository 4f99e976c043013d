package clientlisten

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// The race detector checks that a call which has registered onIncoming no longer uses the session's state.
func TestPollRequestHandsOverToTheGoroutineOfOnIncoming(t *testing.T) {
	const requestCount = 100
	f := newFixture(t, func(options *Options, _ *auth.Policy) { options.Loops = []*quicloop.Loop{quicloop.NewLoop()} })
	client, server, _ := f.connectPair(kindRawQUIC, "")
	var acceptedCount atomic.Int64
	var startInput func()
	startInput = func() {
		go func() {
			for {
				stream, err := server.(*Session).PollRequest(f.ctx, startInput)
				if err != nil {
					return
				}
				acceptedCount.Add(1)
				transport.ResetStream(stream, transport.CodeNotFound)
			}
		}()
	}
	startInput()
	for range requestCount {
		stream, err := client.OpenStream(f.ctx)
		require.NoError(t, err)
		_, err = stream.Write([]byte{1})
		require.NoError(t, err)
		_, err = stream.Read(make([]byte, 1))
		requireCode(t, transport.CodeNotFound, err)
	}
	require.EqualValues(t, requestCount, acceptedCount.Load())
}
