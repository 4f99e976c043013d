package litedriver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/testsupport"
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

// reorderingProtocol delays the first group of records by a second, as an external relay does that sends the newest group first.
type reorderingProtocol struct {
	Protocol
	loop *driver.Loop
}

func (p reorderingProtocol) HandleGroup(stream *driver.Stream, header v1.Group) {
	if header == (v1.Group{Sequence: 1}) {
		time.AfterFunc(time.Second, func() { p.loop.Call(func() { p.Protocol.HandleGroup(stream, header) }) })
	} else {
		p.Protocol.HandleGroup(stream, header)
	}
}

func startTunnel(t *testing.T, discardedSequence uint64) (*testWriter, *testViewer) {
	return startTunnelTo(newTestNode(t), func(p Protocol) driver.Protocol { return lossyProtocol{p, v1.Group{Sequence: discardedSequence}} })
}

// startTunnelTo connects a publisher and relay, each of which takes the other for an external relay.
func startTunnelTo(relay *testNode, wrapProtocol func(Protocol) driver.Protocol) (*testWriter, *testViewer) {
	publisher, link := newTestNode(relay.t), newLink(relay.t)
	writer := publisher.startLog(publisher.attachSession(link.Dialer, configureRemote(lite.RemoteRelay), false).GetNeighbor())
	relay.loop.Attach(link.Listener, driver.SessionConfig{}, func(s *driver.Session) driver.Protocol {
		protocol := New(relay.adapter, s, Config{Config: lite.Config{Remote: lite.RemoteExternal, Directory: relay}})
		relay.nextHop = protocol.GetNeighbor()
		return wrapProtocol(protocol)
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

// The border evicts frames that have overtaken others. After the end of the name, it cannot request them again.
func TestBorderGetsTheEvictedFramesOfAConfirmedLog(t *testing.T) {
	runCases(t, map[string]bool{"announced": false, "ended": true}, func(t *testing.T, hasEnded bool) {
		const frameCount = 6000 // The tunnel has two groups of records.
		relay := newTestNode(t)
		relay.loop.Call(func() { relay.node.SetMaxBytes(100_000) })
		writer, viewer := startTunnelTo(relay, func(p Protocol) driver.Protocol { return reorderingProtocol{p, relay.loop} })
		writer.writeGroups(1, frameCount)
		advanceTime(500 * time.Millisecond) // A cache spares newer records.
		if writer.endLog(media.EndCompleted); hasEnded {
			writer.endPublication()
			relay.endPublication()
		}
		advanceTime(time.Minute)
		frames, _ := viewer.getHistory()
		var violation error
		if len(frames) < frameCount && writer.getResult() == media.ResultComplete {
			violation = fmt.Errorf("the log is confirmed, but the viewer has %d of %d frames", len(frames), frameCount)
		}
		if hasEnded {
			testsupport.ExpectFailure(t, violation)
		}
		require.Len(t, frames, frameCount)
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
