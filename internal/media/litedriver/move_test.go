package litedriver

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var movedPublication = media.Publication{ID: testPublication.ID + 1, Origin: 3}

// movePublisher announces the run's next publication, and returns its source. Without viewers' requests, that gets no SUBSCRIBE.
func (n *testNode) movePublisher(config Config) *scriptedSource {
	n.loop.Call(func() { n.firstHop = n.nextHop })
	next := n.routeToScriptedSource(config)
	n.loop.Call(func() { n.served = movedPublication })
	return next
}

func (n *testNode) reportMove() {
	n.loop.Call(func() { n.adapter.HandleRouteChange(testTrack.Broadcast) })
}

func TestSubscriptionContinuesWhenAPlainPublisherMoves(t *testing.T) {
	runCases(t, map[string]func(*scriptedSource){
		"the first session stays":  func(*scriptedSource) {},
		"the first session closes": func(s *scriptedSource) { s.Dialer.Close(transport.CodeCancelled, "") },
		"the first origin closes":  func(s *scriptedSource) { s.Listener.Close(transport.CodeClosed, "") },
		"the first path is cut":    func(s *scriptedSource) { s.Cut() },
	}, func(t *testing.T, endFirstSession func(*scriptedSource)) {
		n := newTestNode(t)
		first, player := n.routeToScriptedSource(publisherConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		before := first.acceptRequest()
		before.sendGroups(0, 1)
		before.openGroup(2, wholeFrame+wholeFrame)
		endFirstSession(first)
		advanceTime(100 * time.Millisecond)
		second := n.movePublisher(publisherConfig)
		n.reportMove()

		after := second.acceptRequest()
		require.Equal(t, uint64(2+1), after.Options.StartGroup)
		require.NoError(t, after.openGroup(2, strings.Repeat(wholeFrame, 3)).Close())
		after.sendGroups(3)
		after.sendFIN()
		advanceTime(20 * time.Second)
		player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame, 2: strings.Repeat(wholeFrame, 3), 3: wholeFrame})
		player.requireResponsesAndFIN(newOK(0+1, testPublication.ID))
	})
}

func TestFirstOriginCompletesTheGroupThatTheNextOneLacks(t *testing.T) {
	runCases(t, map[string]bool{"it stays": true, "it has lost the publisher": false}, func(t *testing.T, hasPublisher bool) {
		n := newTestNode(t)
		first, player := n.routeToScriptedSource(publisherConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		open := first.acceptRequest().openGroup(0, wholeFrame)
		second := n.movePublisher(publisherConfig)
		n.subscribeAs(lite.RemoteClient, v1.Options{})
		after := second.acceptRequest()
		after.sendGroups(1)
		n.reportMove()
		advanceTime(100 * time.Millisecond)
		if hasPublisher {
			writeBytes(t, open, []byte(wholeFrame))
			require.NoError(t, open.Close())
		} else {
			first.Dialer.Close(transport.CodeCancelled, "")
		}
		after.sendGroups(2)
		after.sendFIN()
		if advanceTime(20 * time.Second); !hasPublisher {
			player.requireReset(transport.CodeReaderTooSlow)
			return
		}
		player.requireGroups(map[uint64]string{0: wholeFrame + wholeFrame, 1: wholeFrame, 2: wholeFrame})
		player.requireResponsesAndFIN(newOK(0+1, testPublication.ID))
	})
}

func TestRunWhoseGroupsStartAgainIsRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t)
		first, player := n.routeToScriptedSource(publisherConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		first.acceptRequest().sendGroups(7, 8)
		var restartedID atomic.Uint64
		config := publisherConfig
		config.RestartRun = func(_ string, id uint64) bool { return restartedID.CompareAndSwap(0, id) }
		second := n.movePublisher(config)
		n.reportMove()

		second.acceptRequest() // It waits for group 8.
		second.acceptRequest().sendGroups(0)
		advanceTime(500 * time.Millisecond)
		require.Equal(t, movedPublication.ID, restartedID.Load())
		player.requireGroups(map[uint64]string{7: wholeFrame, 8: wholeFrame})
	})
}

func TestRunWithAnotherCatalogIsRestartedAndDeliversIt(t *testing.T) {
	runCases(t, map[string]string{"the same catalog": wholeFrame, "another catalog": "\x05other"}, func(t *testing.T, catalog string) {
		n := newTestNode(t)
		first, player := n.routeToScriptedSource(publisherConfig), n.subscribeAs(lite.RemoteClient, v1.Options{})
		first.acceptRequest().sendGroups(0)
		var isRestarted atomic.Bool
		config := publisherConfig
		config.RestartRun = func(string, uint64) bool { return !isRestarted.Swap(true) }
		second := n.movePublisher(config)
		n.reportMove()
		require.NoError(t, second.acceptRequest().openGroup(0, catalog).Close())
		advanceTime(200 * time.Millisecond)

		expected := map[uint64]string{0: wholeFrame}
		if catalog != wholeFrame {
			expected[1] = catalog
		}
		require.Equal(t, catalog != wholeFrame, isRestarted.Load())
		player.requireGroups(expected)
	})
}

func TestSubscriptionEndsWhenItsPublisherLeavesBetweenTwoLogs(t *testing.T) {
	runCases(t, map[string]lite.Remote{"client": lite.RemoteClient, "peer": lite.RemotePeer}, func(t *testing.T, remote lite.Remote) {
		n := newTestNode(t)
		w, player := n.startLog(nil), n.subscribeAs(remote, v1.Options{})
		advanceTime(100 * time.Millisecond)
		w.writeGroups(1, 1)
		w.endLog(media.EndStopped)
		advanceTime(time.Second)
		n.loop.Call(w.source.Close)
		n.endPublication()
		player.requireReset(transport.CodeNoRoute)
		player.requireGroups(map[uint64]string{0: wholeFrame})
	})
}
