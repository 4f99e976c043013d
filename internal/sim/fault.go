package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// faultType is a fault that the trace format has no event for. A schedule holds it as a
// mark with the label "TYPE FROM TO", so that a schedule is always a valid lab trace.
type faultType string

const (
	// stallAnnounce and stallControl stop relay TO from reading that stream from relay FROM.
	stallAnnounce faultType = "stall-announce"
	stallControl  faultType = "stall-control"
	// blockAnnounce is stallAnnounce with backpressure: relay FROM cannot complete its next write.
	blockAnnounce faultType = "block-announce"
	// unstall ends the three faults above in that direction.
	unstall faultType = "unstall"
	// resetSession makes relay FROM forget its session with TO, without telling it.
	resetSession faultType = "reset-session"
)

type fault struct {
	faultType      faultType
	from, to, link int
}

func newFaultEvent(schedule *trace.Trace, at time.Duration, faultType faultType, from, to int) trace.Event {
	label := fmt.Sprintf("%s %s %s", faultType, schedule.Relays[from].Name, schedule.Relays[to].Name)
	return trace.Event{Type: trace.Mark, Time: at, Label: label}
}

// parseFault returns false for any event that is not a fault on an existing link.
func parseFault(schedule *trace.Trace, event *trace.Event) (fault, bool) {
	fields := strings.Fields(event.Label)
	if len(fields) != 3 {
		return fault{}, false
	}
	parsed := fault{faultType(fields[0]), schedule.FindRelay(fields[1]), schedule.FindRelay(fields[2]), 0}
	parsed.link = slices.IndexFunc(schedule.Links, func(link trace.Link) bool {
		return link.A == parsed.from && link.B == parsed.to || link.A == parsed.to && link.B == parsed.from
	})
	faultTypes := []faultType{stallAnnounce, stallControl, blockAnnounce, unstall, resetSession}
	return parsed, parsed.link >= 0 && slices.Contains(faultTypes, parsed.faultType)
}
