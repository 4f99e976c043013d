package lite

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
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

func (r *testRelay) sendTunnelGroup(subscribeID, sequence uint64, content byte, frames []byte) {
	r.publisher.HandleGroup(r.newStream().addInput(append([]byte{1, content}, frames...), io.EOF), v1.Group{SubscribeID: subscribeID, Sequence: sequence})
	r.advanceTime(0)
}

// countTunnelRequests returns how many of the relay's subscriptions are tunnels with a Request.
func (r *testRelay) countTunnelRequests(t *testing.T) (requestCount int) {
	for _, stream := range r.requests {
		var subscribe v1.Subscribe
		_, err := v1.ParseSubscribe(stream.output[1:], &subscribe)
		require.NoError(t, err)
		tunnel, _ := parseTunnelRequest(subscribe)
		if _, isRequest := tunnel.message.(media.Request); isRequest {
			requestCount++
		}
	}
	return requestCount
}

// followReferralUntilSilence returns the number of tunnel requests after a referred tunnel has delivered groupCount groups and then nothing.
func followReferralUntilSilence(t *testing.T, groupCount uint64, groupInterval time.Duration) (requestCount int) {
	const ownID, joinedID, entrySequence = 0, 1, 60
	r := newTunnelRelay()
	subscriber := r.node.AddSession(media.SessionConfig{OnReady: func() {}, OnDeliveryReady: func(media.SubscriptionID) {}})
	require.NoError(t, subscriber.HandleMessage(tunnelLogRequest))
	r.advanceTime(0)
	request := mediawire.AppendMessage(nil, tunnelLogRequest)
	r.sendTunnelGroup(ownID, 0, contentReferral, append(v1.AppendSubscribe(nil, makeTunnelSubscribe(1, entrySequence+1)), request...))
	r.sendTunnelGroup(ownID, 1, contentMessages, request)
	for group := range groupCount {
		prefix, _ := mediawire.AppendRecordPrefix(nil, media.Record{Kind: media.RecordEmpty, Range: makeGroupRange(group, group)})
		r.sendTunnelGroup(joinedID, entrySequence+group, contentRecords, prefix)
		r.advanceTime(groupInterval)
	}
	require.NotEmpty(t, r.requests[ownID].outputEnd, "the referred tunnel has replaced the receiver's own")
	r.advanceTime(gapTimeout + 2*reviewInterval)
	return r.countTunnelRequests(t)
}

func TestSparseTrackKeepsItsSharedTunnel(t *testing.T) {
	require.Equal(t, 2, followReferralUntilSilence(t, 2, 2500*time.Millisecond))
}

// A responder of version 0.4 gives its Cancel the sequence after the start group, so the receiver gets only the cached groups.
func TestReceiverReplacesAReferredTunnelThatOnlyReplaysACache(t *testing.T) {
	var violation error
	if followReferralUntilSilence(t, 2, 0) < 3 {
		violation = errors.New("the receiver has kept a tunnel that has ended")
	}
	testsupport.ExpectFailure(t, violation)
}
