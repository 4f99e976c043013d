package relay_test

import (
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// These tests check that a relay calls a track or a group empty, absent or complete only if its publisher has.

// settleDelay exceeds the time for which an origin awaits the rest of a group.
const settleDelay = 3 * time.Second

// listDeliveries returns, sorted, what subscriptions and fetches have delivered after settleDelay.
func (p *moqtPeer) listDeliveries() (subscribed, fetched []string) {
	time.Sleep(settleDelay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Sorted(slices.Values(p.subscribed)), slices.Sorted(slices.Values(p.fetched))
}

func runOnMoQTTrack(t *testing.T, answer moqt.Message, run func(t *testing.T, m *moqtTrack)) {
	virtualnet.RunTest(t, func(t *testing.T) { run(t, startMoQTTrack(t, moqt.Draft22, answer)) })
}

func makeAnswerWithLargest(group, id uint64) moqt.Message {
	return moqt.Message{Type: moqt.TypeSubscribeOK, Parameters: moqt.Parameters{Largest: &moqt.Location{Group: group, Object: id}}}
}

func TestMoQTObjectThatReopensItsGroupReachesALiteViewer(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		viewer := m.edge.subscribeVideo("live/x")
		for id := range uint64(3) {
			time.Sleep(time.Second)
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{ID: id}, id).Close())
		}
		m.finishTrack(3)
		require.NoError(t, viewer.waitForEnd())
		assert.Len(t, viewer.getFrames(), 3)
	})
}

func TestMoQTObjectAfterTheFINOfItsGroupIsReportedToALiteViewer(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		viewer := m.edge.connectLite06(6)
		var mutex sync.Mutex
		var groupEnds []error
		stream := viewer.sendSubscribe("live/x", v1.Options{}, func(_ v1.Group, frames io.Reader) {
			err := viewer.readFrames(frames, func([]byte, int64) {})
			mutex.Lock()
			defer mutex.Unlock()
			groupEnds = append(groupEnds, err)
		})
		for group := range uint64(2) {
			time.Sleep(time.Second)
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: group}, 0).Close())
		}
		time.Sleep(time.Second)
		assert.Equal(t, []error{io.EOF}, readLocked(&mutex, func() []error { return slices.Clone(groupEnds) }), "only the newest group stays open")
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1).Close())
		response := make([]byte, 64)
		time.Sleep(time.Second)
		byteCount, err := stream.Read(response)
		require.NoError(t, err)
		assert.Equal(t, v1.Lite06.AppendSubscribeDrop(v1.Lite06.AppendSubscribeOK(nil, v1.Options{StartGroup: 0 + 1}), v1.SubscribeDrop{}), response[:byteCount])
		m.finishTrack(3)
		_, err = viewer.readResponses(stream)
		assert.Contains(t, describeError(err), "reset")
	})
}

// endAfterLowerGroup sends a group below the first, delay after the answer, and returns the code of the viewer's PUBLISH_DONE.
func endAfterLowerGroup(t *testing.T, delay time.Duration) uint64 {
	m := startMoQTTrack(t, moqt.Draft22, makeAnswerWithLargest(5, 0))
	m.sendFill(t, makeMoQTObject(5, 0))
	m.downstream.expectMessage(moqt.TypeSubscribeOK)
	time.Sleep(delay)
	require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 2, IsGroupEnd: true}, 0).Close())
	m.finishTrack(2)
	return m.downstream.expectMessage(moqt.TypePublishDone).Code
}

func TestMoQTGroupBelowTheFirstIsReported(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) { assert.EqualValues(t, moqt.DoneInternalError, endAfterLowerGroup(t, settleDelay)) })
}

func TestMoQTGroupInFlightAtTheAnswerIsNoLoss(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) { assert.EqualValues(t, moqt.DoneTrackEnded, endAfterLowerGroup(t, 0)) })
}

func TestFirstMoQTViewerLearnsTheLargestObject(t *testing.T) {
	runVirtualCases(t, moqtDrafts, func(t *testing.T, draft *moqt.Draft) {
		m := startMoQTTrack(t, draft, makeAnswerWithLargest(5, 2))
		time.Sleep(time.Second)
		m.sendFill(t, makeMoQTObject(5, 0), makeMoQTObject(5, 1), makeMoQTObject(5, 2))
		assert.Equal(t, &moqt.Location{Group: 5, Object: 2}, m.downstream.expectMessage(moqt.TypeSubscribeOK).Parameters.Largest)
		m.viewer.waitForObjects("5/0 #0 5.0", "5/0 #1 5.1", "5/0 #2 5.2")
	})
}

