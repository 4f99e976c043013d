package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// addNamedPaths adds the relays and links of paths such as "a-B-c". An upper-case name is an external relay.
func (g *generator) addNamedPaths(paths string) {
	for _, path := range strings.Fields(paths) {
		names := strings.Split(path, "-")
		for index, name := range names[1:] {
			g.addLink(g.getNamedRelay(names[index]), g.getNamedRelay(name))
		}
	}
}

func (g *generator) getNamedRelay(name string) int {
	if name == strings.ToUpper(name) {
		name = externalPrefix + name
	}
	index := slices.IndexFunc(g.schedule.Relays, func(r trace.Relay) bool { return r.Name == name })
	if index < 0 {
		index = len(g.schedule.Relays)
		g.schedule.Relays = append(g.schedule.Relays, trace.Relay{Name: name, Version: 1 + g.IntN(2)})
	}
	return index
}

// finishExternalSchedule is finishSchedule, with the current build at all borders.
func (g *generator) finishExternalSchedule(seed uint64) Schedule {
	schedule := g.finishSchedule(seed)
	relays, isBorder := schedule.Trace.Relays, map[int]bool{}
	for _, link := range schedule.Trace.Links {
		if strings.HasPrefix(relays[link.A].Name, externalPrefix) || strings.HasPrefix(relays[link.B].Name, externalPrefix) {
			isBorder[link.A], isBorder[link.B], relays[link.A].Build, relays[link.B].Build = true, true, "", ""
		}
	}
	for index := range schedule.Trace.Events {
		if event := &schedule.Trace.Events[index]; isBorder[event.Relay] {
			event.Build = ""
		}
	}
	return schedule
}

// externalTopologies have routes that cross external relays and can loop through them.
var externalTopologies = []string{
	"O-a-b", "a-B-c-d", "a-O-c-b-a", "a-B-c-D-a", "a-b-M-c M-d-e-a c-f", "O-B-a-D-c-B O-D", "a-H-b H-c b-c-d-b H-d",
	"O-a-b-c-d-e-O", "O-b-d-z-v-c-O a-M-b M-c", "O-a-b-M-c-y-z a-d-v-M", "O-c-A-M-e-N-A M-f-N", "a-B-c-D-e-F-c B-e",
}

// newExternalGenerator draws a topology and publishers.
func newExternalGenerator(seed uint64) *generator {
	g := &generator{random: newRandom(seed, "external"), schedule: &trace.Trace{}}
	g.addNamedPaths(drawElement(g.random, externalTopologies...))
	g.drawLinkProperties()
	g.horizon = drawElement[time.Duration](g.random, 2, 6, 12, 25) * time.Second
	for index := range drawElement(g.random, 1, 2, 3, 6) {
		g.names = append(g.names, fmt.Sprintf("live/%c", 'a'+index))
		g.addPublisher(g.drawDuration(0, time.Second), drawElement(g.random, 0, g.drawRelay()), g.names[index])
	}
	return g
}

// generateExternalPublishers returns a schedule without faults, in which publishers succeed each other.
func generateExternalPublishers(seed uint64) Schedule {
	g := newExternalGenerator(seed)
	for range 1 + g.IntN(4) {
		g.addRepublication(g.drawStartTime())
	}
	return g.finishExternalSchedule(seed)
}

// generateExternalRestarts is generateExternalPublishers with publishers that keep their hop ID.
func generateExternalRestarts(seed uint64) Schedule {
	schedule := generateExternalPublishers(seed)
	schedule.Trace.Events = slices.Insert(schedule.Trace.Events, 0, trace.Event{Type: trace.Mark, Label: repeatedHopIDsLabel})
	return schedule
}

