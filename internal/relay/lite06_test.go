package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func newObserver(t *testing.T) *observer {
	return &observer{t: t, events: map[string][]string{}, hops: map[string][]uint64{}}
}

func (r *testRelay) connectLite06(hopID uint64) *liteClient {
	return connectLite(r.t, r.GetClientAddress(), v1.Lite06, v1.Setup{HopID: hopID})
}

// startRemoteTrack returns a viewer two links from the publisher of live/a, whose next group is 100.
func startRemoteTrack(t *testing.T) *liteClient {
	relays, track, o := versionMixes["alternating"].startRelays(t, "a", "b", "c"), &numberedTrack{}, newObserver(t)
	linkPath(t, relays...)
	track.frameCount.Store(100 * numberedFramesPerGroup)
	relays[0].connectLite06(5).servePublication("live/a", track)
	viewer := relays[2].connectLite06(6)
	viewer.watchPrefix("live", o)
	o.waitForEvents("a", active)
	return viewer
}

// describeFrames returns PAYLOAD@TIMESTAMP for each frame, and then how the stream has ended.
func (c *liteClient) describeFrames(stream io.Reader) (description string) {
	err := c.readFrames(stream, func(payload []byte, timestamp int64) { description += fmt.Sprintf("%s@%d ", payload, timestamp) })
	return description + describeError(err)
}

func TestFetchReturnsExactlyTheRequestedFrames(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		viewer := startRemoteTrack(t)
		info, err := viewer.queryTrack("live/a", numberedTrackName)
		require.NoError(t, err)
		assert.Equal(t, v1.TrackInfo{Priority: 7, MaxAgeMilliseconds: 30_000, Timescale: numberedTimescale}, info)
		track := v1.TrackRequest{Broadcast: "live/a", Track: numberedTrackName}
		var fetches sync.WaitGroup
		for expected, request := range map[string]v1.Fetch{
			"300@900900 301@903903 302@906906 EOF": {TrackRequest: track, Sequence: 100},
			"3@9009 4@12012 5@15015 EOF":           {TrackRequest: track, Sequence: 1}, // Only the publisher has it.
			"7@21021 EOF":                          {TrackRequest: track, Sequence: 2, StartFrame: 1, EndFrame: 2},
			"11@33033 EOF":                         {TrackRequest: track, Sequence: 3, StartFrame: 2, EndFrame: 9},
			describeReset(streamCodeNotFound):      {TrackRequest: track, Sequence: v1.MaxVarint, StartFrame: v1.MaxVarint},
			describeReset(streamCodeUnroutable):    {TrackRequest: v1.TrackRequest{Broadcast: "absent"}},
			describeReset(streamCodeMalformed):     {TrackRequest: track, StartFrame: 2, EndFrame: 2},
		} {
			stream := openScriptedStream(t, viewer, v1.Lite06.AppendFetch([]byte{v1.StreamFetch}, request))
			fetches.Go(func() { assert.Equal(t, expected, viewer.describeFrames(stream)) })
		}
		fetches.Wait()
		_, err = viewer.queryTrack("live/a", "absent")
		assert.Equal(t, describeReset(streamCodeNotFound), describeError(err))
	})
}

func TestSubscriptionStartsAndEndsWithinGroups(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		viewer := startRemoteTrack(t)
		var mutex sync.Mutex
		groups := map[v1.Group]string{}
		options := v1.Options{MaxLatencyMilliseconds: 5000, StartGroup: 98 + 1, StartFrame: 2, EndGroup: 100 + 1, EndFrame: 1}
		responses, err := viewer.readResponses(viewer.sendSubscribe("live/a", options, func(header v1.Group, frames io.Reader) {
			description := viewer.describeFrames(frames)
			mutex.Lock()
			defer mutex.Unlock()
			groups[header] = description
		}))
		require.ErrorIs(t, err, io.EOF)
		assert.Equal(t, []v1.SubscribeResponse{{Type: v1.ResponseOK, Options: v1.Options{StartGroup: 98 + 1}}}, responses)
		waitUntilEqual(t, map[v1.Group]string{
			{SubscribeID: 1, Sequence: 98, StartFrame: 2}: "296@888888 EOF",
			{SubscribeID: 1, Sequence: 99}:                "297@891891 298@894894 299@897897 EOF",
			{SubscribeID: 1, Sequence: 100}:               "300@900900 EOF",
		}, func() map[v1.Group]string {
			return readLocked(&mutex, func() map[v1.Group]string { return maps.Clone(groups) })
		})
	})
}

