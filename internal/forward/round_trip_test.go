package forward

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// interruptedSession is a client's session whose retransmissions take outageDuration.
type interruptedSession struct {
	measuredSession
	outageDuration time.Duration
}

func (s interruptedSession) WaitForRetransmissions(ctx context.Context) error {
	wait.Sleep(ctx, s.outageDuration)
	return ctx.Err()
}

func TestResetAfterADepartureWaitsForTheRetransmissionsToAClient(t *testing.T) {
	for outageDuration, expectedCode := range map[time.Duration]transport.ErrorCode{2 * time.Second: transport.CodeNoRoute, time.Hour: transport.CodeReaderTooSlow} {
		runInVirtualTime(t, func(t *testing.T) {
			publisher, relay := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t)
			buildRoute(publisher, relay)
			link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
			relay.serveSession(interruptedSession{measuredSession{Session: link.Listener}, outageDuration}, SessionConfig{})
			go discardGroups(link.Dialer)
			stream := sendSubscribe(t, link.Dialer, 0, v1.Options{})
			advanceTime(time.Second)
			endPublication(publisher, relay)
			endTime := time.Now()
			_, err := io.ReadAll(stream)
			requireResetCode(t, expectedCode, err)
			require.Greater(t, time.Since(endTime), min(outageDuration, stallTimeout))
		})
	}
}
