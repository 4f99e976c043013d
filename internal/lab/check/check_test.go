package check

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func parseSeconds(t testing.TB, text string) time.Duration {
	seconds, err := strconv.ParseFloat(text, 64)
	require.NoError(t, err)
	return trace.FromMilliseconds(1000 * seconds)
}

// buildRun builds a run of 30 s with one name from three short notations.
//
// links: "AB BC", with one letter per relay, in lower case for one without transit.
// events: "SECONDS TYPE RELAYS [OPTION]; ...", where OPTION is silent, one_way, a loss or a delay.
// views: "RELAYS OBSERVATION ...; ...", where +T is active at T seconds, -T ended, cT connected and dT disconnected.
func buildRun(t testing.TB, links, events, views string) (*trace.Trace, *history.History) {
	workload := &trace.Trace{}
	findRelay := func(letter byte) int {
		isEdge := letter >= 'a'
		letter = byte(unicode.ToUpper(rune(letter)))
		for len(workload.Relays) <= int(letter-'A') {
			workload.Relays = append(workload.Relays, trace.Relay{Name: string(rune('A' + len(workload.Relays))), Version: 2})
		}
		workload.Relays[letter-'A'].NoTransit = workload.Relays[letter-'A'].NoTransit || isEdge
		return int(letter - 'A')
	}
	for link := range strings.FieldsSeq(links) {
		workload.Links = append(workload.Links, trace.Link{A: findRelay(link[0]), B: findRelay(link[1])})
	}
	for text := range strings.SplitSeq(events, ";") {
		fields := append(strings.Fields(text), "")
		event := trace.Event{Time: parseSeconds(t, fields[0]), Type: trace.EventType(fields[1]), Silent: fields[3] == "silent", OneWay: fields[3] == "one_way"}
		if event.Type.HasLink() {
			event.A, event.B = findRelay(fields[2][0]), findRelay(fields[2][1])
		} else {
			event.Relay = findRelay(fields[2][0])
		}
		if event.Type.HasName() {
			event.Name = "x"
		}
		if loss, err := strconv.ParseFloat(fields[3], 64); err == nil {
			event.Impairment = &trace.Impairment{Loss: &loss}
		} else if delay, err := time.ParseDuration(fields[3]); err == nil {
			event.Impairment = &trace.Impairment{Delay: &delay}
		}
		workload.Events = append(workload.Events, event)
	}
	workload.Events = append(workload.Events, trace.Event{Type: trace.End, Time: 30 * time.Second})
	require.NoError(t, workload.Resolve())

	recorded := &history.History{Applied: history.ApplyOnSchedule(workload)}
	for range workload.Relays {
		recorded.Observations = append(recorded.Observations, []history.Observation{{Time: -2 * time.Second, Type: history.Connected}})
	}
	for view := range strings.SplitSeq(views, ";") {
		fields := strings.Fields(view)
		for _, letter := range []byte(fields[0]) {
			for _, field := range fields[1:] {
				recorded.Observations[letter-'A'] = append(recorded.Observations[letter-'A'], history.Observation{
					Time: parseSeconds(t, field[1:]), Type: history.ObservationType(strings.IndexByte("+-cd", field[0])), Broadcasts: []int32{0},
				})
			}
		}
	}
	return workload, recorded
}

func listViolations(result *Result) string {
	var violations []string
	for _, violation := range result.Violations {
		violations = append(violations, fmt.Sprintf("%s %s %v", violation.Kind, violation.Relay, violation.Time.Seconds()))
	}
	return strings.Join(violations, "; ")
}

const (
	lineOf3  = "AB BC"
	diamond  = "AB AC BD CD"
	lineOf18 = "AB BC CD DE EF FG GH HI IJ JK KL LM MN NO OP PQ QR"
)

