package relay_test

import (
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestMoQTNameWaitsAtItsGateForAnEcho(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		r := startRelay(t, "a")
		o := r.observeAll()
		var echoCount atomic.Int32
		answering, answer := context.WithCancel(t.Context())
		defer answer()
		p := dialMoQT(t, r.GetClientAddress(), moqtclient.Options{Draft: draft, OnEcho: func() {
			echoCount.Add(1)
			<-answering.Done()
		}})
		previous := r.publishNames("previous", "kept", "withdrawn")
		o.waitForActiveCount(2)
		previous.Unpublish("kept", "withdrawn")
		o.waitForActiveCount(0)

		p.publishNamespace("kept")
		withdrawn := p.publishNamespace("withdrawn")
		waitUntil(t, "the relay asks for an echo", func() bool { return echoCount.Load() > 0 })
		r.publishNames("other", "later")
		o.waitForEvents("later", active)
		assert.Equal(t, []string{active, ended}, o.getEvents("kept"), "pings pass no gate")
		withdrawn.Cancel()
		answer()
		o.waitForEvents("kept", active, ended, active)
		assert.Equal(t, []string{active, ended}, o.getEvents("withdrawn"))
	})
}

func TestMoQTNamesThatEndInAnOutageDoNotReappear(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		r, socket := startRelay(t, "a"), &faultySocket{}
		o, p := r.observeAll(), dialMoQT(t, r.GetClientAddress(), moqtclient.Options{Draft: draft, WrapSocket: func(inner net.PacketConn) net.PacketConn {
			socket.PacketConn = inner
			return socket
		}})
		p.publishNamespace("kept")
		withdrawn, published := p.publishNamespace("withdrawn"), p.openRequest(makeMoQTRequest(moqt.TypePublish, "published", "video"))
		published.expectMessage(moqt.TypeRequestOK)
		o.waitForActiveCount(3)

		socket.applyChange(func() { socket.isSilent = true })
		withdrawn.Cancel()
		published.sendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded, StreamCount: 1})
		o.waitForActiveCount(0)
		socket.applyChange(func() { socket.isSilent = false })
		o.waitForEvents("kept", active, ended, active)
		p.publishNamespace("later")
		o.waitForEvents("later", active)
		assert.Equal(t, [][]string{{active, ended}, {active, ended}}, [][]string{o.getEvents("withdrawn"), o.getEvents("published")})
	})
}

func TestMoQTRequestOutlastsFINInDraft22(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		r := startRelay(t, "a")
		o, p := newObserver(t), r.connectMoQT(t, draft)
		p.observeNamespaces("live", o)
		request := p.publishNamespace("live/x")
		o.waitForEvents("x", active)
		if require.NoError(t, request.Close()); !draft.IsCancelledByFIN {
			p.publishNamespace("live/later")
			o.waitForEvents("later", active)
			assert.Equal(t, []string{active}, o.getEvents("x"))
			request.CancelRead(1)
		}
		o.waitForEvents("x", active, ended)
	})
}

func TestMoQTGrantOverRawQUIC(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		connect := func(grant auth.Grant) *moqtPeer {
			address, err := url.Parse(getURL(grant))
			require.NoError(t, err)
			return r.connectMoQT(t, moqt.Draft22, moqt.Pair{Type: moqt.OptionPath, Bytes: []byte(address.RequestURI())})
		}
		owner, guest := connect(auth.Grant{Put: []string{""}}), connect(auth.Grant{Root: "rooms", Put: []string{"a"}, Get: []string{"a", "b/public"}})
		o := newObserver(t)
		guest.observeNamespaces("", o)
		owner.publishNamespace("rooms/b")
		guest.publishNamespace("a/x")
		o.waitForEvents("a/x", active)
		assert.Equal(t, []string{"a/x"}, o.listNames())
		for _, messageType := range []moqt.MessageType{moqt.TypePublishNamespace, moqt.TypePublish, moqt.TypeSubscribe, moqt.TypeTrackStatus, moqt.TypeFetch} {
			guest.openRequest(makeMoQTRequest(messageType, "b", "video")).expectEnd(moqt.TypeRequestError, moqt.ErrorUnauthorized)
		}
		// The publisher of a prefix serves only the viewers that may read that prefix.
		guest.openRequest(makeMoQTRequest(moqt.TypeSubscribe, "b/public", "video")).expectEnd(moqt.TypeRequestError, moqt.ErrorDoesNotExist)
		guest.subscribeVideo("a/x/nested/deeper", moqt.Parameters{})
		request := guest.acceptRequest(moqt.TypeSubscribe).Message
		assert.Equal(t, moqt.Namespace{"a", "x", "nested", "deeper", "video"}, append(request.Namespace, request.TrackName))

		address, err := url.Parse(getURL(auth.Grant{Put: []string{""}}))
		require.NoError(t, err)
		r.connectMoQT(t, moqt.Draft22, moqt.Pair{Type: moqt.OptionPath, Bytes: []byte("/?x=1")},
			moqt.Pair{Type: moqt.OptionToken, Bytes: []byte("\x03\x00" + address.Query().Get("jwt"))}).publishNamespace("y")
		r.connectMoQT(t, moqt.Draft18, moqt.Pair{Type: moqt.OptionToken, Bytes: []byte("\x03\x00forged")}).waitForClose(2)
	})
}

