package eventfeed

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// script drives a directory with one stream, which each snapshot replaces, or with several that its steps name.
type script struct {
	*directory
	now     time.Time
	named   map[string]*stream
	paused  map[*stream]bool
	lags    map[*stream]time.Duration
	printed []string
}

func (s *script) openStream(name string) {
	if previous := s.named[name]; previous != nil {
		s.closeStream(previous, s.now)
	}
	s.named[name] = &stream{isOpen: true, health: health{hasTable: true, heartbeatInterval: events.FastHeartbeatInterval}}
	s.streams, s.expectedCount = append(s.streams, s.named[name]), len(s.named)
}

func (s *script) sendEvent(target *stream, event events.Event) {
	if event.Time = s.now.Add(-s.lags[target]); event.Cause != events.CauseSnapshot && event.Type != events.TypeSnapshotBegin {
		event.Position = "a-1"
	}
	s.handleEvent(target, event, s.now)
}

func (s *script) sendChange(target *stream, eventType, name, id, cause string) {
	event := events.Event{Type: eventType, Name: name, Cause: cause}
	if _, _ = fmt.Sscan(id, &event.PublicationID); event.PublicationID >= 100 {
		event.Run = publisher.Run(4)
	}
	s.sendEvent(target, event)
}

func (s *script) advanceTime(duration time.Duration) {
	for range duration / reviewInterval {
		s.now = s.now.Add(reviewInterval)
		for _, open := range s.streams {
			if open.isSynchronized() && !s.paused[open] {
				s.sendEvent(open, events.Event{Type: events.TypeHeartbeat})
			}
		}
		s.applyTimeouts(s.now)
	}
}

// runScript takes steps such as "start x 5 publish", "b: snapshot x 5 y 6", "b: pause", "b: isolate", "b: lag 4s", "wait 3s",
// and "suspend 3s", in which the directory does not run. Publications from 100 on belong to one run.
// It returns the output after the first snapshot, with the waits. The differences of one snapshot are sorted by name.
func runScript(steps ...string) []string {
	s := &script{now: time.Unix(0, 0), named: map[string]*stream{}, paused: map[*stream]bool{}, lags: map[*stream]time.Duration{}}
	s.directory = newDirectory(func(event events.Event) {
		s.printed = append(s.printed, fmt.Sprint(event.Type, " ", event.Name, " ", event.PublicationID, " ", event.Cause))
	})
	for index, step := range steps {
		name, words := "a:", strings.Fields(step)
		if strings.HasSuffix(words[0], ":") {
			name, words = words[0], words[1:]
		}
		switch words[0] {
		case "wait":
			duration, _ := time.ParseDuration(words[1])
			s.printed = append(s.printed, step)
			s.advanceTime(duration)
		case "suspend":
			duration, _ := time.ParseDuration(words[1])
			s.now = s.now.Add(duration)
		case "lag":
			s.lags[s.named[name]], _ = time.ParseDuration(words[1])
		case "isolate":
			s.named[name].health.hasTable = false
		case "pause":
			s.paused[s.named[name]] = true
		case "snapshot", "partial":
			s.openStream(name)
			printedCount := len(s.printed)
			s.sendEvent(s.named[name], events.Event{Type: events.TypeSnapshotBegin})
			for words := words[1:]; len(words) > 0; words = words[2:] {
				s.sendChange(s.named[name], events.TypeStart, words[0], words[1], events.CauseSnapshot)
			}
			if words[0] == "snapshot" {
				s.sendEvent(s.named[name], events.Event{Type: events.TypeSnapshotEnd})
			}
			slices.SortStableFunc(s.printed[printedCount:], func(a, b string) int { return strings.Compare(strings.Fields(a)[1], strings.Fields(b)[1]) })
		default:
			s.sendChange(s.named[name], words[0], words[1], words[2], words[3])
		}
		if index == 0 {
			s.printed = nil
		}
	}
	return s.printed
}