func TestDatagramsOfAPublisherBecomeGroups(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		publisher, o := r.connectLite06(5), r.observeAll()
		announcements := acceptScriptedStream(t, publisher, v1.StreamAnnounce)
		announcements.writeBytes(v1.AppendAnnounceStart(v1.AppendAnnounceOK(nil, v1.AnnounceOK{HopID: 5}), "a", nil))
		o.waitForEvents("a", active)
		viewer := &numberedViewer{}
		connectLite(t, r.GetClientAddress(), v1.Lite04, v1.Setup{}).viewTrack("a", viewer)
		var request v1.Subscribe
		for range 2 {
			stream, err := publisher.AcceptStream(t.Context())
			require.NoError(t, err)
			if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamTrack {
				scriptedStream{stream, t}.writeBytes(v1.Lite06.AppendTrackInfo(nil, v1.TrackInfo{Timescale: 1}))
			} else {
				request, err = v1.ReadMessage(stream, v1.Lite06.ParseSubscribe)
				require.NoError(t, err)
			}
		}
		var sequence uint64
		waitUntil(t, "three datagrams arrive", func() bool {
			sequence++
			datagram := fmt.Append(v1.AppendVarint(v1.AppendVarint(v1.AppendVarint(nil, request.ID), sequence), sequence), sequence)
			return errors.Join(publisher.conn.SendDatagram(datagram), publisher.conn.SendDatagram(datagram)) == nil && len(viewer.listNumbers()) >= 3
		})
		numbers := viewer.listNumbers()
		assert.Equal(t, slices.Compact(slices.Clone(numbers)), numbers, "a repeated datagram is passed once")
		assert.Positive(t, numbers[0])
	})
}

func TestSetupCarriesThePathAndTheTokenOverRawQUIC(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		connect := func(grant auth.Grant) *liteClient {
			parsed, err := url.Parse(getURL(grant))
			require.NoError(t, err)
			return connectLite(t, r.GetClientAddress(), v1.Lite06, v1.Setup{Target: parsed.RequestURI()})
		}
		connect(auth.NewGrant("room", []string{"a"}, nil)).servePublication("a/x", &numberedTrack{})
		connect(auth.NewGrant("room", []string{"b"}, nil)).servePublication("b/y", &numberedTrack{})
		connect(auth.NewGrant("room", []string{"b"}, nil)).servePublication("a/refused", &numberedTrack{})
		viewer, o := connect(auth.NewGrant("", nil, []string{"room/a", "room/b"})), newObserver(t)
		viewer.watchPrefix("room", o)
		r.waitForLog("room/a/refused")
		waitUntilEqual(t, []string{"a/x", "b/y"}, o.listNames)
		_, err := viewer.queryTrack("other", numberedTrackName)
		assert.Equal(t, describeReset(streamCodeUnauthorized), describeError(err))

		waitForClose(t, connectLite(t, r.GetClientAddress(), v1.Lite06, v1.Setup{Target: "/room?jwt=invalid"}).Context(), sessionCodeUnauthorized)
		repeated := dialLite(t, r.GetClientAddress(), v1.Lite06)
		_ = repeated.sendStream([]byte{v1.StreamSetup, 5, 2, 9, 0, 9, 0}) // The close can precede its FIN.
		waitForClose(t, repeated.Context(), sessionCodeProtocolViolation)
		r.waitForLog("parameter 9 is repeated")
	})
}

