package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// generateFaultyMoves is Generate with publishers that move. Its faults can force restarts, so it checks only the four promises.
func generateFaultyMoves(seed uint64) Schedule {
	schedule := Generate(seed)
	schedule.Trace.Events = append([]trace.Event{{Type: trace.Mark, Label: movingPublishersLabel}}, schedule.Trace.Events...)
	return Schedule{Seed: seed, Trace: normalizeTrace(schedule.Trace)}
}

// generateMoves drains or kills, and restarts, one relay after another in a mesh that stays connected. Some names have a standby.
func generateMoves(seed uint64) Schedule { return generateMovesOfPublishers(seed, "moves", 2) }

// generateRanks is generateMoves with up to three standbys per name.
func generateRanks(seed uint64) Schedule { return generateMovesOfPublishers(seed, "ranks", 4) }

// addTimelyRing adds a mesh in which each move can reach all relays within the lease.
func (g *generator) addTimelyRing(seed uint64, relayCount int) {
	g.addPath(relayCount, true)
	g.addRandomLinks(drawElement(g.random, 0, 1, relayCount))
	for index := range g.schedule.Links {
		delay := g.drawDuration(0, maxRingDelay/time.Duration(relayCount))
		g.schedule.Links[index].LinkProperties = trace.LinkProperties{Delay: delay, Loss: drawElement(g.random, 0, 0.01)}
	}
	for _, label := range []string{movingPublishersLabel, timelyMovesLabel, defaultDrainLabel} {
		g.drawMark(seed, label, 1)
	}
}

func generateMovesOfPublishers(seed uint64, family string, maxPublisherCount int) Schedule {
	g := &generator{random: newRandom(seed, family), schedule: &trace.Trace{}}
	relayCount := 2 + maxPublisherCount + g.IntN(9)
	g.addTimelyRing(seed, relayCount)
	for index := range 1 + g.IntN(3) {
		name := fmt.Sprintf("live/%c", 'a'+index)
		for _, origin := range g.Perm(relayCount)[:1+g.IntN(maxPublisherCount)] {
			g.addEvent(trace.Event{Type: trace.Publish, Time: g.drawDuration(0, time.Second), Relay: origin, Name: name})
			if g.drawBool(0.3) {
				at := g.drawDuration(recoveryDuration, 3*recoveryDuration)
				g.addEvent(trace.Event{Type: trace.Unpublish, Time: at, Relay: origin, Name: name, Silent: g.drawBool(0.3)})
			}
		}
	}
	g.addRollingRestart(recoveryDuration, g.Perm(relayCount)[:4])
	return g.finishSchedule(seed)
}

// addRollingRestart returns a time at which the last relay has been running for some seconds.
func (g *generator) addRollingRestart(at time.Duration, relays []int) time.Duration {
	for _, relay := range relays {
		fault, downtime := trace.Kill, g.drawDuration(0, maxMoveDelay)
		if g.drawBool(0.5) {
			fault = trace.Stop
		}
		g.addEvent(trace.Event{Type: fault, Time: at, Relay: relay})
		g.addEvent(trace.Event{Type: trace.Start, Time: at + downtime, Relay: relay, Version: 1 + g.IntN(2)})
		at += downtime + g.drawDuration(3*time.Second, 5*time.Second)
	}
	return at
}

func TestPublishersThatMoveCauseNoRestart(t *testing.T) {
	const count = 200
	for _, generate := range []func(uint64) Schedule{generateMoves, generateRanks, generateFaultyMoves} {
		summary := runBatch(generate, count, count)
		require.Empty(t, summary.failingSeeds, "%v", summary)
	}
}

// In 200397 a winner returns after its standby and late in its lease. In 207168 it falls back to an ID below
// that of its standby. In 311155 a restarted relay takes a standby for the winner,
// and in 400665, 409717 and 600609 one must wait for the winner. In the others
// its next relay fails before it leaves the previous one.
func TestMovesThatOnceCausedARestart(t *testing.T) {
	for _, seed := range []uint64{200397, 202731, 203531, 207168, 311155, 400665, 409717, 600609} {
		require.Empty(t, Run(generateMoves(seed), Options{}).Violations, "seed %d", seed)
	}
}

// In 307500 the publisher moves twice within 1 ms, and a transit crash hides its last session when the one with the higher ID closes.
// In the others a standby returns to a restarted relay while the winner has two sessions, of which the next has no route.
func TestMoveDuringATransitCrashIsNoRestart(t *testing.T) {
	for _, seed := range []uint64{356, 307500, 5003764, 1700002546} {
		require.Empty(t, Run(withBuild(generateMoves, trace.NewBuild)(seed), Options{}).Violations, "seed %d", seed)
	}
}

// The standby moves three times within 120 ms, while the winner has no session.
func TestMovesOfAStandbyLeaveARelayForTheWinner(t *testing.T) {
	require.Empty(t, Run(withBuild(generateMoves, trace.NewBuild)(88003366), Options{}).Violations)
}

// In 253 a standby moves again just after its rank was corrected. In 580, 682 and 1947 its restarted relay has announced it before that.
// In 1614 that relay lacks the older standby, and in 1634 the highest ID of a standby is at a relay that has exited.
// In 5621 the winner's origin crashes after the end of the corrected ID. In 61002955 a standby returns during a failover, so two publishers are reported as outranked.
func TestRanksThatWereOnceLost(t *testing.T) {
	for _, seed := range []uint64{253, 580, 682, 1614, 1634, 1947, 5621, 61002955} {
		require.Empty(t, Run(withBuild(generateRanks, trace.NewBuild)(seed), Options{}).Violations, "seed %d", seed)
	}
}

// In 61001435 an announced standby has moved to a lower ID, whose evidence lags when its previous session closes.
// In the others a fault follows the end of a newer publication that had vanished 10 s earlier.
func TestAnnouncedStandbyOutlastsAFault(t *testing.T) {
	for _, seed := range []uint64{4527, 61001435, 61002152} {
		require.Empty(t, Run(withBuild(generateRanks, trace.NewBuild)(seed), Options{}).Violations, "seed %d", seed)
	}
}

// The publisher's first relay has crashed, and its claim regains a route after the end at the next relay, while a standby is due.
func TestLostSessionDoesNotStartAfterTheEndOfItsRun(t *testing.T) {
	require.Empty(t, Run(withBuild(generateRanks, trace.NewBuild)(685), Options{}).Violations)
}

func TestOriginThatLacksTheStandbyRestoresItsRankOnce(t *testing.T) {
	require.Empty(t, Run(generateFaultyMoves(203478), Options{}).Violations)
}
