package relay_test

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// createTokenKey returns a key file, and a function that returns the URL of a session with a grant.
func createTokenKey(t *testing.T) (path string, getURL func(r *testRelay, grant auth.Grant) string) {
	key, err := auth.GenerateKey("HS256")
	require.NoError(t, err)
	content, err := json.Marshal(key)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "token.jwk")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path, func(r *testRelay, grant auth.Grant) string {
		grant.Expiry = time.Now().Add(time.Hour)
		token, err := auth.IssueToken(key, grant, "", "", time.Now())
		require.NoError(t, err)
		return "https://" + r.GetClientAddress() + "/" + grant.Root + "?jwt=" + token
	}
}

func startRelayWithTokens(t *testing.T) (*testRelay, func(grant auth.Grant) string) {
	keyPath, getURL := createTokenKey(t)
	r := startRelay(t, "a", func(options *relay.Options) { options.Settings.TokenKeys = []string{keyPath} })
	return r, func(grant auth.Grant) string { return getURL(r, grant) }
}

func TestGrantLimitsWatchesAndSubscriptions(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		publisher := r.publishNames("origin", "root/live/a/1", "root/live/ab", "root/live/b", "root/live/c/1", "root/other", "outside/live/a/2")
		r.observeAll().waitForActiveCount(6)

		client := connectClient(t, getURL(auth.NewGrant("root", nil, []string{"live/a", "live/b"})))
		denied, wider, narrower := client.observePrefix("other"), client.observePrefix("live"), client.observePrefix("live/a/1")
		wider.waitForActiveCount(2)
		narrower.waitForEvents("", active)
		client.subscribeTrack("live/a/1", "video").waitForFrames("origin")
		assert.Equal(t, describeReset(transport.CodeUnauthorized), describeError(client.subscribeTrack("live/ab", "video").waitForEnd()))

		publisher.UnpublishAll()
		wider.waitForActiveCount(0)
		assert.Equal(t, []string{"a/1", "b"}, wider.listNames())
		assert.Empty(t, denied.listNames())
		assert.NoError(t, denied.getError())
	})
}

func TestGrantLimitsAnnouncements(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		observer := r.observeAll()
		subscriberOnly := connectClient(t, getURL(auth.NewGrant("root", nil, []string{""})))
		require.NoError(t, subscriberOnly.Publish(nil, "a/unauthorized"))
		client := connectClient(t, getURL(auth.NewGrant("root", []string{"a", "b"}, nil)))
		require.NoError(t, client.Publish(newProducer("granted"), "c", "ab", "a/1", "b"))

		observer.waitForActiveCount(2)
		r.subscribeVideo("root/a/1").waitForFrames("granted")
		client.Close()
		observer.waitForActiveCount(0)
		assert.Equal(t, []string{"root/a/1", "root/b"}, observer.listNames())
		waitUntilEqual(t, 3, func() uint64 { return r.getStatus().Counters.RefusedClaims["client_outside_grant"] })
		r.waitForLog("reason=client_outside_grant name=root/a/unauthorized")
	})
}

func TestRefusalStreamNamesTheBroadcastAndTheGrant(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		session, _ := dialSession(t, getURL(auth.NewGrant("root", []string{"a", "b"}, nil)))
		announcements, _ := acceptAnnounceRequest(t, session)
		announcements.writeActive("c/1")
		refusal, err := v1.ReadMessage(acceptScriptedStream(t, session, v1.StreamRefusal), v1.ParseRefusal)
		require.NoError(t, err)
		assert.Equal(t, v1.Refusal{
			Broadcast: "c/1", Code: uint64(transport.CodeUnauthorized), Reason: `the name is outside the put prefixes of the credentials, ["a" "b"]`,
		}, refusal)

		// Unread refusals delay no announcement.
		for range 3000 {
			announcements.writeActive(strings.Repeat("c", v1.MaxNameBytes))
		}
		announcements.writeActive("a")
		r.observeAll().waitForEvents("root/a", active)
	})
}

func TestClientCannotSeeEndOrTakeOverANameOutsideItsGrant(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, getURL := startRelayWithTokens(t)
		victims := []string{"root/victim", "root/own-victim", "victim"}
		r.publishNames("owner", victims...)
		observer := r.observeAll()
		observer.waitForActiveCount(len(victims))

		url := getURL(auth.NewGrant("root", []string{"own"}, []string{"own"}))
		session, _ := dialSession(t, url)
		stream, _ := acceptAnnounceRequest(t, session)
		paths := []string{"victim", "/victim", "../victim", "../../victim", "own-victim", "/root/victim"}
		for _, path := range paths {
			stream.writeActive(path)
			stream.writeEnded(path, r.getRoute("root/victim").Selected.PublicationID)
			subscription := openScriptedStream(t, session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: path, Track: "video"}))
			assert.Equal(t, describeReset(transport.CodeUnauthorized), subscription.readError(), path)
		}
		for _, path := range []string{"own/../victim", "own/../../victim"} {
			stream.writeActive(path)
			stream.writeEnded(path, r.getRoute("root/victim").Selected.PublicationID)
		}
		client := connectClient(t, url)
		parent, everything := client.observePrefix(".."), client.observePrefix("")
		stream.writeActive("own/last")
		observer.waitForEvents("root/own/last", active)
		everything.waitForEvents("own/last", active)

		assert.Equal(t, []string{"own/last"}, everything.listNames())
		assert.Empty(t, parent.listNames())
		for _, name := range victims {
			r.subscribeVideo(name).waitForFrames("owner")
			assert.Equal(t, []string{active}, observer.getEvents(name))
		}
	})
}

