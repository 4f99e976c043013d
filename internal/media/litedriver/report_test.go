package litedriver

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The package faults tests the same code against the release's binary.

func newReportedOK(newestGroup uint64) v1.SubscribeResponse {
	response := newOK(newestGroup+1, testPublication.ID)
	response.Options.Ordered, response.Options.MaxLatencyMilliseconds = true, v1.MarkerReportConfirmation
	return response
}

func (s *scriptedSource) acceptWithReport(newestGroup, productionID uint64) scriptedSubscription {
	s.t.Helper()
	subscription := s.takeRequest()
	writeBytes(s.t, subscription, v1.AppendSubscribeOK(nil, newReportedOK(newestGroup).Options))
	subscription.sendReport(0, productionID, v1.ReportProduction)
	return subscription
}

func (s scriptedSubscription) sendReport(first, last, code uint64) {
	writeBytes(s.source.t, s, v1.AppendSubscribeDrop(nil, newDrop(first, last, code).Drop))
}

// startReportedTrack returns a viewer that has had group 0 from a peer of the previous release.
func startReportedTrack(t *testing.T, productionID uint64) (*testViewer, scriptedSubscription) {
	n := newTestNode(t)
	source, viewer := n.routeToScriptedSource(configureRemote(lite.RemotePeer)), n.startViewer()
	subscription := source.acceptWithReport(0, productionID)
	subscription.sendGroups(0)
	return viewer, subscription
}

func TestReportDeterminesTheResult(t *testing.T) {
	type testCase struct {
		code, endCode uint64
		expected      outcome
	}
	runCases(t, map[string]testCase{
		"completed":   {v1.ReportSent, v1.ReportCompleted, exactCompletion},
		"left":        {v1.ReportSent, v1.ReportPublisherLeft, unverifiedDeparture},
		"lost":        {v1.ReportLost, v1.ReportCompleted, outcome{result: media.ResultUnknown, reason: media.EndCompleted}},
		"lost, left":  {v1.ReportLost, v1.ReportPublisherLeft, outcome{result: media.ResultUnknown, reason: media.EndLeft}},
		"unconfirmed": {v1.ReportUnconfirmed, v1.ReportPublisherLeft, outcome{result: media.ResultUnknown, reason: media.EndLeft}},
	}, func(t *testing.T, c testCase) {
		viewer, subscription := startReportedTrack(t, testLogID)
		subscription.sendReport(1, 1, c.code)
		subscription.sendReport(1, 1+1, c.endCode)
		subscription.sendFIN()
		viewer.endPublication()
		expectedFrames := "0.0"
		if advanceTime(10 * time.Second); c.code == v1.ReportSent {
			subscription.sendGroups(1)
			expectedFrames = "0.0 1.0"
		}
		viewer.requireHistory(expectedFrames, c.expected)
	})
}

func TestLogIsResumedOnAnotherRouteAfterItsEnd(t *testing.T) {
	runCases(t, map[string]uint64{"Go publisher": testLogID, "foreign publisher": 0}, func(t *testing.T, productionID uint64) {
		viewer, failed := startReportedTrack(t, productionID)
		failed.openGroup(1, wholeFrame)
		failed.source.Close()
		viewer.endPublication()
		resumed := viewer.routeToScriptedSource(configureRemote(lite.RemotePeer)).acceptWithReport(1, productionID)
		require.Equal(t, v1.Options{Ordered: true, MaxLatencyMilliseconds: testPublication.ID, StartGroup: 1 + 1}, resumed.Options)
		require.NoError(t, resumed.openGroup(1, wholeFrame+wholeFrame).Close())
		resumed.sendReport(1, 1, v1.ReportSent)
		resumed.sendReport(1, 1+1, v1.ReportCompleted)
		resumed.sendFIN()
		advanceTime(100 * time.Millisecond)
		viewer.requireHistory("0.0 1.0 1.1", map[uint64]outcome{testLogID: exactCompletion, 0: unverifiedCompletion}[productionID])
	})
}

func TestAnotherProductionDoesNotContinueALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, failed := startReportedTrack(t, testLogID)
		failed.CancelWrite(transport.CodeNoRoute)
		failed.source.acceptWithReport(5, testLogID+1)
		failed.source.acceptWithReport(5, testLogID+1).sendGroups(5)
		viewer.requireHistory("0.0 5.0", outcome{result: media.ResultUnknown})
	})
}

func TestHeadOfAReplacedPublicationNeedsAWorkingRoute(t *testing.T) {
	runCases(t, map[string]media.Result{"working": media.ResultUnverified, "cut": media.ResultUnknown}, func(t *testing.T, expected media.Result) {
		viewer, subscription := startReportedTrack(t, testLogID)
		if viewer.setState(lite.StateHidden, media.Publication{ID: testPublication.ID + 1}); expected == media.ResultUnknown {
			advanceTime(4 * time.Second)
			subscription.CancelWrite(transport.CodeNoRoute)
		}
		advanceTime(media.SettleTimeout)
		viewer.requireHistory("0.0", outcome{result: expected})
	})
}

