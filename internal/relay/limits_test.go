package relay_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// generateLongNames returns names of about 900 bytes that prefix compression does not shorten.
func generateLongNames(nameCount int) []string {
	names := make([]string, nameCount)
	for index := range names {
		names[index] = strings.Repeat(strconv.FormatUint(rand.Uint64()|1<<63, 16), 56)
	}
	return names
}

func TestBroadcastLimitsRefuseOnlyFurtherNames(t *testing.T) {
	runVirtualCases(t, map[string]func(*relay.Options){
		"session": func(options *relay.Options) { options.Settings.MaxSessionBroadcasts = 3 },
		"table":   func(options *relay.Options) { options.Settings.MaxBroadcasts = 3 },
	}, func(t *testing.T, setLimit func(*relay.Options)) {
		r := startRelay(t, "a", setLimit)
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		for _, name := range []string{"1", "2", "3", "4", "5"} {
			stream.writeActive(name)
		}
		observer.waitForActiveCount(3)
		stream.writeEnded("4")
		stream.writeEnded("1")
		observer.waitForEvents("1", active, ended)
		assert.Equal(t, []string{"1", "2", "3"}, observer.listNames())
		assert.EqualValues(t, 2, r.getStatus().Counters.RefusedClaims["client_broadcast_limit"])
		r.waitForLog("reason=client_broadcast_limit")
	})
}

func TestSubscriptionLimitAppliesPerSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.MaxSessionSubscriptions = 1 })
		r.publishNames("origin", "x")
		r.observeAll().waitForEvents("x", active)
		client := connectClient(t, r.GetClientAddress())
		client.subscribeTrack("x", "video").waitForFrames("origin")
		assert.Equal(t, describeReset(transport.CodeLimitExceeded), describeError(client.subscribeTrack("x", "audio").waitForEnd()))
		r.subscribeVideo("x").waitForFrames("origin")
		status := r.getStatus()
		assert.Equal(t, []int{2, 1}, []int{status.Counts.Subscriptions, status.Counts.Tracks})
		assert.GreaterOrEqual(t, status.Counters.Frames, uint64(3))
	})
}

func TestAnnounceStreamLimitCountsOpenStreams(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		r.publishNames("origin", "x")
		session, _ := dialSession(t, r.GetClientAddress())
		var stream scriptedStream
		requestAnnouncements := func() string {
			stream = openScriptedStream(t, session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
			return stream.readError()
		}
		for range quota.MaxWatchedPrefixes {
			require.Equal(t, describeError(nil), requestAnnouncements())
		}
		lastAccepted := stream
		assert.Equal(t, describeReset(transport.CodeLimitExceeded), requestAnnouncements())
		require.NoError(t, lastAccepted.Close())
		waitUntilEqual(t, describeError(nil), requestAnnouncements)
	})
}

func TestAnnounceRateDelaysOnlyTheChurningSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const announceRate, burst = 100, 500
		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.MaxSessionAnnounceRate, options.Settings.MaxSessionBroadcasts = announceRate, burst
		})
		other := connectClient(t, r.GetClientAddress()).observePrefix("other")
		startTime := time.Now()
		session, _ := dialSession(t, r.GetClientAddress())
		stream, _ := acceptAnnounceRequest(t, session)
		var churn []byte
		for _, name := range generateNames("churn/", 20_000) {
			churn = v1.AppendAnnounce(v1.AppendAnnounce(churn, true, []byte(name), nil), false, []byte(name), nil)
		}
		go func() { _, _ = stream.Write(churn) }()
		waitUntil(t, "the churn continues after its burst", func() bool { return r.getStatus().Counts.TableRecords > burst+2*announceRate })
		r.publishNames("other", "other")
		other.waitForEvents("", active)

		// One second's worth is handled before it is paid for.
		recordCount := r.getStatus().Counts.TableRecords
		assert.LessOrEqual(t, float64(recordCount-1), burst+announceRate*(time.Since(startTime).Seconds()+1))
	})
}

func TestEndsDoNotCountAgainstTheAnnounceRate(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const nameCount = 1000
		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.MaxSessionAnnounceRate, options.Settings.MaxSessionBroadcasts = 1, nameCount
		})
		observer := r.observeAll()
		publisher := r.publishNames("origin", generateNames("x", nameCount)...)
		observer.waitForActiveCount(nameCount)
		publisher.UnpublishAll()
		observer.waitForActiveCount(0)
	})
}

