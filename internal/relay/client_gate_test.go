package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func withLimits(change func(*config.Limits)) func(*relay.Options) {
	return func(options *relay.Options) { change(&options.Settings.Limits) }
}

func TestRecordClientIsConfinedToItsGrant(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		authority := createAuthority(t)
		r := startCertifiedRelay(t, "a", authority, time.Hour)
		r.publishNames("label", "tenant/public", "tenant/private")
		r.observeAll().waitForActiveCount(2)
		privateLog := connectRecordClient(t, r.GetClientAddress()).exchangeMessage(makeQuery(1, "tenant/private", "video")).(media.Answer).Log
		keyPair, err := authority.IssueClient(identity.Client{Name: "viewer", Grant: identity.Grant{Root: "tenant", Get: []string{"public"}}}, time.Hour)
		require.NoError(t, err)
		certificate, err := keyPair.ParseCertificate()
		require.NoError(t, err)
		c, unauthorized := connectRecordClient(t, r.GetClientAddress(), certificate), uint64(transport.CodeUnauthorized)

		require.IsType(t, media.Answer{}, c.exchangeMessage(makeQuery(1, "public", "video")))
		for _, kind := range []media.QueryKind{media.QueryCurrent, media.QueryHead, media.QueryLocate} {
			query := makeQuery(2, "private", "video")
			query.Kind, query.Log = kind, privateLog.ID
			require.Equal(t, media.Refusal{Query: 2, Code: unauthorized}, c.exchangeMessage(query))
		}
		request := makeRequest(1, "private", "video")
		request.Log = privateLog.ID
		require.Equal(t, media.Reset{Subscription: 1, Code: unauthorized}, c.exchangeMessage(request))
		require.Equal(t, media.Refusal{Query: 3, Code: uint64(transport.CodeNotFound)}, c.exchangeMessage(makeQuery(3, "public", ".relaymesh")))
		bindingRequest := mediawire.BindingRequest{Broadcast: "private"}
		require.Equal(t, mediawire.Binding{BindingRequest: bindingRequest}, c.exchangeMessage(bindingRequest))
		c.sendMessage(media.Offer{Track: request.Track, Log: privateLog})
		r.waitForRefusals("unauthorized", 5)
	})
}

func TestRecordViewerCannotRedirectOrWriteALog(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
		linkPath(t, origin, edge)
		origin.publishNames("genuine", "x")
		edge.observeAll().waitForEvents("x", active)
		viewer := edge.subscribeVideo("x")
		viewer.waitForFrames("genuine")
		for _, r := range []*testRelay{origin, edge} {
			c := connectRecordClient(t, r.GetClientAddress())
			query := makeQuery(1, "x", "video")
			log := c.exchangeMessage(query).(media.Answer).Log
			forged := log
			forged.Publications, forged.HasEnded = []media.Publication{{ID: media.MaxNumber - 1, Origin: r.getStatus().ID}}, true
			c.sendMessage(media.Request{Subscription: 1, Track: query.Track, Log: log.ID, Publication: forged.Publications[0]})
			for id := range 4 {
				c.sendMessage(media.Answer{Query: media.QueryID(id + 1), Log: forged})
				c.sendMessage(media.Reset{Subscription: media.SubscriptionID(id + 1)})
				data := mediawire.AppendStreamHeader(nil, media.SubscriptionID(id+1))
				data, _ = mediawire.AppendRecordPrefix(data, media.MakeEndRecord(log.Head, media.EndCompleted, 0))
				c.writeBytes(c.openGroup(uint64(id+1)), data)
			}
			actual := c.exchangeMessage(makeQuery(2, "x", "video")).(media.Answer).Log
			require.Equal(t, log.Publications, actual.Publications)
			require.False(t, actual.HasEnded)
			viewer.waitForFrames("genuine")
		}
	})
}

