package relay_test

import (
	"context"
	"io"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const streamCodeNotSupported = 0x30

func (r *testRelay) connectLite07(o *observer) *lite07Client {
	return connectLite07(r.t, r.GetClientAddress(), v1.Setup{}, o)
}

func (c *lite07Client) waitForAnswers(expected ...string) {
	c.t.Helper()
	waitUntilEqual(c.t, expected, func() []string { return readLocked(&c.mutex, func() []string { return slices.Clone(c.answers) }) })
}

func (c *lite07Client) getIdentity(startIndex int) v1.Identity {
	return readLocked(&c.mutex, func() v1.Identity { return c.claims[startIndex].Identity })
}

func dialWebSocket(ctx context.Context, address, protocol string) (transport.Session, error) {
	conn, _, err := websocket.Dial(ctx, "ws://"+address, &websocket.DialOptions{Subprotocols: []string{"qmux-02." + protocol}}) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	return qmux.NewSession(conn, qmux.Config{StreamWindowBytes: 1 << 20, ConnectionWindowBytes: 1 << 20, MaxIncomingStreams: 100, IdleTimeout: time.Hour}), nil
}

func TestLite07OnWebTransportAndWebSocket(t *testing.T) {
	type dialFunction func(ctx context.Context, address string) (transport.Session, error)
	runCases(t, map[string]dialFunction{
		"WebTransport": func(ctx context.Context, address string) (transport.Session, error) {
			return clientquic.Dial(ctx, "https://"+address, clientquic.DialOptions{TLS: unverifiedTLS, Protocol: transport.ProtocolLite07})
		},
		"WebSocket": func(ctx context.Context, address string) (transport.Session, error) {
			return dialWebSocket(ctx, address, transport.ProtocolLite07)
		},
	}, func(t *testing.T, dial dialFunction) {
		r, o, track := startRelay(t, "a"), newObserver(t), &numberedTrack{}
		connect := func() *lite07Client {
			session, err := dial(t.Context(), r.GetClientAddress()+"/room")
			require.NoError(t, err)
			t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
			require.Equal(t, transport.ProtocolLite07, session.GetProtocol())
			return startLite07(&liteClient{Session: session, t: t, version: v1.Lite07}, v1.Setup{}, o)
		}
		publisher, viewer, pair := connect(), connect(), versionPair{numberedViewer: &numberedViewer{}, track: track, expectsTimestamp: true}
		go publisher.serveTrack(track)
		publisher.sendClaim("a", "camera")
		viewer.editPrefixes(nil, "")
		o.waitForEvents("a", active)
		viewer.viewTrack("a", pair.numberedViewer)
		pair.waitForNumber(t, 9)
		track.isCompleted.Store(true)
		pair.checkCompletion(t)
		require.NoError(t, publisher.announceStream.Close())
		o.waitForEvents("a", active, ended)

	})
}

func TestLite07EditsItsPrefixes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, o := startRelay(t, "a"), newObserver(t)
		publisher := r.publishNames("origin", "a/1", "a/2", "b/1", "c")
		r.observeAll().waitForActiveCount(4)
		viewer := r.connectLite07(o)
		viewer.editPrefixes(nil, "a")
		viewer.waitForAnswers("OK", "prefix 0 synced after 2 starts")
		viewer.editPrefixes([]uint64{0}, "b")
		viewer.waitForAnswers("OK", "prefix 0 synced after 2 starts", "OK", "prefix 1 synced after 3 starts")
		publisher.UnpublishAll()
		o.waitForEvents("b/1", active, ended)
		assert.Equal(t, []string{active}, o.getEvents("a/1"), "the removal of a prefix retires its claims")

		viewer.editPrefixes(nil, "b/1")
		waitForClose(t, viewer.Context(), sessionCodeProtocolViolation)
	})
}

