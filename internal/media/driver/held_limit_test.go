package driver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestEvictedPayloadCountsOnceAndShedsTheFlowsOfTheLargestTenant(t *testing.T) {
	const payloadBytes = 1 << 20
	loop := NewLoop()
	loop.LimitHeldBytes(HeldLimit{MaxBytes: 3 * payloadBytes, Evictions: &SharedEvictions{}, GetTenant: func(broadcast string) string { return broadcast[:1] }})
	peer := &Session{loop: loop, events: instantSession{}}
	var shed []string
	queuePayload := func(broadcast string, payload []byte) {
		flow := peer.NewFlow(FlowConfig{Broadcast: broadcast, OnShed: func() { shed = append(shed, broadcast) }})
		flow.OpenGroup(0, nil).WriteFrame(nil, payload)
	}
	shared := make([]byte, payloadBytes)
	for range 10 {
		queuePayload("a/popular", shared)
	}
	cachedBytes := loop.GetHeldBytes()
	loop.HandleEviction(shared)
	require.Equal(t, cachedBytes+payloadBytes, loop.GetHeldBytes())

	for index, broadcast := range []string{"b/1", "b/2", "b/3"} {
		payload := make([]byte, payloadBytes*3/4+index)
		queuePayload(broadcast, payload)
		loop.HandleEviction(payload)
	}
	loop.memory.MaxEvictedBytes = 4 * payloadBytes
	loop.enforceHeldLimit()
	require.Empty(t, shed, "other held bytes have lowered MaxBytes")
	loop.memory.MaxEvictedBytes = 3 * payloadBytes
	loop.enforceHeldLimit()
	require.Equal(t, []string{"b/3"}, shed)
	for loop.scheduler.hasOutput() {
		loop.scheduler.sendOutput()
	}
	require.Less(t, loop.GetHeldBytes(), minHeavyBytes)
	require.Empty(t, loop.memory.payloads)
}

func TestPayloadThatSeveralLoopsHaveEvictedCountsOnce(t *testing.T) {
	payload, evictions := make([]byte, 1<<20), &SharedEvictions{}
	var flows []*Flow
	for range 3 {
		loop := NewLoop()
		loop.LimitHeldBytes(HeldLimit{Evictions: evictions})
		flow := (&Session{loop: loop, events: instantSession{}}).NewFlow(FlowConfig{})
		flow.OpenGroup(0, nil).WriteFrame(nil, payload)
		loop.HandleEviction(payload)
		flows = append(flows, flow)
	}
	for index, flow := range flows {
		require.Equal(t, (2-index)*len(payload), evictions.GetDuplicateBytes())
		flow.Close(transport.CodeCancelled)
	}
	require.Zero(t, evictions.GetDuplicateBytes())
	require.Empty(t, evictions.loopCounts)
}

func TestLargeFramesOfAClientWaitForTheirTurnBeyondItsPayloadLimit(t *testing.T) {
	const flowCount, payloadBytes = 10, 8 << 20
	loop, payload := NewLoop(), make([]byte, payloadBytes)
	loop.LimitHeldBytes(HeldLimit{})
	client := &Session{loop: loop, config: SessionConfig{IsClient: true}, events: instantSession{}}
	frameCount, peakBytes := 0, 0
	for range flowCount {
		var flow *Flow
		flow = client.NewFlow(FlowConfig{OnTurn: func(int) {
			flow.OpenGroup(0, nil).WriteFrame(nil, payload)
			frameCount, peakBytes = frameCount+1, max(peakBytes, client.payloadBytes)
		}})
		flow.RequestTurn()
	}
	for loop.scheduler.hasOutput() {
		loop.scheduler.sendOutput()
	}
	require.Equal(t, flowCount, frameCount)
	require.LessOrEqual(t, peakBytes, maxSessionPayloadBytes+payloadBytes)
}