func TestIdleMoQTTrackWithoutAFillIsNotEmpty(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 0), func(t *testing.T, m *moqtTrack) {
		assert.Equal(t, &moqt.Location{Group: 5}, m.downstream.expectMessage(moqt.TypeSubscribeOK).Parameters.Largest)
		m.viewer.openRequest(makeMoQTFetch("live/x", 2, 2))
		require.NoError(t, m.publisher.SendFetched(m.publisher.acceptRequest(moqt.TypeFetch).Message.RequestID, makeMoQTObject(2, 0)))
		m.viewer.waitForFetched("2/0 #0 2.0")
	})
}

func TestResetOfAMoQTSubgroupLeavesTheOthersCompleteAndItsIDsUnknown(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		base, enhancement := m.publisher.writeSubgroup(moqt.Subgroup{}, 0, 2, 4), m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #2 0.2", "0/0 #4 0.4", "0/1 #1 0.1")
		require.NoError(t, base.Close())
		enhancement.CancelWrite(0)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0)
		m.viewer.waitForObjects("0/0 FIN", "0/1 reset", "1/0 #0 1.0")
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		m.viewer.waitForFetched("0/0 #0 0.0", "0/1 #1 0.1", "0/0 #2 0.2", "unknown up to group 0", "0/0 #4 0.4", "unknown up to group 0")
	})
}

func TestFetchFromAStoppedMoQTTrackReachesThePublisher(t *testing.T) {
	runVirtualCases(t, map[string]uint64{"earlier group": 3, "future group": 20}, func(t *testing.T, group uint64) {
		m := startMoQTTrack(t, moqt.Draft22, moqt.Message{})
		o := m.edge.observeAll()
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		m.downstream.Cancel()
		time.Sleep(2 * settleDelay)
		fetch := m.viewer.openRequest(makeMoQTFetch("live/x", group, group))
		m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
		m.upstream.sendMessage(makeAnswerWithLargest(9, 0))
		if m.sendFill(t, makeMoQTObject(9, 0)); group > 9 {
			fetch.expectEnd(moqt.TypeRequestError, moqt.ErrorInvalidRange)
		} else {
			require.NoError(t, m.publisher.SendFetched(m.publisher.acceptRequest(moqt.TypeFetch).Message.RequestID, makeMoQTObject(3, 0)))
			m.viewer.waitForFetched("3/0 #0 3.0")
		}
		time.Sleep(settleDelay)
		assert.Equal(t, []string{active}, o.getEvents("live/x"))
	})
}

func TestLiteFetchOfAMoQTGroupWithoutItsStartIsReset(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 2), func(t *testing.T, m *moqtTrack) {
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 5, IsGroupEnd: true}, 3).Close())
		m.viewer.waitForObjects("5/0 #3 5.3", "5/0 FIN")
		viewer, request := m.edge.connectLite06(6), v1.Fetch{TrackRequest: v1.TrackRequest{Broadcast: "live/x", Track: "video"}, Sequence: 5}
		description := viewer.describeFrames(openScriptedStream(t, viewer, v1.Lite06.AppendFetch([]byte{v1.StreamFetch}, request)))
		assert.NotContains(t, description, "5.3")
		assert.Contains(t, description, "reset")
	})
}

func TestMoQTFetchReachesDistantGroupsOfALitePublisher(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r, track := startRelay(t, "a"), &numberedTrack{}
		o := r.observeAll()
		track.frameCount.Store(100 * numberedFramesPerGroup)
		r.connectLite06(5).servePublication("live/a", track)
		o.waitForEvents("live/a", active)
		r.subscribeVideo("live/a")
		time.Sleep(time.Second)
		viewer := r.connectMoQT(t, moqt.Draft22)
		viewer.openRequest(makeMoQTFetch("live/a", 1, 1))
		_, fetched := viewer.listDeliveries()
		assert.Len(t, fetched, numberedFramesPerGroup+1)
		assert.NotContains(t, fetched, "unknown up to group 1")
	})
}