func TestPeerOfThePreviousReleaseResumesWithinAGroupAndGetsAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := newTestNode(t).startLog(nil)
		writer.writeGroups(3, 2)
		peer := writer.subscribeAs(lite.RemotePeer, v1.Options{
			Ordered: true, MaxLatencyMilliseconds: testPublication.ID,
			StartGroup: 1 + 1, EndGroup: v1.EncodePeerResumeOffset(1+1, uint64(len(wholeFrame))),
		})
		peer.requireResponses(newReportedOK(2), newDrop(0, testLogID, v1.ReportProduction))
		writer.endLog(media.EndCompleted)
		peer.requireResponsesAndFIN(newDrop(1, 2, v1.ReportSent), newDrop(2, 2+1, v1.ReportCompleted))
		advanceTime(linkDelay)
		peer.requireGroups(map[uint64]string{1: wholeFrame, 2: wholeFrame + wholeFrame})
	})
}

func TestFrameAboveTheLimitOfThePreviousReleaseIsReportedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		w := n.startLog(nil)
		viewer := n.subscribeAs(lite.RemotePeer, v1.Options{Ordered: true})
		advanceTime(time.Second)
		var err error
		w.loop.Call(func() { err = w.writer.AppendObject(&media.Object{Payload: make([]byte, 16<<20+1)}) })
		require.NoError(t, err)
		viewer.requireResponses(newReportedOK(0), newDrop(0, testLogID, v1.ReportProduction), newDrop(0, 0, v1.ReportLost))
	})
}

func TestPublicationThatEndsBeforeItsFirstRequestIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source, viewer := n.routeToScriptedSource(configureRemote(lite.RemotePeer)), n.startViewer()
		request := source.takeRequest()
		n.endPublication()
		advanceTime(media.RetryInterval)
		transport.ResetStream(request, transport.CodeNoRoute)
		advanceTime(media.RetryInterval)
		viewer.requireHistory("", outcome{result: media.ResultUnverified})
	})
}

func TestOrderOfALogCrossesADeliveryReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := media.NewNode(media.Config{}, 0).AddSource(media.SourceConfig{})
		id := source.ChooseLogID(testTrack.Name, media.LogHeader{Properties: media.TrackProperties{IsOrdered: true}}, 1)
		viewer, subscription := startReportedTrack(t, uint64(id))
		subscription.sendGroups(2)
		viewer.requireHistory("0.0")
		subscription.sendGroups(1)
		viewer.requireHistory("0.0 1.0 2.0")
	})
}

func TestViewerGetsTheFramesThatFollowedAnAbandonedQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source, first := n.routeToScriptedSource(configureRemote(lite.RemotePeer)), n.startViewer()
		advanceTime(2 * linkDelay)
		n.loop.Call(first.viewer.Close)
		group := source.acceptWithReport(0, testLogID).openGroup(0, wholeFrame)
		second := n.startViewer()
		advanceTime(linkDelay)
		writeBytes(t, group, []byte(wholeFrame))
		advanceTime(time.Second)
		second.requireHistory("0.0 0.1")
	})
}

func TestPeerOfThePreviousReleaseGetsTheFirstGroupOfALogThatHasJustBegun(t *testing.T) {
	runCases(t, map[string]time.Duration{"young": 0, "old": media.RetryInterval}, func(t *testing.T, age time.Duration) {
		writer := newTestNode(t).startLog(nil)
		writer.writeGroups(2, 1)
		advanceTime(age + linkDelay)
		peer := writer.subscribeAs(lite.RemotePeer, v1.Options{Ordered: true, MaxLatencyMilliseconds: testPublication.ID})
		advanceTime(10 * linkDelay)
		expected := map[uint64]string{0: wholeFrame, 1: wholeFrame}
		if age > 0 {
			delete(expected, 0)
		}
		peer.requireGroups(expected)
	})
}

func TestStallOfAPeerOfThePreviousReleaseAtATakeoverLosesNoFrame(t *testing.T) {
	type testCase struct{ interval, stall time.Duration }
	runCases(t, map[string]testCase{
		"sparse track": {2 * time.Second, 3 * time.Second},
		"long stall":   {100 * time.Millisecond, 10 * time.Second},
	}, func(t *testing.T, c testCase) {
		viewer, subscription := startReportedTrack(t, testLogID)
		advanceTime(c.interval)
		subscription.sendGroups(1)
		advanceTime(2 * linkDelay)
		viewer.setState(lite.StateHidden, media.Publication{ID: testPublication.ID + 1})
		advanceTime(c.stall)
		subscription.sendGroups(2)
		advanceTime(time.Second)
		subscription.sendGroups(3)
		advanceTime(2 * time.Second)
		viewer.requireHistory("0.0 1.0 2.0 3.0", outcome{result: media.ResultUnverified})
	})
}

// Version 0.3 starts a further subscriber at its newest group, and states no age of a log. The viewer cannot tell this one from a log that preceded it.
func TestViewerGetsTheFirstGroupOfALogThatBeganDuringAShortWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source, viewer := n.routeToScriptedSource(configureRemote(lite.RemotePeer)), n.startViewer()
		source.acceptWithReport(1, testLogID).sendGroups(1)
		advanceTime(5 * time.Second)
		viewer.requireHistory("1.0")
		var violation error
		if len(source.requests) == 0 {
			violation = errors.New("the viewer has not requested group 0")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
