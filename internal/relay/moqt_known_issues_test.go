package relay_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

func TestMoQTGroupBelowTheFirstIsDelivered(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 0), func(t *testing.T, m *moqtTrack) {
		m.sendFill(t, makeMoQTObject(5, 0))
		m.viewer.waitForObjects("5/0 #0 5.0")
		time.Sleep(time.Second)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 2}, 0)
		var violation error
		if subscribed, _ := m.viewer.listDeliveries(); !slices.Contains(subscribed, "2/0 #0 2.0") {
			violation = errors.New("group 2 is dropped")
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestEvictedMoQTGroupWithSubgroupsIsFetchedAgain(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		objects := []moqt.Object{makeMoQTObject(0, 0), makeMoQTObject(0, 1)}
		objects[1].Subgroup = 1
		m.publisher.writeSubgroup(moqt.Subgroup{}, 0)
		m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0)
		time.Sleep(2 * media.Retention)
		go m.publisher.serveFetches(objects)
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		var violation error
		if _, fetched := m.viewer.listDeliveries(); !slices.Contains(fetched, "0/1 #1 0.1") {
			violation = fmt.Errorf("the answer %q to the FETCH lacks the objects of group 0", fetched)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestMoQTSubgroupThatLagsByFourSecondsSurvivesAMove(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		for group := range uint64(4) {
			require.NoError(t, m.first.writeSubgroup(moqt.Subgroup{Group: group}, 0).Close())
			time.Sleep(time.Second)
		}
		lagging := makeMoQTObject(0, 1)
		lagging.Subgroup = 1
		m.movePublisher(makeAnswerWithLargest(4, 0))
		m.sendFill(t, makeMoQTObject(4, 0))
		go m.publisher.serveFetches([]moqt.Object{makeMoQTObject(0, 0), lagging})
		time.Sleep(settleDelay)
		m.finishTrack(0)
		code := m.downstream.expectMessage(moqt.TypePublishDone).Code
		var violation error
		if subscribed, _ := m.viewer.listDeliveries(); code == moqt.DoneTrackEnded && !slices.Contains(subscribed, "0/1 #1 0.1") {
			violation = fmt.Errorf("the deliveries %q lack object 1 of group 0, and the track ends without an error", subscribed)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestMoQTObjectOfAnOpenGroupExpires(t *testing.T) {
	properties := moqt.MakePairs(moqt.Pair{Type: moqt.PropertyCacheDuration, Number: 2000})
	runOnMoQTTrack(t, moqt.Message{Properties: properties}, func(t *testing.T, m *moqtTrack) {
		m.publisher.writeSubgroup(moqt.Subgroup{}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		time.Sleep(10 * time.Second)
		go m.publisher.serveFetches(nil)
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		var violation error
		if _, fetched := m.viewer.listDeliveries(); slices.Contains(fetched, "0/0 #0 0.0") {
			violation = errors.New("a FETCH gets an object from the cache after 10 s, although MAX_CACHE_DURATION is 2 s")
		}
		testsupport.ExpectFailure(t, violation)
	})
}

// The slow link needs 2 s for each track, and the less urgent one is written first.
func TestPriorityOfAMoQTPublisherBreaksATie(t *testing.T) {
	const urgentAlias, objectCount = 1, 50
	findInversion := func(hasViewerPriorities bool) (violation error) {
		virtualnet.RunTest(t, func(t *testing.T) {
			origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
			linkPath(t, origin, edge)
			var counts [2]atomic.Int32
			publisher, priorities := origin.connectMoQT(t, moqt.Draft22), [2]uint64{200, 10}
			viewer := dialMoQT(t, edge.GetClientAddress(), moqtclient.Options{Draft: moqt.Draft22, OnDelivery: func(d moqtclient.Delivery) {
				if len(d.Payload) > 0 {
					counts[d.Payload[0]].Add(1)
				}
			}})
			publisher.publishNamespace("x")
			edge.observeAll().waitForEvents("x", active)
			for alias, priority := range priorities {
				message := makeMoQTRequest(moqt.TypeSubscribe, "x", fmt.Sprint(alias))
				if hasViewerPriorities {
					message.Parameters.SetNumber(moqt.ParameterPriority, priority)
				}
				request := viewer.openRequest(message)
				publisher.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{
					Type: moqt.TypeSubscribeOK, TrackAlias: uint64(alias), Properties: moqt.MakePairs(moqt.Pair{Type: moqt.PropertyPriority, Number: priority}),
				})
				request.expectMessage(moqt.TypeSubscribeOK)
			}
			origin.socket.applyChange(func() { origin.socket.bitsPerSecond = 1_000_000 })
			for alias := range priorities {
				writer := publisher.writeSubgroup(moqt.Subgroup{TrackAlias: uint64(alias)})
				for id := range uint64(objectCount) {
					require.NoError(t, writer.WriteObject(moqt.Object{Location: moqt.Location{Object: id}, Payload: bytes.Repeat([]byte{byte(alias)}, 5000)}))
				}
			}
			waitUntilEqual(t, objectCount, counts[urgentAlias].Load)
			if otherCount := counts[0].Load(); otherCount > objectCount*3/4 {
				violation = fmt.Errorf("%d of %d objects of the less urgent track precede the last of the urgent one", otherCount, objectCount)
			}
		})
		return violation
	}
	require.NoError(t, findInversion(true))
	testsupport.ExpectFailure(t, findInversion(false))
}
