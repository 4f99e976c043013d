package litedriver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// lossyProtocol discards one group, as an external relay may.
type lossyProtocol struct {
	Protocol
	discarded v1.Group
}

func (p lossyProtocol) HandleGroup(stream *driver.Stream, header v1.Group) {
	if header == p.discarded {
		stream.Reset(transport.CodeGroupTooOld)
	} else {
		p.Protocol.HandleGroup(stream, header)
	}
}

// startTunnel connects a publisher and a relay, each of which takes the other for an external relay.
func startTunnel(t *testing.T, discardedSequence uint64) (*testWriter, *testViewer) {
	publisher, relay, link := newTestNode(t), newTestNode(t), newLink(t)
	writer := publisher.startLog(publisher.attachSession(link.Dialer, configureRemote(lite.RemoteRelay), false).GetNeighbor())
	relay.loop.Attach(link.Listener, driver.SessionConfig{}, func(s *driver.Session) driver.Protocol {
		protocol := New(relay.adapter, s, Config{Config: lite.Config{Remote: lite.RemoteExternal, Directory: relay}})
		relay.nextHop = protocol.GetNeighbor()
		return lossyProtocol{protocol, v1.Group{Sequence: discardedSequence}}
	}).AcceptGroups()
	viewer := relay.startViewer()
	advanceTime(time.Second)
	return writer, viewer
}

func TestTunnelDeliversALogExactly(t *testing.T) {
	runCases(t, map[string]uint64{"without loss": 1000, "with a discarded stream": 2}, func(t *testing.T, discardedSequence uint64) {
		const groupFrameCount = 10_000
		writer, viewer := startTunnel(t, discardedSequence)
		writer.writeGroups(2, groupFrameCount)
		writer.endLog(media.EndCompleted)
		advanceTime(5 * time.Second)
		frames, outcomes := viewer.getHistory()
		require.Equal(t, []outcome{exactCompletion}, outcomes)
		require.Len(t, frames, 2*groupFrameCount)
		require.Equal(t, media.ResultComplete, writer.getResult())
	})
}

func TestTunnelTellsADepartureFromAnInterruption(t *testing.T) {
	runCases(t, map[string]bool{"departure": false, "interruption": true}, func(t *testing.T, isInterrupted bool) {
		writer, viewer := startTunnel(t, 1000)
		if isInterrupted {
			viewer.loop.Call(viewer.viewer.CloseInterrupted)
		} else {
			viewer.loop.Call(viewer.viewer.Close)
		}
		advanceTime(5 * time.Second)
		var hasDemand bool
		writer.loop.Call(func() { hasDemand = writer.writer.HasDemand() })
		require.Equal(t, isInterrupted, hasDemand)
	})
}

func TestTunnelCarriesTheHeadOfAReplacedPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, viewer := startTunnel(t, 1000)
		writer.writeGroups(1, 2)
		viewer.setState(lite.StateHidden, media.Publication{ID: testPublication.ID + 1})
		advanceTime(100 * time.Millisecond)
		viewer.requireHistory("0.0 0.1", outcome{result: media.ResultComplete})
	})
}