func TestRecordRequestsCountAgainstTheSubscriptionLimit(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", withLimits(func(limits *config.Limits) { limits.MaxSessionSubscriptions = 3 }))
		countSubscriptions := func() int { return r.getStatus().Counts.Subscriptions }
		c, code := connectRecordClient(t, r.GetClientAddress()), uint64(transport.CodeLimitExceeded)
		for id := 1; id <= 3; id++ {
			c.sendMessage(makeRequest(id, "x", fmt.Sprint(id)))
		}
		c.sendMessage(makeRequest(4, "x", "3")) // A second log of one track, as after a takeover.
		require.Equal(t, media.Reset{Subscription: 5, Code: code}, c.exchangeMessage(makeRequest(5, "x", "5")))
		require.Equal(t, media.Refusal{Query: 1, Code: code}, c.exchangeMessage(makeQuery(1, "x", "6")))
		require.Equal(t, 3, countSubscriptions())
		c.sendMessage(media.Cancel{Subscription: 1})
		waitUntilEqual(t, 2, countSubscriptions)
		c.Close(transport.CodeCancelled, "")
		waitUntilEqual(t, 0, func() int64 { return r.getStatus().Counts.MediaMemoryBytes })
	})
}

func TestRecordClientHasALimitedNumberOfRequestsPerTrack(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		c := connectRecordClient(t, startRelay(t, "a").GetClientAddress())
		for id := 1; id <= 64; id++ {
			c.sendMessage(makeRequest(id, "x", "video"))
		}
		require.Equal(t, media.Reset{Subscription: 65, Code: uint64(transport.CodeLimitExceeded)}, c.exchangeMessage(makeRequest(65, "x", "video")))
	})
}

func TestBindingRequestMayOvertakeItsAnnouncement(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		c := connectRecordClient(t, r.GetClientAddress())
		announcements, announceRequest := acceptAnnounceRequest(t, c)
		request := mediawire.BindingRequest{Broadcast: "x", ActiveNumber: 1}
		defer time.AfterFunc(100*time.Millisecond, func() { announcements.writeActive("x") }).Stop()
		binding := c.exchangeMessage(request).(mediawire.Binding)
		require.Equal(t, request, binding.BindingRequest)
		require.NotZero(t, binding.Publication.ID)
		require.Equal(t, announceRequest.ExcludeHop, binding.Publication.Origin)
	})
}

func TestInvalidMediaMessageClosesItsSession(t *testing.T) {
	changedRequest := mediawire.AppendMessage(mediawire.AppendMessage(nil, makeRequest(1, "x", "video")), makeRequest(1, "y", "video"))
	runVirtualCases(t, map[string]struct {
		data     []byte
		expected transport.ErrorCode
	}{
		"unknown type":  {v1.AppendFrame(nil, []byte{99}), transport.CodeDecodingFailed},
		"oversized":     {v1.AppendVarint(nil, mediawire.MaxMessageBytes+1), transport.CodeDecodingFailed},
		"binding":       {mediawire.AppendMessage(nil, mediawire.Binding{}), transport.CodeProtocolViolation},
		"changed track": {changedRequest, transport.CodeProtocolViolation},
	}, func(t *testing.T, testCase struct {
		data     []byte
		expected transport.ErrorCode
	}) {
		c := connectRecordClient(t, startRelay(t, "a").GetClientAddress())
		c.writeBytes(c.output, testCase.data)
		waitForClose(t, c.Context(), testCase.expected)
	})
}

func TestDuplicateSubscriptionsBeyondTheLimitAreRefused(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		require.NoError(t, connectClient(t, r.GetClientAddress()).Publish(produceOneFrame(1), "x"))
		r.observeAll().waitForEvents("x", active)
		c := connectClient(t, r.GetClientAddress())
		for range 1024 + 10 {
			c.subscribeTrack("x", "video")
		}
		waitUntilEqual(t, 10, func() uint64 { return r.getStatus().Counters.RefusedSubscriptions["duplicate_limit"] })
		other := r.subscribeVideo("x")
		waitUntilEqual(t, 1, func() int { return len(other.getFrames()) })
	})
}