func TestLite07IdentityOutlastsAMoveAndNotATakeover(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays, o := versionMixes["alternating"].startRelays(t, "a", "b", "c"), newObserver(t)
		linkPath(t, relays...)
		publish := func(r *testRelay, identity string) {
			publisher := r.connectLite07(nil)
			go publisher.serveTrack(&numberedTrack{})
			publisher.sendClaim("live/a", identity)
			waitUntil(t, "the route leads to the publisher", func() bool {
				selected := relays[1].getRoute("live/a").Selected
				return selected != nil && selected.Peer == r.getStatus().Name
			})
		}
		viewer := relays[1].connectLite07(o)
		viewer.editPrefixes(nil, "live")
		publish(relays[0], "camera")
		o.waitForEvents("live/a", active)
		publish(relays[2], "camera")
		_, err := viewer.queryTarget("live/a", viewer.getIdentity(0))
		require.NoError(t, err)

		publish(relays[0], "studio")
		o.waitForEvents("live/a", active, ended, active)
		_, err = viewer.queryTarget("live/a", viewer.getIdentity(0))
		assert.Equal(t, describeReset(streamCodeUnroutable), describeError(err))
		_, err = viewer.queryTarget("live/a", viewer.getIdentity(1))
		require.NoError(t, err)
	})
}

func TestLite07ClaimsDoNotReturnToTheirSource(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, o := startRelay(t, "a"), newObserver(t)
		session := r.connectLite07(o)
		session.editPrefixes(nil, "")
		session.sendClaim("own", "camera")
		o.waitForEvents("own", active)
		r.publishNames("other", "other")
		o.waitForEvents("other", active)
		forwarded := readLocked(&session.mutex, func() v1.Discovery {
			assert.True(t, session.claims[0].IsUnavailable)
			return session.claims[1]
		})
		assert.False(t, forwarded.IsUnavailable)
		session.sendDiscovery(forwarded)
		r.waitForLog("refused an announcement")
	})
}

func TestLite07StandbyConfirmsItsNameWithAnEdit(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		o := r.observeAll()
		r.connectLite07(nil).sendClaim("live/a", "standby")
		o.waitForEvents("live/a", active)
		primary := r.publishNames("primary", "live/a")
		o.waitForEvents("live/a", active, ended, active)
		primary.UnpublishAll()
		o.waitForEvents("live/a", active, ended, active, ended, active)
	})
}

func TestLite07RefusesWhatTheMeshLacks(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		session := r.connectLite07(nil)
		for _, streamType := range []byte{v1.StreamTracks, v1.StreamDatagrams, v1.StreamAnnounce} {
			assert.Equal(t, describeReset(streamCodeNotSupported), openScriptedStream(t, session, []byte{streamType}).readError())
		}
		r.waitForLog("TRACKS is not supported")
		report, err := v1.ReadVersionMessage(v1.Lite07, openScriptedStream(t, session, []byte{v1.StreamProbe}), v1.Lite07.ParseProbe)
		require.NoError(t, err)
		assert.Positive(t, report.BitsPerSecond)
	})
}

func TestLite07StatesAndRenewsItsGrant(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		issueToken := func(put string) string {
			address, err := url.Parse(getURL(auth.NewGrant("", []string{put}, []string{"b"})))
			require.NoError(t, err)
			return address.Query().Get("jwt")
		}
		session := connectLite07(t, r.GetClientAddress(), v1.Setup{Token: issueToken("a")}, nil)
		for _, token := range []string{"", issueToken("a"), issueToken("")} {
			answer := make([]byte, 8)
			_, err := io.ReadFull(openScriptedStream(t, session, v1.AppendAuth([]byte{v1.StreamAuth}, token)), answer)
			require.NoError(t, err)
			assert.Equal(t, []byte{0, 1, 1, 'a', 1, 1, 'b'}, slices.Delete(answer, 1, 2), "AUTH_OK without its length and expiry")
		}
		answer, err := io.ReadAll(openScriptedStream(t, session, v1.AppendAuth([]byte{v1.StreamAuth}, issueToken("a/narrower"))))
		require.NoError(t, err)
		assert.True(t, answer[0] == 1 && answer[2] == sessionCodeUnauthorized && strings.Contains(string(answer), "grants less"), "%q", answer)
	})
}
