package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// outageGroupingInterval separates the groups of listOutages.
const outageGroupingInterval = 100 * time.Millisecond

// Outage is a group of unscheduled cut or heal events, each of one direction of a link.
type Outage struct {
	Type           trace.EventType `json:"type"`
	DirectionCount int             `json:"directions"`
	FirstSeconds   float64         `json:"first_s"`
	LastSeconds    float64         `json:"last_s"`
}

// String returns one sentence of the summary.
func (o Outage) String() string {
	return fmt.Sprintf("The hosts measured a %s of %d directions of links, from %.3f to %.3f s.", o.Type, o.DirectionCount, o.FirstSeconds, o.LastSeconds)
}

func listOutages(unscheduled []trace.Event) (outages []Outage) {
	events := slices.DeleteFunc(slices.Clone(unscheduled), func(event trace.Event) bool { return !event.Type.HasLink() })
	slices.SortStableFunc(events, func(a, b trace.Event) int { return cmp.Compare(a.Time, b.Time) })
	for index, event := range events {
		if index == 0 || event.Type != events[index-1].Type || event.Time-events[index-1].Time > outageGroupingInterval {
			outages = append(outages, Outage{Type: event.Type, FirstSeconds: event.Time.Seconds()})
		}
		last := &outages[len(outages)-1]
		last.DirectionCount, last.LastSeconds = last.DirectionCount+1, event.Time.Seconds()
	}
	return outages
}
