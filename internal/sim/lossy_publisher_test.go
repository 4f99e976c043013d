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
