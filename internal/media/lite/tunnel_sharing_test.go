package lite

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var tunnelLogRequest = media.Request{
	Subscription: tunnelID, Track: media.Track{Broadcast: "live/a", Name: "video"}, Log: 77, Publication: testPublication, Ranges: makeOpenRange(0),
}

// newTunnelRelay returns a relay whose publisher and viewer are both external relays.
func newTunnelRelay() *testRelay {
	r := newTestRelay(v1.Lite04, v1.Lite04)
	r.publisher.config.Remote, r.viewer.config.Remote = RemoteExternal, RemoteExternal
	return r
}

func makeTunnelSubscribe(nonce, startGroup uint64) v1.Subscribe {
	subscribe, _ := tunnelRequest{broadcast: tunnelLogRequest.Track.Broadcast, nonce: nonce, message: tunnelLogRequest}.encodeSubscribe()
	subscribe.Options.StartGroup = startGroup
	return subscribe
}

// requestTunnel returns the sequence and the frames of the responder's first group, without the frame that states the content.
func (r *testRelay) requestTunnel(t *testing.T, subscribe v1.Subscribe, expectedContent byte) (sequence uint64, frames []byte) {
	groupIndex := len(r.groups)
	r.viewer.HandleSubscribe(r.newStream(), subscribe)
	var header v1.Group
	output := r.groups[groupIndex].output[1:]
	byteCount, err := v1.ParseGroup(output, &header)
	require.NoError(t, err)
	require.Equal(t, []byte{1, expectedContent}, output[byteCount:byteCount+2])
	return header.Sequence, output[byteCount+2:]
}

// The external relay has cancelled the referred tunnel, and subscribes again for the receiver. It discards each group that it has cached.
func TestCancelOfAReopenedTunnelFollowsAllCachedGroups(t *testing.T) {
	const cachedGroupCount = 100_000
	r := newTunnelRelay()
	r.requestTunnel(t, makeTunnelSubscribe(1, 1), contentMessages)
	_, frames := r.requestTunnel(t, makeTunnelSubscribe(3, 1), contentReferral)
	var referral v1.Subscribe
	_, err := v1.ParseSubscribe(frames, &referral)
	require.NoError(t, err)
	r.viewer.responders[1].stream.(*testStream).addInput(nil, io.EOF)
	r.advanceTime(0)

	referral.Broadcast = tunnelLogRequest.Track.Broadcast + tunnelBroadcastSuffix
	sequence, frames := r.requestTunnel(t, referral, contentMessages)
	require.Equal(t, mediawire.AppendMessage(nil, media.Cancel{Subscription: tunnelID}), frames)
	require.GreaterOrEqual(t, sequence, uint64(cachedGroupCount))
}