func TestVerdicts(t *testing.T) {
	for _, testCase := range []struct{ name, links, events, views, expected string }{
		{"start and end exactly at their limits", "AB", "1 publish A; 10 unpublish A", "A +1 -10; B +4 -15", ""},
		{"late start", "AB", "1 publish A", "A +1; B +4.001", "missing B 4"},
		{"late end", "AB", "1 publish A; 10 unpublish A", "A +1 -10; B +1 -15.001", "stale B 15"},
		{"no start", "AB", "1 publish A", "A +1", "missing B 4"},
		{"no end", "AB", "1 publish A; 10 unpublish A", "A +1 -10; B +1", "stale B 15"},
		{"deadlines after the end of the run", "AB", "1 publish A; 26 unpublish A; 28 publish B", "AB +1", ""},
		{"end of a live broadcast", "AB", "1 publish A", "A +1; B +1 -10", "false_end B 10; missing B 13"},
		{"slow preload", "AB", "-1.5 publish A", "A +-1; B +2", ""},
		{"short broadcast never shown", "AB", "1 publish A; 4 unpublish A", "A +1 -4", ""},
		{"double active", "AB", "1 publish A", "A +1; B +1 +2", "double_active B 2"},
		{"unmatched end", "AB", "1 publish A; 2 unpublish A", "A +1 -2; B -2", "unmatched_end B 2"},
		{"announced before publish", "AB", "1 publish A", "A +1; B +0.5", "never_published B 0.5"},
		{"publish at a killed relay", "AB", "1 kill A; 2 publish A; 3 start A", "A d1 c3; B +4", "never_published B 4"},
		{"silent leave", "AB", "1 publish A; 10 unpublish A silent", "A +1 -15; B +1 -15.1", "stale B 15"},
		{"unpublish at another relay", "AB", "1 publish A; 10 unpublish B", "AB +1", ""},

		{"reappearance", "AB", "1 publish A; 10 unpublish A", "A +1 -10; B +1 -10.1 +10.2 -10.3", "reappearance B 10.2"},
		{"start in flight after a quick unpublish", "AB", "1 publish A; 1.01 unpublish A", "B +1.2 -1.3", ""},
		{"reappearance of a quick broadcast", "AB", "1 publish A; 1.01 unpublish A", "B +1.2 -1.3 +1.4 -1.5", "reappearance B 1.4"},
		{"first start more than 5 s after the leave", "AB", "1 publish A; 1.01 unpublish A", "B +6.5 -6.6", "stale B 6.5"},
		{"republished name", "AB", "1 publish A; 10 unpublish A; 12 publish A", "AB +1 -10.1 +12.1", ""},
		{"short republication in flight", "AB", "1 publish A; 10 unpublish A; 10.01 publish A; 10.02 unpublish A", "A +1 -10; B +1 -10.1 +10.2 -10.3", "name_reappearance B 10.2"},
		{"reappearance after a republication", "AB", "1 publish A; 10 unpublish A; 10.05 publish A; 11 unpublish A",
			"A +1 -10 +10.05 -11; B +1 -10.1 +10.2 -11.1 +11.5 -11.6", "reappearance B 11.5"},
		{"reappearance after a seamless replacement", "AB", "1 publish A; 5 publish A; 9 unpublish A", "A +1 -9; B +1 -9.1 +9.5 -9.6", "reappearance B 9.5"},
		{"return before the origin can notice silence", "AB", "1 publish A; 10 unpublish A silent", "A +1 -12; B +1 -10.5 +11 -13", "name_reappearance B 11"},
		{"return after the origin noticed silence", "AB", "1 publish A; 10 unpublish A silent", "A +1 -12; B +1 -12 +12.5 -13", "reappearance B 12.5"},
		{"reappearance through a restarted relay", lineOf3, "1 publish A; 10 kill A; 10.3 kill C; 10.4 start C",
			"A +1 d10; B +1 -12; C +1 d10.3 c10.5 +10.6 -12", "reappearance C 10.6"},

		{"takeover and fallback", "AB", "1 publish A; 5 publish B; 10 unpublish B", "AB +1 -5.1 +5.1 -10.1 +10.3", ""},
		{"two restarts for one leave", "AB", "1 publish A; 5 publish B; 20 unpublish B", "A +1; B +1 -20.1 +20.2 -20.3 +20.4", "excess_restart B 20.4"},
		{"standby never offered", "AB", "1 publish A; 5 publish B; 10 unpublish B", "A +1; B +1 -10.1", "missing B 13.1"},
		{"standby leaves just after the newest", "AB", "1 publish A; 2 publish B; 10 unpublish B; 10.15 unpublish A", "AB +1 -10.2 +10.3 -10.4",
			"name_reappearance A 10.3; name_reappearance B 10.3"},
		{"brief publisher leaves just before the first", "AB", "1 publish A; 10 publish B; 10.06 unpublish B; 10.08 unpublish A",
			"A +1 -10.081 +10.14 -10.2; B +1 -10.22", "name_reappearance A 10.14"},
		{"standby leaves while the end is delivered", "AB", "1 publish A; 2 publish B; 10 unpublish B; 10.195 unpublish A", "AB +1 -10.2 +10.3 -10.4", ""},
		{"standby leaves while a pause holds the end", "AB", "1 publish A; 2 publish B; 10 unpublish B; 10.1 pause B; 10.5 unpublish A; 11 resume B",
			"A +1 -10.5; B +1 -11 +11.01 -11.1", ""},
		{"departed standby is revived", "AB", "1 publish A; 2 publish B; 8 unpublish A; 10 unpublish B",
			"A +1 -10; B +1 -10.1 +10.3 -10.4", "reappearance B 10.3"},
		{"restart with no change", "AB", "1 publish A", "A +1; B +1 -2 +2.1", "false_end B 2; excess_restart B 2.1"},
		{"one restart per cut and heal", diamond, "1 publish A; 5 cut BD; 7 heal BD", "ABC +1; D +1 -6 +6.1 -8 +8.1", "false_end D 6; false_end D 8"},
		{"restart loop after a cut", diamond, "1 publish A; 5 cut BD", "ABC +1; D +1 -6 +6.1 -7 +7.1", "false_end D 6; false_end D 7; excess_restart D 7.1"},
		{"restart long after a cut", diamond, "1 publish A; 5 cut BD", "ABC +1; D +1 -20 +20.1", "false_end D 20; excess_restart D 20.1"},
		{"restart before a cut", diamond, "1 publish A; 5 cut BD", "ABC +1; D +1 -4 +4.1", "false_end D 4; excess_restart D 4.1"},
		{"repeated cut is one change", diamond, "1 publish A; 5 cut BD; 5.5 cut BD", "ABC +1; D +1 -6 +6.1 -7 +7.1", "false_end D 6; false_end D 7; excess_restart D 7.1"},
		{"5% loss is no change", diamond, "1 publish A; 5 impair BD 0.05", "ABC +1; D +1 -6 +6.1", "false_end D 6; excess_restart D 6.1"},
		{"kill of a relay on no path", "AB BC BD DE EB", "1 publish A; 5 kill D", "ABDE +1; C +1 -6 +6.1", "false_end C 6; excess_restart C 6.1"},
		{"kill of a relay on a longer path", "AB BC CD DA", "1 publish A; 5 kill D", "ACD +1; B +1 -6 +6.1", "false_end B 6"},
		{"origin's kill is one change", lineOf3, "1 publish A; 2 publish C; 20 kill C", "AC +1; B +1 -21 +21.1 -22 +22.1", "excess_restart B 22.1"},

		{"partition and heal", lineOf3, "1 publish A; 5 cut AB; 15 heal AB", "A +1; BC +1 -10 +18", ""},
		{"stale in a partition", lineOf3, "1 publish A; 5 cut AB; 15 heal AB", "A +1; B +1 -8 +16; C +1", "stale C 10"},
		{"stale behind a one-way cut", "AB", "1 publish A; 5 cut BA one_way", "AB +1", "stale B 10"},
		{"start through a one-way cut", "AB", "1 cut BA one_way; 1.1 publish A", "A +1.1; B +1.2 -4", ""},
		{"start against a one-way cut", "AB", "1 cut AB one_way; 1.1 publish A", "A +1.1; B +1.2 -4", "unreachable B 1.2"},
		{"one-way heal leaves the link cut", "AB", "1 publish A; 5 cut AB; 10 heal AB one_way", "A +1; B +1 -8", ""},
		{"missing after a heal", "AB", "1 publish A; 5 cut AB; 15 heal AB", "A +1; B +1 -8 +18.5", "missing B 18"},
		{"short cut needs no end", "AB", "1 publish A; 5 cut AB; 9 heal AB", "AB +1", ""},
		{"news relayed between two cuts", lineOf3, "0 cut BC; 1 publish A; 10 cut AB; 10.5 heal BC", "A +1; B +1 -13; C +10.6 -15", ""},
		{"news relayed between two cuts goes stale", lineOf3, "0 cut BC; 1 publish A; 10 cut AB; 10.5 heal BC", "A +1; B +1 -13; C +10.6 -15.1", "stale C 15"},
		{"news does not survive a restart", lineOf3, "0 cut BC; 1 publish A; 10 cut AB; 10.1 kill B; 10.2 start B; 10.5 heal BC",
			"A +1; B +1 d10.1 c10.3; C +10.6 -11", "unreachable C 10.6"},
		{"reachability that moves between paths", diamond, "0 cut BD; 0 cut CD; 1 publish A; 10 heal BD; 12 heal CD; 12.5 cut BD", "ABC +1; D +14.9", ""},
		{"missing once a path is stable", diamond, "0 cut BD; 0 cut CD; 1 publish A; 10 heal BD; 12 heal CD; 12.5 cut BD", "ABC +1; D +15.1", "missing D 15"},
		{"10% loss works", "AB", "0 impair AB 0.1; 1 publish A", "A +1", "missing B 4"},
		{"20% loss need not show", "AB", "0 impair AB 0.2; 1 publish A", "A +1", ""},
		{"20% loss may show", "AB", "0 impair AB 0.2; 1 publish A", "AB +1", ""},
		{"total loss is a cut", "AB", "1 publish A; 5 impair AB 1", "AB +1", "stale B 10"},

		{"end during a short cut", "AB", "1 publish A; 5 cut AB; 7 heal AB", "A +1; B +1 -6.9 +7.5", ""},
		{"end after a cut of 2 s", "AB", "1 publish A; 5 cut AB; 7 heal AB", "A +1; B +1 -8 +8.5", "false_end B 8"},
		{"end after a cut of 3 s", "AB", "1 publish A; 5 cut AB; 8 heal AB", "A +1; B +1 -9 +9.5", ""},
		{"end 3 s after a long cut", "AB", "1 publish A; 5 cut AB; 8 heal AB", "A +1; B +1 -11.1 +11.5", "false_end B 11.1"},
		{"end after two short cuts", "AB", "1 publish A; 5 cut AB; 7 heal AB; 7.1 cut AB; 9 heal AB", "A +1; B +1 -9.1 +9.5", ""},
		{"end after a short cut of a slow link", "AB", "0 impair AB 300ms; 1 publish A; 5 cut AB; 7 heal AB", "A +1; B +1 -8 +8.5", ""},
		{"end after the restart of the only transit relay", lineOf3, "1 publish A; 5 kill B; 6 start B", "A +1; B +1 d5 c6 +7; C +1 -8 +8.5", ""},
		{"end with two undisturbed publishers", "AB", "1 publish A; 2 publish B", "A +1; B +1 -20 +20.1", "false_end B 20; excess_restart B 20.1"},
		{"takeover after a heal", "AB", "0 cut AB; 1 publish A; 2 publish B; 20 heal AB", "B +2; A +1 -20.5 +20.6", ""},

		{"edges publish and subscribe", "aB Bc", "1 publish A", "AB +1", "missing C 4"},
		{"no path through an edge", "Ab bC", "1 publish A", "AB +1", ""},
		{"start through an edge", "Ab bC", "1 publish A", "ABC +1", "unreachable C 1"},
		{"only the path through an edge remains", "Ab AC bD CD", "1 publish A; 5 cut CD", "ABCD +1", "stale D 10"},
		{"kill of an edge is no route change", "Ab AC bD CD", "1 publish A; 5 kill B", "ABC +1; D +1 -6 +6.1", "false_end D 6; excess_restart D 6.1"},
		{"shortcut through an edge saves no hop", lineOf18 + " As sR", "1 publish A", "ABCDEFGHIJKLMNOPQS +1", ""},

		{"16 links shown and 17 not", lineOf18, "1 publish A", "ABCDEFGHIJKLMNOPQ +1", ""},
		{"16 links not shown", lineOf18, "1 publish A", "ABCDEFGHIJKLMNOP +1", "missing Q 4"},
		{"17 links shown", lineOf18, "1 publish A", "ABCDEFGHIJKLMNOPQR +1", "unreachable R 1"},
		{"cut moves a relay to 17 links", lineOf18 + " AC", "1 publish A; 5 cut AC", "ABCDEFGHIJKLMNOPQR +1", "stale R 10"},

		{"origin killed", "AB", "1 publish A; 5 kill A; 6 start A", "A +1 d5 c6.1; B +1", "stale B 10"},
		{"origin stopped", "AB", "1 publish A; 5 stop A", "A +1 d10; B +1 -10.1", "stale B 10"},
		{"dead session is not stale", "AB", "1 publish A; 5 kill B; 6 unpublish A", "A +1 -6; B +1 d20", ""},
		{"dead session does not count as shown", "AB", "1 publish A; 5 kill B; 6 start B", "AB +1", "missing B 9"},
		{"restarted relay is timed from connected", "AB", "1 publish A; 5 kill B; 6 start B", "A +1; B +1 d7 c8 +11", ""},
		{"restarted relay is late", "AB", "1 publish A; 5 kill B; 6 start B", "A +1; B +1 d7 c8 +11.1", "missing B 11"},
		{"observer reconnects to a healthy relay", "AB", "1 publish A", "A +1; B +1 d5 c6 +7", "false_end B 5"},
		{"observer stays disconnected", "AB", "1 publish A", "A +1; B +1 d5", "false_end B 5; missing B 8"},
		{"observer notices late that a pause ended its session", "AB", "1 publish A; 5 pause B; 10 resume B", "A +1; B +1 d14 c14.1 +14.2", ""},
		{"paused observer catches up", "AB", "1 publish A; 5 pause B; 6 unpublish A; 15 resume B", "A +1 -6; B +1 -15.5", ""},
		{"paused observer stays stale", "AB", "1 publish A; 5 pause B; 6 unpublish A; 15 resume B", "A +1 -6; B +1 -18", "stale B 16"},
		{"a long pause and its end are two route changes", "AB", "1 publish B; 2 pause B; 3 publish A; 15 resume B", "A +3; B +1 -15 +15.1 -16 +16.1", ""},
		{"a pause allows no further restart", "AB", "1 publish B; 2 pause B; 15 resume B", "A +1 -6 +15.1; B +1 -15 +15.1 -15.5 +15.6 -15.8 +15.9", "excess_restart B 15.9"},
		{"start written before a pause", "AB", "5 publish A; 5.1 pause B; 5.5 unpublish A; 11 resume B", "A +5 -5.5; B +11 -11.1", ""},
		{"start written before a pause stays", "AB", "5 publish A; 5.1 pause B; 5.5 unpublish A; 11 resume B", "A +5 -5.5; B +11 -12.1", "stale B 12"},
		{"start that was published during a pause", "AB", "5 pause B; 5.1 publish A; 5.5 unpublish A; 11 resume B", "A +5.1 -5.5; B +11 -11.1", "stale B 11"},
		{"paused observer misses a start", "AB", "1 pause B; 2 publish A; 15 resume B", "A +2; B d11 c16 +18.5", ""},
		{"stopped while paused, it reads its buffered claims", "AB", "1 pause B; 2 publish A; 3 stop B", "A +2; B +3.1 d4", ""},
		{"stale behind a paused relay", lineOf3, "1 publish A; 5 pause B; 15 resume B", "ABC +1", "stale C 10"},
		{"paused origin returns", "AB", "1 publish A; 5 pause A; 15 resume A", "A +1; B +1 -8 +16", ""},
		{"publisher left a paused origin", "AB", "1 publish A; 5 pause A; 6 unpublish A; 15 resume A",
			"A +1 -15.1; B +1 -8 +15.2 -17", "reappearance B 15.2; stale B 15.2"},

		{"observation without a session", "AB", "1 publish A", "A +1; B +1 d2 +2.5", "false_end B 2; invalid_run B 2.5"},
		{"observations out of order", "AB", "1 publish A; 2 unpublish A", "A +1 -2; B +3 -2.5", "invalid_run B 2.5"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			workload, recorded := buildRun(t, testCase.links, testCase.events, testCase.views)
			result := JudgeHistory(workload, recorded, Options{HandleSamples: func(int, []Sample) {}})
			require.Equal(t, testCase.expected, listViolations(result))
			require.Equal(t, testCase.expected == "", result.Err() == nil)
		})
	}
}

