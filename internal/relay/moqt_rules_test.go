package relay_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// These tests check rules that the drafts make mandatory for a relay.

func TestMoQTEndOfTrackIsForwarded(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		writer := m.publisher.writeSubgroup(moqt.Subgroup{}, 0)
		require.NoError(t, writer.WriteObject(moqt.Object{Location: moqt.Location{Object: 1}, Status: moqt.StatusEndOfTrack}))
		require.NoError(t, writer.Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 end of track", "0/0 FIN")
	})
}

func TestExpiredMoQTObjectIsFetchedAgain(t *testing.T) {
	properties := moqt.MakePairs(moqt.Pair{Type: moqt.PropertyCacheDuration, Number: 2000})
	runOnMoQTTrack(t, moqt.Message{Properties: properties}, func(t *testing.T, m *moqtTrack) {
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		m.viewer.waitForFetched("0/0 #0 0.0")
		require.Empty(t, m.publisher.requests)

		time.Sleep(settleDelay)
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		require.NoError(t, m.publisher.SendFetched(m.publisher.acceptRequest(moqt.TypeFetch).Message.RequestID, makeMoQTObject(0, 0)))
		m.viewer.waitForFetched("0/0 #0 0.0")

		time.Sleep(settleDelay)
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		go m.publisher.acceptRequest(moqt.TypeFetch).Refuse(moqt.ErrorInvalidRange)
		m.viewer.waitForFetched("unknown up to group 0")
	})
}

func TestMandatoryMoQTPropertyIsRefusedAsAnExtension(t *testing.T) {
	mandatory := moqt.MakePairs(moqt.Pair{Type: 0x4000})
	cases := map[string]moqt.Pairs{"plain": mandatory, "immutable": moqt.MakePairs(moqt.Pair{Type: moqt.PropertyImmutable, Bytes: mandatory})}
	runVirtualCases(t, cases, func(t *testing.T, properties moqt.Pairs) {
		startMoQTTrack(t, moqt.Draft22, moqt.Message{Properties: properties}).downstream.expectEnd(moqt.TypeRequestError, moqt.ErrorUnsupportedExtension)
	})
}

func TestViolationOnAMoQTRequestStreamClosesTheSession(t *testing.T) {
	type violation struct {
		messages     []moqt.Message
		expectedCode uint64
	}
	goaway, largest := moqt.Message{Type: moqt.TypeGoaway}, moqt.Parameters{Largest: &moqt.Location{}}
	violations := map[string]violation{
		"second GOAWAY":        {[]moqt.Message{goaway, goaway}, moqt.CloseProtocolViolation},
		"GOAWAY with a URI":    {[]moqt.Message{{Type: moqt.TypeGoaway, URI: "moqt://other/"}}, moqt.CloseProtocolViolation},
		"duplicate request ID": {[]moqt.Message{{Type: moqt.TypeRequestUpdate}}, moqt.CloseInvalidRequestID},
		"misplaced parameter":  {[]moqt.Message{{Type: moqt.TypeRequestUpdate, RequestID: 100, Parameters: largest}}, moqt.CloseProtocolViolation},
	}
	runVirtualCases(t, violations, func(t *testing.T, testCase violation) {
		r := startRelay(t, "a")
		for _, requestType := range [...]moqt.MessageType{moqt.TypePublishNamespace, moqt.TypeSubscribeNamespace, moqt.TypePublish} {
			p := r.connectMoQT(t, moqt.Draft22)
			request := p.openRequest(makeMoQTRequest(requestType, "x", "video"))
			request.expectMessage(moqt.TypeRequestOK)
			for _, message := range testCase.messages {
				time.Sleep(time.Second)
				require.NoError(t, p.Context().Err())
				request.sendMessage(message)
			}
			p.waitForClose(testCase.expectedCode)
		}
	})
}

