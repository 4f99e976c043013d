package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A FETCH states no maximum latency, so the publisher takes it for a viewer that needs every frame.
func TestFetchOfAnExpiredGroupFailsNoPublisherOfALiveOrderedTrack(t *testing.T) {
	var violation error
	virtualnet.RunTest(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		publisher, viewer := dialMesh(t, origin), dialMesh(t, origin)
		require.NoError(t, publisher.PublishWithOptions(produceNumbers, client.PublishOptions{IsOrdered: true}, "live/a"))
		go func() { _ = viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) {}) }()
		time.Sleep(2 * media.Retention)
		fetcher, request := origin.connectLite06(6), v1.Fetch{TrackRequest: v1.TrackRequest{Broadcast: "live/a", Track: "data"}}
		stream := openScriptedStream(t, fetcher, v1.Lite06.AppendFetch([]byte{v1.StreamFetch}, request))
		require.Equal(t, describeReset(streamCodeNotFound), fetcher.describeFrames(stream))
		if violation = publisher.Shutdown(t.Context()); violation != nil {
			require.ErrorIs(t, violation, client.ErrFramesMissing)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
