package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// standbyTables are 1,000 to 2,000 names that several clients publish.
type standbyTables struct {
	*generator
	nameCount int
	origins   []int // Those of the clients, oldest first.
}

func newStandbyTables(seed uint64, family string) standbyTables {
	g := &generator{random: newRandom(seed, family), schedule: &trace.Trace{}}
	return standbyTables{generator: g, nameCount: 1000 + g.IntN(1001)}
}

// addClients starts two or three clients in turn, and returns the time of the last.
func (g *standbyTables) addClients(at time.Duration, gaps ...time.Duration) time.Duration {
	g.origins = g.Perm(len(g.schedule.Relays))[:drawElement(g.random, 2, 2, 3)]
	for rank := range g.origins {
		if rank > 0 {
			at += drawElement(g.random, gaps...)
		}
		g.addTableEvents(trace.Publish, at, rank, 1)
	}
	return at
}

// addTableEvents applies an event to every name of a client whose index is a multiple of stride.
func (g *standbyTables) addTableEvents(eventType trace.EventType, at time.Duration, rank, stride int) {
	for index := 0; index < g.nameCount; index += stride {
		g.addEvent(trace.Event{Type: eventType, Time: at, Relay: g.origins[rank], Name: fmt.Sprint(bulkPrefix, index)})
	}
}

// addFailover lets the newest client leave. Later the others end every second name, so that names with each other's IDs differ in their states.
func (g *standbyTables) addFailover(at time.Duration) {
	g.addTableEvents(trace.Unpublish, at, len(g.origins)-1, 1)
	for rank := range len(g.origins) - 1 {
		g.addTableEvents(trace.Unpublish, at+timing.Lease, rank, 2)
	}
}

// generateStandbyRestarts restarts the clients' first relays and some others in turn, before a failover.
func generateStandbyRestarts(seed uint64) Schedule {
	g := newStandbyTables(seed, "standby-restarts")
	g.addTimelyRing(seed, 4+g.IntN(3))
	g.drawMark(seed, movingTablesLabel, 1)
	at := g.addClients(0, 4*time.Millisecond, 30*time.Millisecond, 500*time.Millisecond)
	relays := append([]int{g.origins[0]}, g.Perm(len(g.schedule.Relays))[:2+g.IntN(3)]...)
	g.addFailover(g.addRollingRestart(at+recoveryDuration, relays) + g.drawDuration(0, timing.Retention))
	return g.finishSchedule(seed)
}

// generateStandbyPartitions cuts off a part of a line for over timing.Retention. Meanwhile half of the
// names end, and the clients reconnect once their origins have forgotten those. The newest leaves at about the repair.
func generateStandbyPartitions(seed uint64) Schedule {
	g := newStandbyTables(seed, "standby-partitions")
	g.addPath(4+g.IntN(3), false)
	g.drawLinkProperties()
	for _, label := range []string{movingPublishersLabel, movingTablesLabel} {
		g.drawMark(seed, label, 1)
	}
	faultAt := g.addClients(0, 30*time.Millisecond, 500*time.Millisecond) + g.drawDuration(2*time.Second, 5*time.Second)
	healAt := faultAt + timing.Retention + g.drawDuration(3*time.Second, 17*time.Second)
	fault, repair := trace.Event{Type: trace.Kill, Relay: g.drawRelay()}, trace.Event{Type: trace.Start, Version: 1 + g.IntN(2)}
	if repair.Relay = fault.Relay; g.drawBool(0.5) {
		a, b := g.drawDirection()
		fault, repair = trace.Event{Type: trace.Cut, A: a, B: b}, trace.Event{Type: trace.Heal, A: a, B: b}
	}
	fault.Time, repair.Time = faultAt, healAt
	g.addEvent(fault)
	g.addEvent(repair)
	endAt := faultAt + g.drawDuration(0, 2*time.Second)
	for rank := range g.origins {
		g.addTableEvents(trace.Unpublish, endAt, rank, 2)
	}
	g.addEvent(trace.Event{Type: trace.Mark, Time: g.drawDuration(endAt+timing.Retention+time.Second, healAt), Label: reconnectLabel})
	g.addTableEvents(trace.Unpublish, healAt+g.drawDuration(0, 4*time.Second)-2*time.Second, len(g.origins)-1, 1)
	return g.finishSchedule(seed)
}

// generateSlowSubscribers has takeovers of whole tables, and a failover, while subscribers have backlogs.
func generateSlowSubscribers(seed uint64) Schedule {
	g := newStandbyTables(seed, "slow-subscribers")
	g.addRandomGraph(3 + g.IntN(3))
	g.drawLinkProperties()
	g.drawMark(seed, slowSubscribersLabel, 1)
	at := g.addClients(0, g.drawDuration(0, maxSubscriberJoinDelay), g.drawDuration(0, 2*maxSubscriberJoinDelay))
	g.addTableEvents(trace.Unpublish, g.drawDuration(0, at+time.Second), 0, 2+g.IntN(3))
	g.addFailover(at + g.drawInterval())
	return g.finishSchedule(seed)
}

func TestTablesWithStandbys(t *testing.T) {
	const count = 4
	for _, name := range []string{"standby-restarts", "standby-partitions", "slow-subscribers"} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runBatch(withBuild(families[name], trace.NewBuild), count, count).failingSeeds)
		})
	}
}
