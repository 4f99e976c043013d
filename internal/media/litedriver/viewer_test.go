package litedriver

import (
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

// startPlayer returns a relay, its foreign viewer, and its accepted subscription to a foreign publisher.
func startPlayer(t *testing.T, options v1.Options) (*testNode, *scriptedViewer, scriptedSubscription) {
	n := newTestNode(t)
	source := n.routeToScriptedSource(publisherConfig)
	return n, n.subscribeAs(lite.RemoteClient, options), source.acceptRequest()
}

func TestFirstSubscriberIsToldThePublishersFirstGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, player, subscription := startPlayer(t, v1.Options{})
		advanceTime(100 * time.Millisecond)
		subscription.sendGroups(700)
		subscription.sendFIN()
		player.requireResponsesAndFIN(newOK(700+1, testPublication.ID))
	})
}

func TestUnknownStartIsResolvedLaterOnlyForABoundedSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, unbounded, subscription := startPlayer(t, v1.Options{})
		bounded := n.subscribeAs(lite.RemoteClient, v1.Options{EndGroup: 8 + 1})
		advanceTime(time.Second)
		subscription.sendGroups(7, 8)
		bounded.requireResponsesAndFIN(newOK(0, 8+1), newOK(7+1, 8+1))
		subscription.sendFIN()
		unbounded.requireResponsesAndFIN(newOK(0, testPublication.ID))
	})
}

func TestBoundedSubscriptionAccountsForEveryGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _, subscription := startPlayer(t, v1.Options{})
		subscription.sendGroups(1, 2)
		advanceTime(media.Retention + 5*time.Second)
		subscription.sendGroups(3, 4)
		n.subscribeAs(lite.RemoteClient, v1.Options{StartGroup: 0 + 1, EndGroup: 0 + 1}).requireResponsesAndFIN(newOK(0+1, 0+1), newDrop(0, 0, 0))
		cached := n.subscribeAs(lite.RemoteClient, v1.Options{StartGroup: 1 + 1, EndGroup: 3 + 1})
		cached.requireResponsesAndFIN(newOK(1+1, 3+1), newDrop(1, 1, 0))
		cached.requireGroups(map[uint64]string{2: wholeFrame, 3: wholeFrame})
		future := n.subscribeAs(lite.RemoteClient, v1.Options{StartGroup: 4 + 1, EndGroup: 11 + 1})
		subscription.sendGroups(6, 5, 9, 12, 10, 13)
		future.requireResponsesAndFIN(newOK(4+1, 11+1), newDrop(7, 8, 0), newDrop(11, 11, 0))
	})
}

func TestUpdateOfTheEndGroupMovesTheFIN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, player, subscription := startPlayer(t, v1.Options{StartGroup: 0 + 1, EndGroup: 0 + 1})
		subscription.sendGroups(0, 1)
		writeBytes(t, player, v1.AppendSubscribeUpdate(nil, v1.Options{EndGroup: 3 + 1}))
		advanceTime(5 * time.Second)
		subscription.sendGroups(2, 3, 4)
		player.requireResponsesAndFIN(newOK(0+1, 0+1))
		player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame, 2: wholeFrame, 3: wholeFrame})
	})
}

func TestGroupsBetweenTheStartGroupAndTheTracksFirstAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, player, subscription := startPlayer(t, v1.Options{StartGroup: 2 + 1})
		subscription.sendGroups(14, 13, 15)
		player.requireResponses(newOK(2+1, testPublication.ID), newDrop(2, 12, 0))
	})
}

func TestEndOfASubscriptionFollowsTheGroupsThatACutHasDelayed(t *testing.T) {
	runCases(t, map[string]media.EndReason{"completion": media.EndCompleted, "departure": media.EndLeft}, func(t *testing.T, reason media.EndReason) {
		writer := newTestNode(t).startLog(nil)
		player := writer.subscribeAs(lite.RemoteClient, v1.Options{})
		player.requireResponses(newOK(0+1, testPublication.ID))
		player.link.Cut()
		time.AfterFunc(3*time.Second, player.link.Heal)
		writer.writeGroups(2, 1)
		if writer.endLog(reason); reason == media.EndCompleted {
			player.requireResponsesAndFIN()
		} else {
			writer.endPublication()
			player.requireReset(transport.CodeNoRoute)
		}
		player.requireGroups(map[uint64]string{0: wholeFrame, 1: wholeFrame})
	})
}

func TestSubscriptionEndsWithItsAnnouncement(t *testing.T) {
	type testCase struct {
		state         lite.State
		successorID   uint64
		expectedDelay time.Duration
	}
	runCases(t, map[string]testCase{
		"lost route": {lite.StateAbsent, 0, 500 * time.Millisecond},
		"takeover":   {lite.StateHidden, testPublication.ID + 1, 0},
		"restart":    {lite.StateLeft, testPublication.ID + 1, 500 * time.Millisecond},
	}, func(t *testing.T, c testCase) {
		n, player, subscription := startPlayer(t, v1.Options{})
		subscription.openGroup(0, wholeFrame+partialFrame)
		endTime := time.Now()
		n.setState(c.state, media.Publication{ID: c.successorID})
		player.requireReset(transport.CodeNoRoute)
		require.InDelta(t, c.expectedDelay, time.Since(endTime), float64(3*linkDelay))
	})
}

func TestRefusalHasTheCodeThatItsSubscriberUnderstands(t *testing.T) {
	type testCase struct {
		remote   lite.Remote
		expected transport.ErrorCode
	}
	runCases(t, map[string]testCase{
		"client":                      {lite.RemoteClient, transport.CodeNotFound},
		"external relay":              {lite.RemoteExternal, transport.CodeExternalNotFound},
		"a publisher's foreign relay": {lite.RemoteRelay, transport.CodeExternalNotFound},
	}, func(t *testing.T, c testCase) {
		n := newTestNode(t)
		source, subscriber := n.routeToScriptedSource(publisherConfig), n.subscribeAs(c.remote, v1.Options{})
		source.takeRequest().CancelWrite(transport.CodeNotFound)
		subscriber.requireReset(c.expected)
	})
}

func TestUnboundedSubscriptionIsToldOfALostGroupBeforeItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, player, subscription := startPlayer(t, v1.Options{})
		subscription.sendGroups(0)
		subscription.openGroup(1, string(v1.AppendVarint(nil, media.MaxObjectBytes+1)))
		subscription.sendGroups(2)
		player.requireResponses(newOK(0+1, testPublication.ID))
		require.NoError(t, player.SetReadDeadline(time.Now().Add(media.SettleTimeout)))
		_, violation := v1.ReadSubscribeResponse(player)
		testsupport.ExpectFailure(t, violation)
	})
}