func TestURIOptionClosesAMoQTSessionOverWebTransport(t *testing.T) {
	runVirtualCases(t, map[string]uint64{"a path": moqt.OptionPath, "an authority": moqt.OptionAuthority}, func(t *testing.T, option uint64) {
		r := startRelay(t, "a")
		session, err := clientquic.Dial(t.Context(), "https://"+r.GetClientAddress(), clientquic.DialOptions{TLS: unverifiedTLS, Protocol: moqt.Draft22.Protocol})
		require.NoError(t, err)
		defer session.Close(transport.CodeCancelled, "")
		control, err := session.OpenSendStream(t.Context())
		require.NoError(t, err)
		_, err = control.Write(moqt.Draft22.AppendMessage(nil, moqt.Message{Type: moqt.TypeSetup, Properties: moqt.MakePairs(moqt.Pair{Type: option, Bytes: []byte("a")})}))
		require.NoError(t, err)
		waitUntil(t, "the session is closed", func() bool { return session.Context().Err() != nil })
		r.waitForLog("although the session has a URL")
	})
}

// The viewer reads nothing during stallDuration, which is less than the relay's own limit.
func TestTimeLimitOfAMoQTPublisherAppliesToASlowViewer(t *testing.T) {
	type limitCase struct {
		property      uint64
		stallDuration time.Duration
		isWhole       bool
	}
	runVirtualCases(t, map[string]limitCase{
		"delivery timeout": {moqt.PropertyObjectTimeout, 2 * time.Second, false}, "cache duration": {moqt.PropertyCacheDuration, 2 * time.Second, false},
		"cache duration and a short stall": {moqt.PropertyCacheDuration, 500 * time.Millisecond, true}, "none": {0x3800, 2 * time.Second, true},
	}, func(t *testing.T, testCase limitCase) {
		skippedCount := countSkippedObjects(t, moqt.MakePairs(moqt.Pair{Type: testCase.property, Number: 1}), nil, testCase.stallDuration)
		assert.Equal(t, testCase.isWhole, skippedCount == 0, "%d objects have not arrived", skippedCount)
	})
}

func TestDeliveryTimeoutOfAMoQTSubgroupAppliesToASlowViewer(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		var violation error
		if countSkippedObjects(t, nil, moqt.MakePairs(moqt.Pair{Type: moqt.PropertySubgroupTimeout, Number: 1}), 2*time.Second) == 0 {
			violation = errors.New("a viewer that has stalled for 2 s gets every object, although each subgroup has a delivery timeout of 1 ms")
		}
		testsupport.ExpectFailure(t, violation)
	})
}

// countSkippedObjects publishes a track to a viewer that reads nothing during stallDuration. The first object of each subgroup has subgroupProperties.
func countSkippedObjects(t *testing.T, trackProperties, subgroupProperties moqt.Pairs, stallDuration time.Duration) int32 {
	const groupCount = 40
	r, resumeTime := startRelay(t, "a"), time.Now().Add(stallDuration)
	var objectCount atomic.Int32
	viewer := dialMoQT(t, r.GetClientAddress(), moqtclient.Options{Draft: moqt.Draft22, OnDelivery: func(d moqtclient.Delivery) {
		if time.Sleep(time.Until(resumeTime)); d.End == nil {
			objectCount.Add(1)
		}
	}})
	viewer.subscribeVideo("x", moqt.Parameters{})
	publisher := r.connectMoQT(t, moqt.Draft22)
	publisher.publishNamespace("x")
	publisher.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK, Properties: trackProperties})
	for group := range uint64(groupCount) {
		time.Sleep(20 * time.Millisecond)
		writer := publisher.writeSubgroup(moqt.Subgroup{Group: group, IsGroupEnd: true, HasProperties: len(subgroupProperties) > 0})
		require.NoError(t, writer.WriteObject(moqt.Object{Payload: []byte("first"), Properties: subgroupProperties}))
		require.NoError(t, errors.Join(writer.WriteObject(moqt.Object{Location: moqt.Location{Object: 1}, Payload: make([]byte, 100_000)}), writer.Close()))
	}
	time.Sleep(settleDelay)
	return 2*groupCount - objectCount.Load()
}
