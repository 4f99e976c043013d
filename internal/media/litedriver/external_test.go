package litedriver

import (
	"context"
	"fmt"
	"os"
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

var externalConfig = configureRemote(lite.RemoteExternal)

func (s scriptedSubscription) resetGroupBeforeHeader(code transport.ErrorCode) {
	stream, err := s.source.Dialer.OpenSendStream(s.source.t.Context())
	require.NoError(s.source.t, err)
	stream.CancelWrite(code)
}

func TestLastFramesOfAForeignPublisherOutlastItsLease(t *testing.T) {
	runCases(t, map[string]bool{"after Ended": true, "before Ended": false}, func(t *testing.T, hasEnded bool) {
		viewer, subscription := startScriptedTrack(t, externalConfig)
		subscription.sendGroups(0)
		viewer.setState(lite.StateAnnounced, testPublication) // The viewer's lease expires first.
		advanceTime(700 * time.Millisecond)
		if viewer.setState(lite.StateAbsent, media.Publication{}); hasEnded {
			viewer.endPublication()
		}
		subscription.sendGroups(4)
		for sequence := range uint64(3) {
			advanceTime(1500 * time.Millisecond)
			subscription.sendGroups(3 - sequence)
		}
		viewer.endPublication()
		advanceTime(time.Second)
		viewer.requireHistory("0.0 1.0 2.0 3.0 4.0", unverifiedDeparture)
	})
}

func TestForeignEndIsAnErrorOnlyIfItCutsABacklog(t *testing.T) {
	type testCase struct {
		sendRest func(scriptedSubscription)
		expected media.Result
	}
	resetGroupAfter := func(delay time.Duration) func(scriptedSubscription) {
		return func(s scriptedSubscription) { time.AfterFunc(delay, func() { s.resetGroupBeforeHeader(0) }) }
	}
	runCases(t, map[string]testCase{
		"whole groups":  {func(scriptedSubscription) {}, media.ResultUnverified},
		"open group":    {func(s scriptedSubscription) { s.openGroup(3, wholeFrame).CancelWrite(0) }, media.ResultUnverified},
		"partial frame": {func(s scriptedSubscription) { s.openGroup(3, partialFrame).CancelWrite(0) }, media.ResultMissing},
		"gap":           {func(s scriptedSubscription) { s.sendGroups(5) }, media.ResultUnknown},
		"overtaken group": {func(s scriptedSubscription) {
			defer s.openGroup(3, wholeFrame).CancelWrite(0)
			s.sendGroups(4)
		}, media.ResultUnknown},
		"group without a header":               {func(s scriptedSubscription) { s.resetGroupBeforeHeader(0) }, media.ResultUnknown},
		"group without a header after the end": {resetGroupAfter(200 * time.Millisecond), media.ResultUnknown},
		"group of another track on a working link": {func(s scriptedSubscription) {
			for sequence := range uint64(5) {
				advanceTime(200 * time.Millisecond)
				s.sendGroups(3 + sequence)
			}
			s.resetGroupBeforeHeader(0)
		}, media.ResultUnverified},
		"later group of another track": {resetGroupAfter(time.Second), media.ResultUnverified},
		"earlier group of another track": {func(s scriptedSubscription) {
			s.resetGroupBeforeHeader(0)
			advanceTime(time.Second)
		}, media.ResultUnverified},
	}, func(t *testing.T, c testCase) {
		link := &scriptedLink{}
		viewer, subscription := startScriptedTrack(t, link.getConfig())
		advanceTime(time.Second)
		subscription.sendGroups(1, 2)
		c.sendRest(subscription)
		subscription.CancelWrite(0)
		link.loseRoute()
		advanceTime(3 * time.Second)
		viewer.endPublication()
		advanceTime(time.Second)
		_, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{{result: c.expected, reason: media.EndLeft}}, outcomes)
	})
}

