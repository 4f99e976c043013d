package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// generateOriginRestart restarts the origin of a name in a ring, and cuts one of its links within 2 s.
func generateOriginRestart(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "origin-restart"), schedule: &trace.Trace{}}
	g.addPath(3+g.IntN(10), true)
	maxDelay := drawElement[time.Duration](g.random, 4, 20, 60) * time.Millisecond
	for index := range g.schedule.Links {
		g.schedule.Links[index].Delay = g.drawDuration(time.Millisecond, maxDelay)
	}
	const killAt = 5 * time.Second
	startAt := killAt + g.drawDuration(0, drawElement(g.random, time.Second, 6*time.Second))
	cutAt := startAt + g.drawDuration(0, 2*time.Second)
	publishAt := startAt + g.drawDuration(time.Millisecond, cutAt-startAt+time.Second)
	g.addEvent(trace.Event{Type: trace.Publish, Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Kill, Time: killAt})
	g.addEvent(trace.Event{Type: trace.Start, Time: startAt, Version: g.schedule.Relays[0].Version})
	g.addEvent(trace.Event{Type: trace.Publish, Time: publishAt, Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Cut, Time: cutAt, A: 0, B: 1})
	g.addEvent(trace.Event{Type: trace.Mark, Time: cutAt + 6*time.Second, Label: "start deadline"})
	return g.finishSchedule(seed)
}

// The relays behind the cut wait at a gate. They get its evidence from outside the tree, before the cut is detected.
func TestStartAfterAnOriginRestartAndACutIsTimely(t *testing.T) {
	const count = 100
	assert.Empty(t, runBatch(withBuild(generateOriginRestart, trace.NewBuild), count, count).failingSeeds)
}
