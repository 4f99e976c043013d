package records

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestSubscribersShareOneUpstreamUntilTheLastLeaves(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		m.publishShape(endlessShape)
		edge := m.addRelay()
		first := m.startViewer(m.origin, edge)
		time.Sleep(2500 * time.Millisecond)
		second := first.startRecorder("data")
		m.requireEveryFrame(first, 0)
		require.Equal(t, 1, m.origin.readStatistics().SubscriptionCount)
		first.closeViewer()
		time.Sleep(2 * time.Second)
		m.requireEveryFrame(second, 20)
		second.closeViewer()
		time.Sleep(2 * time.Second)
		for _, n := range []*meshNode{m.publisher, m.origin, edge, first.meshNode} {
			require.Zero(t, n.readStatistics().SubscriptionCount+n.readStatistics().UpstreamCount)
		}
		third := first.startRecorder("data")
		time.Sleep(time.Second)
		require.NotZero(t, third.countFrames())
		require.Greater(t, third.listSortedNumbers()[0], second.listSortedNumbers()[second.countFrames()-1])
	})
}

func TestEndOfTrackFollowsItsLastFrames(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		expected := [][]byte{{}, bytes.Repeat([]byte("0123456789"), 100_000), []byte("last")}
		m.publishBroadcast(func(trackName string) {
			writer := m.startLog(trackName)
			assert.ErrorIs(t, writer.AppendObject(&media.Object{Payload: make([]byte, media.MaxObjectBytes+1)}), media.ErrObjectTooLarge)
			for _, payload := range expected {
				assert.NoError(t, writer.AppendObject(&media.Object{Payload: payload}))
			}
			writer.End(media.EndCompleted, 0)
		})
		r := m.startViewer(m.origin, m.addRelay())
		time.Sleep(5 * time.Second)
		r.requireResult(media.ResultComplete)
		events := r.listEvents(media.EventObject, media.EventResult)
		require.Len(t, events, len(expected)+1)
		for index, payload := range expected {
			require.EqualValues(t, index, events[index].Range.Start.Index)
			require.True(t, bytes.Equal(payload, events[index].Object.Payload))
		}
	})
}

func TestPublisherRefusalIsPassedOn(t *testing.T) {
	for _, expected := range []transport.ErrorCode{transport.CodeNotFound, transport.CodeCancelled} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			runOnMesh(t, func(t *testing.T, m *mesh) {
				m.publishBroadcast(func(trackName string) { m.source.RefuseTrack(trackName, uint64(expected)) })
				r := m.startViewer(m.origin, m.addRelay())
				time.Sleep(7 * linkDelay)
				require.EqualValues(t, expected, r.requireResult(media.ResultPending).Code)
			})
		})
	}
}

func TestFramesThatTrailTheEndOfTheBroadcastReachAWaitingSubscriber(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		written := make(chan struct{})
		m.publishBroadcast(func(trackName string) {
			m.writeFrames(m.startLog(trackName), endlessShape, 1)
			close(written)
		})
		r := m.startViewer(m.origin)
		<-written
		r.endAnnouncement() // The end overtakes the Answer.
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, r.countFrames())
	})
}

func TestGraceHoldsNewSubscriptions(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		m.publishShape(endlessShape)
		m.origin.setNextHop(nil)
		r := m.startViewer(m.origin)
		time.Sleep(time.Second)
		require.Zero(t, m.publisher.readStatistics().LogCount)
		m.origin.setNextHop(m.publisher)
		time.Sleep(time.Second)
		m.requireEveryFrame(r, 0)
	})
}

func TestSubscriptionThatIsAcceptedDuringGraceStartsAtTheFirstGroup(t *testing.T) {
	runOnMesh(t, func(_ *testing.T, m *mesh) {
		m.publishShape(endlessShape)
		edge := m.addRelay()
		r := m.startViewer(m.origin, edge)
		time.Sleep(linkDelay * 5 / 2) // The Query has left the origin.
		m.origin.setNextHop(nil)
		edge.setNextHop(nil)
		time.Sleep(30 * frameInterval)
		connectChain(m.publisher, m.origin, edge)
		time.Sleep(time.Second)
		m.requireEveryFrame(r, 0)
	})
}