func TestAnnounceIDsOfAPublisher(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, o := startRelay(t, "a"), newObserver(t)
		r.connectLite06(0).watchPrefix("", o)
		publisher := r.connectLite06(5)
		stream := acceptScriptedStream(t, publisher, v1.StreamAnnounce)
		stream.writeBytes(v1.AppendAnnounceOK(nil, v1.AnnounceOK{HopID: 5}))
		for _, name := range []string{"first", "in*valid", "third"} {
			stream.writeBytes(v1.AppendAnnounceStart(nil, name, nil))
		}
		o.waitForActiveCount(2)
		stream.writeBytes([]byte{v1.AnnounceUpdate, 4, 0, 0, 9, 9}) // Only the costs change.
		stream.writeBytes(v1.AppendAnnounceEnd(v1.AppendAnnounceEnd(nil, 1), 2))
		o.waitForEvents("third", active, ended)
		assert.Equal(t, []string{active}, o.getEvents("first"))
		stream.writeBytes(v1.AppendAnnounceEnd(nil, 3))
		waitForClose(t, publisher.Context(), sessionCodeProtocolViolation)
		o.waitForEvents("first", active, ended)
	})
}

// The second publisher's start follows an end of the name, so it passes the gate only with a listing. The third takes the name over.
func TestListingConfirmsANameAfterAGate(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, o := startRelay(t, "a"), newObserver(t)
		r.connectLite06(0).watchPrefix("", o)
		second := r.connectLite06(2)
		announcements := acceptScriptedStream(t, second, v1.StreamAnnounce)
		leave := r.connectLite06(1).servePublication("live/a", &numberedTrack{})
		o.waitForEvents("live/a", active)
		leave()
		o.waitForEvents("live/a", active, ended)

		answer := v1.AppendAnnounceOK(nil, v1.AnnounceOK{HopID: 2, ActiveCount: 1})
		announcements.writeBytes(v1.AppendAnnounceStart(slices.Clone(answer), "live/a", nil))
		listing := acceptScriptedStream(t, second, v1.StreamAnnounce)
		request, err := v1.ReadMessage(listing, v1.Lite06.ParseAnnounceRequest)
		require.NoError(t, err)
		require.Equal(t, "live/a", request.Prefix)
		require.Equal(t, []string{active, ended}, o.getEvents("live/a"))
		answer = v1.AppendAnnounceStart(answer, "", nil)
		listing.writeBytes(answer)
		acceptScriptedStream(t, second, v1.StreamAnnounce).writeBytes(answer) // It accompanies the next ping.
		o.waitForEvents("live/a", active, ended, active)

		r.connectLite06(3).servePublication("live/a", &numberedTrack{})
		o.waitForEvents("live/a", active, ended, active, ended, active)
	})
}

func TestMoveOfAPublisherContinuesItsSubscriptions(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays, track, o, viewer := versionMixes["alternating"].startRelays(t, "a", "b", "c"), &numberedTrack{}, newObserver(t), &numberedViewer{}
		linkPath(t, relays...)
		previous, session := relays[0].connectLite06(5), relays[1].connectLite06(6)
		previous.servePublication("live/a", track)
		session.watchPrefix("", o)
		o.waitForEvents("live/a", active)
		session.viewTrack("live/a", viewer)
		viewer.waitForNumber(t, 9)
		relays[2].connectLite06(5).servePublication("live/a", track)
		waitUntil(t, "the route leads to the next origin", func() bool { return relays[1].getRoute("live/a").Selected.Peer == "c" })
		previous.Close(transport.CodeCancelled, "")
		viewer.waitForNumber(t, int(track.frameCount.Load())+30)
		assert.Equal(t, []string{active}, o.getEvents("live/a"))
		assert.NoError(t, viewer.getEnd())
		fetch := v1.Fetch{TrackRequest: v1.TrackRequest{Broadcast: "live/a", Track: numberedTrackName}, Sequence: 1}
		assert.Equal(t, "3@9009 4@12012 5@15015 EOF", session.describeFrames(openScriptedStream(t, session, v1.Lite06.AppendFetch([]byte{v1.StreamFetch}, fetch))))
	})
}

