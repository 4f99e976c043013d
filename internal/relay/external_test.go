package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// These tests script the external relay. interop/moqrelay runs a real one.
const (
	externalID          = 77
	meshMarker          = 0x726d7368
	externalPublication = identity.RelayIDLimit + 1
	responderID         = 5
)

type scriptedExternal struct {
	t       *testing.T
	session transport.PeerSession
	// input and output carry the announcements from and to the relay.
	input, output scriptedStream
}

func startRelayWithExternalPeer(t *testing.T) *testRelay {
	return startRelay(t, "a", func(options *relay.Options) { options.Settings.ExternalPeers = []string{"external"} })
}

func dialAsExternal(t *testing.T, target *testRelay, hopID uint64) *scriptedExternal {
	e := &scriptedExternal{t: t, session: dialPeerSession(t, "external", transport.ProtocolV1, target)}
	e.input = openScriptedStream(t, e.session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: hopID}))
	return e
}

func linkExternal(t *testing.T, target *testRelay) *scriptedExternal {
	e := dialAsExternal(t, target, externalID)
	for range 2 { // The request and an empty stream, in the order of their first frames.
		stream, err := e.session.AcceptStream(t.Context())
		require.NoError(t, err)
		if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamAnnounce {
			e.output = scriptedStream{stream, t}
		} else {
			transport.ResetStream(stream, transport.CodeCancelled)
		}
	}
	request, err := v1.ReadMessage(e.output, v1.ParseAnnounceRequest)
	require.NoError(t, err)
	require.Zero(t, request)
	return e
}

// acceptQuery returns the relay's next announce stream, and refuses the probes before it.
func (e *scriptedExternal) acceptQuery() (scriptedStream, v1.AnnounceRequest) {
	for {
		stream, err := e.session.AcceptStream(e.t.Context())
		require.NoError(e.t, err)
		if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamAnnounce {
			request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest)
			require.NoError(e.t, err)
			return scriptedStream{stream, e.t}, request
		}
		transport.ResetStream(stream, transport.CodeNotFound)
	}
}

// announceAndAnswer announces x, and returns a function that adds a report about it to the relay's table track.
func (e *scriptedExternal) announceAndAnswer() (writeFrame func(values ...uint64)) {
	e.output.writeActive("x", externalPublication, meshMarker, responderID, externalID)
	subscription, request := acceptSubscription(e.t, e.session)
	subscription.writeBytes(v1.AppendSubscribeOK(nil, v1.Options{}))
	group, err := e.session.OpenSendStream(e.t.Context())
	require.NoError(e.t, err)
	output := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID})
	return func(values ...uint64) {
		_, err := group.Write(appendTableFrame(output, externalPublication, []string{"x"}, values))
		require.NoError(e.t, err)
		output = nil
	}
}

func buildLiveFrame(chain ...uint64) []uint64 { return append([]uint64{0, 0, 0, 0, 1}, chain...) }

func (e *scriptedExternal) subscribeProofTrack(publication, requesterID uint64) scriptedStream {
	return openScriptedStream(e.t, e.session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{
		Broadcast: "x", Track: fmt.Sprintf(".relaymesh/proof/%x/%x/1", publication, requesterID),
	}))
}

func TestExternalClaimIsShownOnlyWithEvidenceAndWithTheResponderChain(t *testing.T) {
	runVirtualCases(t, map[string][]uint64{"end frame": {2}, "lost frame": {1}, "silence": nil}, func(t *testing.T, lastFrame []uint64) {
		r := startRelayWithExternalPeer(t)
		observer, e := r.observeAll(), linkExternal(t, r)
		writeFrame := e.announceAndAnswer()
		assert.Equal(t, admin.RouteUnknown, r.getRoute("x").State)

		writeFrame(buildLiveFrame(4, responderID)...)
		observer.waitForEvents("x", active)
		route := r.getRoute("x").Selected
		require.NotNil(t, route)
		assert.Equal(t, []uint64{4, responderID, externalID}, route.Chain)
		assert.True(t, r.getPeer(route.Peer).External)

		if lastFrame != nil {
			writeFrame(lastFrame...)
		}
		observer.waitForEvents("x", active, ended)
		assert.Equal(t, slices.Equal(lastFrame, []uint64{2}), r.getStatus().Counters.CleanEnds == 1)
	})
}

func TestExternalClaimWithInvalidChainIsRefused(t *testing.T) {
	runVirtualCases(t, map[string][]uint64{
		"loop":     {identity.DeriveRelayID("a"), responderID},
		"too_long": {11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, responderID},
	}, func(t *testing.T, chain []uint64) {
		r := startRelayWithExternalPeer(t)
		linkExternal(t, r).announceAndAnswer()(buildLiveFrame(chain...)...)
		waitUntilEqual(t, 1, func() int { return len(r.getRoute("x").Refused) })
		assert.Zero(t, r.getStatus().Counters.Starts)
	})
}

func TestForeignBroadcastIsShownWhileTheExternalRelayConfirmsIt(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelayWithExternalPeer(t)
		observer, e := r.observeAll(), linkExternal(t, r)
		e.output.writeActive(".relaymesh", 9, externalID)
		e.output.writeActive("x", 9, externalID)
		query, request := e.acceptQuery()
		assert.Equal(t, v1.AnnounceRequest{Prefix: "x", ExcludeHop: identity.DeriveRelayID("a")}, request)
		assert.Equal(t, admin.RouteUnknown, r.getRoute("x").State)
		query.writeActive("", 9, externalID)
		e.publishForeign("x", 9, externalID)
		observer.waitForEvents("x", active, ended)
		assert.Equal(t, []string{"x"}, observer.listNames())
	})
}