func TestRouteFailureBehindAnExternalRelayStartsAnotherLog(t *testing.T) {
	runCases(t, map[string]bool{"continuous": true, "with a gap": false}, func(t *testing.T, isContinuous bool) {
		viewer, failed := startScriptedTrack(t, externalConfig)
		player := viewer.subscribeAs(lite.RemoteClient, v1.Options{})
		failed.sendGroups(0)
		failed.openGroup(1, wholeFrame)
		failed.CancelWrite(0)
		resumed := failed.source.acceptRequest()
		if require.EqualValues(t, 1+1, resumed.Options.StartGroup); isContinuous {
			require.NoError(t, resumed.openGroup(1, wholeFrame+wholeFrame).Close())
		}
		resumed.sendGroups(2)
		resumed.sendFIN()
		replaced := outcome{result: media.ResultUnverified}
		if isContinuous {
			player.requireResponsesAndFIN(newOK(0+1, testPublication.ID))
			player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame + wholeFrame, 2: wholeFrame})
			viewer.requireHistory("0.0 1.0 1.0? 1.1 2.0", replaced, unverifiedCompletion)
		} else {
			player.requireReset(transport.CodeReaderTooSlow)
			viewer.requireHistory("0.0 1.0 2.0", replaced, outcome{result: media.ResultUnknown, reason: media.EndCompleted})
		}
	})
}

func TestRenumberedTrackContinuesForAForeignViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source, player := n.routeToScriptedSource(externalConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		failed := source.acceptRequest()
		failed.sendGroups(0, 1)
		failed.CancelWrite(0)
		require.EqualValues(t, 2+1, source.acceptRequest().Options.StartGroup)
		restarted := source.acceptRequest()
		require.Zero(t, restarted.Options.StartGroup)
		restarted.sendGroups(0)
		advanceTime(time.Second)
		player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame, 2: wholeFrame})
	})
}

func TestExternalNotFoundFailsATrackOnlyIfItsPublisherRemains(t *testing.T) {
	runCases(t, map[string]bool{"remains": true, "leaves": false}, func(t *testing.T, remains bool) {
		link := &scriptedLink{}
		viewer, subscription := startScriptedTrack(t, link.getConfig())
		advanceTime(100 * time.Millisecond)
		subscription.CancelWrite(transport.CodeExternalNotFound)
		expected := outcome{media.ResultUnverified, media.EndFailed, transport.CodeNotFound}
		if !remains {
			expected = unverifiedDeparture
			link.loseRoute()
			time.AfterFunc(3*time.Second, viewer.endPublication)
		}
		advanceTime(4 * time.Second)
		viewer.requireHistory("", expected)
	})
}

func TestGroupThatIsDiscardedBeforeItsHeaderMakesOnlyAnIdleTrackUnknown(t *testing.T) {
	runCases(t, map[string]media.Result{"idle": media.ResultUnknown, "continuous": media.ResultUnverified}, func(t *testing.T, expected media.Result) {
		viewer, subscription := startScriptedTrack(t, externalConfig)
		subscription.sendGroups(0)
		subscription.resetGroupBeforeHeader(transport.CodeGroupTooOld)
		if advanceTime(3 * time.Second); expected == media.ResultUnverified {
			subscription.sendGroups(1)
		}
		subscription.sendFIN()
		advanceTime(time.Second)
		_, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{{result: expected, reason: media.EndCompleted}}, outcomes)
	})
}

func TestGroupsOfAnotherPublicationAreNotPassedOn(t *testing.T) {
	runCases(t, map[string]string{"before the first group": "", "after a restart": "0.0"}, func(t *testing.T, expectedFrames string) {
		generation, restart := context.WithCancel(t.Context())
		defer restart()
		link := &scriptedLink{generation: generation}
		viewer, subscription := startScriptedTrack(t, link.getConfig())
		if advanceTime(time.Second); expectedFrames == "" {
			link.loseRoute()
		} else {
			subscription.sendGroups(0)
			restart()
		}
		subscription.sendGroups(1)
		viewer.requireHistory(expectedFrames, unverifiedDeparture)
	})
}

func TestSkippedFirstGroupAfterAForeignRestartIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &scriptedLink{}
		link.isStale.Store(true)
		viewer, stale := startScriptedTrack(t, link.getConfig())
		stale.sendGroups(4, 5)
		subscription := stale.source.acceptRequest()
		require.EqualValues(t, 5+1, subscription.Options.StartGroup)
		subscription.sendGroups(5)
		subscription.sendFIN()
		advanceTime(time.Second)
		viewer.requireHistory("5.0", outcome{result: media.ResultUnknown, reason: media.EndCompleted})
	})
}

// followCachedGroup sends group 3 at once, as the cache of an external relay does, and then liveGroups, each of frameCount frames.
func followCachedGroup(t *testing.T, frameCount int, liveGroups ...uint64) (frames []string, outcomes []outcome) {
	viewer, subscription := startScriptedTrack(t, externalConfig)
	subscription.sendGroups(3)
	for _, sequence := range liveGroups {
		group := subscription.openGroup(sequence, wholeFrame)
		for range frameCount - 1 {
			advanceTime(time.Second)
			writeBytes(t, group, []byte(wholeFrame))
		}
		require.NoError(t, group.Close())
	}
	advanceTime(3 * time.Second)
	return viewer.finishTrack(subscription)
}

