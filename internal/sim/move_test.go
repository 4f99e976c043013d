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
func generateMoves(seed uint64) Schedule {
	const maxRingDelay = 400 * time.Millisecond
	g := &generator{random: newRandom(seed, "moves"), schedule: &trace.Trace{}}
	relayCount := 4 + g.IntN(9)
	g.addPath(relayCount, true)
	g.addRandomLinks(drawElement(g.random, 0, 1, relayCount))
	for index := range g.schedule.Links {
		delay := g.drawDuration(0, maxRingDelay/time.Duration(relayCount))
		g.schedule.Links[index].LinkProperties = trace.LinkProperties{Delay: delay, Loss: drawElement(g.random, 0, 0.01)}
	}
	for _, label := range []string{movingPublishersLabel, timelyMovesLabel, defaultDrainLabel} {
		g.drawMark(seed, label, 1)
	}
	for index := range 1 + g.IntN(3) {
		name := fmt.Sprintf("live/%c", 'a'+index)
		for _, origin := range g.Perm(relayCount)[:1+g.IntN(2)] {
			g.addEvent(trace.Event{Type: trace.Publish, Time: g.drawDuration(0, time.Second), Relay: origin, Name: name})
			if g.drawBool(0.3) {
				at := g.drawDuration(recoveryDuration, 3*recoveryDuration)
				g.addEvent(trace.Event{Type: trace.Unpublish, Time: at, Relay: origin, Name: name, Silent: g.drawBool(0.3)})
			}
		}
	}
	at := recoveryDuration
	for _, relay := range g.Perm(relayCount)[:4] {
		fault, downtime := trace.Kill, g.drawDuration(0, maxMoveDelay)
		if g.drawBool(0.5) {
			fault = trace.Stop
		}
		g.addEvent(trace.Event{Type: fault, Time: at, Relay: relay})
		g.addEvent(trace.Event{Type: trace.Start, Time: at + downtime, Relay: relay, Version: 1 + g.IntN(2)})
		at += downtime + g.drawDuration(3*time.Second, 5*time.Second)
	}
	return g.finishSchedule(seed)
}

func TestPublishersThatMoveCauseNoRestart(t *testing.T) {
	const count = 200
	for _, generate := range []func(uint64) Schedule{generateMoves, generateFaultyMoves} {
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

func TestOriginThatLacksTheStandbyRestoresItsRankOnce(t *testing.T) {
	require.Empty(t, Run(generateFaultyMoves(203478), Options{}).Violations)
}
