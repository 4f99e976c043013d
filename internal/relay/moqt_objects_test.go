package relay_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// moqtTrack is the track "video" of "live/x", with its publisher and a viewer at the ends of a path with a v1 and a v2 link.
type moqtTrack struct {
	origin, edge         *testRelay
	publisher, viewer    *moqtPeer
	namespace            moqtRequest
	upstream, downstream moqtRequest
}

// startMoQTTrack returns once the publisher has answered with answer.
func startMoQTTrack(t *testing.T, draft *moqt.Draft, answer moqt.Message) *moqtTrack {
	relays := versionMix{"v1", "v2", "v2"}.startRelays(t, "origin", "transit", "edge")
	linkPath(t, relays...)
	m := &moqtTrack{origin: relays[0], edge: relays[2], publisher: relays[0].connectMoQT(t, draft), viewer: relays[2].connectMoQT(t, draft)}
	m.downstream = m.viewer.subscribeVideo("live/x", moqt.Parameters{})
	m.namespace = m.publisher.publishNamespace("live/x")
	m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
	answer.Type = moqt.TypeSubscribeOK
	m.upstream.sendMessage(answer)
	return m
}

func (m *moqtTrack) finishTrack(streamCount uint64) {
	m.upstream.sendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded, StreamCount: streamCount})
}

func TestMoQTObjectsKeepTheirFields(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		properties := moqt.MakePairs(moqt.Pair{Type: 0x3801, Bytes: []byte("opaque")})
		m := startMoQTTrack(t, draft, moqt.Message{Properties: properties})
		assert.Equal(t, properties, m.downstream.expectMessage(moqt.TypeSubscribeOK).Properties)

		odd := m.publisher.writeSubgroup(moqt.Subgroup{Group: 7, ID: 1, Priority: 9, HasPriority: true, HasProperties: true}, 3)
		m.viewer.waitForObjects("7/1 #3 7.3") // It does not wait for the lower IDs.
		even := m.publisher.writeSubgroup(moqt.Subgroup{Group: 7}, 0, 1<<20)
		require.NoError(t, odd.WriteObject(moqt.Object{Location: moqt.Location{Object: 5}, Payload: []byte("p"), Properties: moqt.Pairs{2, 1}}))
		m.viewer.waitForObjects("7/0 #0 7.0", "7/0 #1048576 7.1048576", "7/1 #5 p, priority 9, properties 0201")
		require.NoError(t, even.WriteObject(moqt.Object{Location: moqt.Location{Object: 1<<20 + 1}, Status: moqt.StatusEndOfGroup}))
		require.NoError(t, odd.Close())
		require.NoError(t, even.Close())
		m.viewer.waitForObjects("7/0 #1048577 end of group", "7/0 FIN", "7/1 FIN")

		require.NoError(t, m.publisher.SendObject(0, makeMoQTObject(20, 4)))
		m.viewer.waitForObjects("20/datagram #4 20.4")
		m.viewer.openRequest(makeMoQTFetch("live/x", 7, 7)).expectMessage(moqt.TypeFetchOK)
		m.viewer.waitForFetched("7/0 #0 7.0", "7/1 #3 7.3", "7/1 #5 p, priority 9, properties 0201", "7/0 #1048576 7.1048576")
		m.finishTrack(2)
		assert.EqualValues(t, 2, m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded).StreamCount)
	})
}

func TestMoQTInputAfterTheAssumedEndOfItsGroup(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startMoQTTrack(t, moqt.Draft22, moqt.Message{})
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		first := m.publisher.writeSubgroup(moqt.Subgroup{Group: 0}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		require.NoError(t, first.Close())
		m.viewer.waitForObjects("0/0 FIN") // Only the end of the group passes it on.
		later := m.publisher.writeSubgroup(moqt.Subgroup{Group: 2}, 0)
		m.viewer.waitForObjects("2/0 #0 2.0")
		m.viewer.openRequest(makeMoQTFetch("live/x", 1, 1)).expectMessage(moqt.TypeFetchOK)
		m.viewer.waitForFetched("unknown up to group 1") // It arrives below.

		m.finishTrack(4) // It overtakes two streams.
		require.NoError(t, later.Close())
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 0, ID: 1}, 1).Close())
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0).Close())
		m.viewer.waitForObjects("0/1 #1 0.1", "0/1 FIN", "1/0 #0 1.0", "1/0 FIN", "2/0 FIN")
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}