func TestProbeReportsTheRateAndTheRoundTrip(t *testing.T) {
	runVirtualCases(t, map[string]v1.Version{"04": v1.Lite04, "06": v1.Lite06}, func(t *testing.T, version v1.Version) {
		session := connectLite(t, startRelay(t, "a").GetClientAddress(), version, v1.Setup{})
		stream := openScriptedStream(t, session, v1.Lite04.AppendProbe([]byte{v1.StreamProbe}, v1.Probe{BitsPerSecond: 1}))
		report, err := v1.ReadMessage(stream, v1.Lite04.ParseProbe)
		require.NoError(t, err)
		assert.Positive(t, min(report.BitsPerSecond, report.RoundTripMilliseconds))
		openScriptedStream(t, session, []byte{v1.StreamProbe})
		assert.Equal(t, describeReset(transport.ConvertStreamCode(session.GetProtocol(), transport.CodeCancelled)), stream.readError(), "a further stream replaces it")
	})
}

func TestSecondSetupClosesAWebSocketSession(t *testing.T) {
	runCases(t, map[string]bool{"viewer": false, "publisher": true}, func(t *testing.T, isPublisher bool) {
		r, setup := startRelay(t, "a"), v1.Lite06.AppendSetup([]byte{v1.StreamSetup}, v1.Setup{})
		session, err := dialWebSocket(t.Context(), r.GetClientAddress(), transport.ProtocolLite06)
		require.NoError(t, err)
		defer session.Close(transport.CodeCancelled, "")
		c := &liteClient{Session: session, t: t, version: v1.Lite06}
		require.NoError(t, c.sendStream(setup))
		if isPublisher {
			c.servePublication("live/a", &numberedTrack{})
			r.observeAll().waitForEvents("live/a", active)
			frames := connectClient(t, r.GetClientAddress()).subscribeTrack("live/a", numberedTrackName)
			waitUntil(t, "a frame arrives", func() bool { return len(frames.getFrames()) > 0 })
		}
		// The relay's refusal of the group, and its close of the session, can each precede the FIN.
		_ = c.sendStream(v1.Lite06.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: 99}))
		_ = c.sendStream(setup)
		waitUntil(t, "the session is closed", func() bool { return c.Context().Err() != nil })
		require.ErrorContains(t, context.Cause(c.Context()), "second SETUP")
	})
}

func TestSecondSetupClosesALiteSession(t *testing.T) {
	runVirtualCases(t, map[string]bool{"viewer": false, "publisher": true}, func(t *testing.T, isPublisher bool) {
		r := startRelay(t, "a")
		c := r.connectLite06(5)
		if isPublisher {
			c.servePublication("live/a", &numberedTrack{})
			r.observeAll().waitForEvents("live/a", active)
		}
		time.Sleep(time.Second)
		require.NoError(t, c.sendStream([]byte{0x3f})) // An unknown type is no violation.
		time.Sleep(time.Second)
		require.NoError(t, c.Context().Err())
		require.NoError(t, c.sendStream(v1.Lite06.AppendSetup([]byte{v1.StreamSetup}, v1.Setup{})))
		waitUntil(t, "the session is closed", func() bool { return c.Context().Err() != nil })
	})
}

func TestUpdateToAnEarlierStartIsAnsweredWithADrop(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		viewer, options := startRemoteTrack(t), v1.Options{StartGroup: 100 + 1, MaxLatencyMilliseconds: 1000}
		stream := viewer.sendSubscribe("live/a", options, func(_ v1.Group, frames io.Reader) { _, _ = io.Copy(io.Discard, frames) })
		expected := v1.Lite06.AppendSubscribeDrop(v1.Lite06.AppendSubscribeOK(nil, options), v1.SubscribeDrop{FirstGroup: 97, LastGroup: 99})
		time.Sleep(time.Second)
		options.StartGroup = 97 + 1
		stream.writeBytes(v1.Lite06.AppendSubscribeUpdate(nil, options))
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(stream, actual)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	})
}
