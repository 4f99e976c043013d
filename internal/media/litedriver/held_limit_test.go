package litedriver

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestIncompleteFrameOfARelayBeyondTheHeldLimitRestartsItsSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxHeldBytes = 128 << 10
		n := newTestNode(t)
		var shed []string
		n.loop.LimitHeldBytes(driver.HeldLimit{
			MaxBytes: maxHeldBytes, GetTenant: strings.ToLower, OnShedInput: func(broadcast string) { shed = append(shed, broadcast) },
		})
		source := n.routeToScriptedSource(configureRemote(lite.RemotePeer))
		n.startViewer()
		subscription := source.acceptRequest()
		subscription.sendGroups(0)
		stream := subscription.openGroup(1, string(v1.AppendVarint(nil, 4*maxHeldBytes)))
		_, _ = stream.Write(make([]byte, 2*maxHeldBytes)) // The node may have stopped the stream.
		advanceTime(time.Second)

		var heldBytes int
		n.loop.Call(func() { heldBytes = n.loop.GetHeldBytes() })
		require.Less(t, heldBytes, maxHeldBytes/2)
		require.Equal(t, []string{testTrack.Broadcast}, shed)
		require.EqualValues(t, 2, source.takeRequest().Options.StartGroup)
	})
}

func TestLateViewerGetsTheEvictedNewestGroupOfALivePlainTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, subscription := startScriptedTrack(t, publisherConfig)
		stream := subscription.openGroup(0, wholeFrame)
		first.loop.Call(func() { first.node.SetMaxBytes(1) })
		first.loop.Call(func() { first.node.SetMaxBytes(0) })
		late := first.startViewer()
		for range 20 {
			writeBytes(t, stream, []byte(wholeFrame))
			advanceTime(100 * time.Millisecond)
		}
		var violation error
		if frames, _ := late.getHistory(); len(frames) == 0 && len(subscription.source.requests) == 0 {
			violation = errors.New("the relay does not ask a publisher of moq-lite-04 for the evicted start of its newest group")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