func TestChangeOfRelaysOutputsOnlyRealDifferences(t *testing.T) {
	for name, testCase := range map[string]struct{ steps, expected []string }{
		"equal snapshots":     {[]string{"snapshot x 1 y 2", "snapshot y 2 x 1"}, nil},
		"incomplete snapshot": {[]string{"snapshot x 1 y 2", "wait 9s", "partial x 1", "snapshot x 1 y 2"}, []string{"wait 9s"}},
		"missed changes": {
			[]string{"snapshot x 1 y 2 m 100", "wait 9s", "snapshot y 3 z 4 m 101"},
			[]string{"wait 9s", "move m 101 resync", "end x 1 resync", "end y 2 resync", "start y 3 resync", "start z 4 resync"},
		},
		"next relay lacks an end": {
			[]string{"snapshot x 1", "end x 1 departure", "snapshot x 1", "wait 4s", "end x 1 departure", "wait 9s"},
			[]string{"end x 1 departure", "wait 4s", "wait 9s"},
		},
		"next relay lacks a start and its end": {
			[]string{"snapshot", "start x 1 publish", "end x 1 departure", "snapshot", "start x 1 publish", "end x 1 departure", "wait 9s"},
			[]string{"start x 1 publish", "end x 1 departure", "wait 9s"},
		},
		"next relay lacks a start": {
			[]string{"snapshot", "start x 1 publish", "snapshot", "wait 2s", "start x 1 publish", "wait 9s"},
			[]string{"start x 1 publish", "wait 2s", "wait 9s"},
		},
		"next relay lacks a takeover": {
			[]string{"snapshot x 2", "snapshot x 1", "end x 1 takeover", "start x 2 takeover", "wait 9s"}, []string{"wait 9s"},
		},
		"a short broadcast has ended meanwhile": {
			[]string{"snapshot x 1", "snapshot", "wait 2s", "wait 1s"}, []string{"wait 2s", "wait 1s", "end x 1 resync"},
		},
		"only the first relay had lost the origin": {
			[]string{"snapshot x 1", "end x 1 timeout", "snapshot x 1", "wait 4s", "wait 1s"},
			[]string{"end x 1 timeout", "wait 4s", "wait 1s", "start x 1 resync"},
		},
		"the winner has left its standby meanwhile": {
			[]string{"snapshot x 2", "wait 9s", "snapshot x 1"}, []string{"wait 9s", "end x 2 resync", "start x 1 resync"},
		},
		"a new publisher does not wait": {
			[]string{"snapshot x 1", "end x 1 departure", "snapshot x 2"}, []string{"end x 1 departure", "start x 2 resync"},
		},
		"a recovery at the same relay does not wait": {
			[]string{"snapshot x 1", "end x 1 timeout", "start x 1 recovery"}, []string{"end x 1 timeout", "start x 1 recovery"},
		},
	} {
		require.Equal(t, testCase.expected, runScript(testCase.steps...), name)
	}
}

func TestSeveralStreamsOutputEachChangeOnce(t *testing.T) {
	for name, testCase := range map[string]struct{ steps, expected []string }{
		"one relay loses the origin": {[]string{"end x 1 timeout", "wait 9s", "start x 1 recovery"}, []string{"wait 9s"}},
		"both relays lose the origin": {
			[]string{"end x 1 timeout", "wait 1s", "b: end x 1 timeout", "b: start x 1 recovery", "start x 1 recovery"},
			[]string{"wait 1s", "end x 1 timeout", "start x 1 recovery"},
		},
		"a takeover ends the name before its evidence": {
			[]string{"end x 1 takeover", "wait 200ms", "start x 2 takeover", "b: end x 1 takeover", "b: start x 2 takeover"},
			[]string{"end x 1 takeover", "wait 200ms", "start x 2 takeover"},
		},
		"a takeover at one relay is undone": {
			[]string{"end x 1 takeover", "wait 200ms", "start x 1 failover", "wait 9s"}, []string{"end x 1 takeover", "wait 200ms", "start x 1 failover", "wait 9s"},
		},
		"a paused relay delays no end": {[]string{"b: pause", "end x 1 timeout", "wait 400ms"}, []string{"wait 400ms", "end x 1 timeout"}},
		"a relay repeats a takeover and a failover": {
			[]string{
				"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover", "end x 1 departure", "wait 1s",
				"b: end x 1 takeover", "b: start x 2 takeover", "b: end x 2 departure", "b: start x 1 failover", "b: end x 1 departure", "wait 9s",
			},
			[]string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover", "end x 1 departure", "wait 1s", "wait 9s"},
		},
		"a late relay repeats a takeover whose failover is live": {
			[]string{
				"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover", "wait 1s",
				"b: end x 1 takeover", "b: start x 2 takeover", "b: end x 2 departure", "b: start x 1 failover", "wait 9s",
			},
			[]string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover", "wait 1s", "wait 9s"},
		},
		"a stalled stream repeats two such takeovers": {
			[]string{
				"b: pause", "end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover",
				"end x 1 takeover", "start x 3 takeover", "end x 3 departure", "wait 100ms", "start x 1 failover", "wait 1s", "b: lag 1100ms",
				"b: end x 1 takeover", "b: start x 2 takeover", "b: end x 2 departure", "b: start x 1 failover",
				"b: end x 1 takeover", "b: start x 3 takeover", "b: end x 3 departure", "b: start x 1 failover", "wait 9s",
			},
			[]string{
				"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover",
				"end x 1 takeover", "start x 3 takeover", "end x 3 departure", "wait 100ms", "start x 1 failover", "wait 1s", "wait 9s",
			},
		},
		"only a late relay has had a takeover, and then starts a departed publication": {
			[]string{
				"end x 1 departure", "b: lag 1s", "b: end x 1 takeover", "b: start x 2 takeover", "b: end x 2 departure",
				"b: lag 0s", "b: start x 1 failover", "b: end x 1 departure", "wait 9s",
			},
			[]string{"end x 1 departure", "wait 9s"},
		},
		"a takeover crosses a departure": {
			[]string{"end x 1 departure", "b: end x 1 takeover", "wait 100ms", "b: start x 2 takeover", "wait 9s"},
			[]string{"end x 1 departure", "wait 100ms", "start x 2 takeover", "wait 9s"},
		},
		"the departure of another publication ends nothing": {
			[]string{"end x 1 takeover", "start x 2 takeover", "b: end x 1 departure", "wait 9s"}, []string{"end x 1 takeover", "start x 2 takeover", "wait 9s"},
		},
		"a relay lacks a move": {[]string{"move x 2 move", "wait 4s", "b: end x 1 timeout", "wait 9s"}, []string{"move x 2 move", "wait 4s", "wait 9s"}},
		"the only relay with a move sends a new snapshot, and the other's backlog has that move": {
			[]string{"b: lag 5s", "wait 1s", "move x 2 move", "partial", "wait 4s", "b: move x 2 move", "b: lag 0s", "wait 9s"},
			[]string{"wait 1s", "move x 2 move", "wait 4s", "wait 9s"},
		},
		"the only relay with an end sends a new snapshot, and the other lags by more than the gate": {
			[]string{"b: lag 8s", "wait 1s", "end x 1 departure", "wait 6s", "partial", "wait 1s", "b: end x 1 departure", "b: lag 0s", "wait 9s"},
			[]string{"wait 1s", "end x 1 departure", "wait 6s", "wait 1s", "wait 9s"},
		},
		"a relay lacks a takeover and its end": {
			[]string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "wait 4s", "b: end x 1 timeout", "wait 9s"},
			[]string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "wait 4s", "wait 9s"},
		},
	} {
		require.Equal(t, testCase.expected, runScript(append([]string{"snapshot x 1", "b: snapshot x 1"}, testCase.steps...)...), name)
	}
}

