package litedriver

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var (
	publisherConfig = configureRemote(lite.RemoteClient)
	browserConfig   = Config{IsWebTransport: true}
)

func TestFINWaitsForTheGroupsThatItHasOvertaken(t *testing.T) {
	runCases(t, map[string]func(scriptedSubscription){
		"short pause": func(scriptedSubscription) { advanceTime(300 * time.Millisecond) },
		"cut": func(s scriptedSubscription) {
			advanceTime(linkDelay + time.Millisecond)
			s.source.Cut()
			time.AfterFunc(3*time.Second, s.source.Heal)
		},
		"blocked script": func(s scriptedSubscription) {
			s.source.blockScript(12 * time.Second)
			advanceTime(12 * time.Second)
		},
	}, func(t *testing.T, delayGroup func(scriptedSubscription)) {
		viewer, subscription := startScriptedTrack(t, browserConfig)
		subscription.sendGroups(0)
		subscription.sendFIN()
		delayGroup(subscription)
		subscription.sendGroups(1)
		advanceTime(10 * time.Second)
		viewer.requireHistory("0.0 1.0", unverifiedCompletion)
	})
}

func (n *testNode) startOtherTrack(source *scriptedSource) scriptedSubscription {
	n.loop.Call(func() {
		n.node.AddViewer(media.ViewerConfig{Track: media.Track{Broadcast: testTrack.Broadcast, Name: "other"}}).SetAnnounced(testPublication)
	})
	return source.acceptRequest()
}

func TestFINWaitsForTheBacklogOfAnotherTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, subscription := startScriptedTrack(t, publisherConfig)
		other := viewer.startOtherTrack(subscription.source)
		subscription.sendFIN()
		for index := range uint64(30) {
			other.sendGroups(30 - index)
		}
		subscription.sendGroups(0)
		advanceTime(time.Second)
		viewer.requireHistory("0.0", unverifiedCompletion)
	})
}

func TestCompletionTakesOnePause(t *testing.T) {
	runCases(t, map[string]uint64{"from group 0": 0, "from a later group": 7}, func(t *testing.T, sequence uint64) {
		viewer, subscription := startScriptedTrack(t, browserConfig)
		subscription.sendGroups(sequence)
		advanceTime(3 * time.Second)
		subscription.sendFIN()
		advanceTime(800 * time.Millisecond)
		_, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{unverifiedCompletion}, outcomes)
	})
}

func TestEndIsUnknownWhileThePublisherStaysBusy(t *testing.T) {
	runCases(t, map[string]func(*testNode, *scriptedSource){
		"blocked script": func(_ *testNode, source *scriptedSource) { source.blockScript(time.Minute) },
		"within a frame of another track": func(n *testNode, source *scriptedSource) {
			n.startOtherTrack(source).openGroup(0, partialFrame)
		},
	}, func(t *testing.T, makeBusy func(*testNode, *scriptedSource)) {
		viewer, subscription := startScriptedTrack(t, browserConfig)
		subscription.sendGroups(0)
		makeBusy(viewer.testNode, subscription.source)
		subscription.sendFIN()
		advanceTime(media.SettleTimeout - 2*time.Second)
		viewer.requireHistory("0.0")
		advanceTime(2 * time.Second)
		viewer.requireHistory("0.0", outcome{result: media.ResultUnknown, reason: media.EndCompleted})
	})
}

func TestUnusedNumbersAndAbandonedGroupsOfAPublisherAreNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, subscription := startScriptedTrack(t, publisherConfig)
		subscription.sendGroups(1, 2, 3, 6)
		subscription.openGroup(7, wholeFrame+partialFrame).CancelWrite(transport.CodeCancelled)
		advanceTime(5 * time.Second)
		subscription.sendGroups(9)
		late := subscription.openGroup(5, wholeFrame)
		writeBytes(t, late, []byte(wholeFrame))
		require.NoError(t, late.Close())
		subscription.sendFIN()
		advanceTime(3 * time.Second)
		viewer.requireHistory("1.0 2.0 3.0 5.0 5.1 6.0 7.0 9.0", unverifiedCompletion)
	})
}

func TestReusedGroupNumberStartsAnotherLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, subscription := startScriptedTrack(t, publisherConfig)
		subscription.sendGroups(0, 1, 0)
		subscription.source.acceptRequest().sendGroups(0)
		viewer.requireHistory("0.0 0.0? 1.0", outcome{result: media.ResultUnverified})
	})
}

func TestOversizedFrameIsReportedToBothEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan uint64, 1)
		viewer, subscription := startScriptedTrack(t, Config{Config: lite.Config{OnOversizedFrame: func(_ media.Track, size, _ uint64) { sizes <- size }}})
		group := subscription.openGroup(0, wholeFrame+string(v1.AppendVarint(nil, media.MaxObjectBytes+1)))
		_, err := group.Write([]byte("payload"))
		require.Equal(t, &transport.Error{Code: transport.CodeFrameTooLarge, IsRemote: true}, err)
		require.EqualValues(t, media.MaxObjectBytes+1, <-sizes)
		subscription.sendGroups(1)
		subscription.sendFIN()
		advanceTime(time.Second)
		viewer.requireHistory("0.0 1.0", outcome{result: media.ResultMissing, reason: media.EndCompleted})
	})
}

func TestDepartureIsALossOnlyIfAFrameStalls(t *testing.T) {
	runCases(t, map[string]bool{"Ended": false, "close of the session": true}, func(t *testing.T, closesSession bool) {
		for frames, expected := range map[string]media.Result{wholeFrame: media.ResultUnverified, wholeFrame + partialFrame: media.ResultMissing} {
			viewer, subscription := startScriptedTrack(t, publisherConfig)
			if subscription.openGroup(0, frames); closesSession {
				subscription.source.Dialer.Close(transport.CodeCancelled, "")
				expected = media.ResultUnverified // The publisher has abandoned the frame.
			}
			viewer.endPublication()
			advanceTime(2 * media.SettleTimeout)
			viewer.requireHistory("0.0", outcome{result: expected, reason: media.EndLeft})
		}
	})
}

func TestTrackThatAForeignPublisherContinuesAfterItsEndStops(t *testing.T) {
	runCases(t, map[string]Config{"publisher": publisherConfig, "external relay": externalConfig}, func(t *testing.T, config Config) {
		viewer, subscription := startScriptedTrack(t, config)
		group := subscription.openGroup(0, wholeFrame)
		viewer.endPublication()
		for range 30 {
			_, _ = group.Write([]byte(wholeFrame))
			advanceTime(100 * time.Millisecond)
		}
		_, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{unverifiedDeparture}, outcomes)
	})
}

// The script sends the end of the broadcast before it answers the probe.
func TestRefusalThatOvertakesTheEndByASecondIsNoFailureOfTheTrack(t *testing.T) {
	runCases(t, map[string]bool{"refused": false, "accepted": true}, func(t *testing.T, isAccepted bool) {
		n := newTestNode(t)
		source, viewer := n.routeToScriptedSource(browserConfig), n.startViewer()
		subscription, expected := source.takeRequest(), []outcome(nil)
		if isAccepted {
			writeBytes(t, subscription, v1.AppendSubscribeOK(nil, v1.Options{}))
			advanceTime(2 * linkDelay)
			expected = []outcome{unverifiedDeparture}
		}
		subscription.CancelWrite(transport.CodeCancelled)
		source.blockScript(time.Second)
		advanceTime(time.Second)
		n.endPublication()
		advanceTime(2 * media.SettleTimeout)
		viewer.requireHistory("", expected...)
	})
}

func TestRefusalOfAPublisherThatStaysFailsTheTrack(t *testing.T) {
	runCases(t, map[string]transport.ErrorCode{"0": 0, "not found": transport.CodeNotFound}, func(t *testing.T, code transport.ErrorCode) {
		n := newTestNode(t)
		source, viewer := n.routeToScriptedSource(browserConfig), n.startViewer()
		source.takeRequest().CancelWrite(code)
		advanceTime(time.Second)
		viewer.requireHistory("", outcome{code: code})
	})
}