func (v *testViewer) finishTrack(subscription scriptedSubscription) (frames []string, outcomes []outcome) {
	subscription.sendFIN()
	advanceTime(media.SettleTimeout)
	return v.getHistory()
}

// findSilentGap returns an error if a viewer has had the cached group 3, and no loss.
func findSilentGap(frames []string, outcomes []outcome) error {
	if frames[0] == "3.0" && outcomes[0].result <= media.ResultUnverified {
		return fmt.Errorf("the viewer has the frames %v and the result %v", frames, outcomes[0].result)
	}
	return nil
}

func TestGapAfterTheFirstGroupOfAnExternalRelayIsALossIfConsecutiveGroupsFollow(t *testing.T) {
	type testCase struct {
		frameCount int
		liveGroups []uint64
		expected   media.Result
	}
	runCases(t, map[string]testCase{
		"short groups":        {1, []uint64{7, 8}, media.ResultUnknown},
		"long groups":         {5, []uint64{7, 8}, media.ResultUnknown},
		"no gap":              {1, []uint64{4, 5}, media.ResultUnverified},
		"short sparse groups": {1, []uint64{7, 11, 15}, media.ResultUnverified},
		"long sparse groups":  {5, []uint64{7, 11, 15}, media.ResultUnverified},
	}, func(t *testing.T, c testCase) {
		_, outcomes := followCachedGroup(t, c.frameCount, c.liveGroups...)
		require.Equal(t, []outcome{{result: c.expected, reason: media.EndCompleted}}, outcomes)
	})
}

func TestCachedGroupOfAnExternalRelayPrecedesNoSilentGapInASlowTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { testsupport.ExpectFailure(t, findSilentGap(followCachedGroup(t, 1, 7))) })
}

// The external relay has had only the first frame of group 3 when it cancelled its earlier subscription.
func TestTruncatedCachedGroupOfAnExternalRelayIsNoSilentLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, subscription := startScriptedTrack(t, externalConfig)
		subscription.openGroup(3, wholeFrame).CancelWrite(0)
		subscription.sendGroups(4, 5)
		advanceTime(3 * time.Second)
		testsupport.ExpectFailure(t, findSilentGap(viewer.finishTrack(subscription)))
	})
}

func TestStartGroupForWhichAnExternalRelayWaitsStopsNoOtherSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		source := n.routeToScriptedSource(externalConfig)
		n.subscribeAs(lite.RemoteClient, v1.Options{StartGroup: 1000 + 1})
		source.acceptRequest()
		viewer := n.startViewer()
		source.acceptRequest().sendGroups(7)
		viewer.requireHistory("7.0")
	})
}

func TestSubscriptionBeyondTheStreamsOfAnExternalLinkIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, link := newTestNode(t), &scriptedLink{}
		link.isFull.Store(true)
		n.routeToScriptedSource(link.getConfig())
		n.subscribeAs(lite.RemoteClient, v1.Options{}).requireReset(transport.CodeLimitExceeded)
	})
}

func TestSubscriptionOfAnExternalRelayOutlastsThePublisher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := newTestNode(t).startLog(nil)
		relay := writer.subscribeAs(lite.RemoteExternal, v1.Options{})
		relay.requireResponses(newOK(0+1, testPublication.ID))
		writer.writeGroups(1, 1)
		writer.endLog(media.EndLeft)
		writer.endPublication()
		require.NoError(t, relay.SetReadDeadline(time.Now().Add(9*time.Second)))
		_, err := v1.ReadSubscribeResponse(relay)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, relay.SetReadDeadline(time.Now().Add(2*time.Second)))
		relay.requireReset(transport.EncodeStreamCode(transport.CodeNoRoute))
	})
}

func TestResubscriptionOfAnExternalRelayDoesNotRestartAFailedTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := newTestNode(t).startLog(nil)
		relay := writer.subscribeAs(lite.RemoteExternal, v1.Options{})
		relay.requireResponses(newOK(0+1, testPublication.ID))
		writer.writeGroups(1, 1)
		writer.endLog(media.EndFailed)
		relay.requireReset(transport.CodeTrackFailed)
		relay.sendSubscribe(v1.Options{})
		relay.requireReset(transport.CodeTrackFailed)
	})
}