func TestNameThatEndsDuringAMoveStartsOnlyOnEvidenceFromAfterItsEnd(t *testing.T) {
	steps := []string{"snapshot x 100", "b: snapshot x 100", "end x 100 departure", "b: move x 101 move", "wait 1s"}
	require.Equal(t, []string{"end x 100 departure", "wait 1s", "wait 9s"}, runScript(append(steps, "b: end x 101 departure", "wait 9s")...))
	require.Equal(t, []string{"end x 100 departure", "wait 1s", "start x 101 publish"}, runScript(append(steps, "start x 101 publish")...))
}

func TestTakeoverDuringAMoveRestartsOnce(t *testing.T) {
	require.Equal(t, []string{"end x 100 takeover", "wait 200ms", "start x 102 takeover"},
		runScript("snapshot x 100", "b: snapshot x 100", "end x 100 takeover", "b: move x 101 move", "wait 200ms", "start x 102 takeover"))
}

func TestMoveToAnOlderPublicationNeedsAllRelays(t *testing.T) {
	steps := []string{"snapshot x 100", "b: snapshot x 100", "move x 101 move", "b: move x 101 move", "move x 100 move", "wait 9s"}
	require.Equal(t, []string{"move x 101 move", "wait 9s"}, runScript(steps...))
	require.Equal(t, []string{"move x 101 move", "wait 9s", "move x 100 move"}, runScript(append(steps, "b: move x 100 move")...))
}

// runMinorityTakeover runs steps after the first of three relays has ended publication 1 in a takeover.
func runMinorityTakeover(steps ...string) []string {
	return runScript(append([]string{"snapshot x 1", "b: snapshot x 1", "c: snapshot x 1", "end x 1 takeover"}, steps...)...)
}

func TestTakeoverAtARelayThatIsCutOffRestartsNothing(t *testing.T) {
	require.Equal(t, []string{"wait 3s", "wait 9s"},
		runMinorityTakeover("start x 2 takeover", "end x 2 takeover", "start x 3 takeover", "wait 3s", "isolate", "wait 9s"))
}

