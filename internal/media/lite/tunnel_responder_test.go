package lite

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestLargestFrameFitsTheGroupsOfAnExternalRelay(t *testing.T) {
	const maxExternalGroupBytes = 32 << 20 // MAX_CACHE_BYTES of moq-net 0.3.18.
	r := newTunnelRelay()
	source := r.node.AddSource(media.SourceConfig{Broadcast: tunnelLogRequest.Track.Broadcast})
	source.AddPublication(testPublication, nil)
	writer := source.StartLog(tunnelLogRequest.Track.Name, media.WriterConfig{Header: media.LogHeader{ID: tunnelLogRequest.Log}})
	r.requestTunnel(t, makeTunnelSubscribe(1, 1), contentMessages)
	require.NoError(t, writer.AppendObject(&media.Object{Payload: make([]byte, media.MaxObjectBytes)}))
	r.advanceTime(0)
	var violation error
	var totalBytes int
	for _, group := range r.groups {
		if totalBytes += len(group.output); len(group.output) > maxExternalGroupBytes {
			violation = fmt.Errorf("a group has %d bytes, but the limit is %d", len(group.output), maxExternalGroupBytes)
		}
	}
	require.Greater(t, totalBytes, media.MaxObjectBytes)
	testsupport.ExpectFailure(t, violation)
}