// sendFill answers the relay's request for the start of the newest group.
func (m *moqtTrack) sendFill(t *testing.T, objects ...moqt.Object) {
	requestID := m.upstream.Message.RequestID
	if !m.publisher.draft.HasFill {
		join := m.publisher.acceptRequest(moqt.TypeFetch)
		require.Equal(t, requestID, join.Message.JoinedRequestID)
		join.sendMessage(moqt.Message{Type: moqt.TypeFetchOK, End: objects[len(objects)-1].Location})
		requestID = join.Message.RequestID
	}
	require.NoError(t, m.publisher.SendFetched(requestID, objects...))
}

func TestMoQTJoinsAndFetchesReachThePublisher(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		m := startMoQTTrack(t, draft, moqt.Message{Parameters: moqt.Parameters{Largest: &moqt.Location{Group: 5, Object: 2}}})
		m.sendFill(t, makeMoQTObject(5, 0), makeMoQTObject(5, 2))
		m.viewer.waitForObjects("5/0 #0 5.0", "5/0 #2 5.2")
		live := m.publisher.writeSubgroup(moqt.Subgroup{Group: 5}, 2, 4)
		m.viewer.waitForObjects("5/0 #4 5.4")

		joiner, newestGroup := m.edge.connectMoQT(t, draft), moqt.Parameters{Filter: &moqt.Filter{Kind: moqt.FilterRelative, GroupCount: 1}}
		parameters := moqt.Parameters{Filter: &moqt.Filter{Kind: moqt.FilterNextObject}}
		if draft.HasFill {
			parameters.Fill = &newestGroup
		}
		subscription := joiner.subscribeVideo("live/x", parameters)
		if !draft.HasFill {
			join := joiner.openRequest(moqt.Message{Type: moqt.TypeFetch, IsJoining: true, JoinedRequestID: subscription.Message.RequestID, Parameters: newestGroup})
			assert.Equal(t, moqt.Location{Group: 5, Object: 4}, join.expectMessage(moqt.TypeFetchOK).End)
		}
		assert.Equal(t, &moqt.Location{Group: 5, Object: 4}, subscription.expectMessage(moqt.TypeSubscribeOK).Parameters.Largest)
		joiner.waitForFetched("5/0 #0 5.0", "unknown up to group 5", "5/0 #2 5.2", "unknown up to group 5", "5/0 #4 5.4") // The group is open.
		require.NoError(t, live.WriteObject(makeMoQTObject(5, 6)))
		joiner.waitForObjects("5/0 #6 5.6")

		descending := makeMoQTFetch("live/x", 2, 4)
		descending.Parameters.SetNumber(moqt.ParameterGroupOrder, moqt.OrderDescending)
		joiner.IsDescending.Store(true)
		joiner.openRequest(descending)
		backfill := m.publisher.acceptRequest(moqt.TypeFetch)
		assert.Equal(t, descending.Parameters.Filter, backfill.Message.Parameters.Filter)
		require.NoError(t, m.publisher.SendFetched(backfill.Message.RequestID, makeMoQTObject(2, 0), makeMoQTObject(4, 0), makeMoQTObject(4, 1)))
		joiner.waitForFetched("4/0 #0 4.0", "4/0 #1 4.1", "2/0 #0 2.0")

		joiner.IsDescending.Store(false)
		joiner.openRequest(makeMoQTFetch("live/x", 1, 2))
		go m.publisher.acceptRequest(moqt.TypeFetch).Refuse(moqt.ErrorInvalidRange)
		joiner.waitForFetched("unknown up to group 1", "2/0 #0 2.0")
		joiner.openRequest(makeMoQTFetch("live/x", 6, 9)).expectEnd(moqt.TypeRequestError, moqt.ErrorInvalidRange)
	})
}