func TestPublisherIsToldThePriorityAndReleasedAfterItsLastViewer(t *testing.T) {
	runCases(t, map[string]time.Duration{"departure": 500 * time.Millisecond, "interruption": media.Retention}, func(t *testing.T, expected time.Duration) {
		viewer, subscription := startScriptedTrack(t, publisherConfig)
		viewer.loop.Call(func() { viewer.viewer.SetPreferences(media.Preferences{Priority: 9}) })
		update, err := v1.ReadMessage(subscription, v1.ParseSubscribeUpdate)
		require.NoError(t, err)
		require.EqualValues(t, 9, update.Priority)
		closeTime := time.Now()
		if expected == media.Retention {
			viewer.loop.Call(viewer.viewer.CloseInterrupted)
		} else {
			viewer.loop.Call(viewer.viewer.Close)
		}
		_, _ = io.ReadAll(subscription)
		require.InDelta(t, expected, time.Since(closeTime), float64(300*time.Millisecond))
	})
}

func TestEvictedCatalogIsFetchedAgainWithoutDisturbingAViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source, player := n.routeToScriptedSource(publisherConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		source.acceptRequest().sendGroups(0)
		advanceTime(5 * time.Second)
		n.loop.Call(func() { n.node.SetMaxBytes(1) })
		advanceTime(time.Second)
		n.loop.Call(func() { n.node.SetMaxBytes(0) })
		viewer := n.startViewer()
		subscription := source.acceptRequest()
		subscription.sendGroups(0, 1)
		subscription.sendFIN()
		player.requireResponsesAndFIN(newOK(0+1, testPublication.ID))
		player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame})
		viewer.requireHistory("0.0 1.0", outcome{result: media.ResultUnverified}, unverifiedCompletion)
	})
}

func TestLateViewerOfAGroupThatExceedsTheCacheRestartsNoTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount = 200_000
		first, subscription := startScriptedTrack(t, publisherConfig)
		subscription.openGroup(0, strings.Repeat("\x01f", frameCount))
		advanceTime(5 * time.Second)
		late := first.startViewer()
		advanceTime(5 * time.Second)
		require.Empty(t, subscription.source.requests)
		subscription.sendGroups(1)
		subscription.sendFIN()
		advanceTime(10 * time.Second)
		frames, outcomes := first.getHistory()
		require.Len(t, frames, frameCount+1)
		require.Equal(t, []outcome{unverifiedCompletion}, outcomes)
		late.requireHistory("1.0", outcome{result: media.ResultUnknown, reason: media.EndCompleted})
	})
}

// The close of a session discards what its publisher has not sent.
func TestCloseAfterFINIsALossIfAGroupIsOutstanding(t *testing.T) {
	type closeCase struct {
		sendRest func(scriptedSubscription)
		expected media.Result
	}
	runCases(t, map[string]closeCase{
		"whole groups":      {func(s scriptedSubscription) { s.sendGroups(1, 2) }, media.ResultUnverified},
		"open newest group": {func(s scriptedSubscription) { s.openGroup(1, wholeFrame) }, media.ResultUnknown},
		"partial frame":     {func(s scriptedSubscription) { s.openGroup(1, wholeFrame+partialFrame) }, media.ResultUnknown},
		"open older group":  {func(s scriptedSubscription) { s.openGroup(1, wholeFrame); s.sendGroups(2) }, media.ResultUnknown},
		"overtaken group":   {func(s scriptedSubscription) { s.sendGroups(1, 3) }, media.ResultUnknown},
		"unused numbers": {func(s scriptedSubscription) {
			s.sendGroups(10)
			advanceTime(3 * time.Second)
			s.sendGroups(20)
		}, media.ResultUnverified},
	}, func(t *testing.T, c closeCase) {
		viewer, subscription := startScriptedTrack(t, publisherConfig)
		subscription.sendGroups(0)
		c.sendRest(subscription)
		subscription.sendFIN()
		advanceTime(2 * linkDelay)
		subscription.source.Dialer.Close(transport.CodeCancelled, "")
		viewer.endPublication()
		advanceTime(2 * media.SettleTimeout)
		_, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{{result: c.expected, reason: media.EndCompleted}}, outcomes)
	})
}