// generateExternalDetours returns a schedule whose faults and repairs are further apart than externalFaultWindow, so each is judged in full.
// It also has several borders behind one relay, long rings, and a relay without transit that has a standby.
func generateExternalDetours(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "external-detours"), schedule: &trace.Trace{}}
	g.addNamedPaths(drawElement(g.random, slices.Concat(externalTopologies[2:], []string{
		"o-g-a-M-f g-b-M o-c-d-e-M", "o-g-a-M-f g-b-M g-h-M o-c-d-e-M", "o-n-d-M-n o-d", "o-n-d-M-N-n o-d", "O-n-F-S-d-a-b-c-O",
		"o-a-b-c-D-e-f-g-H-i-j-K-l-o", "o-a-B-c-D-e-o", "p-b-M-p M-f",
	})...))
	for index := range g.schedule.Links {
		g.schedule.Links[index].Delay = g.drawDuration(time.Millisecond, 40*time.Millisecond)
	}
	for index, relay := range []int{0, g.drawRelay(), g.drawRelay()} {
		g.addEvent(trace.Event{Type: trace.Publish, Time: time.Second, Relay: relay, Name: fmt.Sprint("live/", index)})
	}
	if relay := g.drawRelay(); !strings.HasPrefix(g.schedule.Relays[relay].Name, externalPrefix) && g.drawBool(0.3) {
		g.schedule.Relays[relay].NoTransit = true
		if len(g.schedule.Relays) < 10 { // A takeover needs about 2 s for each external relay, which would outlast the epilogue.
			g.addEvent(trace.Event{Type: trace.Publish, Relay: relay, Name: "live/0"})
		}
	}
	var repairs []trace.Event
	for index := range 3 {
		fault := trace.Event{Time: time.Duration(index+1)*(externalFaultWindow+2*time.Second) + g.drawDuration(0, time.Second)}
		if len(repairs) > 0 && g.drawBool(0.3) {
			repairs[0].Time = fault.Time
			fault, repairs = repairs[0], repairs[1:]
		} else {
			types := drawElement(g.random, [][2]trace.EventType{
				{trace.Cut, trace.Heal}, {trace.Cut, trace.Heal}, {trace.Cut, trace.Heal}, {trace.Kill, trace.Start}, {trace.Stop, trace.Start}, {trace.Pause, trace.Resume},
			}...)
			if fault.Type = types[0]; fault.Type.HasLink() {
				fault.A, fault.B = g.drawDirection()
			} else {
				fault.Relay = g.drawRelay()
			}
			repairs = append(repairs, trace.Event{Type: types[1], Relay: fault.Relay, A: fault.A, B: fault.B})
		}
		g.addEvent(fault)
	}
	g.addEvent(trace.Event{Type: trace.Mark, Label: externalSessionFaultsLabel})
	g.addEvent(trace.Event{Type: trace.Mark, Time: g.schedule.Events[len(g.schedule.Events)-2].Time + externalFaultWindow, Label: "start deadline"})
	return g.finishExternalSchedule(seed)
}

// generateExternal returns a schedule with any faults.
func generateExternal(seed uint64) Schedule {
	g := newExternalGenerator(seed)
	g.addEpisodes()
	// A route whose end does not pass from one external relay to the next looks live to the mesh.
	g.schedule.Events = slices.DeleteFunc(g.schedule.Events, func(event trace.Event) bool {
		return strings.Contains(event.Label, "announce") && strings.Count(event.Label, externalPrefix) == 2
	})
	g.addEvent(trace.Event{Type: trace.Mark, Label: externalSessionFaultsLabel})
	g.drawMark(seed, repeatedHopIDsLabel, 0.5)
	return g.finishExternalSchedule(seed)
}