func TestMoQTSubscriptionFollowsItsUpdates(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		m := startMoQTTrack(t, draft, moqt.Message{})
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		update := func(parameters moqt.Parameters) (largest *moqt.Location) {
			m.downstream.sendMessage(moqt.Message{Type: moqt.TypeRequestUpdate, RequestID: m.viewer.TakeRequestID(), Parameters: parameters})
			return m.downstream.expectMessage(moqt.TypeRequestOK).Parameters.Largest
		}
		first := m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		update(moqt.Parameters{Numbers: map[moqt.ParameterType]uint64{moqt.ParameterForward: 0}})
		m.viewer.waitForObjects("0/0 reset")
		require.NoError(t, first.WriteObject(makeMoQTObject(0, 1)))
		require.NoError(t, first.Close())
		waitUntilEqual(t, &moqt.Location{Object: 1}, func() *moqt.Location { return update(moqt.Parameters{}) })

		update(moqt.Parameters{Numbers: map[moqt.ParameterType]uint64{moqt.ParameterForward: 1}, Filter: makeMoQTFetch("", 2, 2).Parameters.Filter})
		for group := range uint64(3) {
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: group + 1, IsGroupEnd: true}, 0).Close())
		}
		m.viewer.waitForObjects("2/0 #0 2.0", "2/0 FIN")
		expectedCode := uint64(moqt.DoneSubscriptionEnded)
		if !draft.EndsAtFilterEnd {
			m.finishTrack(4)
			expectedCode = moqt.DoneTrackEnded
		}
		assert.Equal(t, draft.UnknownStreamCount, m.downstream.expectEnd(moqt.TypePublishDone, expectedCode).StreamCount)
		m.viewer.waitForObjects()
	})
}

func TestMoQTTrackDoesNotEndCleanlyAfterALoss(t *testing.T) {
	runVirtualCases(t, map[string]struct {
		end            func(m *moqtTrack)
		expectedReason string
	}{
		"a counted stream is missing": {func(m *moqtTrack) {
			m.upstream.sendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded, StreamCount: 3})
			m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0)
			m.viewer.waitForObjects("1/0 #0 1.0") // So the message has arrived too.
			m.publisher.Close()
		}, "missing or unknown"},
		"the close discards an overtaken group": {func(m *moqtTrack) {
			m.upstream.sendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded, StreamCount: moqt.Draft18.UnknownStreamCount})
			_ = m.publisher.writeSubgroup(moqt.Subgroup{Group: 2, IsGroupEnd: true}, 0).Close() // The viewer's FIN shows that it has succeeded.
			m.viewer.waitForObjects("2/0 #0 2.0", "2/0 FIN")
			m.publisher.Close()
		}, "missing or unknown"},
		"the publisher fails the track":    {func(m *moqtTrack) { m.upstream.sendMessage(moqt.Message{Type: moqt.TypePublishDone, StreamCount: 1}) }, "failed"},
		"the publisher resets the request": {func(m *moqtTrack) { m.upstream.Cancel() }, "failed"},
		"the publisher is killed":          {func(m *moqtTrack) { m.publisher.Kill() }, "unreachable"},
		"the origin is killed":             {func(m *moqtTrack) { m.origin.killRelay() }, "unreachable"},
		"an object is too large": {func(m *moqtTrack) {
			_, _ = m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}).Write(moqt.AppendVarint([]byte{0}, moqt.MaxPayloadBytes+1))
			m.origin.waitForLog("refused a frame above the size limit")
		}, "size limit"},
	}, func(t *testing.T, testCase struct {
		end            func(m *moqtTrack)
		expectedReason string
	},
	) {
		m := startMoQTTrack(t, moqt.Draft18, moqt.Message{})
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		testCase.end(m)
		assert.Contains(t, m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError).Reason, testCase.expectedReason)
	})
}