func TestLimitsRunFromAppliedTimeAndLateEventsInvalidateRun(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 2 subscribe B", "A +2; B +5")
	recorded.Applied[0].Time = 2 * time.Second
	recorded.Applied = slices.Delete(recorded.Applied, 1, 2)
	result := JudgeHistory(workload, recorded, Options{})
	require.NoError(t, result.Err())
	require.Equal(t, time.Second, result.MaxLateness)

	recorded.Applied[0].Time += time.Millisecond
	require.Equal(t, "invalid_run  2.001", listViolations(JudgeHistory(workload, recorded, Options{})))

	recorded.Applied = recorded.Applied[1:]
	require.ErrorContains(t, JudgeHistory(workload, recorded, Options{}).Err(), "trace line 4 was never applied")
}

func TestStartMayWaitForDrain(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 5 stop B; 5 start B", "A +1; B +1 d10 c11 +12")
	recorded.Applied[2].Time = 10500 * time.Millisecond
	require.NoError(t, JudgeHistory(workload, recorded, Options{}).Err())

	workload.Events[1].Type = trace.Kill
	require.Equal(t, "invalid_run  10.5", listViolations(JudgeHistory(workload, recorded, Options{})))
}

func TestLostHostCountsAsKilledAfterItsLastLine(t *testing.T) {
	for endOfB, expected := range map[string]string{"-16": "", "-16.1": "stale B 16"} {
		workload, recorded := buildRun(t, "AB", "1 publish A; 20 unpublish A", "A +1; B +1 "+endOfB)
		recorded.Applied = slices.Delete(recorded.Applied, 1, 2)
		recorded.LostHosts = []history.LostHost{{Relays: []int{0}, LastTime: 10 * time.Second}}
		require.Equal(t, expected, listViolations(JudgeHistory(workload, recorded, Options{})))

		recorded.Applied = recorded.Applied[:1]
		require.Equal(t, 1, JudgeHistory(workload, recorded, Options{}).ViolationCounts[InvalidRun])
	}
}

