package border

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// transit is an origin and a requester on the two sides of an external relay.
type transit struct {
	t                 *testing.T
	origin, requester *fixture
	answers           map[*TableTrack]*Answer
	frameBytes        int
}

func newTransit(t *testing.T) *transit {
	m := nodetest.NewMesh(t, 2)
	m.Relays[0].Publish(tableNames...)
	x := &transit{t: t, origin: addFixture(m, 0), requester: addFixture(m, 1), answers: map[*TableTrack]*Answer{}}
	x.advanceTime(time.Second)
	require.Equal(t, len(tableNames), x.requester.relay.CountAnnounced())
	return x
}

func (x *transit) advanceTime(duration time.Duration) {
	x.requester.advanceTime(duration, x.forwardStreams)
}

func (x *transit) forwardStreams() {
	x.origin.runUntilIdle()
	for _, message := range nodetest.DecodeAnnouncements(x.t, x.origin.AppendExports(nil, math.MaxInt)) {
		message.Hops = append(message.Hops, externalID)
		x.requester.HandleAnnounce(message)
	}
	for _, track := range x.requester.tracks {
		if answer := x.origin.HandleSubscribe(track.Request, func() {}); answer != nil {
			x.answers[track] = answer
		}
	}
	x.requester.tracks = nil
	for track, answer := range x.answers {
		if track.isClosed {
			answer.Close()
			delete(x.answers, track)
		} else if payload := takeFrame(answer); payload != nil {
			x.frameBytes += len(payload)
			track.HandleFrame(payload)
		}
	}
}

func takeFrame(answer *Answer) (payload []byte) {
	output, _ := answer.AppendFrame(nil)
	_, _ = v1.ParseFrame(output, &payload)
	return payload
}

func TestTableTrackVerifiesOnlyWhatTheResponderAnnounces(t *testing.T) {
	x := newTransit(t)
	x.requester.announceNames([]uint64{x.origin.relay.FindAnnounced(tableNames[0]).ID, meshMarker, x.origin.relay.ID, externalID}, "stale")
	x.advanceTime(2 * timing.Lease)
	assert.Equal(t, len(tableNames), x.requester.relay.CountAnnounced())
	assert.Nil(t, x.requester.relay.FindAnnounced("stale"))

	x.requester.advanceTime(evidenceTimeout+2*timing.Tick, nil)
	assert.Zero(t, x.requester.GetStatistics().Claims.Received)
}

func TestTableTrackReportsEachEndIncludingThatOfItsCarrier(t *testing.T) {
	x := newTransit(t)
	for _, name := range tableNames {
		x.origin.relay.Unpublish(name)
		x.origin.HandleRouteChange(name)
		x.advanceTime(2 * PollInterval)
		require.Nil(t, x.requester.relay.FindAnnounced(name))
	}
	x.advanceTime(time.Second)
	assert.Empty(t, x.answers)
	assert.Zero(t, x.origin.GetStatistics().Claims.Exported)
}

func TestSteadyTableTrackRepeatsNoKey(t *testing.T) {
	x := newTransit(t)
	x.advanceTime(20 * time.Second)
	x.frameBytes = 0
	x.advanceTime(5 * time.Second)
	assert.Less(t, x.frameBytes, keyBytes*len(tableNames))
}

func TestOneWayCutRenewsNoLease(t *testing.T) {
	for _, isAtOrigin := range []bool{false, true} {
		x := newTransit(t)
		map[bool]*fixture{true: x.origin, false: x.requester}[isAtOrigin].cutAt = x.origin.mesh.Now
		x.advanceTime(5 * time.Second)
		assert.Zero(t, x.requester.relay.CountAnnounced())
	}
}

func TestTableTrackThatContinuesWithAnotherAnswerIsClosed(t *testing.T) {
	x := newTransit(t)
	track := x.requester.responders[0].track
	track.HandleFrame(takeFrame(x.origin.HandleSubscribe(track.Request, func() {})))
	assert.True(t, track.isClosed)
}

func TestTableTrackAwaitsTheEndsThatFollowLossesAndTheEndOfItsCarrier(t *testing.T) {
	x := newTransit(t)
	track := x.requester.responders[0].track
	keys := slices.Collect(maps.Keys(track.entries))
	track.HandleFrame(appendKeyedReport(nil, keyedReport{keys, report{kind: reportLost}}))
	track.HandleFrame(appendKeyedReport(nil, keyedReport{[]uint64{track.carrier.key}, report{kind: reportEnded}}))
	x.requester.announceNames(nil, tableNames...)
	track.HandleFrame(appendKeyedReport(nil, keyedReport{keys, report{kind: reportEnded}}))
	x.requester.runUntilIdle()
	assert.Zero(t, x.requester.relay.CountAnnounced())
	assert.True(t, track.isClosed)
}

func TestRestartIsTimelyAfterAForeignRouteHasMovedIntoTheMesh(t *testing.T) {
	const distantExternalID, responderID = 55, 1 << 41
	f := newFixture(t)
	f.startNames(foreignHops, "x")
	hops := []uint64{publisherID, distantExternalID, meshMarker, responderID, externalID}
	answerRequests := func() {
		f.offerNames(hops, "x")()
		b := f.broadcastsByName["x"]
		f.renewClaim(b.claim, b.hint.relays, responderID, f.mesh.Now-confirmationAge)
	}
	f.advanceTime(2*timing.Lease, answerRequests)

	hops[0] += v1.GenerationStride
	f.announceNames(nil, "x")
	f.announceNames(hops, "x")
	f.advanceTime(2*timing.Tick, answerRequests)
	require.Nil(t, f.relay.FindAnnounced("x"))
	f.advanceTime(confirmationAge+timing.Tick, answerRequests) // The start needs evidence from after that end.
	require.Equal(t, hops[0], f.relay.FindAnnounced("x").ID)
}
