package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// generateLostEnd lets all publishers of a name leave at about the same time, while their ends wait in their clients.
func generateLostEnd(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "lost-end"), schedule: &trace.Trace{}}
	g.addPath(3+g.IntN(6), g.drawBool(0.3))
	g.drawLinkProperties()
	origins, at := g.Perm(len(g.schedule.Relays))[:2+g.IntN(2)], time.Duration(0)
	for _, origin := range origins {
		g.addEvent(trace.Event{Type: trace.Publish, Time: at, Relay: origin, Name: familyBroadcast})
		at += g.drawInterval()
	}
	for _, origin := range origins {
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: at + g.drawDuration(0, time.Second), Relay: origin, Name: familyBroadcast})
	}
	g.drawMark(seed, lossyPublishersLabel, 1)
	return g.finishSchedule(seed)
}

// generateAbortedTakeover lets a publisher end its name as it takes over, and stops its origin while that end may wait in the client.
func generateAbortedTakeover(seed uint64) Schedule {
	return buildAbortedTakeover(seed, 0, 2*time.Second)
}

// buildAbortedTakeover pauses the origin from minPauseDelay to maxPauseDelay after the newer publisher's start.
func buildAbortedTakeover(seed uint64, minPauseDelay, maxPauseDelay time.Duration) Schedule {
	g := &generator{random: newRandom(seed, "aborted-takeover"), schedule: &trace.Trace{}}
	g.addPath(3+g.IntN(4), false)
	g.drawLinkProperties()
	const takeoverAt = 2 * time.Second
	g.addEvent(trace.Event{Type: trace.Publish, Relay: len(g.schedule.Relays) - 1, Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Publish, Time: takeoverAt, Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Unpublish, Time: takeoverAt + g.drawDuration(0, 500*time.Millisecond), Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Pause, Time: takeoverAt + g.drawDuration(minPauseDelay, maxPauseDelay)})
	g.addEvent(trace.Event{Type: trace.Mark, Time: takeoverAt + 5*time.Second, Label: "start deadline"})
	g.drawMark(seed, lossyPublishersLabel, 1)
	return g.finishSchedule(seed)
}