// generateExternalFailover returns a schedule in which one relay after another fails, while a second path works and names start and end.
func generateExternalFailover(seed uint64) Schedule {
	const faultInterval = 16 * time.Second
	g := &generator{random: newRandom(seed, "external-failover"), schedule: &trace.Trace{}}
	// The second string of each topology has the relays that may fail.
	topology := drawElement(g.random, [][2]string{
		{"O-a-b-c-d-O", "abcd"}, {"a-B-c-D-e-a", "BDe"}, {"a-b-M-c-f M-d-e-a", "bde"}, {"O-b-d-z-v-c-O a-M-b M-c", "bcdv"},
		{"a-M-b-d-e-c-M", "bcd"}, {"O-c-A-M-e-N-A M-f-N", "MN"}, {"O-a-b-M-c-z a-d-v-M", "bdv"},
	}...)
	g.addNamedPaths(topology[0])
	for index := range g.schedule.Links {
		g.schedule.Links[index].Delay = g.drawDuration(time.Millisecond, 40*time.Millisecond)
	}
	for index := range drawElement(g.random, 1, 3, 20) {
		g.addEvent(trace.Event{Type: trace.Publish, Name: fmt.Sprint("stable/", index)})
	}
	for index := range 2 {
		at, relay := 4*time.Second+time.Duration(index)*faultInterval, g.getNamedRelay(drawElement(g.random, strings.Split(topology[1], "")...))
		types := drawElement(g.random, [][2]trace.EventType{{trace.Kill, trace.Start}, {trace.Stop, trace.Start}, {trace.Pause, trace.Resume}}...)
		g.addEvent(trace.Event{Type: types[0], Time: at + g.drawDuration(0, time.Second), Relay: relay})
		g.addEvent(trace.Event{Type: types[1], Time: at + g.drawDuration(7*time.Second, 9*time.Second), Relay: relay, Version: 2})
		name := fmt.Sprint("live/", index)
		g.addEvent(trace.Event{Type: trace.Publish, Time: at + g.drawDuration(-time.Second, 2*time.Second), Name: name})
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: at + g.drawDuration(2*time.Second, faultInterval), Name: name, Silent: g.drawBool(0.3)})
	}
	return g.finishExternalSchedule(seed)
}

func init() {
	families["external"], families["external-failover"] = generateExternal, generateExternalFailover
	families["external-detours"] = generateExternalDetours
	families["external-publishers"], families["external-restarts"] = generateExternalPublishers, generateExternalRestarts
}

func TestSchedulesWithExternalRelays(t *testing.T) {
	for family, count := range map[string]int{"external": 600, "external-detours": 300, "external-failover": 100, "external-publishers": 300} {
		assert.Empty(t, runBatch(families[family], count, count).failingSeeds, family)
	}
}

// findSeedViolations returns nil if the schedule of each seed passes.
func findSeedViolations(generate func(seed uint64) Schedule, seeds ...uint64) error {
	var violations []error
	for _, seed := range seeds {
		for _, violation := range Run(generate(seed), Options{}).Violations {
			violations = append(violations, fmt.Errorf("seed %d: %v", seed, violation))
		}
	}
	return errors.Join(violations...)
}

// Each border counts the restarts that it sees, and an external relay with two routes hides some.
func TestBordersThatCountRestartsDifferentlyWithinAGapCauseOneRestart(t *testing.T) {
	assert.NoError(t, findSeedViolations(generateExternalRestarts, 233, 2004, 3139, 6481, 6547, 7618))
}

func TestRefusalByAFurtherExternalRelayDoesNotProlongAVanishedPublisher(t *testing.T) {
	assert.NoError(t, findSeedViolations(generateExternal, 1018, 2563, 9146, 9252))
}

func TestFirstAnswerBehindAFurtherExternalRelayRenewsALeaseBesideNewerEvidence(t *testing.T) {
	assert.NoError(t, findSeedViolations(generateExternal, 100042))
}

func TestProbeThatReachesAnotherPublisherDoesNotProlongAVanishedOne(t *testing.T) {
	assert.NoError(t, findSeedViolations(generateExternalPublishers, 2530))
}

func TestForeignStandbyStartsInTimeBehindASecondExternalRelay(t *testing.T) {
	assert.NoError(t, findSeedViolations(generateExternal, 7624, 11500, 13071))
}