func TestMeasuredCutDatesTheExitOfALostHost(t *testing.T) {
	for _, test := range []struct {
		cutTime          time.Duration
		endOfB, expected string
	}{
		{10200 * time.Millisecond, "-15.2", ""},
		{10200 * time.Millisecond, "-15.3", "stale B 15.2"},
		{13 * time.Second, "-18", ""},
		{13 * time.Second, "-9.9", "false_end B 9.9"},
	} {
		workload, recorded := buildRun(t, "AB", "1 publish A", "A +1; B +1 "+test.endOfB)
		recorded.LostHosts = []history.LostHost{{Relays: []int{0}, LastTime: 10 * time.Second}}
		recorded.Events = []trace.Event{{Type: trace.Cut, Time: test.cutTime, A: 0, B: 1, OneWay: true}}
		require.Equal(t, test.expected, listViolations(JudgeHistory(workload, recorded, Options{})))
	}
}

func TestExpectationsCountOnlyUndisturbedSubscribers(t *testing.T) {
	workload, recorded := buildRun(t, diamond, "1 publish A; 1 subscribe D; 5 kill B; 15 cut CD; 20 heal CD", "ABC +1; D +1 -6 +6.1 -18 +21")
	options := Options{Frames: []history.FrameSummary{{Line: workload.Events[1].Line, Lost: 9, Duplicated: 1, Gaps: []history.FrameGap{
		{StartMicroseconds: 5e6, EndMicroseconds: 7e6, Lost: 2, Duplicated: 1},
		{StartMicroseconds: 15e6, EndMicroseconds: 22e6, Lost: 7},
	}}}}
	workload.Expectations = trace.Expectations{MaxRestarts: new(1), MaxLostFrames: new(2), MaxDuplicatedFrames: new(1)}
	result := JudgeHistory(workload, recorded, options)
	require.Equal(t, map[Kind]int{FalseEnd: 1}, result.ViolationCounts)
	require.Equal(t, Totals{FalseEnds: 1, Restarts: 2, UndisturbedRestarts: 1, UndisturbedLostFrames: 2, UndisturbedDuplicatedFrames: 1}, result.Totals)

	workload.Expectations = trace.Expectations{MaxRestarts: new(0), MaxLostFrames: new(1), MaxDuplicatedFrames: new(0)}
	require.Equal(t, map[Kind]int{FalseEnd: 1, UnmetExpectation: 3}, JudgeHistory(workload, recorded, options).ViolationCounts)
}