func TestMoQTLimitsAreReleased(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.MaxSessionBroadcasts, options.Settings.MaxSessionSubscriptions = 1, 1
		})
		r.publishNames("lite", "source")
		p := r.connectMoQT(t, moqt.Draft22)
		for messageType, name := range map[moqt.MessageType]string{moqt.TypePublishNamespace: "x", moqt.TypeSubscribe: "source"} {
			message := makeMoQTRequest(messageType, name, "video")
			if messageType == moqt.TypeSubscribe {
				message.Parameters.SetNumber(moqt.ParameterRendezvousTimeout, uint64(waitTimeout.Milliseconds()))
			}
			first := p.openRequest(message)
			first.expectMessage(map[bool]moqt.MessageType{true: moqt.TypeSubscribeOK, false: moqt.TypeRequestOK}[messageType == moqt.TypeSubscribe])
			if messageType == moqt.TypePublishNamespace {
				message.Namespace = moqt.Namespace{"y"}
			}
			assert.NotZero(t, p.openRequest(message).expectEnd(moqt.TypeRequestError, moqt.ErrorExcessiveLoad).RetryInterval)
			require.NoError(t, first.Close())
			first.CancelRead(1)
			waitUntil(t, "the next request is accepted", func() bool {
				answer, err := p.openRequest(message).ReadMessage()
				return err == nil && answer.Type != moqt.TypeRequestError
			})
		}
	})
}

func TestMoQTRefusesWhatTheMeshCannotCarry(t *testing.T) {
	mandatory := makeMoQTRequest(moqt.TypePublish, "x", "video")
	mandatory.Properties = moqt.MakePairs(moqt.Pair{Type: 0x4000})
	type refusal struct {
		request moqt.Message
		code    uint64
		logText string
	}
	runVirtualCases(t, map[string]refusal{
		"slash in a field":   {moqt.Message{Type: moqt.TypePublishNamespace, Namespace: moqt.Namespace{"a/b"}}, moqt.ErrorNotSupported, "contains a slash"},
		"invalid name":       {makeMoQTRequest(moqt.TypePublishNamespace, "a/*", ""), moqt.ErrorNotSupported, "a/*"},
		"invalid track name": {makeMoQTRequest(moqt.TypeSubscribe, "x", "\xff"), moqt.ErrorNotSupported, "UTF-8"},
		"mandatory property": {mandatory, moqt.ErrorUnsupportedExtension, "mandatory property"},
		"SUBSCRIBE_TRACKS":   {makeMoQTRequest(moqt.TypeSubscribeTracks, "", ""), moqt.ErrorNotSupported, "SUBSCRIBE_TRACKS"},
	}, func(t *testing.T, expected refusal) {
		r := startRelay(t, "a")
		r.connectMoQT(t, moqt.Draft18).openRequest(expected.request).expectEnd(moqt.TypeRequestError, expected.code)
		r.waitForLog(expected.logText)
	})
}

func TestMoQTSetupFollowsAResetStream(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialMoQT(t, startRelay(t, "a").GetClientAddress(), moqtclient.Options{Draft: moqt.Draft22, BeforeSetup: func(connection *quic.Conn) {
			stream, err := connection.OpenUniStream()
			require.NoError(t, err)
			stream.CancelWrite(moqt.ResetCancelled)
		}}).publishNamespace("x")
	})
}

func TestMoQTViolationClosesTheSession(t *testing.T) {
	type violation struct {
		request      string
		expectedCode uint64
	}
	runVirtualCases(t, map[string]violation{
		"unknown type":        {"\x3f\x00\x00", moqt.CloseProtocolViolation},
		"answer as request":   {"\x07\x00\x01\x00", moqt.CloseProtocolViolation},
		"odd request ID":      {"\x06\x00\x03\x01\x00\x00", moqt.CloseInvalidRequestID},
		"token with alias":    {"\x06\x00\x07\x00\x00\x01\x03\x02\x02\x00", moqt.CloseTokenCacheOverflow},
		"misplaced parameter": {"\x06\x00\x07\x00\x01\x01x\x01\x20\x01", moqt.CloseProtocolViolation},
		"answer in a stream":  {"\x06\x00\x05\x00\x01\x01x\x00\x07\x00\x01\x00", moqt.CloseProtocolViolation},
	}, func(t *testing.T, testCase violation) {
		p := startRelay(t, "a").connectMoQT(t, moqt.Draft22)
		stream, err := p.OpenStream()
		require.NoError(t, err)
		_, err = stream.Write([]byte(testCase.request))
		require.NoError(t, err)
		p.waitForClose(testCase.expectedCode)
	})
}

