package relay_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (m *mockExternal) waitForMediaCount(minCount int) {
	m.t.Helper()
	waitUntil(m.t, fmt.Sprint(minCount, " media subscriptions have arrived"), func() bool {
		return readLocked(&m.mutex, func() bool { return m.mediaCount >= minCount })
	})
}

func TestFramesOfAnExternalRelaysNextPublisherDoNotPassAsThePreviousOnes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newMeshRoute(responderID))
		f.external.setRoute("x", newForeignRoute("foreign"))
		receiver := f.subscribeVideo("x")
		waitUntil(t, "the subscription ends or has a frame", func() bool { return len(receiver.ended)+len(receiver.getFrames()) > 0 })
		require.Empty(t, receiver.getFrames())
		f.observer.waitForEvents("x", active, ended, active)
		f.subscribeVideo("x").waitForFrames("foreign")
	})
}

func TestSubscriptionsOutlastAFailureBehindAnExternalRelay(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		first := newMeshRoute(4, responderID)
		f := newExternalFixture(t, first)
		receiver, idle := f.subscribeVideo("x"), connectClient(t, f.GetClientAddress()).subscribeTrack("x", "idle")
		receiver.waitForFrames("mesh")
		f.external.waitForMediaCount(2)
		f.external.setRoute("x", nil)
		f.external.applyChange(func() { first.hasFailed = true })
		time.Sleep(time.Second)

		f.external.setRoute("x", newMeshRoute(4, 6))
		f.external.waitForMediaCount(4)
		receiver.waitForFrames("mesh")
		assert.Empty(t, idle.ended)
	})
}

func TestRefusalsCrossAnExternalRelayThatUsesWebTransportCodes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newMeshRoute(responderID))
		err := connectClient(t, f.GetClientAddress()).subscribeTrack("x", "absent").waitForEnd()
		assert.Equal(t, describeReset(transport.CodeNotFound), describeError(err))

		const noRouteCode = mockCodeInternal + 55
		_, err = io.ReadAll(f.external.openStream(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "absent", Track: "video"})))
		var reset *quic.StreamError
		require.ErrorAs(t, err, &reset)
		assert.EqualValues(t, uint64(noRouteCode), reset.ErrorCode)
	})
}

func TestMediaLeavesStreamsOfAnExternalLinkForVerification(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const streamLimit, laterNameCount = 64, 20
		r := startRelayWithExternalPeer(t)
		external, observer, viewer := linkMockExternal(t, r, streamLimit), r.observeAll(), connectClient(t, r.GetClientAddress())
		external.setRoute("x", newForeignRoute(""))
		observer.waitForEvents("x", active)
		for _, trackName := range generateNames("track", streamLimit) {
			viewer.subscribeTrack("x", trackName)
		}
		time.Sleep(timing.Lease)
		require.Equal(t, []string{active}, observer.getEvents("x"))
		assert.Equal(t, describeReset(transport.CodeLimitExceeded), describeError(viewer.subscribeTrack("x", "excess").waitForEnd()))

		for _, name := range generateNames("later", laterNameCount) {
			external.setRoute(name, newMeshRoute(responderID))
		}
		observer.waitForActiveCount(1 + laterNameCount)
		assert.Equal(t, []string{active}, observer.getEvents("x"))
	})
}

func TestHeaderTimeoutOfAnExternalRelaysGroupIsALoss(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.ExternalPeers, options.StallTimeout = []string{"external"}, 2*time.Second
		})
		observer := r.observeAll()
		linkMockExternal(t, r, 0).setRoute("x", newMeshRoute(responderID))
		observer.waitForEvents("x", active)
		err := connectClient(t, r.GetClientAddress()).subscribeTrack("x", "starved").waitForEnd()
		assert.Equal(t, describeReset(transport.CodeReaderTooSlow), describeError(err))
	})
}
