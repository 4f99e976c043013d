package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestStormIsForwardedBeforeItIsApplied(t *testing.T) {
	const nameCount = 1000
	m, names, onFlush := nodetest.NewMesh(t, 2), nodetest.GenerateNames(0, nameCount), func() {}
	transit := m.AddRelay(node.Config{Flush: func() { onFlush() }})
	m.AddLink(0, 2, false)
	output := m.AddLink(2, 1, false)
	m.Relays[0].Publish(names...)
	m.AdvanceTime(2 * time.Second)

	var announcedCount, sentBytes int
	output.SentBytes, onFlush = 0, func() { announcedCount, sentBytes = transit.CountAnnounced(), output.SentBytes }
	m.Relays[0].Unpublish(names...)
	require.Equal(t, nameCount, announcedCount)
	require.GreaterOrEqual(t, sentBytes, nameCount)
	require.Zero(t, transit.CountAnnounced()+m.Relays[1].CountAnnounced())
}

func TestRoundReviewsABoundedNumberOfTrees(t *testing.T) {
	const originCount = 1000
	m := nodetest.NewPath(t, 2, false)
	r := m.Relays[0]
	for id := range uint64(originCount) {
		r.GetEndpoint(m.Relays[1]).Link.GetPeer().HandleDistance(control.Distance{OriginID: 1<<41 + id, Cost: 10, Depth: 2})
	}
	roundCount := 1
	for r.Run() == m.Now {
		roundCount++
	}
	require.False(t, r.Table.HasQueuedReviews())
	require.Greater(t, roundCount, 4)
}

// starveRelay runs only that relay, with each round late, and answers no ping.
func starveRelay(m *nodetest.Mesh, r *nodetest.Relay, duration time.Duration) {
	const lateness = 200 * time.Millisecond
	for endTime := m.Now + duration; m.Now < endTime; {
		m.Now = max(m.Now, r.Run()) + lateness
		r.Advance(m.Now)
	}
	r.Run()
}

func TestLateRelayKeepsPublishersWhoseAnswersAreAllLate(t *testing.T) {
	for _, isOtherHeard := range []bool{false, true} {
		m := nodetest.NewMesh(t, 1)
		r := m.Relays[0]
		other := r.AddPublisher()
		r.Publish("late")
		other.Publish("other")
		m.AdvanceTime(time.Second)
		for endTime := m.Now + timing.SilentPublisherAge + 2*timing.Tick; m.Now < endTime; {
			if starveRelay(m, r, timing.Tick); isOtherHeard {
				other.Session.HandlePingAnswer(m.Now)
			}
		}
		require.True(t, r.IsOverloaded())
		require.Equal(t, !isOtherHeard, r.FindAnnounced("late").IsRouted(), "isOtherHeard=%v", isOtherHeard)
		starveRelay(m, r, timing.Lease-timing.SilentPublisherAge)
		require.Nil(t, r.FindAnnounced("late"), "the lease expires all the same")
	}
}

func TestLinkTimeoutGrowsAfterAStallOfThePeer(t *testing.T) {
	for _, stall := range []time.Duration{0, time.Second} {
		m := nodetest.NewPath(t, 2, false)
		relays, input := m.Relays, m.Relays[1].GetEndpoint(m.Relays[0])
		m.Relays = relays[:1]
		m.AdvanceTime(stall)
		m.Relays = relays
		relays[1].Advance(m.Now)
		m.AdvanceTime(2 * timing.Tick)

		input.IsCut, input.Remote.IsCut = true, true
		m.AdvanceTime(timing.AcknowledgementTimeout + timing.Tick)
		require.Equal(t, stall == 0, input.Remote.Link.IsSuspended(), "stall=%v", stall)
		m.AdvanceTime(timing.MaxTimeoutExtension)
		require.True(t, input.Remote.Link.IsSuspended(), "stall=%v", stall)
	}
}

