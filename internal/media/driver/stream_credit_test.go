package driver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// creditlessSession grants no stream.
type creditlessSession struct {
	transport.Session
	ctx context.Context
}

func (s creditlessSession) Context() context.Context { return s.ctx }

func (creditlessSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFlowWithoutStreamCreditTakesNoFurtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, groupCount := NewLoop(), uint64(0)
		defer loop.Close()
		session := loop.Attach(creditlessSession{ctx: t.Context()}, SessionConfig{IsClient: true}, func(*Session) Protocol { return &groupRecorder{} })
		var flow *Flow
		loop.Call(func() {
			flow = session.NewFlow(FlowConfig{OnTurn: func(int) {
				groupCount++
				flow.OpenGroup(groupCount, nil).Finish()
			}})
		})
		for range 100 {
			loop.Call(flow.RequestTurn)
			time.Sleep(100 * time.Millisecond)
		}
		loop.Call(func() { flow.Close(transport.CodeCancelled) })
		time.Sleep(time.Second)
		require.EqualValues(t, 1, groupCount)
	})
}