func TestMoQTPublisherMovesAfterGoaway(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		draining, fallback, remote := startTriangle(t)
		hopID := moqt.Pair{Type: moqt.OptionHopID, Number: 77}
		o, first, viewer := newObserver(t), draining.connectMoQT(t, draft, hopID), remote.connectMoQT(t, draft)
		viewer.observeNamespaces("", o)
		first.publishNamespace("x")
		subscription := viewer.subscribeVideo("x", moqt.Parameters{})
		first.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK})
		subscription.expectMessage(moqt.TypeSubscribeOK)
		require.NoError(t, first.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")

		var drain sync.WaitGroup
		drain.Go(func() { _ = draining.Drain() }) // Close interrupts it.
		waitUntil(t, "GOAWAY arrives", func() bool { return len(first.Goaway) > 0 })
		m := &moqtTrack{publisher: fallback.connectMoQT(t, draft, hopID)}
		m.publisher.publishNamespace("x")
		m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
		m.upstream.sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK, Parameters: moqt.Parameters{Largest: &moqt.Location{}}})
		m.sendFill(t, makeMoQTObject(0, 0))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 1, IsGroupEnd: true}, 0).Close())
		first.Close()
		viewer.waitForObjects("1/0 #0 1.0", "1/0 FIN")
		assert.Equal(t, []string{active}, o.getEvents("x"))
		require.NoError(t, draining.Close())
		drain.Wait()
	})
}

func TestMoQTPublisherWithTheSameHopIDStartsANewRun(t *testing.T) {
	runVirtualCases(t, map[string]uint64{"lower group": 0, "other payload": 5}, func(t *testing.T, group uint64) {
		r, hopID := startRelay(t, "a"), moqt.Pair{Type: moqt.OptionHopID, Number: 77}
		o, first, second, viewer := r.observeAll(), r.connectMoQT(t, moqt.Draft22, hopID), r.connectMoQT(t, moqt.Draft22, hopID), r.connectMoQT(t, moqt.Draft22)
		first.publishNamespace("x")
		subscription := viewer.subscribeVideo("x", moqt.Parameters{})
		first.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK})
		subscription.expectMessage(moqt.TypeSubscribeOK)
		require.NoError(t, first.writeSubgroup(moqt.Subgroup{Group: 5, IsGroupEnd: true}, 0).Close())
		viewer.waitForObjects("5/0 #0 5.0", "5/0 FIN")

		second.publishNamespace("x")
		second.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK})
		require.NoError(t, second.writeSubgroup(moqt.Subgroup{Group: group}).WriteObject(moqt.Object{Payload: []byte("new")}))
		o.waitForEvents("x", active, ended, active)
		subscription.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError)
		viewer.waitForObjects()
	})
}

// The relay keeps the first subscription for its last objects, and draft 18 allows no second one to a track.
func TestMoQTViewerSubscribesAgainAtATakeover(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, o := startRelay(t, "a"), newObserver(t)
		viewer := r.connectMoQT(t, moqt.Draft18)
		viewer.observeNamespaces("", o)
		standby, primary := r.connectMoQT(t, moqt.Draft18), connectLite(t, r.GetClientAddress(), v1.Lite04, v1.Setup{})
		standby.publishNamespace("live/x")
		o.waitForEvents("live/x", active)
		leave := primary.servePublication("live/x", &numberedTrack{})
		o.waitForEvents("live/x", active, ended, active)
		viewer.subscribeVideo("live/x", moqt.Parameters{}).expectMessage(moqt.TypeSubscribeOK)
		viewer.subscribeVideo("live/x", moqt.Parameters{}).expectEnd(moqt.TypeRequestError, moqt.ErrorDuplicate)

		leave()
		o.waitForEvents("live/x", active, ended, active, ended, active)
		subscription := viewer.subscribeVideo("live/x", moqt.Parameters{})
		go func() { _ = (<-standby.requests).SendMessage(moqt.Message{Type: moqt.TypeSubscribeOK}) }()
		subscription.expectMessage(moqt.TypeSubscribeOK)
	})
}