func TestExternalRelayMayChangeItsPublisherWithoutAnAnnouncement(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const previousID, successorID = 9, 8
		r := startRelayWithExternalPeer(t)
		e := linkExternal(t, r)
		e.output.writeActive("x", previousID, externalID)
		waitUntil(t, "x is live", func() bool {
			e.confirmForeign("x", successorID, externalID)
			return r.getRoute("x").State == admin.RouteLive
		})
		assert.EqualValues(t, successorID, r.getRoute("x").Selected.PublicationID)
	})
}

// acceptGroup returns the relay's next group stream, after its header.
func (e *scriptedExternal) acceptGroup() transport.ReceiveStream {
	group, _ := e.acceptGroupHeader()
	return group
}

func (e *scriptedExternal) acceptGroupHeader() (transport.ReceiveStream, v1.Group) {
	group, err := e.session.AcceptReceiveStream(e.t.Context())
	require.NoError(e.t, err)
	require.NoError(e.t, group.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err = v1.ReadVarint(group)
	require.NoError(e.t, err)
	header, err := v1.ReadMessage(group, v1.ParseGroup)
	require.NoError(e.t, err)
	return group, header
}

func TestBorderWithoutTransitAnnouncesAndServesItsStandby(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		primary := startRelay(t, "primary")
		border := startRelay(t, "a", withPolicy(config.Policy{NoTransit: true}), func(options *relay.Options) { options.Settings.ExternalPeers = []string{"external"} })
		linkPath(t, primary, border)
		observer := border.observeAll()
		border.publishNames("standby", "x")
		observer.waitForEvents("x", active)
		standbyID := border.getRoute("x").Selected.PublicationID
		time.Sleep(time.Second)
		primary.publishNames("primary", "x")
		observer.waitForEvents("x", active, ended, active)

		e := linkExternal(t, border)
		message, err := v1.ReadMessage(e.input, v1.ParseAnnounce)
		require.NoError(t, err)
		assert.Equal(t, []uint64{standbyID, meshMarker, identity.DeriveRelayID("a")}, message.Hops)
		openScriptedStream(t, e.session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "x", Track: "video"}))
		payload, err := v1.ReadFrame(e.acceptGroup(), 512)
		require.NoError(t, err)
		assert.Contains(t, string(payload), "standby")
		border.subscribeVideo("x").waitForFrames("primary")
	})
}

func TestRelayAnswersProofTrackUntilThePublisherLeaves(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelayWithExternalPeer(t)
		publisher, e, relayID := r.publishNames("label", "x"), linkExternal(t, r), identity.DeriveRelayID("a")
		message, err := v1.ReadMessage(e.input, v1.ParseAnnounce)
		require.NoError(t, err)
		publication := r.getRoute("x").Selected.PublicationID
		assert.Equal(t, []uint64{publication, meshMarker, relayID}, message.Hops)

		assert.Equal(t, describeReset(transport.CodeNotFound), e.subscribeProofTrack(publication+1, 5).readError())
		assert.Equal(t, describeReset(transport.CodeNotFound), e.subscribeProofTrack(publication, relayID).readError())
		e.subscribeProofTrack(publication, 5)
		group := e.acceptGroup()
		payload, err := v1.ReadFrame(group, 512)
		require.NoError(t, err)
		assert.Equal(t, v1.AppendVarint(nil, relayID), payload[len(payload)-8:])

		publisher.Unpublish("x")
		for payload[0] == 0 {
			payload, err = v1.ReadFrame(group, 512)
			require.NoError(t, err)
		}
		assert.Equal(t, []byte{2}, payload)
		message, err = v1.ReadMessage(e.input, v1.ParseAnnounce)
		require.NoError(t, err)
		assert.False(t, message.Active)
	})
}

func TestExternalSessionIsReplacedRefusedAndRevoked(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelayWithExternalPeer(t)
		for _, hopID := range []uint64{0, identity.DeriveRelayID("a")} {
			waitForClose(t, dialAsExternal(t, r, hopID).session.Context(), transport.CodeProtocolViolation)
		}
		first := linkExternal(t, r)
		second := linkExternal(t, r)
		waitForClose(t, first.session.Context(), transport.CodeDuplicate)
		assert.Equal(t, uint64(externalID), r.getPeer("external").ID)

		r.settings.ExternalPeers = nil
		require.NoError(t, r.Reload(r.settings))
		waitForClose(t, second.session.Context(), transport.CodeClosed)
		waitUntilEqual(t, admin.Peer{}, func() admin.Peer { return r.getPeer("external") })
	})
}

// A session of v1 does not show which implementation has dialed it.
func TestRelayOfV1ReplacesAnExternalRelayUnderItsName(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, successor := startRelayWithExternalPeer(t), startRelay(t, "external", withProtocol(config.ProtocolV1))
		successor.dialPeers(r)
		r.publishNames("label", "x")
		successor.observeAll().waitForEvents("x", active)
		successor.subscribeVideo("x").waitForFrames("label")
		require.False(t, r.getPeer("external").External)
	})
}