func TestRecoveryExpectationAllowsLateStartsUntilItsLimit(t *testing.T) {
	for view, expected := range map[string]string{"B +12": "", "B +12.1": "missing B 4", "B": "missing B 4"} {
		workload, recorded := buildRun(t, "AB AC", "1 publish A; 2 kill C", "A +1; "+view)
		workload.Expectations.MaxRecoveryMS = new(10_000)
		result := JudgeHistory(workload, recorded, Options{})
		require.Equal(t, expected, listViolations(result), view)
		require.Equal(t, 1, result.LateStarts)
		require.Equal(t, expected == "", result.GetRecoveryTime() == 10*time.Second)
	}
}

func TestSamplesMeasureFromTheirCause(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 2 unpublish A; 10 publish A; 12 kill B; 13 start B; 20 cut AB",
		"A +1 -2 +10; B +1.25 -9 +10.5 d12 c14 +14.75 -23")
	var actual []Sample
	JudgeHistory(workload, recorded, Options{HandleSamples: func(relay int, samples []Sample) {
		if relay == 1 {
			actual = slices.Clone(samples)
		}
	}})
	const quarter = 250 * time.Millisecond
	require.ElementsMatch(t, []Sample{
		{Kind: StartSample, Cause: &workload.Events[0], Time: time.Second, Latency: quarter},
		{Kind: CleanEndSample, Cause: &workload.Events[1], Time: 2 * time.Second, Latency: 7 * time.Second},
		{Kind: StartSample, Cause: &workload.Events[2], Time: 10 * time.Second, Latency: 2 * quarter},
		{Kind: RestartSample, Time: 42 * quarter, Latency: 6 * quarter},
		{Kind: ResyncSample, Time: 14 * time.Second, Latency: 3 * quarter},
		{Kind: FaultEndSample, Cause: &workload.Events[5], Time: 20 * time.Second, Latency: 3 * time.Second},
	}, actual)
}

