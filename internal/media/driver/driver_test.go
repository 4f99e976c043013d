package driver

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var (
	fastLink = transporttest.Options{Delay: 5 * time.Millisecond}
	slowLink = transporttest.Options{Delay: 5 * time.Millisecond, BitsPerSecond: 8_000_000}
)

func makeRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data)
	return data
}

func makeFrames(frameCount int) [][]byte {
	return slices.Repeat([][]byte{make([]byte, 10_000)}, frameCount)
}

func TestGroupsOfAnySizeArriveWholeDespitePacketLoss(t *testing.T) {
	options := transporttest.Options{Delay: 5 * time.Millisecond, DropEveryPacket: 37, MaxGroupStreams: 40}
	runOnBothTransports(t, options, func(t *testing.T, link *testLink) {
		flow := link.newFlow(FlowOptions{})
		sizes := append([]int{0, turnBytes - 1, turnBytes, maxReadBytes, 3 << 20}, slices.Repeat([]int{1, 1500}, 150)...)
		var expected [][]byte
		for sequence, byteCount := range sizes {
			data := makeRandomBytes(byteCount)
			expected = append(expected, data)
			sendGroup(flow, v1.Group{Sequence: uint64(sequence)}, nil, data[:byteCount/3], data[byteCount/3:])
		}
		time.Sleep(20 * time.Second)
		groups := link.listCompleteGroups()
		require.Len(t, groups, len(sizes))
		for _, group := range groups {
			require.True(t, bytes.Equal(expected[group.Sequence], group.data), "group %d differs", group.Sequence)
		}
		for _, loop := range []*Loop{link.sender.loop, link.receiver.loop} {
			var heldBytes int
			loop.Call(func() { heldBytes = loop.GetHeldBytes() })
			require.Zero(t, heldBytes)
		}
	})
}

