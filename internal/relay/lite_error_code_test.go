package relay_test

import (
	"errors"
	"io"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The test reads the stream with quic-go, because clientquic also decodes the codes of WebTransport's range.
func TestAbsentTrackHasTheRegisteredCodeOnRawQUIC(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		viewer := startRemoteTrack(t)
		waitUntilEqual(t, quic.StreamErrorCode(streamCodeNotFound), func() quic.StreamErrorCode {
			stream, err := viewer.conn.OpenStreamSync(t.Context())
			require.NoError(t, err)
			_, err = stream.Write(v1.AppendTrackRequest([]byte{v1.StreamTrack}, v1.TrackRequest{Broadcast: "live/a", Track: "absent"}))
			require.NoError(t, err)
			_, err = io.ReadAll(stream)
			stream.CancelWrite(0)
			reset, isReset := errors.AsType[*quic.StreamError](err)
			require.True(t, isReset, "expected a reset, got %v", err)
			return reset.ErrorCode
		})
	})
}