// A PUBLISH replaces the log of the relay's subscription, as a failover behind an external relay does.
func TestMoQTSubscriptionContinuesInAFurtherLogUnlessThatDiffers(t *testing.T) {
	runVirtualCases(t, map[string][]uint64{"same objects": {0, 1, 2}, "shifted objects": {2, 3, 4}, "other payload": nil}, func(t *testing.T, ids []uint64) {
		m := startMoQTTrack(t, moqt.Draft22, moqt.Message{})
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		m.publisher.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		m.publisher.openRequest(makeMoQTRequest(moqt.TypePublish, "live/x", "video")).expectMessage(moqt.TypeRequestOK)
		if ids == nil {
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{}, 0).WriteObject(moqt.Object{Location: moqt.Location{Object: 1}, Payload: []byte("other")}))
		} else if m.publisher.writeSubgroup(moqt.Subgroup{}, ids...); ids[0] == 0 {
			m.viewer.waitForObjects("0/0 #2 0.2")
			return
		}
		assert.Contains(t, m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError).Reason, "same group IDs")
	})
}

func TestFirstMoQTViewerLearnsTheLargestObjectWithoutAFill(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 2), func(t *testing.T, m *moqtTrack) {
		largest := moqt.Location{Group: 5, Object: 2}
		assert.Equal(t, &largest, m.downstream.expectMessage(moqt.TypeSubscribeOK).Parameters.Largest)
		fetch := m.viewer.openRequest(makeMoQTFetch("live/x", 5, 5))
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 5, ID: 1}, 1) // It lags.
		assert.Equal(t, largest, fetch.expectMessage(moqt.TypeFetchOK).End)
		m.viewer.waitForFetched("unknown up to group 5", "5/1 #1 5.1", "unknown up to group 5")
	})
}

func TestFetchOfAnOpenMoQTGroupMarksTheIDsOfALaggingSubgroup(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(_ *testing.T, m *moqtTrack) {
		m.publisher.writeSubgroup(moqt.Subgroup{}, 0, 2, 4)
		m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #2 0.2", "0/0 #4 0.4", "0/1 #1 0.1")
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		m.viewer.waitForFetched("0/0 #0 0.0", "0/1 #1 0.1", "0/0 #2 0.2", "unknown up to group 0", "0/0 #4 0.4")
	})
}

func TestFetchFromACompletedMoQTTrackReachesThePublisher(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 0), func(t *testing.T, m *moqtTrack) {
		m.sendFill(t, makeMoQTObject(5, 0))
		m.viewer.openRequest(makeMoQTFetch("live/x", 4, 4))
		running := m.publisher.acceptRequest(moqt.TypeFetch)
		m.finishTrack(1)
		time.Sleep(time.Second)
		require.NoError(t, m.publisher.SendFetched(running.Message.RequestID, makeMoQTObject(4, 0)))
		m.viewer.waitForFetched("4/0 #0 4.0")
		m.viewer.openRequest(makeMoQTFetch("live/x", 2, 3))
		require.NoError(t, m.publisher.SendFetched(m.publisher.acceptRequest(moqt.TypeFetch).Message.RequestID, makeMoQTObject(2, 0)))
		m.viewer.waitForFetched("2/0 #0 2.0")
		startTime := time.Now()
		m.viewer.openRequest(makeMoQTFetch("live/x", 1, 1)) // The publisher does not answer.
		m.viewer.waitForFetched("unknown up to group 1")
		assert.Less(t, time.Since(startTime), settleDelay)
	})
}

func TestMoQTGroupWhoseFillIsResetIsIncomplete(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 1), func(t *testing.T, m *moqtTrack) {
		fill, err := m.publisher.OpenUniStream()
		require.NoError(t, err)
		_, err = fill.Write(new(moqt.FetchStream).AppendObjectPrefix(moqt.AppendFetchHeader(nil, m.upstream.Message.RequestID), &moqt.Object{Location: moqt.Location{Group: 5}}))
		require.NoError(t, err)
		time.Sleep(time.Second)
		fill.CancelWrite(0)
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 5, IsGroupEnd: true}, 2).Close())
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 6}, 0)
		time.Sleep(time.Second)
		m.viewer.openRequest(makeMoQTFetch("live/x", 5, 5))
		m.viewer.waitForFetched("5/0 #0 ", "unknown up to group 5", "5/0 #2 5.2", "unknown up to group 5")
	})
}