func TestSubscribeRateDelaysOnlyTheFloodingSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const burst, requestCount = 10, relay.MaxSubscribeRate
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.MaxSessionSubscriptions = burst })
		r.publishNames("origin", "x")
		r.observeAll().waitForEvents("x", active)
		startTime := time.Now()
		flooder := connectClient(t, r.GetClientAddress())
		var refused []*receiver
		for range burst + requestCount {
			refused = append(refused, flooder.subscribeTrack("absent", "video"))
		}
		r.subscribeVideo("x").waitForFrames("origin")
		for _, receiver := range refused {
			require.Error(t, receiver.waitForEnd())
		}
		assert.GreaterOrEqual(t, time.Since(startTime), time.Second)
	})
}

func TestStreamsWithoutHeadersBlockOnlyTheirSession(t *testing.T) {
	runVirtualCases(t, map[string]func(*testing.T, *testRelay) transport.Session{
		"client": func(t *testing.T, r *testRelay) transport.Session {
			session, _ := dialSession(t, r.GetClientAddress())
			return session
		},
		"v1 peer": func(t *testing.T, r *testRelay) transport.Session {
			return startScriptedPeer(t, r, v1PeerOptions).session
		},
		"v2 peer": func(t *testing.T, r *testRelay) transport.Session {
			return startScriptedPeer(t, r, scriptedPeerOptions{protocol: transport.ProtocolV2}).session
		},
	}, func(t *testing.T, connect func(*testing.T, *testRelay) transport.Session) {
		relays := versionMix{"v2"}.startRelays(t, "a", "b")
		linkPath(t, relays...)
		session := connect(t, relays[0])
		for range 3000 {
			openScriptedStream(t, session, []byte{v1.StreamSubscribe})
		}
		observer := relays[0].observeAll()
		relays[1].publishNames("origin", "x")
		observer.waitForEvents("x", active)
		relays[0].subscribeVideo("x").waitForFrames("origin")
		assert.Equal(t, 1, relays[0].countLinks("b"))
	})
}

func TestSubscriberThatNeverReadsFramesAffectsNoOther(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const frameBytes, frameCount = 256 << 10, 100 // They exceed the client's connection window.
		r := startRelay(t, "a")
		observer := r.observeAll()
		delivered := make(chan struct{})
		require.NoError(t, connectClient(t, r.GetClientAddress()).Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
			for ctx.Err() == nil && track.WriteFrame(make([]byte, frameBytes)) == nil {
				track.FinishGroup()
				select {
				case <-delivered:
				case <-ctx.Done():
				}
			}
			return nil
		}, "x"))
		observer.waitForEvents("x", active)
		session, _ := dialSession(t, r.GetClientAddress())
		subscription := openScriptedStream(t, session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "x", Track: "video"}))
		require.Equal(t, describeError(nil), subscription.readError())

		receiver := r.subscribeVideo("x")
		for index := range frameCount {
			waitUntilEqual(t, index+1, func() int { return len(receiver.getFrames()) })
			delivered <- struct{}{}
		}
	})
}

func TestMalformedGroupsEndOnlyTheirOwnStreams(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		announcements, _ := acceptAnnounceRequest(t, session)
		announcements.writeActive("x")
		observer.waitForEvents("x", active)
		receiver := r.subscribeVideo("x")
		subscription, request := acceptSubscription(t, session)
		subscription.writeBytes(v1.AppendSubscribeOK(nil, v1.Options{}))

		for sequence, frames := range [][]byte{
			v1.AppendVarint(nil, moqclient.MaxFrameBytes+1),
			v1.AppendFrame(nil, []byte("truncated"))[:5],
			v1.AppendFrame(nil, []byte("valid")),
		} {
			group, err := session.OpenSendStream(t.Context())
			require.NoError(t, err)
			_, err = group.Write(append(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: uint64(sequence)}), frames...))
			require.NoError(t, err)
			_ = group.Close() // The relay may have cancelled it already.
		}
		waitUntilEqual(t, []moqclient.Frame{{Group: 2, Payload: []byte("valid")}}, receiver.getFrames)
		assert.Equal(t, []string{active}, observer.getEvents("x"))
	})
}

func TestClientThatNeverReadsIsClosed(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.StallTimeout = 3 * time.Second })
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		openScriptedStream(t, session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))

		const nameCount = 11_000 // They exceed the client's stream window.
		publisher := r.publishNames("origin", generateLongNames(nameCount)...)
		observer.waitForActiveCount(nameCount)
		waitForClose(t, session.Context(), transport.CodeReaderTooSlow)
		publisher.UnpublishAll()
		observer.waitForActiveCount(0)
	})
}
