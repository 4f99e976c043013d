package relay_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

var movingHopID = moqt.Pair{Type: moqt.OptionHopID, Number: 77}

// moqtMove has a viewer between two relays, and a session of one publisher at each. The first has accepted the subscription.
type moqtMove struct {
	moqtTrack
	first   *moqtPeer
	watcher *observer
}

func startMoQTMove(t *testing.T) *moqtMove {
	relays := versionMixes["v2"].startRelays(t, "first", "edge", "next")
	linkPath(t, relays...)
	m := &moqtMove{moqtTrack: moqtTrack{origin: relays[0], edge: relays[1]}, watcher: relays[1].observeAll(), first: relays[0].connectMoQT(t, moqt.Draft18, movingHopID)}
	m.viewer, m.publisher = relays[1].connectMoQT(t, moqt.Draft18), relays[2].connectMoQT(t, moqt.Draft18, movingHopID)
	m.downstream = m.viewer.subscribeVideo("x", moqt.Parameters{})
	m.first.publishNamespace("x")
	m.first.acceptRequest(moqt.TypeSubscribe).sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK})
	m.downstream.expectMessage(moqt.TypeSubscribeOK)
	return m
}

func runOnMoQTMove(t *testing.T, run func(t *testing.T, m *moqtMove)) {
	virtualnet.RunTest(t, func(t *testing.T) { run(t, startMoQTMove(t)) })
}

func (m *moqtMove) movePublisher(answer moqt.Message) {
	m.publisher.publishNamespace("x")
	m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
	m.upstream.sendMessage(answer)
}

func (m *moqtMove) moveWithoutFill(answer moqt.Message) {
	m.movePublisher(answer)
	m.publisher.acceptRequest(moqt.TypeFetch).Refuse(moqt.ErrorNotSupported)
}

func TestMoQTPublisherThatRefusesTheFillMovesWithoutARestart(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		m.moveWithoutFill(makeAnswerWithLargest(0, 1))
		m.publisher.writeSubgroup(moqt.Subgroup{}, 2, 3, 4)
		m.viewer.waitForObjects("0/0 #2 0.2", "0/0 #3 0.3", "0/0 #4 0.4")
		time.Sleep(settleDelay)
		assert.Equal(t, []string{active}, m.watcher.getEvents("x"))
	})
}

func TestMoQTPublisherThatUsesPublishMovesWithinAGroup(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		publish := makeMoQTRequest(moqt.TypePublish, "x", "video")
		publish.Parameters.Largest = &moqt.Location{Object: 1}
		m.publisher.openRequest(publish)
		m.publisher.writeSubgroup(moqt.Subgroup{}, 2, 3, 4)
		subscribed, _ := m.viewer.listDeliveries()
		assert.Equal(t, []string{"0/0 #2 0.2", "0/0 #3 0.3", "0/0 #4 0.4"}, subscribed)
	})
}

func TestMoQTPublisherWithALaggingSubgroupMovesWithoutALoss(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 2)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #2 0.2")
		m.movePublisher(makeAnswerWithLargest(0, 2))
		lagging := makeMoQTObject(0, 1)
		lagging.Subgroup = 1
		m.sendFill(t, makeMoQTObject(0, 0), lagging, makeMoQTObject(0, 2))
		subscribed, _ := m.viewer.listDeliveries()
		assert.Equal(t, []string{"0/1 #1 0.1"}, subscribed)
	})
}

func TestMoQTPublisherIsAskedForTheGroupsOfItsOutage(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		m.movePublisher(makeAnswerWithLargest(3, 0))
		m.sendFill(t, makeMoQTObject(3, 0))
		m.viewer.waitForObjects("3/0 #0 3.0")
		backfill := m.publisher.acceptRequest(moqt.TypeFetch).Message
		assert.Equal(t, makeMoQTFetch("x", 0, 2).Parameters.Filter, backfill.Parameters.Filter)
		require.NoError(t, m.publisher.SendFetched(backfill.RequestID, makeMoQTObject(0, 0), makeMoQTObject(0, 1), makeMoQTObject(2, 0)))
		m.viewer.waitForObjects("0/0 #1 0.1", "0/0 FIN", "2/0 #0 2.0", "2/0 FIN")
	})
}

func TestGapBetweenTwoMoQTLogsWithoutAFillIsReported(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		m.moveWithoutFill(makeAnswerWithLargest(0, 3))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 4).Close())
		m.viewer.waitForObjects("0/0 reset", "0/0 #4 0.4", "0/0 FIN")
		m.finishTrack(1)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError)
	})
}

func TestMoQTPublisherThatRepeatsAnIDWithAnotherPayloadDoesNotContinue(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1, 2)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1", "0/0 #2 0.2")
		m.moveWithoutFill(makeAnswerWithLargest(0, 0))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{}).WriteObject(moqt.Object{Location: moqt.Location{Object: 1}, Payload: []byte("other")}))
		assert.Contains(t, m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError).Reason, "restarted")
	})
}

func TestMoQTPublishThatIsBehindItsPreviousSessionContinues(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		frames := m.edge.subscribeVideo("x")
		m.first.writeSubgroup(moqt.Subgroup{Group: 1}, 0)
		m.viewer.waitForObjects("1/0 #0 1.0")
		m.publisher.openRequest(makeMoQTRequest(moqt.TypePublish, "x", "video"))
		time.Sleep(time.Second)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0, 1)
		m.viewer.waitForObjects("1/0 #1 1.1")
		time.Sleep(settleDelay)
		assert.Equal(t, []moqclient.Frame{{Group: 1, Payload: []byte("1.0")}, {Group: 1, Index: 1, Payload: []byte("1.1")}}, frames.getFrames())
	})
}

