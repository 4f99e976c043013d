package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// serveFetches answers each FETCH with the objects of its groups, until the session ends.
func (p *moqtPeer) serveFetches(objects []moqt.Object) {
	for {
		select {
		case <-p.Context().Done():
			return
		case request := <-p.requests:
			filter := request.Message.Parameters.Filter
			isOutside := func(o moqt.Object) bool { return o.Group < filter.Start.Group || o.Group > filter.End.Group }
			_ = p.SendFetched(request.Message.RequestID, slices.DeleteFunc(slices.Clone(objects), isOutside)...) // The relay may cancel it.
		}
	}
}

// findLossAfterTwoMoves returns an error unless the viewer gets every object of the first two groups. Only a FETCH supplies the last of group 0.
// The publisher moves just after the start of each of its next two groups, whose IDs are multiples of groupStride.
func findLossAfterTwoMoves(t *testing.T, groupStride uint64) (violation error) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		objects := []moqt.Object{makeMoQTObject(0, 0), makeMoQTObject(0, 1), makeMoQTObject(0, 2), makeMoQTObject(groupStride, 0), makeMoQTObject(groupStride, 1)}
		objects[1].Subgroup, objects[2].Subgroup = 1, 1
		require.NoError(t, m.first.writeSubgroup(moqt.Subgroup{}, 0).Close())
		m.first.writeSubgroup(moqt.Subgroup{ID: 1}, 1) // Its object 2 lags, and is lost with the connection.
		time.Sleep(time.Second)
		m.first.writeSubgroup(moqt.Subgroup{Group: groupStride}, 0)
		time.Sleep(100 * time.Millisecond)
		var last *moqtclient.SubgroupWriter
		for _, group := range [...]uint64{groupStride, 2 * groupStride} {
			if group > groupStride {
				m.publisher = m.edge.connectMoQT(t, moqt.Draft18, movingHopID)
			}
			m.movePublisher(makeAnswerWithLargest(group, 0))
			m.sendFill(t, makeMoQTObject(group, 0))
			last = m.publisher.writeSubgroup(moqt.Subgroup{Group: group}, 1)
			go m.publisher.serveFetches(objects)
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)
		require.NoError(t, last.Close())
		m.finishTrack(1)
		code := m.downstream.expectMessage(moqt.TypePublishDone).Code
		subscribed, _ := m.viewer.listDeliveries()
		for _, object := range objects {
			if expected := fmt.Sprintf("%d/%d #%d %s", object.Group, object.Subgroup, object.Object, object.Payload); !slices.Contains(subscribed, expected) {
				violation = fmt.Errorf("the deliveries %q lack %q, and PUBLISH_DONE has the code %d (TRACK_ENDED is %d)", subscribed, expected, code, moqt.DoneTrackEnded)
				return
			}
		}
	})
	return violation
}

func TestLaggingMoQTSubgroupOfConsecutiveGroupsSurvivesTwoMoves(t *testing.T) {
	require.NoError(t, findLossAfterTwoMoves(t, 1))
}

func TestLaggingMoQTSubgroupOfSparseGroupsSurvivesTwoMoves(t *testing.T) {
	require.NoError(t, findLossAfterTwoMoves(t, 1000))
}

// The previous origin assumes after the move that the groups 1 to 999 are unused.
func TestAssumptionOfASilentOriginDoesNotDelayAMovedMoQTTrack(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0)
		time.Sleep(time.Second)
		m.first.writeSubgroup(moqt.Subgroup{Group: 1000}, 0)
		time.Sleep(200 * time.Millisecond)
		m.movePublisher(makeAnswerWithLargest(1000, 0))
		m.sendFill(t, makeMoQTObject(1000, 0))
		moveTime := time.Now()
		m.publisher.acceptRequest(moqt.TypeFetch)
		require.Less(t, time.Since(moveTime), 2*media.UnansweredSuccessorDelay)
	})
}

func TestGroupIDsThatAFetchShowsUnusedAreNoLossOfThePreviousLog(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		require.NoError(t, m.first.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		m.origin.killRelay()
		m.movePublisher(makeAnswerWithLargest(1000, 0))
		m.sendFill(t, makeMoQTObject(1000, 0))
		go m.publisher.serveFetches(nil)
		time.Sleep(2 * time.Second)
		m.finishTrack(0)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}