func TestClientCannotForgeChainsOrEnds(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b")
		linkPath(t, relays...)
		observer := relays[1].observeAll()
		relays[0].publishNames("owner", "victim")
		observer.waitForEvents("victim", active)
		publicationID := relays[1].getRoute("victim").Selected.PublicationID

		session, _ := dialSession(t, relays[1].GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		stream.writeActive("transit", publicationID+1, identity.DeriveRelayID("a"))
		stream.writeEnded("victim", publicationID)
		stream.writeActive("own", publicationID) // The relay assigns the publication ID.
		observer.waitForEvents("own", active)
		assert.NotEqual(t, publicationID, relays[1].getRoute("own").Selected.PublicationID)
		stream.writeEnded("own", publicationID)
		observer.waitForEvents("own", active, ended)

		assert.Equal(t, []string{"own", "victim"}, observer.listNames())
		assert.Equal(t, []string{active}, observer.getEvents("victim"))
		assert.EqualValues(t, 1, relays[1].getStatus().Counters.RefusedClaims["client_transit_claim"])
	})
}

func TestClientCannotReachReservedNames(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		for _, name := range []string{link.ControlBroadcast, ".relaymesh-x", "x\uFDD01", strings.Repeat("x", v1.MaxNameBytes+1), "live"} {
			stream.writeActive(name)
		}
		observer.waitForEvents("live", active)
		assert.Equal(t, []string{"live"}, observer.listNames())
		assert.EqualValues(t, 4, r.getStatus().Counters.RefusedClaims["client_invalid_name"])

		for _, request := range []v1.Subscribe{{Broadcast: link.ControlBroadcast, Track: link.ControlTrack}, {Broadcast: "live", Track: ".relaymesh/proof"}} {
			subscription := openScriptedStream(t, session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
			assert.Equal(t, describeReset(transport.CodeNotFound), subscription.readError())
		}

		// On a v1 link this stream would carry heartbeats and proofs.
		control, err := session.OpenSendStream(t.Context())
		require.NoError(t, err)
		_, err = control.Write(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{}))
		require.NoError(t, err)
		waitUntilEqual(t, describeReset(transport.CodeCancelled), func() string {
			_, err := control.Write(v1.AppendFrame(nil, []byte("proof")))
			return describeError(err)
		})
		assert.Equal(t, []string{active}, observer.getEvents("live"))
	})
}

func TestBadAnnouncementClosesOnlyItsSession(t *testing.T) {
	type testCase struct {
		input    []byte
		expected transport.ErrorCode
	}
	runVirtualCases(t, map[string]testCase{
		"duplicate Active":  {v1.AppendAnnounce(nil, true, []byte("own"), nil), transport.CodeDuplicate},
		"unknown status":    {[]byte{3, 2, 0, 0}, transport.CodeDecodingFailed},
		"oversized message": {v1.AppendVarint(nil, 1<<40), transport.CodeDecodingFailed},
	}, func(t *testing.T, testCase testCase) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		r.publishNames("other", "other")
		session, _ := dialSession(t, r.GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		stream.writeActive("own")
		observer.waitForActiveCount(2)

		stream.writeBytes(testCase.input)
		waitForClose(t, session.Context(), testCase.expected)
		observer.waitForEvents("own", active, ended)
		assert.Equal(t, []string{active}, observer.getEvents("other"))
	})
}

func TestEndOfAnnounceStreamEndsItsBroadcastsAndNotTheSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		stream.writeActive("own")
		observer.waitForActiveCount(1)

		require.NoError(t, stream.Close())
		observer.waitForEvents("own", active, ended)
		assert.Equal(t, io.EOF.Error(), openScriptedStream(t, session, []byte{v1.StreamGoaway, 1, 0}).readError())
	})
}

func TestAuxiliaryStreamsLeaveSessionOpen(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.StallTimeout = time.Second })
		session, _ := dialSession(t, r.GetClientAddress())
		for _, testCase := range []struct {
			header   []byte
			expected string
		}{
			{[]byte{v1.StreamFetch, 5, 1, 'x', 0, 0, 0}, describeReset(transport.CodeCancelled)},
			{[]byte{v1.StreamGoaway, 1, 0}, io.EOF.Error()},
			{[]byte{0x3f}, describeReset(transport.CodeCancelled)},
			{[]byte{v1.StreamSubscribe, 1, 0}, describeReset(transport.CodeDecodingFailed)},
			{[]byte{v1.StreamSubscribe}, describeReset(transport.CodeTimeout)},
			{v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "absent"}), describeReset(transport.CodeNoRoute)},
		} {
			assert.Equal(t, testCase.expected, openScriptedStream(t, session, testCase.header).readError(), "header %x", testCase.header)
		}
	})
}
