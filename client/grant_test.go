package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestFrequentWakeUpsDoNotPostponeTheGrantCheck(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		ctx, cancel := context.WithCancelCause(t.Context())
		waiter := &broadcastWaiter{client: relay.client, name: "a", followed: &followedName{}, handleRefusal: cancel}
		go func() {
			for ctx.Err() == nil {
				waiter.waitForChange(ctx, nil, time.After(grantCheckDelay/2))
			}
		}()
		stream, _ := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		transport.ResetStream(stream, transport.CodeUnauthorized)
		advanceTime(grantCheckDelay)
		require.ErrorIs(t, context.Cause(ctx), ErrUnauthorized)
	})
}