func TestMoQTGroupWhoseEndIsAssumedContinuesForALiteViewerAfterAMove(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		frames := m.edge.subscribeVideo("x")
		require.NoError(t, m.first.writeSubgroup(moqt.Subgroup{}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		waitUntilEqual(t, 1, func() int { return len(frames.getFrames()) })
		time.Sleep(time.Second)
		m.movePublisher(makeAnswerWithLargest(0, 0))
		m.sendFill(t, makeMoQTObject(0, 0))
		time.Sleep(time.Second)
		m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		waitUntilEqual(t, 2, func() int { return len(frames.getFrames()) })
	})
}

// Version 0.4 splices by index, and reports a loss only after an assumed gap. A new viewer of moq-lite needs a frame 0.
func TestMovedMoQTLogWithoutAFillKeepsItsIndices(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		m.moveWithoutFill(makeAnswerWithLargest(0, 1))
		m.publisher.writeSubgroup(moqt.Subgroup{}, 2)
		m.viewer.waitForObjects("0/0 #2 0.2")
		records, query := connectRecordClient(t, m.edge.GetClientAddress()), makeQuery(1, "x", "video")
		expected := media.Record{Kind: media.RecordEmpty, Range: media.Range{End: media.Position{Index: 2}}, Reason: media.EndFailed, IsAssumed: true}
		assert.Equal(t, expected, records.requestFirstRecord(query.Track, records.exchangeMessage(query).(media.Answer).Log))
		frames := m.edge.subscribeVideo("x")
		waitUntilEqual(t, []moqclient.Frame{{Payload: []byte("0.2")}}, frames.getFrames)
		status := m.viewer.openRequest(makeMoQTRequest(moqt.TypeTrackStatus, "x", "video")).expectMessage(moqt.TypeRequestOK)
		assert.Equal(t, &moqt.Location{Object: 2}, status.Parameters.Largest)
	})
}

func TestOpenMoQTSubgroupOfAClosedSessionContinuesAfterAMove(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #1 0.1")
		m.publisher.publishNamespace("x")
		m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
		m.first.Close()
		time.Sleep(time.Second)
		m.upstream.sendMessage(makeAnswerWithLargest(0, 2))
		m.sendFill(t, makeMoQTObject(0, 0), makeMoQTObject(0, 1), makeMoQTObject(0, 2))
		m.viewer.waitForObjects("0/0 #2 0.2") // No FIN precedes it.
	})
}

// The end of the last PUBLISH returns the name to the second session.
func TestMoQTTrackCompletesAfterAMoveFromASessionThatStaysOpen(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		var last *moqtclient.SubgroupWriter
		for index, session := range [...]*moqtPeer{m.publisher, m.edge.connectMoQT(t, moqt.Draft18, movingHopID)} {
			m.upstream = session.openRequest(makeMoQTRequest(moqt.TypePublish, "x", "video"))
			last = session.writeSubgroup(moqt.Subgroup{}, []uint64{0, 1, 2}[:index+2]...)
			m.viewer.waitForObjects(fmt.Sprintf("0/0 #%d 0.%[1]d", index+1))
		}
		m.finishTrack(1)
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, errors.Join(last.WriteObject(makeMoQTObject(0, 3)), last.Close()))
		m.viewer.waitForObjects("0/0 #3 0.3", "0/0 FIN")
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}

func TestFirstGroupOfAMoQTLogDoesNotShowThatItsTrackHasOneSubgroup(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(0, 0), func(t *testing.T, m *moqtTrack) {
		frames := m.edge.subscribeVideo("live/x")
		m.sendFill(t, makeMoQTObject(0, 0))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{ID: 1, IsGroupEnd: true}, 1).Close())
		for _, header := range [...]moqt.Subgroup{{Group: 1}, {Group: 2}, {Group: 1, ID: 1}} {
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, m.publisher.writeSubgroup(header, header.ID).Close())
		}
		waitUntilEqual(t, 5, func() int { return len(frames.getFrames()) })
	})
}

func TestLargestObjectThatNeitherMoQTLogHasIsReported(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		m.moveWithoutFill(makeAnswerWithLargest(0, 2))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1).Close()) // It lags.
		m.finishTrack(1)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError)
	})
}

func TestLaggingObjectReopensTheFirstGroupOfAMoQTLogWithoutAFill(t *testing.T) {
	runOnMoQTMove(t, func(t *testing.T, m *moqtMove) {
		m.first.writeSubgroup(moqt.Subgroup{}, 0)
		m.viewer.waitForObjects("0/0 #0 0.0")
		m.moveWithoutFill(makeAnswerWithLargest(0, 0))
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 1}, 0)
		time.Sleep(2 * time.Second) // The origin assumes that group 0 has no further object.
		m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		subscribed, _ := m.viewer.listDeliveries()
		assert.Contains(t, subscribed, "0/1 #1 0.1")
	})
}

func TestLaggingObjectOfAMoQTGroupWhoseEndIsAssumedIsReportedWithoutAFill(t *testing.T) {
	runVirtualCases(t, map[string][]uint64{"largest object": {0, 1}, "lower ID": {0, 2}}, func(t *testing.T, ids []uint64) {
		m := startMoQTMove(t)
		require.NoError(t, m.first.writeSubgroup(moqt.Subgroup{}, ids...).Close())
		time.Sleep(time.Second)
		m.moveWithoutFill(makeAnswerWithLargest(0, 2))
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{Group: 1, IsGroupEnd: true}, 0).Close())
		m.finishTrack(1)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneInternalError)
	})
}