func TestMoQTPublishServesViewersOfAnyVersion(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		r := startRelay(t, "a")
		o, publisher := r.observeAll(), r.connectMoQT(t, draft)
		publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0, 1) // It precedes the message with its track alias.
		published := publisher.openRequest(makeMoQTRequest(moqt.TypePublish, "x", "video"))
		published.expectMessage(moqt.TypeRequestOK)
		o.waitForEvents("x", active)
		frames := r.subscribeVideo("x")
		waitUntil(t, "both frames arrive", func() bool {
			actual := frames.getFrames()
			return len(actual) == 2 && bytes.Equal(actual[1].Payload, []byte("0.1"))
		})
		status := publisher.openRequest(makeMoQTRequest(moqt.TypeTrackStatus, "x", "video")).expectMessage(moqt.TypeRequestOK)
		assert.Equal(t, &moqt.Location{Object: 1}, status.Parameters.Largest)
		publisher.openRequest(makeMoQTRequest(moqt.TypeSubscribe, "x", "audio")).expectEnd(moqt.TypeRequestError, moqt.ErrorDoesNotExist)
		published.Cancel()
		o.waitForEvents("x", active, ended)
	})
}

func TestMoQTNameEndsBeforeTheLastObjectsOfItsPublish(t *testing.T) {
	runVirtualCases(t, map[string]uint64{"completed": moqt.DoneTrackEnded, "failed": moqt.DoneInternalError}, func(t *testing.T, code uint64) {
		r := startRelay(t, "a")
		o, publisher, viewer := r.observeAll(), r.connectMoQT(t, moqt.Draft22), r.connectMoQT(t, moqt.Draft18)
		published := publisher.openRequest(makeMoQTRequest(moqt.TypePublish, "x", "video"))
		o.waitForEvents("x", active)
		subscription := viewer.subscribeVideo("x", moqt.Parameters{})
		subscription.expectMessage(moqt.TypeSubscribeOK)
		last := publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0)
		viewer.waitForObjects("0/0 #0 0.0")

		published.sendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: code, StreamCount: 1})
		o.waitForEvents("x", active, ended)
		require.NoError(t, last.WriteObject(makeMoQTObject(0, 1)))
		require.NoError(t, last.Close())
		viewer.waitForObjects("0/0 #1 0.1", "0/0 FIN")
		subscription.expectEnd(moqt.TypePublishDone, code)
	})
}

func TestMoQTNamespaceEndsBeforeItsLastObjects(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startMoQTTrack(t, moqt.Draft22, moqt.Message{})
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		o, last := m.edge.observeAll(), m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		o.waitForEvents("live/x", active)

		m.finishTrack(1)
		m.namespace.Cancel()
		o.waitForEvents("live/x", active, ended)
		require.NoError(t, last.WriteObject(makeMoQTObject(0, 1)))
		require.NoError(t, last.Close())
		m.viewer.waitForObjects("0/0 #1 0.1", "0/0 FIN")
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}

func TestMoQTLargestNumbersCrossTheMesh(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const group, largest = media.MaxNumber - 1, uint64(math.MaxUint64)
		properties := moqt.MakePairs(moqt.Pair{Type: moqt.PropertyCacheDuration, Number: largest}, moqt.Pair{Type: moqt.PropertyTimescale, Number: largest})
		m := startMoQTTrack(t, moqt.Draft22, moqt.Message{Properties: properties})
		assert.Equal(t, properties, m.downstream.expectMessage(moqt.TypeSubscribeOK).Properties)
		var expected []string
		for index, subgroup := range []uint64{1 << 62, 1 << 63, largest} {
			id := largest - uint64(index)
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: group, ID: subgroup}, id).Close())
			expected = append(expected, fmt.Sprintf("%d/%d #%d %[1]d.%[3]d", group, subgroup, id), fmt.Sprintf("%d/%d FIN", group, subgroup))
		}
		m.finishTrack(3)
		m.viewer.waitForObjects(expected...)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}