func TestPausedRelayWithALargeTableEndsOnlyWhatIsNotRenewed(t *testing.T) {
	const nameCount = 10_000
	m := nodetest.NewMesh(t, 3)
	live, dead, paused := m.Relays[0], m.Relays[1], m.Relays[2]
	m.AddLink(0, 2, false).SetDelay(50 * time.Millisecond)
	m.AddLink(1, 2, false)
	live.Publish(nodetest.GenerateNames(0, nameCount)...)
	dead.Publish("dead")
	m.AdvanceUntil(5*time.Second, "all names are announced", func() bool { return paused.CountAnnounced() == nameCount+1 })

	m.Relays, dead.IsSilent = m.Relays[:2], true
	m.AdvanceTime(6 * time.Second)
	m.Relays = append(m.Relays, paused)
	paused.Advance(m.Now)
	m.AdvanceTime(timing.RenewalTimeout + 2*timing.Resolution)
	require.Nil(t, paused.FindAnnounced("dead"))
	require.EqualValues(t, 1, paused.Announcer.GetStatistics().FaultEndCount)
}

func TestOverloadAlonePausesNoAnnounceInput(t *testing.T) {
	backlog := bytes.Repeat(v1.AppendAnnounce(nil, false, []byte("never/announced"), nil), 20_000)
	m := nodetest.NewMesh(t, 2)
	r, input := m.Relays[0], m.AddLink(0, 1, true)
	input.Remote.Link.Close()
	frame := control.Frame{AnnounceOffset: uint64(len(backlog)), Capabilities: control.CapabilityLeases}
	input.ReceiveControl(v1.AppendFrame(nil, control.AppendPayload(nil, &frame)))
	starveRelay(m, r, 2*timing.Tick)

	input.ReceiveAnnounce(backlog)
	for range 100 {
		r.Run()
	}
	require.True(t, r.IsOverloaded())
	require.Empty(t, input.PeekAnnounce())
}

func TestUrgentOutputPrecedesABacklogInEverySecondRound(t *testing.T) {
	backlog := bytes.Repeat(v1.AppendAnnounce(nil, false, []byte("never/announced"), nil), 100_000)
	m, names := nodetest.NewMesh(t, 3), nodetest.GenerateNames(0, 2)
	r, origin, input := m.Relays[0], m.Relays[2], m.AddLink(0, 1, true)
	originInput := m.AddLink(0, 2, false)
	origin.Publish(names...)
	m.AdvanceTime(time.Second + 2*nodetest.Step)
	// runRound reports whether the round has read announce input.
	runRound := func() bool {
		unreadBytes := len(input.PeekAnnounce())
		require.Equal(t, m.Now, r.Run())
		return len(input.PeekAnnounce()) < unreadBytes
	}
	input.ReceiveAnnounce(backlog)
	require.True(t, runRound())

	for index, name := range names {
		require.True(t, origin.Session.Unpublish([]byte(name)))
		origin.Run()
		originInput.DeliverInput()
		require.Equal(t, index == 1, runRound(), "end %d", index)
		require.Nil(t, r.FindAnnounced(name))
	}

	m.Now = r.GetNextTick()
	r.Advance(m.Now)
	require.False(t, runRound(), "the round of a tick")
	require.True(t, runRound())
}

// No lease can expire during a round, and all relays of a host resume from their pauses together.
func TestRoundsAreShortBeforeAPartitionExpires(t *testing.T) {
	const maxRoundBytes = 16 << 10
	m := nodetest.NewMesh(t, 3)
	r, lost, input := m.Relays[0], m.Relays[2], m.AddLink(0, 1, true)
	m.AddLink(0, 2, true)
	lost.Publish(nodetest.GenerateNames(0, 5000)...)
	runLateTicks(m, 50*time.Millisecond, time.Second)
	lost.GetEndpoint(r).Disconnect()
	runLateTicks(m, 50*time.Millisecond, 2250*time.Millisecond)

	backlog := bytes.Repeat(v1.AppendAnnounce(nil, false, []byte("never/announced"), nil), 20_000)
	input.ReceiveAnnounce(backlog)
	r.Run()
	readBytes := len(backlog) - len(input.PeekAnnounce())
	require.Positive(t, readBytes)
	require.LessOrEqual(t, readBytes, maxRoundBytes)
}