func TestTakeoverNeedsTwoOfThreeRelays(t *testing.T) {
	for name, testCase := range map[string]struct{ steps, expected []string }{
		"the second relay has the end and the start": {
			[]string{"start x 2 takeover", "wait 100ms", "b: end x 1 takeover", "wait 200ms", "b: start x 2 takeover", "c: end x 1 takeover", "c: start x 2 takeover", "wait 9s"},
			[]string{"wait 100ms", "end x 1 takeover", "wait 200ms", "start x 2 takeover", "wait 9s"},
		},
		"the second relay falls silent before its start": {
			[]string{"start x 2 takeover", "b: end x 1 takeover", "b: pause", "c: end x 1 takeover", "wait 200ms", "c: start x 2 takeover", "wait 9s"},
			[]string{"end x 1 takeover", "wait 200ms", "start x 2 takeover", "wait 9s"},
		},
		"both other relays fall silent before their starts": {
			[]string{"start x 2 takeover", "b: end x 1 takeover", "b: pause", "c: pause", "wait 300ms", "wait 200ms"},
			[]string{"end x 1 takeover", "wait 300ms", "wait 200ms", "start x 2 takeover"},
		},
		"both publishers leave between the ends of two relays": {
			[]string{"b: end x 1 takeover", "start x 2 takeover", "wait 200ms", "end x 2 departure", "c: end x 1 departure", "wait 9s"},
			[]string{"end x 1 takeover", "wait 200ms", "wait 9s"},
		},
		"the successor vanishes, and the first publisher leaves": {
			[]string{"start x 2 takeover", "b: end x 1 departure", "c: end x 1 departure", "wait 4.75s", "end x 2 timeout", "wait 9s"},
			[]string{"end x 1 departure", "wait 4.75s", "wait 9s"},
		},
		"the first relay returns to the first publisher, and later has a new one": {
			[]string{"start x 1 failover", "end x 1 departure", "start x 3 publish"}, []string{"end x 1 departure", "start x 3 publish"},
		},
		"a partition keeps the successor from the other relays": {
			[]string{"start x 2 takeover", "wait 4s", "wait 1s"}, []string{"wait 4s", "wait 1s", "end x 1 resync", "start x 2 takeover"},
		},
	} {
		require.Equal(t, testCase.expected, runMinorityTakeover(testCase.steps...), name)
	}
}

// The command resumes from a pause, and reads the backlogs of its streams in any order. All three have the same history.
func TestBacklogsKeepATakeoverInAnyOrder(t *testing.T) {
	history := [][2]string{{"1.4s", "end x 1 takeover"}, {"1.15s", "start x 2 takeover"}, {"400ms", "end x 2 departure"}, {"200ms", "start x 1 failover"}}
	for seed := range uint64(1000) {
		steps := []string{"snapshot x 1", "b: snapshot x 1", "c: snapshot x 1", "suspend 1.5s"}
		order, positions := slices.Repeat([]string{"a: ", "b: ", "c: "}, len(history)), map[string]int{}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(order), reflect.Swapper(order))
		for _, name := range order {
			steps = append(steps, name+"lag "+history[positions[name]][0], name+history[positions[name]][1])
			positions[name]++
		}
		require.Equal(t, []string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover"}, runScript(steps...), order)
	}
}

// The first stream is lost after its backlog. The other's end then looks new, since no stream has the failover.
func TestBacklogRepeatsNoTakeoverOfALostStream(t *testing.T) {
	printed := runScript("snapshot x 1", "b: snapshot x 1", "suspend 1.5s",
		"lag 1.4s", "end x 1 takeover", "start x 2 takeover", "lag 400ms", "end x 2 departure", "start x 1 failover", "partial",
		"b: lag 1.4s", "b: end x 1 takeover", "b: start x 2 takeover", "b: lag 400ms", "b: end x 2 departure", "b: start x 1 failover")
	var violation error
	if !slices.Equal(printed, []string{"end x 1 takeover", "start x 2 takeover", "end x 2 departure", "start x 1 failover"}) {
		violation = fmt.Errorf("both relays have had one takeover and one failover, but the output is %q", printed)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestSilentRelaysDelayNoTakeover(t *testing.T) {
	require.Equal(t, []string{"wait 400ms", "end x 1 takeover", "start x 2 takeover"},
		runScript("snapshot x 1", "b: snapshot x 1", "c: snapshot x 1", "b: pause", "c: pause", "wait 400ms", "end x 1 takeover", "start x 2 takeover"))
}

func TestOneReviewVisitsABoundedNumberOfNames(t *testing.T) {
	const nameCount = 3 * maxReviewedNames
	snapshot, ends := []string{"snapshot"}, []string{"b: pause"}
	for index := range nameCount {
		snapshot, ends = append(snapshot, fmt.Sprint("x", index, " 1")), append(ends, fmt.Sprint("end x", index, " 1 timeout"))
	}
	steps := slices.Concat([]string{strings.Join(snapshot, " "), "b: " + strings.Join(snapshot, " ")}, ends, slices.Repeat([]string{"wait 50ms"}, 10))
	printed := runScript(steps...)
	require.Len(t, printed, nameCount+10)
	for _, review := range strings.Split(strings.Join(printed, ""), "wait") {
		require.LessOrEqual(t, strings.Count(review, "end"), maxReviewedNames)
	}
}
