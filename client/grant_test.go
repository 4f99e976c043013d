package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestSubscribeChecksTheGrantOfANameThatIsNotAnnounced(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		relay.acceptAnnounceStream("a")
		stream, _ := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		transport.ResetStream(stream, transport.CodeUnauthorized)
		require.ErrorIs(t, <-frames.result, ErrUnauthorized)
	})
}
