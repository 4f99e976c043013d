package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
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