func TestBidirectionalStreamCarriesDataAndFinBothWays(t *testing.T) {
	runOnBothTransports(t, fastLink, func(t *testing.T, link *testLink) {
		expected := makeRandomBytes(300_000)
		var actual []byte
		result := make(chan error, 1)
		link.sender.loop.Post(func() {
			stream := link.sender.OpenStream(transport.PriorityDefault, ReaderFunc(func(stream *Stream) {
				if data, err := stream.Peek(); err != nil {
					actual = bytes.Clone(data)
					result <- err
				}
			}))
			stream.Write(expected)
			stream.Finish()
		})
		incoming, err := link.Dialer.AcceptStream(t.Context())
		require.NoError(t, err)
		link.receiver.AddSubscribe(incoming, v1.Subscribe{})
		require.ErrorIs(t, <-result, io.EOF)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestHigherPriorityGoesFirstOnCongestedSession(t *testing.T) {
	runOnBothTransports(t, slowLink, func(t *testing.T, link *testLink) {
		for priority := range uint8(3) {
			sendGroup(link.newFlow(FlowOptions{Priority: priority}), v1.Group{Sequence: uint64(priority)}, nil, makeFrames(300)...)
		}
		time.Sleep(20 * time.Second)
		groups := link.listCompleteGroups()
		require.Equal(t, []uint64{2, 1, 0}, listSequences(groups))
		require.Less(t, groups[0].endTime, groups[2].endTime/2)
		require.Less(t, groups[1].endTime, groups[2].endTime*3/4)
	})
}

func TestGroupOrderAppliesOnCongestedSession(t *testing.T) {
	for name, test := range map[string]struct {
		order    GroupOrder
		expected []uint64
	}{
		"newest": {OrderNewestFirst, []uint64{2, 1, 0}},
		"oldest": {OrderOldestFirst, []uint64{0, 1, 2}},
		"relay":  {OrderNewestThenOldest, []uint64{2, 0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothTransports(t, slowLink, func(t *testing.T, link *testLink) {
				flow := link.newFlow(FlowOptions{Order: test.order})
				for sequence := range uint64(3) {
					sendGroup(flow, v1.Group{Sequence: sequence}, nil, makeFrames(300)...)
				}
				time.Sleep(20 * time.Second)
				require.Equal(t, test.expected, listSequences(link.listCompleteGroups()))
			})
		})
	}
}

func TestSupersededGroupExpiresAndNewestDoesNot(t *testing.T) {
	runOnBothTransports(t, slowLink, func(t *testing.T, link *testLink) {
		flow, results := link.newFlow(FlowOptions{MaxLatency: time.Second}), make(chan error, 2)
		for sequence := range uint64(2) {
			sendGroup(flow, v1.Group{Sequence: sequence}, WriteObserverFunc(func(_ *Stream, err error) { results <- err }), makeFrames(400)...)
		}
		startTime := time.Now()
		require.ErrorIs(t, <-results, ErrExpired)
		require.InDelta(t, time.Second+reviewInterval/2, time.Since(startTime), float64(reviewInterval/2))
		require.NoError(t, <-results)
		time.Sleep(5 * time.Second)
		require.Equal(t, []uint64{1}, listSequences(link.listCompleteGroups()))
	})
}

func TestUnreadStreamHoldsBackNoOther(t *testing.T) {
	runOnBothTransports(t, fastLink, func(t *testing.T, link *testLink) {
		urgent := link.newFlow(FlowOptions{Priority: 1, Order: OrderOldestFirst})
		sendGroup(urgent, v1.Group{SubscribeID: ignoredID}, nil, makeFrames(1000)...)
		sendGroup(urgent, v1.Group{Sequence: 1}, nil, makeFrames(2)...)
		sendGroup(link.newFlow(FlowOptions{}), v1.Group{Sequence: 2}, nil, makeFrames(2)...)
		time.Sleep(2 * time.Second)
		require.ElementsMatch(t, []uint64{1, 2}, listSequences(link.listCompleteGroups()))
	})
}

func TestExcessOfIncompleteInputClosesTheLargestTenantOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, closedCount := NewLoop(), 0
		loop.LimitHeldBytes(HeldLimit{MaxBytes: 3 << 20, OnClose: func(*Session) { closedCount++ }})
		sendIncompleteInput := func(tenant string, frameCount int) *testLink {
			link := attachLink(t, transporttest.NewLink(t, fastLink), loop, SessionConfig{IsClient: true, Tenant: tenant})
			sendGroup(link.newFlow(FlowOptions{}), v1.Group{SubscribeID: hoardedID}, nil, makeFrames(frameCount)...)
			time.Sleep(time.Second)
			return link
		}
		established := sendIncompleteInput("established", 100)
		for range 6 {
			sendIncompleteInput("other", 50)
		}
		loop.Call(func() {})
		require.Equal(t, 3, closedCount)
		require.NoError(t, established.recorder.closeCause)
	})
}

func TestBacklogOfAnUnreadStreamCountsAsHeldMemory(t *testing.T) {
	runOnBothTransports(t, fastLink, func(t *testing.T, link *testLink) {
		flow, loop := link.newFlow(FlowOptions{}), link.sender.loop
		sendGroup(flow, v1.Group{SubscribeID: ignoredID}, nil, makeFrames(2000)...)
		time.Sleep(5 * time.Second)
		var blockedBytes, closedBytes int
		loop.Call(func() {
			blockedBytes = loop.GetHeldBytes()
			flow.Close(transport.CodeCancelled)
			closedBytes = loop.GetHeldBytes()
		})
		require.Greater(t, blockedBytes, 10_000_000)
		require.Zero(t, closedBytes)
	})
}

func TestTimersRunInOrderAndCanBeMovedOrStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		var callTimes []time.Duration
		loop.Call(func() {
			for _, deadline := range []time.Duration{3 * time.Second, Never, time.Second} {
				timer := loop.NewTimer(func() { callTimes = append(callTimes, loop.GetTime()) })
				timer.SetDeadline(2 * time.Second)
				timer.SetDeadline(deadline)
			}
		})
		time.Sleep(time.Minute)
		loop.Call(func() {})
		require.Equal(t, []time.Duration{time.Second, 3 * time.Second}, callTimes)
	})
}
