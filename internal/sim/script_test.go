package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// versionMix returns the protocol version of the relay at index.
type versionMix func(index int) int

func allV1(int) int             { return 1 }
func allV2(int) int             { return 2 }
func alternating(index int) int { return 2 - index%2 }

// script builds a schedule. Its times and delays are in milliseconds.
type script struct{ *trace.Trace }

// newScript takes links such as "A-B B-C:150". The default delay is 20 ms.
func newScript(links string, mix versionMix) script {
	s := script{&trace.Trace{}}
	addRelay := func(name string) int {
		if s.FindRelay(name) < 0 {
			s.Relays = append(s.Relays, trace.Relay{Name: name, Version: mix(len(s.Relays))})
		}
		return s.FindRelay(name)
	}
	for link := range strings.FieldsSeq(links) {
		ends, delayText, _ := strings.Cut(link, ":")
		a, b, _ := strings.Cut(ends, "-")
		delay, _ := strconv.Atoi(cmp.Or(delayText, "20"))
		s.Links = append(s.Links, trace.Link{A: addRelay(a), B: addRelay(b), LinkProperties: trace.LinkProperties{
			Delay: toDuration(delay), Jitter: toDuration(delay) / 10,
		}})
	}
	return s
}

// formatLine returns the links of a line of the relays r0, r1 and so on.
func formatLine(relayCount, delay int) (links string) {
	for index := 1; index < relayCount; index++ {
		links += fmt.Sprintf("r%d-r%d:%d ", index-1, index, delay)
	}
	return links
}

func toDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (s script) addEvent(at int, event trace.Event) script {
	event.Time = toDuration(at)
	s.Events = append(s.Events, event)
	return s
}

func (s script) addRelayEvent(at int, eventType trace.EventType, relay, name string) script {
	return s.addEvent(at, trace.Event{Type: eventType, Relay: s.FindRelay(relay), Name: name})
}

func (s script) addLinkEvent(at int, eventType trace.EventType, a, b string, isOneWay bool) script {
	return s.addEvent(at, trace.Event{Type: eventType, A: s.FindRelay(a), B: s.FindRelay(b), OneWay: isOneWay})
}

func (s script) addFault(at int, faultType faultType, from, to string) script {
	return s.addEvent(at, newFaultEvent(s.Trace, 0, faultType, s.FindRelay(from), s.FindRelay(to)))
}

func (s script) publish(at int, relay, name string) script {
	return s.addRelayEvent(at, trace.Publish, relay, name)
}

func (s script) unpublish(at int, relay, name string) script {
	return s.addRelayEvent(at, trace.Unpublish, relay, name)
}

func (s script) silence(at int, relay, name string) script {
	s.unpublish(at, relay, name).Events[len(s.Events)-1].Silent = true
	return s
}

func (s script) kill(at int, relay string) script { return s.addRelayEvent(at, trace.Kill, relay, "") }
func (s script) stop(at int, relay string) script { return s.addRelayEvent(at, trace.Stop, relay, "") }
func (s script) start(at int, relay string) script {
	return s.addRelayEvent(at, trace.Start, relay, "")
}
func (s script) pause(at int, relay string) script {
	return s.addRelayEvent(at, trace.Pause, relay, "")
}
func (s script) resume(at int, relay string) script {
	return s.addRelayEvent(at, trace.Resume, relay, "")
}
func (s script) cut(at int, a, b string) script  { return s.addLinkEvent(at, trace.Cut, a, b, false) }
func (s script) heal(at int, a, b string) script { return s.addLinkEvent(at, trace.Heal, a, b, false) }

func (s script) cutOneWay(at int, from, to string) script {
	return s.addLinkEvent(at, trace.Cut, from, to, true)
}

func (s script) build(endTime int) Schedule {
	slices.SortStableFunc(s.Events, func(a, b trace.Event) int { return cmp.Compare(a.Time, b.Time) })
	return Schedule{Trace: normalizeTrace(s.addEvent(endTime, trace.Event{Type: trace.End}).Trace)}
}

