package clientquic_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func TestPingNeedsNeitherDatagramsNorUnidirectionalStreams(t *testing.T) {
	for _, resetsUnknownStreams := range []bool{false, true} {
		bubble.RunTest(t, func(t *testing.T) {
			link := transporttest.NewLink(t, transporttest.Options{Delay: time.Millisecond, DelayStep: time.Nanosecond, MaxGroupStreams: 3})
			if resetsUnknownStreams {
				go func() {
					for stream, err := link.Dialer.AcceptStream(t.Context()); err == nil; stream, err = link.Dialer.AcceptStream(t.Context()) {
						transport.ResetStream(stream, transport.CodeCancelled)
					}
				}()
			}
			for index := range 200 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err := link.Listener.(transport.ClientSession).Ping(ctx)
				cancel()
				require.NoError(t, err, "ping %d", index)
			}
		})
	}
}