func TestViolationsAreCountedInFullAndListedByTime(t *testing.T) {
	workload, recorded := buildRun(t, lineOf18, "1 publish I; 2 unpublish I", "ABCDEFGHIJKLMNOPQR +1; R +1.5")
	result := JudgeHistory(workload, recorded, Options{})
	require.Equal(t, map[Kind]int{Stale: 18, DoubleActive: 1}, result.ViolationCounts)
	require.Len(t, result.Violations, maxExamplesPerKind+1)
	require.Equal(t, `double_active at 1.500 s, relay "R", name "x": announced while already shown`, result.Violations[0].String())
}

func BenchmarkCheckSmallHistory(b *testing.B) {
	workload, recorded := buildRun(b, diamond, "1 publish A; 5 cut BD; 7 heal BD; 9 kill C; 10 start C; 20 unpublish A",
		"AB +1 -20; C +1 d9 c10 +11 -20; D +1 -6 +6.1 -20")
	for b.Loop() {
		if !JudgeHistory(workload, recorded, Options{}).HasPassed() {
			b.Fatal("expected the history to pass")
		}
	}
}

func TestSubscriptionStallsOnlyWithALiveReachablePublisher(t *testing.T) {
	for _, test := range []struct {
		name, events  string
		first, last   int64 // In seconds; -1 for no frames.
		gaps          []history.FrameGap
		expectedCount int
	}{
		{"frames throughout", "", 1, 29, nil, 0},
		{"no frame", "", -1, -1, nil, 1},
		{"late first frame", "", 5, 29, nil, 1},
		{"frames stop", "", 1, 20, nil, 1},
		{"long gap", "", 1, 29, []history.FrameGap{{StartMicroseconds: 5e6, EndMicroseconds: 10e6}}, 1},
		{"frames stop with the publisher", "; 20 unpublish A", 1, 20, nil, 0},
		{"frames stop with the link", "; 20 cut AB", 1, 20, nil, 0},
		{"frames do not return with the link", "; 10 cut AB; 20 heal AB", 1, 10, nil, 1},
	} {
		workload, recorded := buildRun(t, "AB", "-1 publish A; -1 subscribe B"+test.events, "AB +0")
		summary := history.FrameSummary{Line: workload.Events[1].Line, Gaps: test.gaps}
		if test.first >= 0 {
			summary.FirstFrameMicroseconds, summary.LastFrameMicroseconds = new(test.first*1e6), new(test.last*1e6)
		}
		result := JudgeHistory(workload, recorded, Options{Frames: []history.FrameSummary{summary}, FrameInterval: time.Second})
		require.Equal(t, test.expectedCount, result.StalledSubscriptions, test.name)
	}
}