// outcome is a run that has passed every check.
type outcome struct {
	*testing.T
	Result
	schedule Schedule
}

// seedsPerScript varies the timers' phases, the byte splits, the clocks and the dialers.
const seedsPerScript = 8

// runScript requires that a schedule passes with each seed, and then calls checkOutcome if it is not nil.
func runScript(t *testing.T, schedule Schedule, checkOutcome func(outcome)) {
	t.Helper()
	for schedule.Seed = range seedsPerScript {
		result := Run(schedule, Options{})
		require.Empty(t, result.Violations, "%v", schedule)
		require.Empty(t, result.Conditions, "%v", schedule)
		if checkOutcome != nil {
			checkOutcome(outcome{t, result, schedule})
		}
	}
}

func runInEachMix(t *testing.T, buildSchedule func(mix versionMix) Schedule, checkOutcome func(outcome)) {
	t.Helper()
	for name, mix := range map[string]versionMix{"v1": allV1, "v2": allV2, "alternating": alternating} {
		t.Run(name, func(t *testing.T) { runScript(t, buildSchedule(mix), checkOutcome) })
	}
	if !isReleaseAvailable() {
		return
	}
	for parity, name := range []string{"release at even indexes", "release at odd indexes"} {
		t.Run(name, func(t *testing.T) {
			schedule := buildSchedule(allV2)
			for index := parity; index < len(schedule.Trace.Relays); index += 2 {
				schedule.Trace.Relays[index].Build = trace.OldBuild
			}
			t.Run("0.3", func(t *testing.T) { runScript(t, schedule, checkOutcome) })
			t.Run("0.4", func(t *testing.T) { runScript(t, selectRelease04(schedule), checkOutcome) })
		})
	}
}

// getTransitions returns the times at which an observer saw name start and end, before the epilogue.
func (o outcome) getTransitions(relay, name string) (times []time.Duration) {
	broadcast := int32(slices.Index(o.schedule.Trace.Names, name))
	for _, observation := range o.History.Observations[o.schedule.Trace.FindRelay(relay)] {
		isTransition := observation.Type == history.Active || observation.Type == history.Ended
		if isTransition && observation.Broadcasts[0] == broadcast && observation.Time < o.schedule.Trace.GetDuration() {
			times = append(times, observation.Time)
		}
	}
	return times
}

// requireTransitions requires from minCount to maxCount starts and ends at each of relays, or at all if it is empty.
func (o outcome) requireTransitions(name string, minCount, maxCount int, relays ...string) {
	o.Helper()
	for _, relay := range o.schedule.Trace.Relays {
		if times := o.getTransitions(relay.Name, name); len(relays) == 0 || slices.Contains(relays, relay.Name) {
			require.True(o, minCount <= len(times) && len(times) <= maxCount,
				"%s saw %q start and end at %v, expected %d to %d times\n%v", relay.Name, name, times, minCount, maxCount, o.schedule)
		}
	}
}

// requireRestartsAfter requires at most maxCount restarts of x after a time, at each of relays or at all if it is empty.
func (o outcome) requireRestartsAfter(after, maxCount int, relays ...string) {
	o.Helper()
	for _, relay := range o.schedule.Trace.Relays {
		times := slices.DeleteFunc(o.getTransitions(relay.Name, "x"), func(at time.Duration) bool { return at < toDuration(after) })
		if len(relays) == 0 || slices.Contains(relays, relay.Name) {
			require.LessOrEqual(o, len(times), 2*maxCount, "%s saw x end and start at %v\n%v", relay.Name, times, o.schedule)
		}
	}
}

// requireNoSessionClosed requires that each link had one session only.
func (o outcome) requireNoSessionClosed() {
	o.Helper()
	require.Equal(o, len(o.schedule.Trace.Links), o.SessionCount)
}