func TestEndlessGroupStaysWithinTheByteLimit(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		shape := trackShape{frameCount: 80, groupFrameCount: 80, frameBytes: 1 << 20, interval: time.Microsecond}
		m.publishShape(shape)
		r := m.publisher.startRecorder("data")
		for range shape.frameCount {
			time.Sleep(shape.interval)
			require.LessOrEqual(t, m.publisher.readStatistics().CachedBytes, media.DefaultMaxLogBytes+shape.frameBytes+4)
		}
		time.Sleep(time.Millisecond)
		r.requireCompletion(shape.frameCount)
	})
}

func TestFullCacheTrimsOnlyTheTracksAboveTheirShare(t *testing.T) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		const maxCacheBytes = 8 << 20
		frameCounts := map[string]int{"large-1": 500, "large-2": 500, "data": 30}
		m.publisher.loop.Call(func() { m.publisher.SetMaxBytes(maxCacheBytes) })
		m.publishBroadcast(func(trackName string) {
			m.writeFrames(m.startLog(trackName), trackShape{groupFrameCount: 2000, frameBytes: 64 << 10}, frameCounts[trackName])
		})
		for _, name := range []string{"large-1", "large-2"} {
			m.publisher.startRecorder(name)
			time.Sleep(time.Second)
		}
		for range 2 {
			r := m.startViewer(m.publisher)
			time.Sleep(3 * time.Second)
			require.Equal(t, frameCounts["data"], r.countFrames())
		}
		require.Less(t, m.publisher.readStatistics().CachedBytes, 2*maxCacheBytes)
	})
}

// connectSlowChain returns the client behind two relays. The link with slowIndex, counted from the publisher, carries bytesPerSecond.
func (m *mesh) connectSlowChain(slowIndex, bytesPerSecond int) *meshNode {
	nodes := []*meshNode{m.publisher, m.origin, m.addRelay(), m.addClient()}
	connectNodes(nodes[slowIndex], nodes[slowIndex+1], linkDelay, bytesPerSecond)
	connectChain(nodes...)
	time.Sleep(2 * time.Second) // The packets of the handshake leave the slow link.
	return nodes[3]
}

func TestCompletionFailsAfterALossToTheCacheLimit(t *testing.T) {
	runOnMesh(t, func(_ *testing.T, m *mesh) {
		client := m.connectSlowChain(0, 1_000_000)
		m.publishShape(trackShape{frameCount: 40, groupFrameCount: 40, frameBytes: 1 << 20})
		r := client.startRecorder("data")
		time.Sleep(10 * time.Second)
		r.requireIncompleteDelivery()
	})
}

func TestBurstOfManyGroupsIsDeliveredCompletely(t *testing.T) {
	runOnMesh(t, func(_ *testing.T, m *mesh) {
		client := m.connectSlowChain(0, 1_000_000)
		m.publishShape(trackShape{frameCount: 1224, groupFrameCount: 1})
		r := client.startRecorder("data")
		time.Sleep(10 * time.Second)
		r.requireCompletion(1224)
	})
}

func TestCompletionThatTheEndOfTheBroadcastOvertakesIsDelivered(t *testing.T) {
	runOnMesh(t, func(_ *testing.T, m *mesh) {
		client := m.connectSlowChain(0, 1_000_000)
		m.publishShape(trackShape{frameCount: 10, groupFrameCount: 10})
		r := client.startRecorder("data")
		time.Sleep(200 * time.Millisecond)
		m.publisher.loop.Call(m.source.Close)
		r.endAnnouncement()
		time.Sleep(2 * time.Second)
		r.requireCompletion(10)
	})
}

func TestLastFramesOfAPublisherThatHasLeftCrossASlowLink(t *testing.T) {
	for linkIndex, name := range []string{"publisher", "peer", "viewer"} {
		t.Run(name, func(t *testing.T) {
			runOnMesh(t, func(t *testing.T, m *mesh) {
				client := m.connectSlowChain(linkIndex, 10_000)
				written := make(chan struct{})
				m.publishBroadcast(func(trackName string) {
					m.writeFrames(m.startLog(trackName), trackShape{groupFrameCount: 50, frameBytes: 1000}, 100)
					close(written)
				})
				r := client.startRecorder("data")
				time.Sleep(200 * time.Millisecond)
				<-written // The slow link also delays the Query.
				m.publisher.loop.Call(m.source.Close)
				r.endAnnouncement()
				time.Sleep(13 * time.Second)
				require.Equal(t, listNumbers(0, 100), r.listSortedNumbers())
				require.Equal(t, media.EndLeft, r.requireResult(media.ResultComplete).Reason)
			})
		})
	}
}
