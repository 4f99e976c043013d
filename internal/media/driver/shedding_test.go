package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// instantSession is a transport.EventSession of unlimited bandwidth. It implements only what flows call.
type instantSession struct {
	transport.EventSession
	transport.EventStream
}

func (s instantSession) OpenEventStream(bool, transport.Priority, transport.StreamObserver) (transport.EventStream, error) {
	return s, nil
}

func (instantSession) QueueFrame(_, _ []byte)                {}
func (instantSession) Send([]byte, bool, bool) (bool, error) { return false, nil }
func (instantSession) CancelWrite(transport.ErrorCode)       {}

// audience is a loop without a goroutine, whose viewers each have a session and one endless group.
type audience struct {
	loop    *Loop
	streams []*Stream
	isShed  []bool
}

func newAudience(viewerCount int, config SessionConfig) *audience {
	a := &audience{loop: NewLoop(), isShed: make([]bool, viewerCount)}
	for index := range viewerCount {
		session := &Session{loop: a.loop, config: config, events: instantSession{}}
		flow := session.NewFlow(FlowConfig{OnShed: func() { a.isShed[index] = true }})
		a.streams = append(a.streams, flow.OpenGroup(0, nil))
	}
	return a
}

// playFrames writes ten frames a second, on a processor that completes roundCount rounds per frame.
func (a *audience) playFrames(frameCount, frameBytes, roundCount int) {
	const frameInterval = 100 * time.Millisecond
	frame := make([]byte, frameBytes)
	for range frameCount {
		for _, stream := range a.streams {
			stream.WriteFrame(nil, frame)
		}
		frameTime := a.loop.now
		for round := range roundCount {
			a.loop.now = frameTime + time.Duration(round)*frameInterval/time.Duration(roundCount)
			a.loop.scheduler.sendOutput()
		}
		a.loop.now = frameTime + frameInterval
		a.loop.timers.runDueTimers(a.loop.now, 1)
	}
}

// A frame costs 11 units for each viewer, so 8 rounds serve 745, or up to 1,000 if consecutive turns share their sessionCost.
func TestShortageOfCPUTimeShedsOnlyTheNewestViewers(t *testing.T) {
	a := newAudience(1500, SessionConfig{IsClient: true})
	a.playFrames(100, 15_000, 8)
	require.NotContains(t, a.isShed[:650], true)
	require.NotContains(t, a.isShed[1000:], false)
	require.LessOrEqual(t, a.streams[649].GetUnsentBytes(), 3*15_000)
}

// 4 rounds serve 1,024 viewers.
func TestSlightShortageOfCPUTimeCombinesFramesAndShedsNoViewer(t *testing.T) {
	a := newAudience(1400, SessionConfig{IsClient: true})
	a.playFrames(100, 100, 4)
	require.NotContains(t, a.isShed, true)
	require.LessOrEqual(t, a.streams[1399].GetUnsentBytes(), 3*100)
}

func TestPauseShedsNoViewer(t *testing.T) {
	a := newAudience(1000, SessionConfig{IsClient: true})
	a.playFrames(30, 100, 0)
	a.playFrames(30, 100, 5)
	require.NotContains(t, a.isShed, true)
	require.Zero(t, a.streams[999].GetUnsentBytes())
}

func TestSubscriptionsOfRelaysAreNeverShed(t *testing.T) {
	a := newAudience(3000, SessionConfig{})
	a.playFrames(50, 15_000, 8)
	require.NotContains(t, a.isShed, true)
}

func BenchmarkFrameToViewer(b *testing.B) {
	const viewerCount = 1000
	a := newAudience(viewerCount, SessionConfig{IsClient: true})
	b.ReportAllocs()
	a.playFrames(b.N/viewerCount+1, 1000, 4)
}
